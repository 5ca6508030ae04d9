// Relays a decode instance's output to the client, and notices when there is none.
#include <fmt/format.h>

#include "gateway/client_request.h"
#include "http/prefetch.h"
#include "http/request_fields.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using OutputState = OutputStatus::State;

/// How much of an engine's error response the client's error quotes.
constexpr std::size_t kMaxQuotedBytes = 500;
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

/// Returns false if the memory of `instance` is unknown.
bool has_at_most_memory_of(const Instance& instance, const Instance& other) {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  return hello.max_cache_tokens() > 0 && hello.fingerprint() == other.get_hello().fingerprint() &&
         hello.max_cache_tokens() <= other.get_hello().max_cache_tokens() &&
         hello.max_staging_bytes() <= other.get_hello().max_staging_bytes();
}

}  // namespace

// Output waits for the agent's report of the first token, which says where the state came from. An
// error does not, and neither does a response for which the engine has generated nothing.
void ClientRequest::handle_decode_response() {
  http::prefetch_memory(this, sizeof(*this));
  http::prefetch_memory(&responder_);
  if (!has_sent_header_ && body_.has_unreported_stream_errors() &&
      decode_->get_exchange().get_response().status == 200 &&
      !decode_->get_exchange().get_error().empty() && decode_->is_attached()) {
    decode_->replace_response(
        http::RequestError(500, "engine_error", "",
                           "the engine closed the stream before any output; its log has the error")
            .to_response());
  }
  http::Exchange& exchange = decode_->get_exchange();
  const http::Response& response = exchange.get_response();
  const bool may_relay = state_ == State::kRunning || (exchange.is_complete() && is_absent_);
  if (response.status == 200 && may_relay) {
    body_.is_streaming() ? relay_stream() : relay_response();
  } else if (!exchange.get_error().empty()) {
    handle_decode_loss(exchange.get_error(), /*may_be_cause=*/!exchange.is_refused());
  } else if (exchange.is_complete() && response.status != 200) {
    relay_error();
  }
}

void ClientRequest::start_stream() {
  has_sent_header_ = true;
  http::Response response{.body = std::exchange(context_.events, {})};
  http::mark_event_stream(response);
  add_headers(response);
  responder_.start_stream(response);
}

void ClientRequest::relay_stream() {
  http::Exchange& exchange = decode_->get_exchange();
  context_.events.clear();
  const std::size_t old_event_count = filter_.get_event_count();
  const OutputStatus& status = filter_.filter_events(exchange.get_response().body, context_.events);
  const bool has_ended = exchange.is_complete() || !exchange.get_error().empty();
  const bool has_failed =
      status.state != OutputState::kComplete && (status.state != OutputState::kOpen || has_ended);
  // vLLM announces the role even of a chat that it aborts. That must not prevent another attempt.
  if (has_failed && !has_sent_header_) {
    filter_.discard_output();
    context_.events.clear();
    // vLLM sends status 200 before the engine has the request, and a later status 500 as an event.
    if (!status.internal_error.empty() && exchange.get_error().empty()) {
      if (!exchange.is_complete()) return;
      exchange.get_response() = {.status = 500, .body = status.internal_error};
      return relay_error();
    }
  }
  // A repeated event is progress, although the client does not get it. A comment is none.
  const bool has_progress = filter_.get_event_count() > old_event_count;
  if (has_progress) entry_->output_silence = absent_time_ = {};
  if (has_progress && !filter_.has_unrepeated_text() && !context_.events.empty()) {
    has_extended_output_ = !failures_.is_empty();
    clear_earlier_failures(/*has_new_output=*/true);
  }
  if (!has_sent_header_ && !context_.events.empty()) start_stream();
  if (status.state == OutputState::kComplete) {
    responder_.end_stream(context_.events);
    return finish_request("completed");
  }
  if (!context_.events.empty()) responder_.write_chunk(context_.events);
  if (!handle_output_status(status)) return;
  if (exchange.is_complete()) {
    handle_decode_loss("its response is no stream, or lacks the last event");
  } else if (!exchange.get_error().empty()) {
    handle_decode_loss(exchange.get_error());
  }
}

