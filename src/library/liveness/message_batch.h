// Compresses the pod reports that a tracker sends to thousands of watchers.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "kvhandoff/liveness.pb.h"

namespace kvhandoff::liveness {

/// Appends frames for `messages`, which are serialized `TrackerMessage`s, to `frames`. If
/// `may_compress`, consecutive messages share a `CompressedBatch` where that saves bytes.
void append_frames(std::span<const std::string_view> messages, bool may_compress,
                   std::string& frames);

/// Throws std::invalid_argument if `batch` is malformed or too large.
/// It parses one message at a time, so that each reuses the memory of the last.
void decompress_batch(const proto::TrackerMessage::CompressedBatch& batch,
                      const std::function<void(const proto::TrackerMessage&)>& on_message);

}  // namespace kvhandoff::liveness
