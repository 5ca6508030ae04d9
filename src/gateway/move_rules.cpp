#include "gateway/move_rules.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using enum MoveRules::Decision::Action;
using net::from_microseconds;

/// The longest wait for a silent instance, if another one could generate the response again.
constexpr Duration kMaxSilenceTolerance = std::chrono::seconds(5);
/// How long a request waits for a silent instance, if a restart may be worse than a short pause.
constexpr Duration kPauseTolerance = std::chrono::seconds(1);
static_assert(defaults::kSilenceTimeout + kPauseTolerance + 2 * timeouts::kOutputPollInterval <
              timeouts::kPromisedBound);
/// A restart needs this much slack: a decode agent refuses a request without any, the next attempt
/// follows within two poll intervals, and the gateway ends a request before its deadline.
constexpr Duration kRestartMargin = 2 * timeouts::kPollInterval + timeouts::kDeliveryMargin;
/// How long a response stays on a draining instance, at least, after the others have refused it.
constexpr Duration kMinDrainRetryDelay = std::chrono::seconds(2);
/// A request that stalls engines does so at the same token, but their step times differ. So two run
/// times match if the longer is at most this factor of the shorter, or this tolerance above it.
constexpr double kMaxStallRunTimeRatio = 1.5;
constexpr Duration kMinStallRunTimeTolerance = std::chrono::milliseconds(500);

bool are_stall_run_times_similar(Duration first, Duration second) {
  const auto [shorter, longer] = std::minmax(first, second);
  return longer <= shorter * kMaxStallRunTimeRatio || longer <= shorter + kMinStallRunTimeTolerance;
}

}  // namespace

void MoveRules::record_arrival(const proto::Report::Arrived& arrived) {
  min_response_time_ = from_microseconds(arrived.min_response_us());
  has_decode_prefix_hit_ = arrived.cached_tokens() > 0;
  reserved_output_tokens_ = arrived.reserved_output_tokens();
  decode_time_ = from_microseconds(arrived.decode_us());
}

MoveRules::Decision MoveRules::check_attempt(const DecodeAttempt& attempt, TimePoint now,
                                             Duration output_silence, bool was_refused) {
  const Instance& instance = attempt.get_instance();
  if (!attempt.has_arrived()) {
    if (attempt.is_absent() && !was_refused && try_rescue_arrival(attempt)) return {kRedirect};
    if (!attempt.get_dispatch().get_exchange().is_complete() &&
        instance.get_api_state() == ApiMonitor::State::kUnreachable) {
      return {kAbandon, instance.describe_api_failure(), /*may_be_cause=*/false};
    }
  }
  // An engine takes in requests and sends output only between steps.
  const Duration api_timeout =
      timeouts::kApiStallTimeout + from_microseconds(instance.get_load().step_age_us());
  const bool is_silent = instance.is_silent() && output_silence >= defaults::kSilenceTimeout;
  // An API server can keep its connections open after its engine has exited. Nothing can recover.
  if (is_silent && instance.is_refused()) return {kAbandon, "its engine has exited"};
  const bool is_hung =
      is_silent || instance.get_load().is_stalled() ||
      attempt.get_absent_time() > api_timeout + attempt.estimate_tokenization_time();
  // Preemption, a parser or `stream_interval` can pause a stream's output, and a repetition can
  // fail it, so silence alone is no cause.
  const StreamParser& parser = attempt.get_parser();
  const bool may_withhold = !parser.tracks_tokens() && parser.get_event_count() > 0;
  const bool is_streaming = request_.body.is_streaming();
  const bool lacks_output =
      attempt.is_generating() && is_streaming && !may_withhold && output_silence > api_timeout;
  if (hung_time_ == Duration::zero()) {
    const Duration run_time = now - attempt.get_first_token_time() - timeouts::kDecodeStallTimeout;
    hang_run_time_ = attempt.is_generating() ? std::max(run_time, Duration{}) : Duration{};
  }
  hung_time_ =
      is_hung ? std::min(hung_time_ + timeouts::kGatewayTickInterval, output_silence) : Duration{};
  if (is_hung || lacks_output) return check_suspect_attempt(attempt, now, is_silent, is_hung);
  if (is_streaming || attempt.is_absent()) return {kWait};
  return {try_leave_draining_instance(attempt, now) ? kLeaveDrain : kRecordProgress};
}

