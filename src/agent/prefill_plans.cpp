// The part of `PrefillCore` that follows a gateway's plan for a job, and loads its history.
#include "agent/prefill_core.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

/// A job keeps its position if its history turns out to leave it up to this multiple of its work.
constexpr double kMaxWorkGrowth = 2;

}  // namespace

void PrefillCore::decline_load(RequestId request_id) {
  if (commands_.has_current_load(request_id)) {
    end_history_load(jobs_.at(request_id), SkipReason::kNotTransferable);
  }
  commands_.close_load(request_id);
}

void PrefillCore::set_begin_token(Handoff& handoff, std::size_t begin_token, const Job& job) {
  handoff.begin_token = begin_token < job.prompt_tokens ? begin_token : 0;
}

void PrefillCore::await_plan(Job& job, const proto::Dispatch& dispatch, const Handoff& handoff) {
  job.plan = std::make_unique<Plan>(Plan{.handoff = handoff, .timer = runtime_.create_timer()});
  if (dispatch.has_handoff_begin_token()) offer_handoff(job);
  job.plan->timer->start(
      std::min(net::from_microseconds(dispatch.plan_timeout_us()), timeouts::kMaxPlanTimeout),
      [this, request_id = job.id] { handle_plan(request_id, {}); });
}

void PrefillCore::offer_handoff(const Job& job) {
  job.plan->is_offered = true;
  commands_.add_command({job.id, Command::Kind::kOfferHandoff, job.plan->handoff});
}

void PrefillCore::handle_plan(RequestId request_id, const proto::PrefillPlan& message) {
  Job& job = jobs_.at(request_id);
  if (!job.plan || job.plan->history) return;
  Plan& plan = *job.plan;
  if (message.has_history()) {
    Handoff history = decode_history(plan.handoff.request_id, message.history(), message.sources());
    // The engine needs every token before the history, and computes at least one after it.
    if (history.begin_token <= job.cached_tokens && job.cached_tokens < history.end_token &&
        history.end_token < job.prompt_tokens) {
      plan.history = std::move(history);
    }
  }
  plan.timer->cancel();
  if (!plan.is_offered) {
    set_begin_token(plan.handoff, message.handoff_begin_token(), job);
    offer_handoff(job);
  }
  const Duration load_time = plan.history ? net::from_microseconds(message.load_us()) : Duration{};
  const Slot slot = update_slot(job, plan.history ? plan.history->end_token : job.cached_tokens);
  proto::Report::Planned& report = *add_report(job.origin).mutable_planned();
  report.set_handoff_begin_token(plan.handoff.begin_token);
  report.set_is_loading(plan.history.has_value());
  report.set_wait_us(net::to_microseconds(std::max(slot.wait, load_time)));
  report.set_service_us(net::to_microseconds(slot.service_time));
  if (!plan.history) return start_compute(job);

  plan.load_start = get_time();
  plan.expected_load_end = plan.load_start + load_time;
  emit_history_event("history_load", *plan.history);
  const double saved_work =
      options_.work_model.count_work(job.cached_tokens, plan.history->end_token);
  send_command(job.id, {.kind = Command::Kind::kLoad,
                        .handoff = *plan.history,
                        .recompute_time = policy::estimate_time(saved_work, get_unit_time(job))});
}

void PrefillCore::handle_load_success(RequestId request_id) {
  end_history_load(jobs_.at(request_id), std::nullopt);
}

void PrefillCore::handle_load_failure(RequestId request_id, FallbackReason failure) {
  end_history_load(jobs_.at(request_id), failure);
}

void PrefillCore::cancel_history_load(RequestId request_id,
                                      const proto::HistoryCancellation& message) {
  Job& job = jobs_.at(request_id);
  if (commands_.has_current_load(request_id) && message.attempt() == job.plan->handoff.attempt) {
    end_history_load(job, decode_cause(message.cause()));
  }
}

void PrefillCore::end_history_load(Job& job, const std::optional<FallbackCause>& failure) {
  const Handoff& history = job.plan->history.value();
  emit_history_event("history_load_end", history, failure ? to_string(*failure) : "loaded");
  const Slot slot = update_slot(job, failure ? job.cached_tokens : history.end_token);
  proto::Report::HistoryEnded& report = *add_report(job.origin).mutable_history_ended();
  if (failure) report.set_cause(encode_cause(*failure));
  report.set_wait_us(net::to_microseconds(slot.wait));
  report.set_service_us(net::to_microseconds(slot.service_time));
  report.set_load_us(net::to_microseconds(get_time() - job.plan->load_start));
  start_compute(job, failure.value_or(FallbackCause{}));
}

void PrefillCore::start_compute(Job& job, const FallbackCause& cancel_cause) {
  job.plan.reset();
  start_pace(job);
  send_command(job.id, {.kind = Command::Kind::kPrefill}, cancel_cause);
}

Duration PrefillCore::estimate_load_time(const Job& job) const {
  const CommandQueue::Progress* progress = commands_.find_progress(job.id);
  const TimePoint end = progress != nullptr && progress->value.remaining_time
                            ? progress->time + *progress->value.remaining_time
                            : job.plan->expected_load_end;
  return std::max(end, get_time()) - get_time();
}

void PrefillCore::emit_history_event(std::string_view name, const Handoff& history,
                                     std::string_view reason) const {
  options_.on_event({.name = name,
                     .time = get_time(),
                     .request_id = history.request_id,
                     .attempt = history.attempt,
                     .domain = history.endpoints.front().domain,
                     .reason = reason,
                     .token_count = history.end_token - history.begin_token});
}

PrefillCore::Slot PrefillCore::update_slot(Job& job, std::size_t first_token) {
  // The engine has computed the job without waiting for `kPrefill`.
  if (!job.position) return {};
  const double work = count_work(first_token, job.prompt_tokens) + job.extra_work;
  if (work > kMaxWorkGrowth * job.remaining_work) {
    dequeue_job(job);
    const Slot slot = find_slot(job, first_token);
    enqueue_job(job, slot);
    return slot;
  }
  set_remaining_work(job, work);
  schedule_flush();
  double work_ahead = 0;
  for (auto other = queue_.cbegin(); *other != &job; ++other)
    work_ahead += (*other)->remaining_work;
  return {std::next(*job.position), work,
          estimate_queue_time(std::max(work_ahead, meter_.count_open_work())),
          policy::estimate_time(work, get_unit_time(job))};
}

void PrefillCore::write_history_progress(const Job& job, proto::Report::Computing& report) const {
  const Duration remaining_time =
      estimate_load_time(job) + policy::estimate_time(job.remaining_work, get_unit_time(job));
  report.set_remaining_us(std::max(report.remaining_us(), net::to_microseconds(remaining_time)));
  report.mutable_history()->set_attempt(job.plan->handoff.attempt);
  if (const CommandQueue::Progress* progress = commands_.find_progress(job.id)) {
    write_progress(*progress, get_time(), *report.mutable_history());
  }
}

}  // namespace kvhandoff::agent
