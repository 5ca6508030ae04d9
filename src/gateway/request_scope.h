#pragma once

#include "gateway/openai/engine_request.h"
#include "gateway/placement.h"
#include "gateway/request_recorder.h"

namespace kvhandoff::gateway {

/// Numbers the handoffs of one request, so that no two of them share a number. Events and messages
/// have that number as `attempt`. It also remembers the first prefill pod, for the header X-KV-Pod.
class HandoffSequence {
 public:
  [[nodiscard]] std::uint32_t allocate_number() { return ++last_number_; }
  void record_pod(const std::string& pod) {
    if (first_pod_.empty()) first_pod_ = pod;
  }
  /// Makes the next recorded pod the first one.
  void clear_first_pod() { first_pod_.clear(); }

  /// Returns 0 before the first handoff.
  [[nodiscard]] std::uint32_t get_last_number() const { return last_number_; }
  /// Returns an empty name if the request has had no remote prefill.
  [[nodiscard]] const std::string& get_first_pod() const { return first_pod_; }

 private:
  std::uint32_t last_number_ = 0;
  std::string first_pod_;
};

/// Refers to the objects that a request's decode attempts and handoffs use, which outlive them.
/// Each handoff has its own `placement`, and shares the other objects.
struct RequestScope {
  Context& context;
  const std::string& id;
  const EngineRequest& body;
  Placement& placement;
  HandoffSequence& handoffs;
  RequestRecorder& recorder;
};

}  // namespace kvhandoff::gateway