void ClientRequest::relay_response() {
  http::Exchange& exchange = decode_->get_exchange();
  entry_->output_silence = absent_time_ = {};
  if (!exchange.get_error().empty()) return handle_decode_loss(exchange.get_error());
  if (!exchange.is_complete()) return;
  http::Response& response = exchange.get_response();
  if (!handle_output_status(filter_response(response.body, filter_.get_cache_usage()))) return;
  add_headers(response);
  responder_.send_response(response);
  finish_request("completed");
}

void ClientRequest::relay_error() {
  http::Response& response = decode_->get_exchange().get_response();
  const unsigned status = response.status;
  if (status == 429 && attempt_) {
    if (!attempt_->is_assigned()) return handle_decode_refusal({});
    // The agent may have admitted the request and then aborted it. It reports a refusal itself.
    if (is_absent_) handle_decode_loss("it aborted the request", /*may_be_cause=*/false);
    return;
  }
  if (decode_->get_instance().remove_unloaded_adapter(body_.get_model(), response) &&
      filter_.can_continue()) {
    restart_request();
    return try_next_attempt();
  }
  if (status == 413 && attempt_ && !attempt_->is_assigned()) return handle_size_rejection();
  const auto has_not_failed = [this](const Instance& other) {
    return &other != &decode_->get_instance() &&
           (other.get_listing().is_listed || other.is_usable()) &&
           other.get_availability() != policy::Availability::kLastResort &&
           placement_.has_model(other) && !failures_.has_failure(other.get_id());
  };
  // If every live engine gives this answer, the request is the cause, and a retry would not help.
  // An API server that shuts down gives it to every request.
  if (status == 500 && !has_sent_header_ && decode_->is_attached() &&
      !decode_->get_instance().get_load().is_draining() && failures_.has_only_internal_errors() &&
      (failures_.is_last_attempt(describe_failure().kind) ||
       (!may_be_admitted() && context_.decode_pool.find_instances(has_not_failed).empty()))) {
    if (!try_resend_request()) relay_confirmed_error("failed");
    return;
  }
  if (status < 400 || status >= 500 || status == 408 || is_accepted_) {
    return handle_decode_loss(
        fmt::format("it answered with status {}: {:?}", status,
                    std::string_view(response.body).substr(0, kMaxQuotedBytes)),
        /*may_be_cause=*/status != 503);
  }
  // Other errors than these two can come from one instance's settings, so a second one is asked.
  if (status != 400 && status != 422 && unconfirmed_errors_.empty() && can_move()) {
    unconfirmed_errors_.emplace_back(decode_->get_instance().get_id(), decode_->get_start_time());
    placement_.excluded_decode_ids.push_back(decode_->get_instance().get_id());
    restart_request();
    return try_next_attempt();
  }
  relay_confirmed_error("rejected");
}

// A request that is aborted during preprocessing leaves its media in the cache of vLLM's API
// server, but not in the engine's. The next request with that media gets status 500, which repairs
// the cache. A single closed stream may have been a reset of its connection.
bool ClientRequest::try_resend_request() {
  const bool may_be_cache_miss = body_.has_media() && attempt_ && !attempt_->has_decode_arrival();
  const bool may_be_reset = decode_->has_replaced_response() && failures_.is_empty();
  if ((!may_be_cache_miss && !may_be_reset) || std::exchange(has_resent_request_, true)) {
    return false;
  }
  // The other instances may have had the same cache miss, which is no fault.
  unconfirmed_errors_.clear();
  restart_request();
  try_next_attempt();
  return true;
}

void ClientRequest::handle_size_rejection() {
  undersized_ids_.insert(decode_->get_instance().get_id());
  // A lost instance cannot be asked, but its last hello states its size.
  const auto is_lost_and_undersized = [&](const Instance& other) {
    return !other.is_usable() && has_at_most_memory_of(other, decode_->get_instance());
  };
  for (const Instance* other : context_.decode_pool.find_instances(is_lost_and_undersized)) {
    undersized_ids_.insert(other->get_id());
  }
  const std::vector<const Instance*> candidates = context_.decode_pool.find_instances(
      [&](const Instance& instance) { return !undersized_ids_.contains(instance.get_id()); });
  if (candidates.empty() && !is_accepted_) return relay_confirmed_error("rejected");
  placement_.excluded_decode_ids.push_back(decode_->get_instance().get_id());
  // The handoff goes on, so this costs no prefill.
  if (const auto choice = placement_.select_decode(attempt_->get_prefill_instance())) {
    return send_to_decode(*choice);
  }
  if (!is_accepted_ && std::ranges::any_of(candidates, [&](const Instance* instance) {
        return instance->is_usable() &&
               std::ranges::count(placement_.excluded_decode_ids, instance->get_id()) > 0;
      })) {
    return refuse_request({});
  }
  restart_request();
  if (!is_accepted_) try_next_attempt();
}

