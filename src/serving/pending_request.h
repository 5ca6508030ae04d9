#pragma once

#include <memory>
#include <vector>

#include "serving/prefill_coordinator.h"

namespace kvhandoff::serving {

/// One request at its decode worker, from the dispatch to the first token.
///
/// At most one source writes its blocks at a time, and each source writes every byte, so nothing of
/// an abandoned attempt is used. A second attempt computes on its own ranks meanwhile, and gets the
/// blocks only if it would then finish first. See journal/second-attempts.md.
class PendingRequest final : private Handoff::Observer {
 public:
  /// Throws std::invalid_argument if `dispatch` has a malformed address.
  PendingRequest(PrefillCoordinator& coordinator, PrefillCoordinator::RequestIndex request_index,
                 const proto::Dispatch& dispatch, TimePoint first_token_deadline);
  /// Returns the reservation and cancels the handoffs. The blocks return to the pool once neither
  /// the loader nor the engine uses them.
  ~PendingRequest() override;

  /// It may refuse the request, which destroys it.
  void start();
  /// Requires local prefill with chunks left.
  void submit_chunk();
  void abandon_late_handoff();
  /// Call it every kHandoffCheckInterval. It may refuse the request.
  void check_handoffs();

 private:
  enum class State {
    /// Not admitted yet: only the assigned ranks know how long their queues are. It becomes
    /// kLoading or kPrefilling, or the request is refused.
    kAwaitingTickets,
    /// The loader has the blocks, for `handoff_`. It becomes kReading or kPrefilling.
    kLoading,
    /// The engine writes the blocks. It becomes kReading, or kSwitching for a second attempt.
    kPrefilling,
    /// `handoff_` waits for the engine's last chunks. It becomes kLoading or kPrefilling.
    kSwitching,
    /// The state is complete, or its last chunk is queued. The engine reads it.
    kReading,
  };

  void handle_tickets(Handoff& handoff) override;
  void handle_silence(Handoff& handoff) override;
  void handle_delay(Handoff& handoff, Duration lateness) override;
  void handle_end(Handoff& handoff, std::optional<FallbackCause> cause,
                  std::optional<BlockList> blocks) override;

  /// The reservation for a handoff that ends at `expected_end`.
  [[nodiscard]] policy::Reservation create_reservation(TimePoint expected_end) const;
  /// Returns false if it refused the request, which destroys it.
  [[nodiscard]] bool try_admit(const policy::Reservation& reservation);
  void admit_locally(const FallbackCause& cause);
  void refuse(RefusalReason reason);
  void start_load();
  void start_local_prefill(const FallbackCause& cause);
  void finish_chunk();
  /// Enters kReading.
  void stop_acquiring();
  void read_state(bool used_transfer);

  void check_second_attempt();
  void check_load();
  [[nodiscard]] Duration get_network_allowance() const;
  [[nodiscard]] bool is_overdue(Duration lateness) const;
  /// Abandons the load if a fallback would take less than `remaining_time`.
  void rescue_slow_load(Duration remaining_time);
  /// The expected time until local prefill would be, or will be, complete.
  [[nodiscard]] Duration estimate_local_time() const;
  /// Starts one if local prefill would add too much time, and a pod is available.
  void consider_second_attempt();
  [[nodiscard]] Duration estimate_second_attempt_time() const;
  /// Switches from local prefill to the second attempt, or drops that, once it has its tickets.
  void compare_second_attempt();
  void drop_second_attempt();
  [[nodiscard]] std::unique_ptr<Handoff> create_handoff(HandoffPlan plan);
  /// Has the attempt and the pod of `plan_`.
  [[nodiscard]] Event create_event(std::string_view name, std::string_view reason = {}) const;
  void emit_event(const Event& event) const;
  [[nodiscard]] TimePoint get_time() const;

  PrefillCoordinator& coordinator_;
  const PrefillCoordinator::RequestIndex request_index_;
  const std::vector<Token> prompt_;
  /// The latest handoff that was given the blocks, or else the assigned one. It has no ranks if the
  /// gateway assigned none.
  HandoffPlan plan_;
  const Duration nominal_time_;
  const TimePoint first_token_deadline_;
  const TimePoint deadline_;
  /// `nominal_time_`, or the time of the page faults in its blocks if that is longer.
  Duration reserved_time_{};

  State state_ = State::kAwaitingTickets;
  /// Empty while the loader has them. The engine's chunks share them.
  std::shared_ptr<BlockList> blocks_;
  /// Set in kAwaitingTickets, kLoading and kSwitching.
  std::unique_ptr<Handoff> handoff_;
  /// Set in kPrefilling.
  std::unique_ptr<Prefill> prefill_;
  std::size_t submitted_bytes_ = 0;
  std::size_t pending_chunk_count_ = 0;

  /// A second attempt that does not have the blocks yet.
  std::unique_ptr<Handoff> second_attempt_;
  /// Counts that second attempt at the coordinator, also after it has become `handoff_`.
  std::shared_ptr<void> second_attempt_token_;
  /// The assigned host, and those of the second attempts that failed or were too slow.
  std::vector<std::string> excluded_hosts_;
  std::uint32_t last_attempt_;
  bool allows_second_attempt_ = true;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::serving
