// Joins each client request with the nodes' events about it.
#pragma once

#include <limits>
#include <optional>
#include <string_view>
#include <vector>

#include "tools/check/record.h"

namespace kvhandoff::bench {

inline constexpr double kNeverMs = std::numeric_limits<double>::infinity();

/// One attempt's way to its KV state. Each time is `kNeverMs` if the step did not happen.
struct Handoff {
  std::uint32_t attempt = 0;
  /// Empty if no pod was assigned.
  std::string_view pod;
  bool was_admitted = false;
  bool was_refused = false;
  double assigned_ms = kNeverMs;
  double transfer_start_ms = kNeverMs;
  /// When the transfer completed or was abandoned.
  double transfer_end_ms = kNeverMs;
  double fallback_ms = kNeverMs;
  std::string_view fallback_reason;
  /// When the attempt no longer depended on the pod.
  double end_ms = kNeverMs;
};

enum class Result { kSucceeded, kRefused, kRejected, kCancelled, kFailed };

struct RequestHistory {
  const check::RequestRecord* request = nullptr;
  /// A 429 or 503 after admission is `kFailed`, and so is a wrong output.
  Result result = Result::kFailed;
  /// The unloaded local-prefill time of the prompt.
  double prefill_ms = 0;
  std::vector<Handoff> handoffs;
};

/// One for each of `record.requests`, in the same order. It points into `record`.
[[nodiscard]] std::vector<RequestHistory> build_request_histories(const check::Record& record);

}  // namespace kvhandoff::bench