// Unless the agent still answers, the error may be that of a dying engine, or of a new process at
// the same address.
void ClientRequest::relay_confirmed_error(std::string_view outcome) {
  if (!is_absent_) return decode_->send_poll();
  http::Response& response = decode_->get_exchange().get_response();
  // An API server fails every request from its engine's exception on, before the agent stops.
  if (response.status == 500) {
    if (!health_probe_) {
      health_probe_ = decode_->get_instance().start_exchange({.method = "GET", .path = "/health"},
                                                             [this] { handle_decode_response(); });
    }
    if (!health_probe_->get_error().empty() || health_probe_->get_response().status >= 500) {
      return handle_decode_loss("it answered with status 500, and /health failed too");
    }
    if (!health_probe_->is_complete()) return;
  }
  add_headers(response);
  responder_.send_response(response);
  finish_request(outcome);
}

bool ClientRequest::handle_output_status(const OutputStatus& status) {
  if (status.state == OutputState::kOpen || status.state == OutputState::kComplete) return true;
  if (status.state == OutputState::kDiverged) {
    send_error({503, "generation_failed", "",
                fmt::format("the stream moved to the decode instance {}, but {}",
                            decode_->get_instance().get_listing().domain.pod, status.detail)},
               "failed");
  } else if (status.state == OutputState::kRejected && !has_sent_header_) {
    http::Response response{.status = 400, .body = status.detail};
    add_headers(response);
    responder_.send_response(response);
    finish_request("rejected");
  } else {
    handle_decode_loss(status.detail);
  }
  return false;
}

void ClientRequest::check_decode_instance(TimePoint now, std::uint64_t tick_index) {
  const Duration output_silence = entry_->output_silence;
  absent_time_ = is_absent_ ? absent_time_ + timeouts::kGatewayTickInterval : Duration{};
  if (is_due(tick_index, attempt_ ? timeouts::kPollInterval : timeouts::kOutputPollInterval) &&
      output_silence >= timeouts::kPollInterval) {
    decode_->send_poll();
  }
  if (is_absent_ && try_rescue_arrival()) return;

  const Instance& instance = decode_->get_instance();
  if (attempt_ && !attempt_->has_decode_arrival() && !decode_->get_exchange().is_complete() &&
      instance.get_api_state() == ApiMonitor::State::kUnreachable) {
    return handle_decode_loss(instance.describe_api_failure(), /*may_be_cause=*/false);
  }
  // An engine takes in requests and sends output only between steps.
  const Duration api_timeout =
      timeouts::kApiStallTimeout + net::from_microseconds(instance.get_load().step_age_us());
  const bool is_silent = instance.is_silent() && output_silence >= defaults::kSilenceTimeout;
  // An API server can keep its connections open after its engine has exited. Nothing can recover.
  if (is_silent && instance.is_refused()) return handle_decode_loss("its engine has exited");
  const bool is_hung = is_silent || instance.get_load().is_stalled() ||
                       absent_time_ > api_timeout + estimate_tokenization_time();
  // Preemption, a parser or `stream_interval` can pause a stream's output, and a repetition can
  // fail it, so silence alone is no cause.
  const bool may_withhold = !filter_.tracks_tokens() && filter_.get_event_count() > 0;
  const bool lacks_output =
      !attempt_ && body_.is_streaming() && !may_withhold && output_silence > api_timeout;
  if (hung_time_ == Duration::zero()) {
    hang_run_time_ =
        attempt_ ? Duration{}
                 : std::max(now - first_token_time_ - timeouts::kDecodeStallTimeout, Duration{});
  }
  hung_time_ =
      is_hung ? std::min(hung_time_ + timeouts::kGatewayTickInterval, output_silence) : Duration{};
  if (!is_hung && !lacks_output) {
    if (body_.is_streaming() || is_absent_ || try_leave_draining_instance(now)) return;
    return clear_earlier_failures(/*has_new_output=*/false);
  }
  // Repeated pauses must not discard every attempt, so it waits as long as the attempt has run.
  if (is_silent && has_moved_for_silence_ && !attempt_ && !timeout_ &&
      hung_time_ < std::min(now - first_token_time_ - hung_time_, kMaxSilenceTolerance)) {
    return;
  }
  const char* detail = is_silent ? "it answers no poll" : "it makes no progress on the request";
  // If a new start would miss the deadline, the only chance is that the instance recovers, or that
  // its refusal still arrives.
  const bool has_progress_to_lose =
      timeout_ && !has_sent_header_ && (!attempt_ || attempt_->is_assigned());
  // The estimate of a handoff is no proof, so it does not justify leaving during a short pause.
  const bool may_be_paused = has_progress_to_lose && is_silent && hung_time_ < kPauseTolerance;
  const bool is_too_late =
      has_progress_to_lose &&
      is_restart_too_late(now, may_be_paused ? RestartPath::kLocalPrefill : RestartPath::kHandoff);
  // A stall that is reported sooner than its timeout began before the request was sent.
  const bool is_earlier_stall =
      instance.get_load().is_stalled() &&
      instance.get_stall_report_time() < decode_->get_start_time() + timeouts::kDecodeStallTimeout -
                                             2 * timeouts::kAgentCheckInterval;
  const bool is_stall = !is_silent && !has_decode_restarted() && !is_earlier_stall;
  const bool needs_room = may_be_paused || (is_stall && left_stall_run_time_);
  if ((!is_stall || may_leave_stall()) && !is_too_late &&
      can_move(needs_room, needs_room ? reserved_output_tokens_ : 0)) {
    if (is_stall) left_stall_run_time_ = hang_run_time_;
    return handle_decode_loss(detail, /*may_be_cause=*/!is_earlier_stall);
  }
  // The agent cancels the requests without a first token when their connection ends.
  if (is_silent && attempt_) {
    if (is_too_late && depends_on_silent_instance(now)) {
      decode_->get_instance().postpone_reconnection();
    } else if (instance.is_reconnection_due()) {
      return handle_decode_loss(detail);
    }
  }
  const bool is_past_deadline = timeout_ && now + timeouts::kDeliveryMargin >= deadline_;
  if (is_hung && !attempt_ && (is_past_deadline || hung_time_ >= timeouts::kLastResortTimeout)) {
    send_error(
        {503, "generation_failed", "", fmt::format("the decode instance failed: {}", detail)},
        "failed");
  }
}

