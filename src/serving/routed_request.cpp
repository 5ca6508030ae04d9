#include "serving/routed_request.h"

#include <fmt/format.h>

#include "library/net/units.h"
#include "serving/costs.h"

namespace kvhandoff::serving {
namespace {

using std::chrono::milliseconds;
using Kind = GenerationError::Kind;

constexpr Duration kDefaultFirstTokenTimeout = std::chrono::seconds(10);
/// Leaves time for the last token, or for an error, to reach the client by its deadline.
constexpr Duration kDeliveryMargin = milliseconds(50);
constexpr Duration kRetryInterval = milliseconds(100);
/// The first workers of a round are asked to spread the load of a failure; the rest only to meet
/// the deadlines.
constexpr std::size_t kMaxSpreadTryCount = 3;
constexpr std::size_t kMaxTryCount = 6;

std::string_view get_finish_reason(Kind kind) {
  if (kind == Kind::kFailed) return "failed";
  return kind == Kind::kOverloaded || kind == Kind::kNoDecodeWorker ? "refused" : "rejected";
}

}  // namespace

RoutedRequest::RoutedRequest(RoutingContext& context, GenerationRequest request,
                             GenerationObserver& observer)
    : context_(context),
      request_(std::move(request)),
      observer_(observer),
      layout_(context.options.fleet.model.get_layout(request_.prompt.size())),
      prefill_time_(estimate_prefill_time(context.options.fleet.model, layout_.total_bytes)),
      next_token_index_(request_.first_token_index),
      retry_timer_(context.runtime.create_timer()),
      deadline_timer_(context.runtime.create_timer()) {
  ++context_.open_request_count;
  ++context_.waiting_request_count;
  Event event = create_event("request");
  deadline_ = event.time + request_.timeout.value_or(kDefaultFirstTokenTimeout +
                                                     add_prefill_slack(prefill_time_) +
                                                     get_remaining_decode_time());
  event.deadline = deadline_;
  event.byte_count = layout_.total_bytes;
  context_.options.fleet.on_event(event);
  retry_timer_->start({}, [this] { start(); });
}

RoutedRequest::~RoutedRequest() {
  if (!is_finished_) finish("cancelled");
}

Duration RoutedRequest::get_remaining_decode_time() const {
  return estimate_decode_time(request_.max_tokens - next_token_index_);
}

void RoutedRequest::start() {
  const Duration min_timeout =
      add_prefill_slack(prefill_time_) + get_remaining_decode_time() + 2 * kDeliveryMargin;
  if (request_.timeout && *request_.timeout < min_timeout) {
    return fail(Kind::kTimeoutTooShort,
                fmt::format("X-Request-Timeout-Ms is {}, but this request needs at least {} ms",
                            net::to_milliseconds(*request_.timeout),
                            net::to_milliseconds(min_timeout) + 1));
  }
  start_round();
}

void RoutedRequest::start_round() {
  const Duration timeout = deadline_ - kDeliveryMargin - context_.runtime.get_time();
  deadline_timer_->start(timeout, [this] {
    fail(Kind::kFailed, "no decode worker produced the next token before the deadline");
  });
  tried_workers_.clear();
  spread_refusing_workers_.clear();
  try_count_ = 0;
  if (!assign_ranks()) return fail(Kind::kOverloaded, "every prefill rank has a full queue");
  if (!claim_devices()) {
    context_.handoff_limit.record_contention(context_.runtime.get_time());
    context_.placement.add_work(context_.runtime.get_time(), assignment_, -prefill_time_);
    return fail(Kind::kOverloaded, "the machine's CPUs cannot prefill another request in time");
  }
  try_next_worker();
}

bool RoutedRequest::assign_ranks() {
  const TimePoint now = context_.runtime.get_time();
  assignment_.Clear();
  auto assignment = context_.placement.select_ranks(
      now, context_.options.is_striped ? layout_.get_block_count() : 1);
  if (!assignment || is_overdue_) return true;
  if (!context_.queue_gate.try_enter(now, net::from_microseconds(assignment->queue_wait_us()))) {
    // Decode workers make up for lost pods. Otherwise their compute stays in reserve for failures.
    if (is_accepted_ || context_.placement.is_degraded(now)) return true;
    context_.queue_gate.record_refusal(now);
    return false;
  }
  assignment_ = std::move(*assignment);
  context_.placement.add_work(now, assignment_, prefill_time_);
  if (attempt_ == 0) first_pod_ = assignment_.pod();
  return true;
}

bool RoutedRequest::claim_devices() {
  release_devices();
  const TimePoint now = context_.runtime.get_time();
  const DeviceClaim claim = context_.contention_limit.create_claim(
      now, assignment_.ranks_size(), prefill_time_, layout_.total_bytes,
      deadline_ - kDeliveryMargin - get_remaining_decode_time());
  if (!is_accepted_ && !context_.contention_limit.can_add_claim(now, claim)) return false;
  context_.contention_limit.add_claim(device_claim_.emplace(claim));
  return true;
}

void RoutedRequest::release_devices() {
  if (device_claim_) context_.contention_limit.remove_claim(*device_claim_);
  device_claim_.reset();
}

void RoutedRequest::try_next_worker() {
  const auto select_worker = [&] {
    return context_.workers.select_worker(assignment_, layout_.total_bytes, tried_workers_);
  };
  WorkerClient* worker = try_count_ < kMaxTryCount ? select_worker() : nullptr;
  // This gateway's own requests can show already that even the best worker would refuse to spread.
  const bool can_spread = try_count_ < kMaxSpreadTryCount && worker != nullptr &&
                          worker->get_exposure(assignment_.host()) <= kMaxSpreadExposure;
  if (try_count_ <= kMaxSpreadTryCount && !can_spread) {
    for (const ConsumerInfo& info : spread_refusing_workers_) tried_workers_.erase(info);
    try_count_ = kMaxSpreadTryCount;
    worker = select_worker();
  }
  if (worker == nullptr) return handle_exhausted_round();
  dispatch_to(*worker, try_count_++ < kMaxSpreadTryCount);
}

void RoutedRequest::dispatch_to(WorkerClient& worker, bool requires_spread) {
  worker_ = &worker;
  stream_id_ = ++context_.last_stream_id;
  ++attempt_;
  tried_workers_.insert(worker.get_info());
  context_.streams[stream_id_] = this;
  worker.add_stream(stream_id_);
  set_exposure(assignment_.host());
  start_handoff_tracking();

  Event event = create_event("dispatch");
  event.domain = {assignment_.host(), assignment_.pod()};
  if (assignment_.ranks_size() == 1) event.rank = assignment_.ranks(0).rank();
  event.peer = worker.get_info().name;
  context_.options.fleet.on_event(event);

  proto::GatewayMessage message;
  proto::Dispatch& dispatch = *message.mutable_dispatch();
  dispatch.set_stream_id(stream_id_);
  dispatch.set_request_id(request_.request_id);
  dispatch.set_attempt(attempt_);
  dispatch.mutable_prompt()->Add(request_.prompt.begin(), request_.prompt.end());
  dispatch.set_max_tokens(request_.max_tokens);
  dispatch.set_first_token_index(next_token_index_);
  const Duration timeout = deadline_ - event.time;
  dispatch.set_timeout_us(net::to_microseconds(timeout));
  dispatch.set_first_token_timeout_us(net::to_microseconds(
      timeout - kDeliveryMargin - (is_overdue_ ? Duration{} : get_remaining_decode_time())));
  *dispatch.mutable_assignment() = assignment_;
  dispatch.set_requires_spread(requires_spread);
  worker.send(message);
}

void RoutedRequest::handle_exhausted_round() {
  release_devices();
  context_.placement.add_work(context_.runtime.get_time(), assignment_, -prefill_time_);
  if (is_accepted_) {
    const Duration delay = std::exchange(is_overdue_, true) ? kRetryInterval : Duration{};
    return retry_timer_->start(delay, [this] { start_round(); });
  }
  if (!tried_workers_.empty()) {
    return fail(Kind::kOverloaded, "no decode worker can take the request in time");
  }
  const std::size_t pool_bytes = context_.workers.get_max_pool_bytes();
  if (pool_bytes == 0) return fail(Kind::kNoDecodeWorker, "no decode worker is available");
  fail(Kind::kPromptTooLarge,
       fmt::format("the prompt's {} tokens need {} bytes of KV state, but the largest pool has {}",
                   request_.prompt.size(), layout_.total_bytes, pool_bytes));
}

void RoutedRequest::handle_refusal(bool is_spread_refusal) {
  if (is_spread_refusal) spread_refusing_workers_.push_back(worker_->get_info());
  end_attempt(false);
  try_next_worker();
}

void RoutedRequest::start_handoff_tracking() {
  // The baseline's handoffs from a dead pod stay late for 30 s, which is not overload.
  if (assignment_.ranks().empty() ||
      context_.options.fleet.failure_scope == FailureScope::kConnection) {
    return;
  }
  handoff_handle_ = context_.handoff_limit.add_handoff(
      context_.runtime.get_time(), net::from_microseconds(assignment_.queue_wait_us()),
      prefill_time_);
}

void RoutedRequest::stop_handoff_tracking(bool has_first_token) {
  if (!handoff_handle_) return;
  if (has_first_token)
    context_.handoff_limit.record_completion(context_.runtime.get_time(), *handoff_handle_);
  context_.handoff_limit.remove_handoff(*handoff_handle_);
  handoff_handle_.reset();
}

void RoutedRequest::stop_waiting() {
  if (std::exchange(is_waiting_, false)) --context_.waiting_request_count;
}

void RoutedRequest::handle_fallback(bool is_stall) {
  // Starved ranks report stalls too, so that request's lateness still counts as a sign of overload.
  if (!is_stall) stop_handoff_tracking(false);
  set_exposure("");
}

void RoutedRequest::handle_first_token(bool used_transfer, model::Token token) {
  // From here on the stream produces tokens, so the deadline does not cut it.
  deadline_timer_->cancel();
  release_devices();
  stop_handoff_tracking(true);
  stop_waiting();
  set_exposure(std::nullopt);
  if (next_token_index_ == request_.first_token_index) {
    const auto observer = lifetime_.observe();
    observer_.on_start(used_transfer, first_pod_);
    if (observer.expired()) return;
  }
  handle_token(next_token_index_, token);
}

void RoutedRequest::handle_token(std::uint32_t token_index, model::Token token) {
  if (token_index != next_token_index_ || exposed_host_) return;
  if (++next_token_index_ == request_.max_tokens) finish("completed");
  observer_.on_token(token_index, token);
}

void RoutedRequest::handle_worker_loss() {
  end_attempt(false);
  is_accepted_ = true;
  is_overdue_ = false;
  retry_timer_->start({}, [this] { start_round(); });
}

void RoutedRequest::set_exposure(std::optional<std::string> host) {
  if (exposed_host_) worker_->remove_exposure(*exposed_host_, prefill_time_, layout_.total_bytes);
  exposed_host_ = std::move(host);
  if (exposed_host_) worker_->add_exposure(*exposed_host_, prefill_time_, layout_.total_bytes);
}

void RoutedRequest::end_attempt(bool cancels_stream) {
  if (worker_ == nullptr) return;
  if (cancels_stream) {
    proto::GatewayMessage message;
    message.set_cancelled_stream_id(stream_id_);
    worker_->send(message);
  }
  stop_handoff_tracking(false);
  set_exposure(std::nullopt);
  context_.streams.erase(stream_id_);
  std::exchange(worker_, nullptr)->remove_stream(stream_id_);
}

void RoutedRequest::fail(Kind kind, std::string message) {
  finish(get_finish_reason(kind));
  observer_.on_error({kind, std::move(message)}, std::string(first_pod_));
}

void RoutedRequest::finish(std::string_view reason) {
  is_finished_ = true;
  release_devices();
  end_attempt(next_token_index_ < request_.max_tokens);
  retry_timer_->cancel();
  deadline_timer_->cancel();
  stop_waiting();
  --context_.open_request_count;
  Event event = create_event("finish");
  event.reason = reason;
  context_.options.fleet.on_event(event);
}

Event RoutedRequest::create_event(std::string_view name) const {
  Event event{.name = name, .time = context_.runtime.get_time(), .request_id = request_.request_id};
  if (attempt_ > 0) event.attempt = attempt_;
  return event;
}

}  // namespace kvhandoff::serving