MoveRules::Decision MoveRules::check_suspect_attempt(const DecodeAttempt& attempt, TimePoint now,
                                                     bool is_silent, bool is_hung) {
  const Instance& instance = attempt.get_instance();
  // Repeated pauses must not discard every attempt, so the wait is as long as the attempt has run.
  if (is_silent && has_moved_for_silence_ && attempt.is_generating() && !deadline_.timeout &&
      hung_time_ <
          std::min(now - attempt.get_first_token_time() - hung_time_, kMaxSilenceTolerance)) {
    return {kWait};
  }
  const char* detail = is_silent ? "it answers no poll" : "it makes no progress on the request";
  // If a new start would miss the deadline, the only chance is that the instance recovers, or that
  // its refusal still arrives.
  const bool has_progress_to_lose =
      deadline_.timeout && !history_.has_output() && attempt.is_assigned();
  // The estimate of a handoff is no proof, so it does not justify leaving during a short pause.
  const bool may_be_paused = has_progress_to_lose && is_silent && hung_time_ < kPauseTolerance;
  const bool is_too_late =
      has_progress_to_lose &&
      is_restart_too_late(attempt, now,
                          may_be_paused ? RestartPath::kLocalPrefill : RestartPath::kHandoff);
  // A stall that is reported sooner than its timeout began before the request was sent.
  const bool is_earlier_stall =
      instance.get_load().is_stalled() &&
      instance.get_stall_report_time() < attempt.get_dispatch().get_start_time() +
                                             timeouts::kDecodeStallTimeout -
                                             2 * timeouts::kAgentCheckInterval;
  const bool is_stall = !is_silent && !attempt.has_instance_restarted() && !is_earlier_stall;
  const bool needs_room = may_be_paused || (is_stall && left_stall_run_time_);
  if ((!is_stall || may_leave_stall()) && !is_too_late &&
      can_move(attempt, needs_room, needs_room ? reserved_output_tokens_ : 0)) {
    if (is_stall) left_stall_run_time_ = hang_run_time_;
    return {kAbandon, detail, /*may_be_cause=*/!is_earlier_stall};
  }
  // Beyond a reconnection, a request without a first token waits only for its last chance.
  if (is_silent && !attempt.is_generating() && instance.is_reconnection_due() &&
      !(is_too_late && depends_on_silent_instance(attempt, now))) {
    return {kAbandon, detail};
  }
  const bool is_past_deadline = deadline_.timeout && deadline_.is_due(now);
  if (is_hung && attempt.is_generating() &&
      (is_past_deadline || hung_time_ >= timeouts::kLastResortTimeout)) {
    return {kFail, detail};
  }
  return {kWait};
}

bool MoveRules::try_leave_late_prefill(const DecodeAttempt& attempt) {
  // If all devices share the cause, each move only discards work.
  if (has_left_slow_instance_ || !attempt.is_replaceable()) return false;
  has_left_slow_instance_ = request_.placement.has_timely_decode(
      attempt.get_instance(), attempt.get_handoff()->get_first_token_deadline());
  return has_left_slow_instance_;
}

// A request that stalls every engine, as by making it compile a kernel, does so at the same point
// and moves only once. Any other waits briefly at its second stall, and stays at its last attempt.
bool MoveRules::may_leave_stall() const {
  if (!left_stall_run_time_) return true;
  return !are_stall_run_times_similar(*left_stall_run_time_, hang_run_time_) &&
         hung_time_ >= (deadline_.timeout ? kPauseTolerance : kMaxSilenceTolerance) &&
         !failures_.is_last_attempt(FailureHistory::Kind::kOther);
}

bool MoveRules::depends_on_silent_instance(const DecodeAttempt& attempt, TimePoint now) const {
  // The instance's published queue includes this prefill, so a prediction can count it twice.
  const TimePoint end_time = attempt.get_dispatch().get_start_time() + min_response_time_ -
                             decode_time_ + attempt.get_instance().get_silence();
  return attempt.get_handoff()->get_prefill_instance() == nullptr &&
         end_time <= get_first_token_deadline(attempt) &&
         is_restart_too_late(attempt, now, RestartPath::kBestHandoff);
}