// A request that stalls every engine, as by making it compile a kernel, does so at the same point
// and moves only once. Any other waits briefly at its second stall, and stays at its last attempt.
bool ClientRequest::may_leave_stall() const {
  if (!left_stall_run_time_) return true;
  return !are_stall_run_times_similar(*left_stall_run_time_, hang_run_time_) &&
         hung_time_ >= (timeout_ ? kPauseTolerance : kMaxSilenceTolerance) &&
         !failures_.is_last_attempt(FailureHistory::Kind::kOther);
}

bool ClientRequest::depends_on_silent_instance(TimePoint now) const {
  // The instance's published queue includes this prefill, so a prediction can count it twice.
  const TimePoint end_time = decode_->get_start_time() + min_response_time_ - decode_time_ +
                             decode_->get_instance().get_silence();
  return attempt_->get_prefill_instance() == nullptr && end_time <= get_first_token_deadline() &&
         is_restart_too_late(now, RestartPath::kBestHandoff);
}

// A response that is no stream starts again, so whatever the instance still generates is lost.
bool ClientRequest::try_leave_draining_instance(TimePoint now) {
  const Instance& instance = decode_->get_instance();
  const std::pair drain(instance.get_id(), instance.get_drain_report_time());
  const TimePoint start_time = decode_->get_start_time();
  const TimePoint first_token_time = attempt_ ? attempt_->get_predicted_end() : first_token_time_;
  const TimePoint end_time =
      std::max(start_time + min_response_time_,
               first_token_time + std::min(decode_time_, min_response_time_));
  if ((attempt_ && !attempt_->is_assigned()) || !would_exit_before(end_time) ||
      is_restart_too_late(now, RestartPath::kHandoff)) {
    return false;
  }
  // After a refusal it needs room for its output too, and the interval between tries doubles.
  const bool has_returned = left_drains_.contains(drain);
  if (has_returned &&
      (now - start_time < std::max(start_time - drain.second, kMinDrainRetryDelay) ||
       would_exit_before(now))) {
    return false;
  }
  if (!can_move(/*needs_room=*/true, has_returned ? body_.get_max_tokens() : 0)) return false;
  left_drains_.insert(drain);
  is_accepted_ = true;
  restart_request();
  try_next_attempt();
  return true;
}

