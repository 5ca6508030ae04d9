#pragma once

#include <functional>
#include <map>
#include <memory>

#include "kvhandoff/serving.pb.h"
#include "library/net/periodic_timer.h"
#include "serving/admission.h"
#include "serving/engine_roles.h"
#include "serving/handoff.h"
#include "serving/prefill_pipeline.h"

namespace kvhandoff::serving {

/// The part of a decode worker that owns a request until its first token: it admits the request,
/// gets its state by handoff or by local prefill, and reads that state into a decoder.
class StateAcquirer {
 public:
  /// Chosen by the caller, and never reused.
  using RequestIndex = std::uint64_t;

  /// The reason for refusing a request that would be accepted without `requires_spread`.
  static constexpr std::string_view kSpreadRefusal = "spread";
  /// The reason for a fallback from a rank that reported a stall.
  static constexpr std::string_view kStallFallback = "prefill_stalled";

  /// `on_fallback` may run inside `admit_request`, and must not call the acquirer.
  struct Callbacks {
    std::function<void(RequestIndex, std::string_view reason)> on_fallback;
    /// The ranks' queues are too long after all. The request has left the acquirer.
    std::function<void(RequestIndex, std::string_view reason)> on_refusal;
    /// The request has left the acquirer, and its blocks are free.
    std::function<void(RequestIndex, const model::Decoder&, bool used_transfer)> on_ready;
  };

  StateAcquirer(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
                FleetWatcher& fleet_watcher, const DecodeWorkerOptions& options,
                Callbacks callbacks);

  /// Returns why the request is refused, or nothing if it is accepted. A request with a handoff
  /// can still be refused, through `on_refusal`, when its ranks answer. Throws
  /// std::invalid_argument if `dispatch` has a malformed address.
  [[nodiscard]] std::optional<std::string_view> admit_request(RequestIndex request_index,
                                                              const proto::Dispatch& dispatch);
  /// Ignores a request that has left.
  void cancel_request(RequestIndex request_index);

 private:
  /// The device's kernels share it, so a cancelled request keeps its blocks until they have run.
  struct LocalState : PrefillWork {
    BlockList owned_blocks;
  };

  struct Request {
    /// The fields that this request's events have in common.
    Event event;
    std::vector<model::Token> prompt;
    TimePoint first_token_deadline;
    TimePoint expected_end;
    /// When its capacity was reserved, until the `admit` event makes the admission final.
    std::optional<TimePoint> reservation_time;
    /// At most one of these two is set. With neither, the state is complete and being read.
    std::unique_ptr<Handoff> handoff;
    std::shared_ptr<LocalState> local_state;
  };

  /// Returns why the request skips the handoff, or nothing if it does not.
  [[nodiscard]] std::optional<std::string_view> find_reason_for_local_prefill(
      const Request& request, const Commitment& handoff_commitment);
  [[nodiscard]] std::optional<std::string_view> find_refusal(const Commitment& candidate,
                                                             bool requires_spread) const;
  void start_handoff(RequestIndex request_index, Request& request, const proto::Dispatch& dispatch,
                     BlockList blocks);
  /// Returns false if it refused the request.
  bool revalidate_reservation(RequestIndex request_index, Duration completion_time);
  void confirm_admission(Request& request, bool uses_transfer = true) const;
  void start_local_prefill(RequestIndex request_index, std::string_view reason, BlockList blocks);
  void run_local_prefill();
  void read_state(RequestIndex request_index, std::shared_ptr<const BlockList> blocks,
                  bool used_transfer);
  void handle_pod_status(const PodStatus& status);
  void abandon_late_handoffs();
  [[nodiscard]] CommitmentSchedule create_schedule(std::vector<Commitment> commitments) const;
  [[nodiscard]] CommitmentSchedule get_schedule() const;
  void emit_event(std::string_view name, const Request& request, std::string_view reason) const;
  [[nodiscard]] bool is_baseline() const;

  Runtime& runtime_;
  BlockPool& pool_;
  FleetWatcher& fleet_watcher_;
  const DecodeWorkerOptions& options_;
  Callbacks callbacks_;
  PrefillClient prefill_client_;
  Loader loader_;
  PrefillPipeline pipeline_;
  std::map<RequestIndex, Request> requests_;
  net::PeriodicTimer deadline_timer_;
  FleetWatcher::Subscription subscription_;
};

}  // namespace kvhandoff::serving
