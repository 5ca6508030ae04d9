// What a consumer knows about RDMA to each source. No I/O and no clock.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/event_loop.h"

namespace kvhandoff::rdma {

/// The state that the connections from one event loop to one source share.
struct Peer {
  /// Starts the backoff. Returns false, and changes nothing, if an earlier one still lasts.
  bool record_failure(TimePoint now, std::string failure_detail, std::uint64_t random_value);

  /// The links that have passed their test and are open.
  std::size_t link_count = 0;
  /// No link is opened before this time.
  TimePoint retry_time = TimePoint::min();
  Duration retry_delay{};
  /// Describes the last failure, until a link passes its test.
  std::string detail;
  std::uint64_t rdma_bytes = 0;
  std::uint64_t tcp_bytes = 0;
};

class PeerTable {
 public:
  /// The entry lasts while the result has an owner, and until its backoff is forgotten.
  [[nodiscard]] std::shared_ptr<Peer> get_peer(const Address& address, TimePoint now);
  /// The peers that have a connection or a recent failure.
  [[nodiscard]] std::vector<PeerTransport> list_peers(TimePoint now);

 private:
  void remove_unused_peers(TimePoint now);

  std::map<Address, std::shared_ptr<Peer>> peers_;
  TimePoint next_removal_time_ = TimePoint::min();
};

}  // namespace kvhandoff::rdma
