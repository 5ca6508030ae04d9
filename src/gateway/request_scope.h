#pragma once

#include "gateway/openai/engine_request.h"
#include "gateway/placement.h"
#include "gateway/request_recorder.h"

namespace kvhandoff::gateway {

/// Numbers the attempts of one request, so that no two of them share a number in an event or a
/// message. It also remembers the first prefill pod, for the header X-KV-Pod.
class AttemptSequence {
 public:
  [[nodiscard]] std::uint32_t allocate_number() { return ++last_number_; }
  void record_pod(const std::string& pod) {
    if (first_pod_.empty()) first_pod_ = pod;
  }
  /// Makes the next recorded pod the first one.
  void clear_first_pod() { first_pod_.clear(); }

  /// 0 before the first attempt.
  [[nodiscard]] std::uint32_t get_last_number() const { return last_number_; }
  /// Empty if the request has had no remote prefill.
  [[nodiscard]] const std::string& get_first_pod() const { return first_pod_; }

 private:
  std::uint32_t last_number_ = 0;
  std::string first_pod_;
};

/// Refers to the objects that an attempt uses, which outlive it. All attempts of a request share
/// them, except `placement`.
struct RequestScope {
  Context& context;
  const std::string& id;
  const EngineRequest& body;
  Placement& placement;
  AttemptSequence& attempts;
  RequestRecorder& recorder;
};

}  // namespace kvhandoff::gateway
