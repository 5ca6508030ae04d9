#include "gateway/history_transfer.h"

#include <numeric>

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

using net::from_microseconds;
using net::to_microseconds;

/// A prefill waits for its plan for half of the time that its load would save, within these limits.
/// The lower one allows for a step of the decode instance.
constexpr Duration kMinPlanTimeout = std::chrono::milliseconds(250);
constexpr Duration kMaxPlanTimeout = std::chrono::seconds(1);
static_assert(kMaxPlanTimeout <= timeouts::kMaxPlanTimeout);

std::size_t count_tokens(const policy::Demand& demand, double share) {
  return static_cast<std::size_t>(share * static_cast<double>(demand.token_count));
}

/// Whether the trackers, and so all loaders, reject the source.
bool is_verdict(FallbackReason reason) {
  return reason == FallbackReason::kNoLease || reason == FallbackReason::kPodQuarantined ||
         reason == FallbackReason::kPodDead;
}

}  // namespace

HistoryTransfer::HistoryTransfer(const RequestScope& request, PrefixHits& hits, Dispatch& prefill,
                                 const policy::Choice& choice, std::uint32_t attempt)
    : request_(request),
      context_(request.context),
      hits_(hits),
      prefill_(prefill),
      prefill_tokens_(count_tokens(request.placement.demand, choice.cached_share)),
      prefill_wait_(choice.published_wait),
      is_instance_idle_(choice.wait <= choice.load_time),
      expected_end_(count_tokens(request.placement.demand, choice.history_share)) {
  history_.set_attempt(attempt);
}

HistoryTransfer::~HistoryTransfer() {
  if (state_ != State::kLoaded) release_source();
}

void HistoryTransfer::prepare_dispatch(proto::Dispatch& message) {
  const bool can_load = request_.placement.can_load_history(prefill_.get_instance());
  // Only the real hits show whether the decode instance has an answer that the other one lacks.
  const bool needs_plan =
      can_load && (expected_end_ > 0 || create_placement().has_decode_history());
  if (!needs_plan || decode_tokens_) handoff_begin_ = count_omitted_tokens();
  if (can_load && handoff_begin_) message.set_handoff_begin_token(*handoff_begin_);
  if (is_instance_idle_) {
    RouteTimes& times = context_.route_times;
    intake_estimator_ = needs_plan && !decode_tokens_ ? &times.joint_intake : &times.prefill_intake;
  }
  if (!needs_plan) return;
  state_ = State::kPlanning;
  message.set_expected_history_tokens(expected_end_);
  message.set_plan_timeout_us(to_microseconds(std::clamp(
      estimate_saved_time(prefill_tokens_, expected_end_) / 2, kMinPlanTimeout, kMaxPlanTimeout)));
  advance_plan();
}

void HistoryTransfer::set_decode(const Dispatch& decode) {
  // The offer has ended with the previous decode instance's dispatch.
  if (std::exchange(has_decode_offer_, false)) cancel_load(FallbackReason::kCancelled);
  decode_ = {decode.get_instance().get_id(), decode.get_id()};
  decode_tokens_.reset();
  // It may have been the third instance so far.
  if (state_ == State::kPlanning && third_ && &third_->get_instance() == &decode.get_instance()) {
    third_.reset();
  }
  advance_plan();
}

void HistoryTransfer::record_decode_arrival(const proto::Report::Arrived& arrived) {
  decode_tokens_ = arrived.cached_tokens();
  advance_plan();
}

void HistoryTransfer::record_offer_end(const proto::Report::OfferEnded& ended) {
  if (ended.attempt() != history_.attempt()) return;
  has_decode_offer_ = false;
  if (!ended.is_delivered()) cancel_load(FallbackReason::kOfferUnavailable);
}

void HistoryTransfer::record_prefill_report(const proto::Report& report) {
  if (report.has_arrived()) {
    prompt_tokens_ = report.arrived().prompt_tokens();
    prefill_tokens_ = report.arrived().cached_tokens();
    prefill_wait_ = from_microseconds(report.arrived().wait_us());
    if (!awaits_plan()) record_intake();
    advance_plan();
  } else if (report.has_planned() && awaits_plan()) {
    handoff_begin_ = report.planned().handoff_begin_token();
    const bool is_loading = report.planned().is_loading() && source_ != nullptr;
    // Another prefill must not wait for the same source.
    if (state_ == State::kPlanning && third_ && !third_tokens_) hits_[&third_->get_instance()] = 0;
    state_ = is_loading ? State::kLoading : State::kWithoutLoad;
    if (!is_loading) release_source();
  } else if (report.has_history_ended() && state_ == State::kLoading) {
    handle_load_end(report.history_ended());
  } else if (report.computing().has_history()) {
    progress_ = report.computing().history();
  }
}

void HistoryTransfer::advance_plan() {
  if (state_ != State::kPlanning || (!decode_ && !decode_tokens_)) return;
  if (!third_) request_third_source();
  if (prompt_tokens_ && decode_tokens_ && (!third_ || third_tokens_)) send_plan();
}

