#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "library/net/lifetime.h"
#include "serving/generation.h"
#include "serving/router.h"

namespace kvhandoff::serving {

/// One request at its gateway, which owns exactly-once delivery: it tries decode workers until one
/// accepts, passes on each token index once, and dispatches again if that worker is lost.
///
///     kNew -> kHeld -> kDispatched -> kStreaming
///                        ^     |          |
///                        |     v          |
///                       kRetrying <-------+          Every state can go to kFinished.
///
/// `retry_start` and each `handle_` function may call the observer last, which may destroy the
/// request.
class RoutedRequest final : public Generation {
 public:
  RoutedRequest(Router& router, GenerationRequest request, GenerationObserver& observer);
  ~RoutedRequest() override;

  /// Asks the admission controller again. The request must be in `Router::held_requests`.
  void retry_start();
  // A message that does not fit the state is ignored.
  void handle_refusal();
  void handle_fallback(bool is_pod_at_fault);
  void handle_first_token(bool used_transfer, Token token);
  void handle_token(std::uint32_t token_index, Token token);
  void handle_worker_loss();

 private:
  enum class State {
    /// It starts in the next turn of the event loop.
    kNew,
    /// It waits for the admission controller.
    kHeld,
    /// A worker has the attempt, and has sent no token for it.
    kDispatched,
    /// The attempt delivers tokens, so the deadline does not end it.
    kStreaming,
    /// Its worker was lost, and it waits to look for another one.
    kRetrying,
    kFinished,
  };

  /// What a request holds from the choice of its ranks until its first token. Workers that refuse
  /// it do not change those ranks.
  struct Round {
    Route route;
    /// Empty for local prefill, and once the rank selector has the outcome.
    std::optional<policy::HandoffId> handoff_id;
    std::vector<std::string> refusing_workers;
  };

  /// One dispatch to one worker.
  struct Attempt {
    WorkerClient* worker = nullptr;
    std::uint64_t stream_id = 0;
    policy::WorkerSelector::AssignmentId assignment_id = 0;
  };

  /// Changes the state, and asserts that the request holds exactly what `state` needs.
  void enter_state(State state);
  void check_arrival();
  void try_start(Route route);
  void start_round(Route route);
  void start_attempt(const std::string& worker_address);
  void restart_round();
  /// Every worker of a round has refused the request, or there was none.
  void handle_failed_round();
  void start_deadline_timer();

  void finish_handoff(policy::HandoffOutcome outcome);
  void end_round();
  void end_attempt(bool cancels_work);
  void end_admission(bool has_first_token);
  void refuse_without_worker();
  void fail(const GenerationError& error);
  void finish(std::string_view reason);

  [[nodiscard]] std::optional<Route> select_route() const;
  [[nodiscard]] Duration get_remaining_decode_time() const;
  [[nodiscard]] TimePoint get_first_token_deadline() const;
  [[nodiscard]] Event create_event(std::string_view name) const;

  Router& router_;
  const GenerationRequest request_;
  GenerationObserver& observer_;
  const BlockLayout layout_;
  const Duration prefill_time_;
  TimePoint deadline_;
  std::uint32_t next_token_index_;
  std::uint32_t attempt_number_ = 0;
  std::string first_pod_;

  State state_ = State::kNew;
  /// A worker was lost that had, or may have had, admitted the request. It cannot be refused.
  bool is_accepted_ = false;
  /// No worker could finish in time, so only the next token is still due by the deadline.
  bool is_overdue_ = false;
  /// Set from `kHeld` until the request's first token.
  std::optional<policy::AdmissionController::RequestId> admission_id_;
  /// Set in `kDispatched`.
  std::optional<Round> round_;
  /// Set in `kDispatched` and `kStreaming`.
  std::optional<Attempt> attempt_;

  /// Ends `kNew` and `kRetrying`, and enforces the deadline in `kHeld` and `kDispatched`.
  std::unique_ptr<Timer> timer_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::serving
