// A decode worker's capacity decisions: what to admit, what to prefill next, and when to stop
// waiting for a handoff. No I/O and no clock.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff::serving {

/// An accepted request that has no first token yet.
struct Commitment {
  std::uint64_t request_index = 0;
  /// The local prefill that remains, or that a fallback would need.
  Duration prefill_time{};
  TimePoint first_token_deadline;
  /// The host that its handoff depends on. Empty if it is prefilling locally.
  std::string_view host;
  /// When its handoff should be complete or, if it is local, when it would be if it ran alone.
  TimePoint expected_end;
  /// Its handoff waits for a rank that computes almost nothing.
  bool has_stalled_rank = false;
};

class CommitmentSchedule {
 public:
  /// `detection_time` is how long a failure of a host can go unnoticed.
  CommitmentSchedule(TimePoint now, Duration detection_time, std::vector<Commitment> commitments);

  /// Whether, with `candidate` added, every deadline holds even if any one host fails at the worst
  /// moment. A deadline that is lost without `candidate` counts only if `candidate` precedes it.
  [[nodiscard]] bool can_admit(const Commitment& candidate) const;
  /// Whether every deadline from `earliest_deadline` on holds if `host` fails at the worst moment.
  [[nodiscard]] bool survives_loss_of(std::string_view host, TimePoint earliest_deadline) const;
  /// The local prefill that would be queued if `host` failed now.
  [[nodiscard]] Duration get_exposure(std::string_view host) const;
  /// The local request to work on: the one that would finish first, so that few wait long, unless
  /// a deadline is close. Then it is the earliest deadline.
  [[nodiscard]] std::optional<std::uint64_t> select_local_request() const;
  /// The overdue handoffs that must fall back now to meet their deadlines, and that can do so
  /// without making a local request miss its own.
  [[nodiscard]] std::vector<std::uint64_t> select_late_handoffs() const;
  /// The handoffs with a stalled rank that could be admitted as local requests. A stall can be mere
  /// starvation, so it must not use the time that is reserved for the loss of a host.
  [[nodiscard]] std::vector<std::uint64_t> select_stalled_handoffs() const;

 private:
  /// Calls `visit(commitment, laxity)` in deadline order for the local requests and those pinned to
  /// `host`, as if they all ran locally from now on.
  template <typename Visitor>
  void visit_schedule(std::string_view host, Visitor visit) const;
  /// Returns a copy that also has `commitment`.
  [[nodiscard]] CommitmentSchedule add_commitment(const Commitment& commitment) const;
  /// The overdue handoffs for which local prefill is about to be too late.
  [[nodiscard]] std::vector<const Commitment*> find_urgent_handoffs() const;
  [[nodiscard]] std::vector<std::string_view> get_hosts() const;

  TimePoint now_;
  Duration detection_time_;
  /// In deadline order.
  std::vector<Commitment> commitments_;
};

}  // namespace kvhandoff::serving