void HistoryTransfer::request_third_source() {
  const Instance* source =
      create_placement().select_third_source(prefill_.get_instance(), prefill_tokens_);
  if (source == nullptr) return;
  const bool is_prefill = source->get_hello().is_prefill();
  third_tokens_.reset();
  intake_estimator_ = nullptr;
  third_.emplace(context_.runtime, is_prefill ? context_.prefill_pool : context_.decode_pool,
                 source->get_id(), std::bind_front(&HistoryTransfer::handle_third_report, this));
  is_third_running_ = request_.placement.is_running_source(*source);
  if (is_third_running_) {
    third_tokens_ = request_.placement.demand.token_count;
    return;
  }
  proto::Dispatch message;
  message.set_request_id(request_.id);
  message.set_attempt(history_.attempt());
  message.set_is_offer_only(true);
  third_->start_record(request_.recorder, message);
  const std::string text = third_->encode_message(std::move(message));
  third_->send_request(is_prefill ? request_.body.create_prefill_request(text)
                                  : request_.body.create_decode_request(
                                        text, /*tracks_tokens=*/false, /*replay_records=*/{}),
                       [this] {
                         // After its arrival, the agent or the loader reports any failure.
                         const http::Exchange& exchange = third_->get_exchange();
                         const bool has_ended =
                             exchange.is_complete() || !exchange.get_error().empty();
                         if (has_ended && !third_tokens_) handle_third_failure();
                       });
}

void HistoryTransfer::handle_third_report(const proto::Report* report) {
  if (report == nullptr || report->has_refused()) return handle_third_failure();
  if (report->has_offer_ended()) return record_offer_end(report->offer_ended());
  if (!report->has_arrived() || state_ != State::kPlanning) return;
  third_tokens_ = hits_[&third_->get_instance()] = report->arrived().cached_tokens();
  // If it has evicted the history, another instance may be a better source, or none.
  if (create_placement().select_third_source(prefill_.get_instance(), prefill_tokens_) !=
      &third_->get_instance()) {
    third_.reset();
  }
  advance_plan();
}

void HistoryTransfer::handle_third_failure() {
  hits_[&third_->get_instance()] = 0;
  third_.reset();
  cancel_load(FallbackReason::kOfferUnavailable);
  advance_plan();
}

void HistoryTransfer::check_source(bool sends_poll) {
  if (state_ != State::kPlanning || !third_) return;
  if (third_->get_instance().has_failed()) return handle_third_failure();
  if (sends_poll && !is_third_running_) third_->send_poll();
}

void HistoryTransfer::record_intake() {
  if (LinearTimeEstimator* estimator = std::exchange(intake_estimator_, nullptr)) {
    estimator->add_limited_sample(get_time(), prompt_tokens_.value_or(0),
                                  get_time() - prefill_.get_start_time());
  }
}

void HistoryTransfer::send_plan() {
  record_intake();
  state_ = State::kPlanSent;
  proto::PrefillPlan plan;
  plan.set_dispatch_id(prefill_.get_id());
  planned_begin_ = handoff_begin_.value_or(count_omitted_tokens());
  plan.set_handoff_begin_token(planned_begin_);
  const std::size_t decode_tokens = count_omitted_tokens();
  if (third_ && third_tokens_ > decode_tokens) {
    request_offer(third_->get_instance(), third_->get_id(), third_tokens_.value_or(0), plan);
  } else if (Instance* decode = find_decode(); decode != nullptr && decode_) {
    third_.reset();
    // Its entry is 0 if an earlier load from it has failed.
    request_offer(*decode, decode_->dispatch_id, std::min(decode_tokens, hits_[decode]), plan);
    has_decode_offer_ = plan.has_history();
  }
  *prefill_.get_instance().get_output().add_prefill_plans() = std::move(plan);
}

void HistoryTransfer::request_offer(Instance& source, std::uint64_t dispatch_id,
                                    std::size_t cached_tokens, proto::PrefillPlan& plan) {
  const proto::AgentMessage::Hello& loader = prefill_.get_instance().get_hello();
  const auto page_tokens = std::lcm(std::max<std::uint64_t>(loader.page_tokens(), 1),
                                    std::max<std::uint64_t>(source.get_hello().page_tokens(), 1));
  // The prefill instance must compute the last token.
  const std::size_t max_end = std::max<std::size_t>(prompt_tokens_.value_or(0), 1) - 1;
  const std::size_t begin = prefill_tokens_ / page_tokens * page_tokens;
  const std::size_t end = std::min(cached_tokens, max_end) / page_tokens * page_tokens;
  const policy::LoadCost cost = context_.route_times.history_load.estimate_cost(get_time());
  if (end <= prefill_tokens_ || source.get_load().lacks_lease() ||
      !cost.is_worthwhile(end - begin, estimate_saved_time(prefill_tokens_, end), prefill_wait_)) {
    return;
  }
  source_ = &source;
  plan_time_ = get_time();
  expected_load_time_ = cost.estimate_load_time(end - begin);
  history_.set_key(agent::generate_handoff_key(context_.runtime));
  history_.set_begin_token(begin);
  history_.set_end_token(end);
  *plan.mutable_history() = history_;
  *plan.mutable_sources() = source.get_hello().sources();
  plan.set_load_us(to_microseconds(expected_load_time_));
  proto::HistoryOffer& offer = *source.get_output().add_history_offers();
  offer.set_dispatch_id(dispatch_id);
  if (const auto& running = request_.placement.running_dispatch;
      running && third_ && is_third_running_) {
    offer.set_running_dispatch_id(running->dispatch_id);
    offer.set_request_id(request_.id);
  }
  *offer.mutable_history() = history_;
  offer.set_loader_rank_count(loader.sources().endpoints_size());
}

