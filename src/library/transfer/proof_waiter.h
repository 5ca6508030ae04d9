#pragma once

#include <functional>
#include <list>
#include <memory>
#include <vector>

#include "kvhandoff/runtime.h"
#include "library/rdma/fence_queue.h"
#include "library/transfer/offer_lifecycle.h"

namespace kvhandoff::transfer {

/// Runs when a read has stopped or completed, and again at each change until the state yields a
/// release proof. It must not destroy the connection.
using SendStateHandler = std::function<void(const SendState&)>;

/// Keeps the streams of a source's closed connections until they have revoked their payload, and
/// the fences of its RDMA links.
class ProofWaiter {
 public:
  struct Read {
    SendState state;
    SendStateHandler on_state;
  };

  explicit ProofWaiter(Runtime& runtime) : runtime_(runtime) {}

  /// Reports the state of each of `reads` at once, and again when it yields a proof. The pending
  /// waits of `stream` are dropped.
  void add_stream(std::unique_ptr<Stream> stream, std::vector<Read> reads);
  [[nodiscard]] rdma::FenceQueue& get_fences() { return fences_; }

 private:
  struct Entry {
    std::unique_ptr<Stream> stream;
    std::vector<Read> reads;
    std::unique_ptr<Timer> poll_timer;
    Duration poll_delay;
  };

  /// Updates the reads' states. Returns false if the stream can yield no further proof.
  static bool update_states(Entry& entry);
  void poll_entry(std::list<Entry>::iterator entry, bool is_first_poll);

  Runtime& runtime_;
  std::list<Entry> entries_;
  rdma::FenceQueue fences_;
};

}  // namespace kvhandoff::transfer
