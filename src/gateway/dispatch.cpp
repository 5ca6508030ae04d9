#include "gateway/dispatch.h"

#include "agent/protocol.h"
#include "agent/timeouts.h"
#include "gateway/handoff_progress.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// After a shorter prefill, a prompt's position in the eviction order has hardly changed.
constexpr Duration kSlowPrefillTime = std::chrono::seconds(1);

}  // namespace

Dispatch::Dispatch(Runtime& runtime, InstancePool& pool, const policy::Demand& demand,
                   const policy::Choice& choice, Instance::ReportHandler on_report)
    : Dispatch(runtime, pool, choice.instance_id, std::move(on_report)) {
  booking_id_ = pool.add_booking(demand, choice);
}

Dispatch::Dispatch(Runtime& runtime, InstancePool& pool, policy::InstanceId instance_id,
                   Instance::ReportHandler on_report)
    : runtime_(runtime),
      pool_(pool),
      instance_(pool.get_instance(instance_id)),
      start_time_(runtime.get_time()),
      connection_id_(instance_.get_hello().connection_id()),
      id_(instance_.open_dispatch(
          [this, on_report = std::move(on_report)](const proto::Report* report) {
            if (report != nullptr) record_report(*report);
            on_report(report);
          })) {}

void Dispatch::record_report(const proto::Report& report) {
  if (record_ != nullptr) record_->record_report(runtime_.get_time(), report, instance_.get_load());
  record_intake(report);
  if (report.has_arrived() || report.has_refused()) {
    pool_.get_selector().confirm_booking(booking_id_);
    pool_.update_load(instance_);
  }
  if (report.has_refused()) may_be_running_ = false;
  if (report.has_computed()) retraction_end_ = TimePoint::min();
  if ((report.has_computed() || report.has_first_token()) && slow_prompt_ && is_attached()) {
    send_prompt(*std::exchange(slow_prompt_, nullptr));
  }
  if (const auto& ended = report.history_ended(); report.has_history_ended()) {
    set_retraction_end(ended.wait_us(), ended.service_us());
    if (!ended.has_cause()) retraction_end_ = TimePoint::min();
  }
  // After the first token, only a pause of the output causes a poll, and so a report.
  bool is_api_overdue = !needs_cancellation_;
  if (report.has_absent() && runtime_.get_time() - start_time_ >= timeouts::kMaxIntakeTime) {
    instance_.request_api_probe();
    is_api_overdue = true;
  }
  if (is_api_overdue && exchange_) exchange_->check_connection(restart_cost_);
}

// An engine takes in requests only between steps, and its API server tokenizes them first.
void Dispatch::record_intake(const proto::Report& report) {
  if (!upload_delay_) return;
  if (report.has_absent() && !report.has_phase()) {
    const Duration step_age = net::from_microseconds(instance_.get_load().step_age_us());
    upload_delay_ = std::max(*upload_delay_, runtime_.get_time() - start_time_ - step_age);
    return;
  }
  if (report.has_arrived()) {
    const Duration base_time = instance_.estimate_base_time(report.arrived().prompt_tokens());
    instance_.record_upload_delay(*upload_delay_ - base_time / kTokenizationDivisor);
  }
  upload_delay_.reset();
}

void Dispatch::set_retraction_end(std::uint64_t wait_us, std::uint64_t service_us) {
  retraction_end_ = runtime_.get_time() + net::from_microseconds(wait_us) +
                    net::from_microseconds(service_us) / 4;
}

Dispatch::~Dispatch() {
  if (record_ != nullptr) record_->end_time = runtime_.get_time();
  if (exchange_ && !exchange_->get_error().empty()) instance_.request_api_probe();
  if (needs_cancellation_) {
    instance_.get_output().add_cancelled_ids(id_);
    if (published_key_ != 0 && runtime_.get_time() < retraction_end_ && is_attached()) {
      instance_.get_output().add_cached_prefixes()->add_removed_keys(published_key_);
    }
    // An orderly close holds a local port for 60 s, and rejections can be frequent.
    if (exchange_ && !may_be_running_) exchange_->abort_connection();
  }
  end_prefill();
  instance_.close_dispatch(id_, may_be_running_ && exchange_ && !exchange_->is_complete());
}

std::string Dispatch::encode_message(proto::Dispatch message) const {
  message.set_connection_id(connection_id_);
  message.set_dispatch_id(id_);
  if (instance_.get_hello().is_prefill()) {
    message.set_unit_seconds(pool_.get_selector().get_typical_unit_time().count());
  }
  return agent::encode_dispatch(message);
}

void Dispatch::send_request(http::Request request, Task on_progress) {
  recorder_->propagate_trace(*record_, request);
  exchange_ = instance_.start_exchange(std::move(request), std::move(on_progress));
}

proto::Assignment& Dispatch::add_assignment() {
  proto::Assignment& assignment = *instance_.get_output().add_assignments();
  assignment.set_dispatch_id(id_);
  may_be_running_ = true;
  return assignment;
}

void Dispatch::send_poll() {
  instance_.send_poll();
  // An agent that is behind would have to answer each repetition, and so fall further behind.
  if (!instance_.has_overdue_poll()) instance_.get_output().add_polled_ids(id_);
}

void Dispatch::publish_prefixes(const PromptKeys& keys, const proto::Report::Arrived& arrived,
                                bool is_loading) {
  const proto::AgentMessage::Hello& hello = instance_.get_hello();
  std::vector<std::uint64_t> recorded = hello.is_prefill() ? keys.prefill_keys : keys.decode_keys;
  if (hello.prefix_cache_tokens() == 0 || recorded.empty()) return;
  // The longest known prefix tells the agent which earlier turn this one replaces.
  policy::InstanceSelector& selector = pool_.get_selector();
  const auto is_instance = [&](policy::InstanceId id) { return id == instance_.get_id(); };
  for (const auto& history :
       selector.find_histories({.prefixes = &keys, .accepts = is_instance}, 1)) {
    if (std::ranges::count(recorded, history.key) == 0) {
      recorded.insert(recorded.begin(), history.key);
    }
  }
  proto::CachedPrefix message;
  message.mutable_keys()->Add(recorded.begin(), recorded.end());
  published_key_ = recorded.back();
  retraction_end_ = TimePoint::max();
  if (hello.is_prefill() && !is_loading)
    set_retraction_end(arrived.wait_us(), arrived.service_us());
  message.set_prompt_tokens(arrived.prompt_tokens());
  message.set_new_tokens(arrived.prompt_tokens() -
                         std::min(arrived.cached_tokens(), arrived.prompt_tokens()));
  if (net::from_microseconds(arrived.service_us()) >= kSlowPrefillTime) {
    slow_prompt_ = std::make_unique<proto::CachedPrefix>(message);
  }
  send_prompt(std::move(message));
}

void Dispatch::send_prompt(proto::CachedPrefix prompt) {
  const std::span keys(prompt.keys().data(), prompt.keys().size());
  pool_.get_selector().add_prefixes(instance_.get_id(), keys, /*new_tokens=*/0);
  *instance_.get_output().add_cached_prefixes() = std::move(prompt);
}

void Dispatch::end_prefill() {
  needs_cancellation_ = false;
  pool_.get_selector().end_booking(std::exchange(booking_id_, 0));
}

void Dispatch::record_result(Outcome outcome) const {
  pool_.record_result(instance_.get_id(), start_time_, outcome);
}

bool Dispatch::is_attached() const {
  return instance_.is_connected() && instance_.get_hello().connection_id() == connection_id_;
}

}  // namespace kvhandoff::gateway
