#pragma once

#include "kvhandoff/liveness.pb.h"

namespace kvhandoff::liveness {

/// Whether `watch` is that of a prefill rank, which needs leases only to load histories.
[[nodiscard]] inline bool is_background_watch(const proto::ClientMessage::Watch& watch) {
  return watch.watches_decode_pods() && !watch.is_router() && !watch.is_tracker() &&
         !watch.has_advertisement();
}

}  // namespace kvhandoff::liveness
