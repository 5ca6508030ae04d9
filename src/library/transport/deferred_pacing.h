// BBR's pacing makes a fast link without loss several times slower than Reno does, and Reno is many
// times slower on a link with loss. So on a host whose default is BBR, a source's connection starts
// with Reno, and changes to BBR once it loses packets or fills a queue. See
// journal/congestion-control.md.
#pragma once

#include <string>

namespace kvhandoff::transport {

/// If `socket` has a version of BBR, sets Reno and returns the name of that version. Otherwise it
/// returns an empty string.
[[nodiscard]] std::string defer_pacing(int socket);

/// Whether `socket` has retransmitted several segments that the receiver did not get twice, or its
/// packets wait in a long queue, where heartbeats would wait too.
[[nodiscard]] bool has_loss_or_queueing(int socket);

}  // namespace kvhandoff::transport