void HistoryTransfer::handle_load_end(const proto::Report::HistoryEnded& ended) {
  const agent::FallbackCause cause = agent::decode_cause(ended.cause());
  const std::size_t token_count = history_.end_token() - history_.begin_token();
  if (!ended.has_cause() || cause == agent::FallbackCause(FallbackReason::kSlow)) {
    // The limit keeps one slow source from ending the loads from all others.
    const Duration max_time = 2 * (expected_load_time_ + estimate_saved_time(history_.begin_token(),
                                                                             history_.end_token()));
    const double share = ended.has_cause() ? std::max(progress_.received_share(), 0.01F) : 1;
    Duration time = policy::estimate_time(1 / share, from_microseconds(ended.load_us()));
    // An engine may start and end a load only between the steps of other prompts. So a delay within
    // the prompt's own wait for the device does not show that loads are slower than expected.
    time = std::max(time - prefill_wait_, std::min(time, expected_load_time_));
    context_.route_times.history_load.add_sample(
        get_time(), token_count, std::min(time, max_time + timeouts::kPollInterval));
  }
  state_ = ended.has_cause() ? State::kWithoutLoad : State::kLoaded;
  if (!ended.has_cause()) return;
  // A load that the prefill engine declines or stalls, or the gateway cancels, says nothing of its
  // source.
  const auto* reason = std::get_if<FallbackReason>(&cause);
  if (reason != nullptr && *reason != FallbackReason::kCancelled &&
      *reason != FallbackReason::kConsumerStalled) {
    hits_[source_] = 0;
  }
  Instance* source = third_ ? &third_->get_instance() : find_decode();
  if (reason != nullptr && is_verdict(*reason) && source != nullptr && source == source_) {
    source->get_output().set_reports_missing_lease(true);
  }
  release_source();
}

void HistoryTransfer::cancel_if_slow(
    Duration service_time, const std::function<Duration(Duration)>& estimate_alternative) {
  if (state_ != State::kLoading || is_cancelled_) return;
  const Duration load_time = get_time() - plan_time_;
  // A load loses no time while the prompt would wait for the device anyway.
  const Duration lost_time = load_time - std::max(expected_load_time_, prefill_wait_);
  // The load goes on at its mean rate. Without a byte, its delay is expected to last as long again.
  const double share = progress_.received_share();
  const Duration remaining_time =
      share > 0 ? policy::estimate_time((1 - share) / share, load_time) : load_time;
  const policy::HandoffForecast forecast{.lost_time = lost_time,
                                         .remaining_time = remaining_time + service_time,
                                         .start_index = context_.rescue_policy.get_outcome_count()};
  if (context_.rescue_policy.may_rescue(forecast) &&
      context_.rescue_policy.try_rescue(forecast, estimate_alternative(estimate_saved_time(
                                                      prefill_tokens_, history_.end_token())))) {
    cancel_load(FallbackReason::kSlow);
  }
}

void HistoryTransfer::cancel_load(FallbackReason reason) {
  if (!has_open_load() || std::exchange(is_cancelled_, true)) return;
  proto::HistoryCancellation& message =
      *prefill_.get_instance().get_output().add_history_cancellations();
  message.set_dispatch_id(prefill_.get_id());
  message.set_attempt(history_.attempt());
  message.set_cause(agent::encode_cause(reason));
}

void HistoryTransfer::release_source() {
  third_.reset();
  Instance* decode = find_decode();
  if (!std::exchange(has_decode_offer_, false) || decode == nullptr || !decode_) return;
  proto::HistoryCancellation& message = *decode->get_output().add_history_cancellations();
  message.set_dispatch_id(decode_->dispatch_id);
  message.set_attempt(history_.attempt());
}

Instance* HistoryTransfer::find_decode() const {
  return decode_ ? context_.decode_pool.find_instance(decode_->instance_id) : nullptr;
}

std::size_t HistoryTransfer::count_omitted_tokens() const {
  const Instance* decode = find_decode();
  return decode != nullptr && request_.placement.can_omit_history(prefill_.get_instance(), *decode)
             ? decode_tokens_.value_or(0)
             : 0;
}

Duration HistoryTransfer::estimate_saved_time(std::size_t begin, std::size_t end) const {
  const Instance& instance = prefill_.get_instance();
  return instance.estimate_base_time(std::max(begin, end)) - instance.estimate_base_time(begin);
}

Placement HistoryTransfer::create_placement() const {
  return request_.placement.create_view(hits_, find_decode());
}

}  // namespace kvhandoff::gateway
