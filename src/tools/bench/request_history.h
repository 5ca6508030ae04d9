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
  /// `get_least_prefill_ms` of the request.
  double prefill_ms = 0;
  std::vector<Handoff> handoffs;
  /// In order of time.
  std::vector<const check::EventRecord*> events;
  /// By all attempts together. Empty if no event of the request has a token count.
  std::optional<std::uint64_t> computed_token_count;
  /// The tokens of the histories that its prefill instances have loaded, and the loads that failed.
  std::uint64_t loaded_token_count = 0;
  std::uint64_t failed_load_count = 0;

  /// Whether the gateway chose local prefill because that was faster, and not as a fallback.
  [[nodiscard]] bool is_planned_local() const;
};

/// `kNeverMs` if no token arrived.
[[nodiscard]] inline double get_ttft_ms(const check::RequestRecord& request) {
  return request.first_token_ms.value_or(kNeverMs) - request.sent_ms;
}

/// The prefill time of `token_count` tokens on an idle device.
[[nodiscard]] double get_prefill_ms(const check::RunSettings& settings, std::uint64_t token_count);

/// The prefill time of a turn's new tokens. It is that of the whole prompt without prefix caches,
/// and outside a conversation.
[[nodiscard]] double get_least_prefill_ms(const check::RunSettings& settings,
                                          const check::RequestRecord& request);

/// One for each of `record.requests`, in the same order. It points into `record`.
[[nodiscard]] std::vector<RequestHistory> build_request_histories(const check::Record& record);

}  // namespace kvhandoff::bench
