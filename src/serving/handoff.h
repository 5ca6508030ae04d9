#pragma once

#include <functional>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "kvhandoff/loader.h"
#include "library/net/lifetime.h"
#include "library/net/observed_clock.h"
#include "serving/model_profile.h"
#include "serving/peer_baseline.h"
#include "serving/prefill_client.h"

namespace kvhandoff::serving {

/// Why a request has no load at all.
enum class SkipReason {
  /// The gateway assigned no pod.
  kNoPod,
  /// Its deadline leaves no time for a handoff and then a fallback.
  kShortDeadline,
  /// A rank refused the job, or answered with a ticket for something else.
  kPrefillRefused,
};

using FallbackCause = std::variant<FallbackReason, SkipReason>;

/// The `reason` of a `fallback` event.
[[nodiscard]] std::string_view to_string(const FallbackCause& cause);
/// Whether `cause` is evidence against the pod, and not a matter of this worker or this request.
[[nodiscard]] bool is_pod_at_fault(const FallbackCause& cause);

/// What one handoff asks of which ranks.
struct HandoffPlan {
  struct Rank {
    std::uint32_t rank = 0;
    Address service_address;
    Address data_address;
  };

  std::string request_id;
  std::uint32_t attempt = 0;
  FailureDomain domain;
  /// One for each stripe, in the order of their ranks.
  std::vector<Rank> ranks;
  BlockLayout layout;
  /// The prefill time on one idle rank.
  Duration nominal_time{};
  /// The time of the page faults in the destination.
  Duration first_touch_time{};
  /// The time until the first token is due.
  Duration timeout{};
  bool is_urgent = false;
};

/// One attempt to get a request's state from the ranks of one pod. It starts their jobs and
/// collects their tickets; its owner then decides whether to load the blocks. Destroying it
/// abandons the attempt, and the blocks return to their pool once no I/O targets them.
class Handoff {
 public:
  struct Services {
    Runtime& runtime;
    PrefillClient& prefill_client;
    Loader& loader;
    FleetWatcher& fleet_watcher;
    PeerBaseline& peer_baseline;
  };

  struct Progress {
    /// The time that it has lost: the wait for its tickets plus its present silence, or how far
    /// its bytes are behind half the pace that the ranks have stated, whichever is longer.
    Duration lateness;
    /// The time until the load ends at its recent rate, if the link limits it.
    std::optional<Duration> remaining_link_time;
  };

  /// No call is made inline by a member of the handoff, and any call may destroy the handoff.
  class Observer {
   public:
    virtual ~Observer() = default;
    /// Every rank has answered, so `start_load` is possible.
    virtual void handle_tickets(Handoff& handoff) = 0;
    /// A rank has been silent for half of the silence timeout.
    virtual void handle_silence(Handoff& handoff) = 0;
    /// A rank is much slower than those of other pods, and the handoff will end `lateness` too
    /// late.
    virtual void handle_delay(Handoff& handoff, Duration lateness) = 0;
    /// The last call. Without `cause`, `blocks` hold the verified state. `blocks` is empty if no
    /// load had started.
    virtual void handle_end(Handoff& handoff, std::optional<FallbackCause> cause,
                            std::optional<BlockList> blocks) = 0;
  };

  Handoff(Services services, HandoffPlan plan, std::span<const Token> prompt, Observer& observer);
  ~Handoff();

  /// Requires `has_tickets`. Call it at most once.
  void start_load(BlockList destination, LoadOptions options);
  /// Requires a load. `handle_end` follows when the loader has returned the blocks.
  void abandon_load(FallbackReason reason);
  /// Tells the loader how long a fallback would take now. Requires a load.
  void set_recompute_time(Duration recompute_time);

  [[nodiscard]] const HandoffPlan& get_plan() const { return plan_; }
  [[nodiscard]] bool has_tickets() const { return ticket_.has_value(); }
  [[nodiscard]] bool is_loading() const { return load_id_.has_value(); }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  /// When the slowest rank will have computed its stripe, as last reported.
  [[nodiscard]] TimePoint get_expected_end() const;
  /// Whether a rank stated a slowdown above kToleratedSlowdown with its ticket.
  [[nodiscard]] bool has_slow_rank() const { return has_slow_rank_; }
  /// Call it every kHandoffCheckInterval.
  [[nodiscard]] Progress check_progress();

 private:
  struct Stripe {
    PrefillClient::JobId job_id = 0;
    TimePoint expected_end{};
  };

  void handle_reply(std::size_t stripe_index, const proto::PrefillReply& reply);
  /// Returns false unless the tickets so far describe exactly this attempt.
  [[nodiscard]] bool add_ticket(std::size_t stripe_index, std::string_view bytes);
  void report_silence();
  void handle_rpc_failure(std::size_t stripe_index, FallbackReason reason);
  void finish(std::optional<FallbackCause> cause, std::optional<BlockList> blocks);
  [[nodiscard]] Duration observe_age();
  void end_jobs(bool cancels_work);

  Services services_;
  HandoffPlan plan_;
  Observer& observer_;
  TimePoint start_time_;
  /// Lateness is measured on it, so that a pause of this worker does not count against the pod.
  net::ObservedClock clock_;
  TimePoint clock_start_;
  /// The age at which the last byte is due: the stated wait plus a quarter, and twice the stated
  /// compute time.
  Duration due_age_{};
  /// The part of the stated time in which the ranks compute this job.
  std::chrono::duration<double> compute_time_{};
  Duration ticket_delay_{};
  Duration max_lateness_{};
  bool has_slow_rank_ = false;
  /// When a rank was first silent or reported that it is too slow.
  std::optional<TimePoint> first_delay_time_;
  std::vector<Stripe> stripes_;
  std::vector<Ticket> stripe_tickets_;
  std::optional<Ticket> ticket_;
  std::optional<LoadId> load_id_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::serving
