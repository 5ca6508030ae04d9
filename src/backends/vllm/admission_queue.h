#pragma once

#include <unordered_map>

#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::vllm {

/// Retries the requests that an `AdmissionController` holds.
class AdmissionQueue {
 public:
  using RequestId = policy::AdmissionController::RequestId;
  /// Decides on its request again, and returns whether that is still held.
  using Retry = std::function<bool()>;

  AdmissionQueue(Runtime& runtime, const policy::AdmissionOptions& options)
      : runtime_(runtime), controller_(options), timer_(runtime.create_timer()) {}

  [[nodiscard]] policy::AdmissionController& get_controller() { return controller_; }
  [[nodiscard]] std::size_t get_held_count() const { return controller_.get_held_count(); }

  /// Runs `retry` from time to time, never inline, while the controller holds `request_id`.
  void hold_request(RequestId request_id, Retry retry) {
    retries_.emplace(request_id, std::move(retry));
    if (!is_scheduled_) schedule_retries(kRetryInterval);
  }

  void finish_request(RequestId request_id, bool has_first_token) {
    retries_.erase(request_id);
    controller_.finish_request(runtime_.get_time(), request_id, has_first_token);
    if (get_held_count() > 0) schedule_retries(Duration::zero());
  }

 private:
  static constexpr Duration kRetryInterval = std::chrono::milliseconds(25);

  void schedule_retries(Duration delay) {
    is_scheduled_ = true;
    timer_->start(delay, [this] { run_retries(); });
  }

  void run_retries() {
    // The controller has two queues, so the second request that stays held ends the pass.
    RequestId skipped_id = 0;
    while (const auto request_id = controller_.find_next_request(runtime_.get_time(), skipped_id)) {
      const Retry retry = retries_.at(*request_id);
      if (retry() && std::exchange(skipped_id, *request_id) != 0) break;
    }
    is_scheduled_ = false;
    if (get_held_count() > 0) schedule_retries(kRetryInterval);
  }

  Runtime& runtime_;
  policy::AdmissionController controller_;
  std::unordered_map<RequestId, Retry> retries_;
  bool is_scheduled_ = false;
  std::unique_ptr<Timer> timer_;
};

}  // namespace kvhandoff::vllm
