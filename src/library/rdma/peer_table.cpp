#include "library/rdma/peer_table.h"

#include <algorithm>

#include "library/timeouts.h"

namespace kvhandoff::rdma {
namespace {

bool has_recent_failure(const Peer& peer, TimePoint now) {
  return peer.retry_time + timeouts::kMaxRdmaRetryDelay > now;
}

}  // namespace

bool Peer::record_failure(TimePoint now, std::string failure_detail, std::uint64_t random_value) {
  if (now < retry_time) return false;
  // A passed test does not reset the delay: a path that drops only large packets passes each one.
  retry_delay = has_recent_failure(*this, now)
                    ? std::min(2 * retry_delay, timeouts::kMaxRdmaRetryDelay)
                    : timeouts::kMinRdmaRetryDelay;
  // The jitter spreads the setups after an outage, which fails every link at the same time.
  retry_time = now + retry_delay - Duration(random_value % (retry_delay / 4).count());
  detail = std::move(failure_detail);
  return true;
}

std::shared_ptr<Peer> PeerTable::get_peer(const Address& address, TimePoint now) {
  if (now >= next_removal_time_) remove_unused_peers(now);
  std::shared_ptr<Peer>& peer = peers_[address];
  if (!peer) peer = std::make_shared<Peer>();
  return peer;
}

std::vector<PeerTransport> PeerTable::list_peers(TimePoint now) {
  remove_unused_peers(now);
  std::vector<PeerTransport> peers;
  peers.reserve(peers_.size());
  for (const auto& [address, peer] : peers_) {
    peers.push_back({address, peer->link_count > 0 ? Transport::kRdma : Transport::kTcp,
                     peer->detail, peer->rdma_bytes, peer->tcp_bytes});
  }
  return peers;
}

void PeerTable::remove_unused_peers(TimePoint now) {
  next_removal_time_ = now + timeouts::kMaxRdmaRetryDelay;
  std::erase_if(peers_, [now](const auto& entry) {
    return entry.second.use_count() == 1 && !has_recent_failure(*entry.second, now);
  });
}

}  // namespace kvhandoff::rdma