// A stream needs only its first token by the deadline.
TimePoint ClientRequest::get_first_token_deadline() const {
  return deadline_ - (attempt_ && body_.is_streaming() ? Duration{} : decode_time_);
}

bool ClientRequest::is_restart_too_late(TimePoint now, RestartPath path) const {
  if (!timeout_) return false;
  const TimePoint deadline = get_first_token_deadline() + decode_time_ -
                             (path == RestartPath::kBestHandoff ? Duration{} : kRestartMargin);
  if (now + min_response_time_ <= deadline) {
    // The restart needs that prefix hit again, on its decode or its prefill instance. The prefix
    // index can lack a hit, so it holds the request only during a short pause.
    const bool needs_known_hit = has_decode_prefix_hit_ && path == RestartPath::kLocalPrefill;
    const auto decode = needs_known_hit ? select_restart_decode() : std::nullopt;
    if (!decode || now + decode->service_time + decode_time_ <= deadline) return false;
    path = RestartPath::kBestHandoff;
  }
  // With a prefix hit or striping, a handoff is faster than the local prefill in that time.
  Placement restart = placement_;
  // The prefix index has a prompt from its arrival on, even if its prefill was then cancelled.
  if (!used_transfer_ && path != RestartPath::kBestHandoff) restart.demand.prefixes = nullptr;
  restart.demand.is_urgent |= path == RestartPath::kBestHandoff;
  const std::optional<policy::Choice> prefill =
      path != RestartPath::kLocalPrefill && body_.is_transferable() ? restart.select_prefill()
                                                                    : std::nullopt;
  if (!prefill) return true;
  return now + prefill->get_total_time() + placement_.estimate_delivery_time() + decode_time_ >
         deadline;
}

bool ClientRequest::would_exit_before(TimePoint time) const {
  const Instance& instance = decode_->get_instance();
  return instance.get_load().is_draining() &&
         time > instance.get_drain_report_time() + context_.options.decode_drain_timeout;
}

// The handoff goes on, so this costs no prefill. The delay is expected to last as long again.
bool ClientRequest::try_rescue_arrival() {
  if (!attempt_ || attempt_->has_decode_arrival() || refusal_count_ > 0) return false;
  const Instance& instance = decode_->get_instance();
  const Duration delay = absent_time_ - net::from_microseconds(instance.get_load().step_age_us()) -
                         estimate_tokenization_time();
  policy::RescuePolicy& policy = context_.rescue_policy;
  if (!policy.may_rescue({delay, delay}) || !can_move() || !policy.try_rescue({delay, delay}, {})) {
    return false;
  }
  decode_->record_result(Outcome::kError);
  placement_.avoid_deployment(instance);
  handle_decode_refusal({});
  return true;
}

Duration ClientRequest::estimate_tokenization_time() const {
  if (!attempt_ || attempt_->has_decode_arrival()) return {};
  return decode_->get_instance().estimate_base_time(placement_.demand.token_count) /
         kTokenizationDivisor;
}

std::optional<policy::Choice> ClientRequest::select_restart_decode(
    std::size_t output_tokens) const {
  Placement others = placement_;
  others.demand.token_count += output_tokens;
  if (!has_decode_restarted()) {
    others.excluded_decode_ids.push_back(decode_->get_instance().get_id());
  }
  if (!filter_.has_output()) others.fingerprint.reset();
  return others.select_decode(nullptr);
}

bool ClientRequest::can_move(bool needs_room, std::size_t output_tokens) const {
  if (!filter_.can_continue()) return false;
  const std::optional<policy::Choice> choice = select_restart_decode(output_tokens);
  return choice && (choice->has_room || !needs_room) &&
         context_.decode_pool.get_instance(choice->instance_id).get_availability() ==
             policy::Availability::kAvailable;
}

void ClientRequest::add_headers(http::Response& response) const {
  response.headers.push_back({http::kRequestIdHeader, request_id_});
  if (!shared_.first_pod.empty()) response.headers.push_back({"X-KV-Pod", shared_.first_pod});
  if (response.status != 200) return;
  response.headers.push_back({"X-KV-Path", used_transfer_ ? "transfer" : "local_prefill"});
}

}  // namespace kvhandoff::gateway