// A response that is no stream starts again, so whatever the instance still generates is lost.
bool MoveRules::try_leave_draining_instance(const DecodeAttempt& attempt, TimePoint now) {
  const Instance& instance = attempt.get_instance();
  const std::pair drain(instance.get_id(), instance.get_drain_report_time());
  const TimePoint start_time = attempt.get_dispatch().get_start_time();
  const TimePoint first_token_time = attempt.is_generating()
                                         ? attempt.get_first_token_time()
                                         : attempt.get_handoff()->get_predicted_end();
  const TimePoint end_time =
      std::max(start_time + min_response_time_,
               first_token_time + std::min(decode_time_, min_response_time_));
  if (!attempt.is_assigned() || !would_exit_before(instance, end_time) ||
      is_restart_too_late(attempt, now, RestartPath::kHandoff)) {
    return false;
  }
  // After a refusal the request needs room for its output too, and the retry interval doubles.
  const bool has_returned = left_drains_.contains(drain);
  if (has_returned &&
      (now - start_time < std::max(start_time - drain.second, kMinDrainRetryDelay) ||
       would_exit_before(instance, now))) {
    return false;
  }
  if (!can_move(attempt, /*needs_room=*/true, has_returned ? request_.body.get_max_tokens() : 0))
    return false;
  left_drains_.insert(drain);
  return true;
}

// A stream needs only its first token by the deadline.
TimePoint MoveRules::get_first_token_deadline(const DecodeAttempt& attempt) const {
  return deadline_.time -
         (!attempt.is_generating() && request_.body.is_streaming() ? Duration{} : decode_time_);
}

bool MoveRules::is_restart_too_late(const DecodeAttempt& attempt, TimePoint now,
                                    RestartPath path) const {
  if (!deadline_.timeout) return false;
  const TimePoint deadline = get_first_token_deadline(attempt) + decode_time_ -
                             (path == RestartPath::kBestHandoff ? Duration{} : kRestartMargin);
  if (now + min_response_time_ <= deadline) {
    // The restart needs that prefix hit again, on its decode or its prefill instance. The prefix
    // index can lack a hit, so it holds the request only during a short pause.
    const bool needs_known_hit = has_decode_prefix_hit_ && path == RestartPath::kLocalPrefill;
    const auto decode = needs_known_hit ? select_restart_decode(attempt) : std::nullopt;
    if (!decode || now + decode->service_time + decode_time_ <= deadline) return false;
    path = RestartPath::kBestHandoff;
  }
  // With a prefix hit or striping, a handoff is faster than the local prefill in that time.
  Placement restart = request_.placement;
  // The prefix index has a prompt from its arrival on, even if its prefill was then cancelled.
  if (!attempt.has_used_transfer() && path != RestartPath::kBestHandoff)
    restart.demand.prefixes = nullptr;
  restart.demand.is_urgent |= path == RestartPath::kBestHandoff;
  const std::optional<policy::Choice> prefill =
      path != RestartPath::kLocalPrefill && request_.body.is_transferable()
          ? restart.select_prefill()
          : std::nullopt;
  if (!prefill) return true;
  return now + prefill->get_total_time() + request_.placement.estimate_delivery_time() +
             decode_time_ >
         deadline;
}

bool MoveRules::would_exit_before(const Instance& instance, TimePoint time) const {
  return instance.get_load().is_draining() &&
         time > instance.get_drain_report_time() + request_.context.options.decode_drain_timeout;
}

// The handoff goes on, so this costs no prefill. The delay is expected to last as long again.
bool MoveRules::try_rescue_arrival(const DecodeAttempt& attempt) {
  const Duration delay = attempt.get_absent_time() -
                         from_microseconds(attempt.get_instance().get_load().step_age_us()) -
                         attempt.estimate_tokenization_time();
  policy::RescuePolicy& policy = request_.context.rescue_policy;
  return policy.may_rescue({delay, delay}) && can_move(attempt) &&
         policy.try_rescue({delay, delay}, {});
}

std::optional<policy::Choice> MoveRules::select_restart_decode(const DecodeAttempt& attempt,
                                                               std::size_t output_tokens) const {
  Placement others = request_.placement;
  others.demand.token_count += output_tokens;
  if (!attempt.has_instance_restarted()) {
    others.excluded_decode_ids.push_back(attempt.get_instance().get_id());
  }
  if (!history_.has_output()) others.fingerprint.reset();
  return others.select_decode(nullptr);
}

bool MoveRules::can_move(const DecodeAttempt& attempt, bool needs_room,
                         std::size_t output_tokens) const {
  if (!attempt.is_replaceable()) return false;
  const std::optional<policy::Choice> choice = select_restart_decode(attempt, output_tokens);
  return choice && (choice->has_room || !needs_room) &&
         request_.context.decode_pool.get_instance(choice->instance_id).get_availability() ==
             policy::Availability::kAvailable;
}

}  // namespace kvhandoff::gateway
