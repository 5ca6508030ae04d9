#include "gateway/instance.h"

#include <fmt/format.h>

#include "agent/protocol.h"
#include "agent/timeouts.h"
#include "gateway/instance_pool.h"
#include "http/relayed_client.h"
#include "library/net/random.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {

using policy::Availability;
using ApiState = ApiMonitor::State;

namespace {

/// After a reset, the control connection is open again within this time.
constexpr Duration kMaxResetTime = timeouts::kReconnectInterval + timeouts::kPollInterval;
static_assert(kMaxResetTime + timeouts::kGatewayTickInterval < defaults::kSilenceTimeout,
              "a request that waits for the silence timeout sees the outage");

/// By then a cancellation has usually arrived through the API, and the agent has nothing to abort.
constexpr std::uint64_t kAbortDelayTicks =
    std::chrono::milliseconds(500) / timeouts::kGatewayTickInterval;

/// So much of a silence counts before the answer to a later poll must confirm the gateway's link.
constexpr Duration kMaxUnconfirmedSilence = 3 * timeouts::kGatewayTickInterval;
/// A common delay has ended once a poll that was sent this long after the last late answer has a
/// timely answer.
constexpr Duration kMinTimelyPeriod = 4 * timeouts::kPollInterval;

Duration to_duration(std::uint64_t first_tick, std::uint64_t last_tick) {
  return static_cast<std::int64_t>(last_tick - std::min(first_tick, last_tick)) *
         timeouts::kGatewayTickInterval;
}

std::span<const std::uint64_t> to_span(const google::protobuf::RepeatedField<std::uint64_t>& keys) {
  return {keys.data(), static_cast<std::size_t>(keys.size())};
}

}  // namespace

Instance::Instance(InstancePool& pool, policy::InstanceId id, const std::string& address)
    : PersistentClient(pool.runtime_, {Address::parse(address), pool.options_.secret,
                                       timeouts::kGatewayTickInterval, pool.options_.on_event}),
      pool_(pool),
      id_(id),
      address_(address),
      address_hash_(std::hash<std::string>{}(address)),
      last_dispatch_id_(net::generate_random<std::uint64_t>(pool.runtime_) >> 16U),
      poll_tick_(pool.tick_index_) {
  if (pool.options_.descriptors) descriptors_ = pool.options_.descriptors->claim_own(2);
}

bool Instance::is_silent() const {
  return get_silence() >= pool_.poll_timeout_;
}

bool Instance::has_overdue_poll() const {
  return get_silence() >= pool_.poll_timeout_ * 2 / 5;
}

Duration Instance::get_message_allowance() const {
  return std::max(pool_.poll_delay_.get_allowance(), uncounted_silence_);
}

// A connection's handshake and a large body take several round trips.
Duration Instance::get_upload_allowance() const {
  return std::max(pool_.upload_delay_.get_allowance(), 2 * get_message_allowance());
}

void Instance::record_upload_delay(Duration delay) {
  pool_.upload_delay_.record_delay(listing_.domain.host, delay);
}

Duration Instance::get_reconnect_timeout() const {
  return pool_.poll_timeout_ + timeouts::kReconnectDelay;
}

bool Instance::is_reconnection_due() const {
  return get_silence() >= get_reconnect_timeout();
}

std::string Instance::describe_api_failure() const {
  if (get_api_state() == ApiState::kResponsive) return {};
  return fmt::format("its API is {}: {}",
                     get_api_state() == ApiState::kUnreachable ? "unreachable" : "unresponsive",
                     api_monitor_.get_failure());
}

Duration Instance::estimate_base_time(std::size_t token_count) const {
  const policy::WorkModel model{hello_.step_work(), hello_.attention_tokens(),
                                hello_.step_tokens()};
  return policy::estimate_time(model.count_work(0, token_count),
                               policy::UnitTime(load_.base_unit_seconds()));
}

bool Instance::remove_unloaded_adapter(const std::string& name, const http::Response& response) {
  const bool is_unknown =
      response.status == 404 && response.body.find('`' + name + '`') != std::string::npos;
  if (!is_unknown || adapters_.erase(name) == 0) return false;
  pool_.update_summary(*this);
  return true;
}

bool Instance::is_target(const http::Request& request) const {
  if (!api_ || request.find_header("Host") != hello_.api_address()) return false;
  const auto rank = request.find_header(kDataParallelRankHeader);
  return !rank || *rank == std::to_string(hello_.data_parallel_rank());
}

std::unique_ptr<http::Exchange> Instance::start_exchange(http::Request request,
                                                         Task on_progress) const {
  if (hello_.is_data_parallel() && !request.find_header(kDataParallelRankHeader)) {
    request.headers.push_back(
        {kDataParallelRankHeader, std::to_string(hello_.data_parallel_rank())});
  }
  return api_->start_exchange(std::move(request), std::move(on_progress));
}

std::uint64_t Instance::open_dispatch(ReportHandler on_report) {
  dispatches_.emplace(++last_dispatch_id_, std::move(on_report));
  pool_.request_check(*this);
  return last_dispatch_id_;
}

void Instance::close_dispatch(std::uint64_t dispatch_id, bool may_be_running) {
  dispatches_.erase(dispatch_id);
  const bool is_detached = !has_hello_ || dispatch_id <= last_detached_id_ || is_silent();
  if (!is_detached && !may_be_running) return;
  abandoned_ids_.emplace(is_detached ? 0 : pool_.tick_index_ + kAbortDelayTicks, dispatch_id);
  pool_.request_check(*this);
}

proto::GatewayMessage& Instance::get_output() {
  if (output_) return *output_;
  pool_.runtime_.post(lifetime_.guard([this] {
    if (!output_) return;
    output_->set_first_open_id(dispatches_.empty() ? last_dispatch_id_ + 1
                                                   : dispatches_.begin()->first);
    output_->set_accepts_batches(pool_.relay_.accepts_batches());
    if (has_hello_) output_->set_prefix_sequence(prefix_sequence_);
    send(*std::exchange(output_, std::nullopt));
  }));
  return output_.emplace();
}

void Instance::send_poll() {
  get_output().set_is_poll(true);
  get_output().set_poll_tick(poll_tick_ = pool_.tick_index_);
  start_silence();
  pool_.request_check(*this);
}

void Instance::start_silence() {
  if (silence_) return;
  silence_.emplace();
  silence_tick_ = pool_.tick_index_;
}

void Instance::record_answer(std::uint64_t poll_tick) {
  const std::uint64_t current_tick = pool_.tick_index_;
  const std::uint64_t first_tick = silence_ ? silence_tick_ : current_tick;
  if (poll_tick == 0 || poll_tick > current_tick) poll_tick = silence_tick_;
  pool_.link_->answered_tick = std::max(pool_.link_->answered_tick, poll_tick);
  pool_.last_answered_id_ = id_;
  const Duration delay = to_duration(std::min(first_tick, poll_tick), current_tick);
  if (delay > timeouts::kPollInterval) pool_.link_->late_answer_tick = current_tick;
  pool_.poll_delay_.record_delay(listing_.domain.host, delay);
}

void Instance::request_api_probe() {
  api_monitor_.request_probe();
  pool_.request_check(*this);
}

void Instance::set_load(const proto::AgentMessage::Load& load) {
  if (load.is_stalled() && !load_.is_stalled()) stall_report_time_ = pool_.runtime_.get_time();
  if (load.is_draining() && !load_.is_draining()) drain_report_time_ = pool_.runtime_.get_time();
  load_ = load;
  if (agent::has_overdue_step(load_)) pool_.record_symptom(*this);
}

void Instance::apply_prefix_change(const proto::CachedPrefix& change) {
  if (change.sequence() != 0 && change.sequence() <= prefix_sequence_) return;
  prefix_sequence_ = std::max(prefix_sequence_, change.sequence());
  pool_.selector_.add_prefixes(id_, to_span(change.keys()), change.new_tokens());
  pool_.selector_.remove_prefixes(id_, to_span(change.removed_keys()));
}

void Instance::apply_update(const proto::InstanceUpdate& update) {
  for (const proto::CachedPrefix& change : update.cached_prefixes()) {
    // Changes apply in order, so the next tick polls for those that are missing.
    has_more_prefixes_ |= change.sequence() > prefix_sequence_ + 1;
    if (!has_more_prefixes_) apply_prefix_change(change);
  }
  if (has_more_prefixes_) pool_.request_check(*this);
  if (update.load().sequence() <= load_.sequence()) return;
  set_load(update.load());
  if (assess_availability() != availability_) pool_.update_selector(*this);
  pool_.update_load(*this);
}

void Instance::handle_message(const proto::AgentMessage& message) {
  if (message.has_hello() && !has_hello_) handle_hello(message.hello());
  if (!has_hello_) return;
  if (message.answers_poll()) record_answer(message.answered_poll_tick());
  if (message.answers_poll() || message.has_hello()) {
    silence_.reset();
    uncounted_silence_ = {};
  }
  set_load(message.load());
  if (message.has_adapters()) {
    adapters_ = {message.adapters().names().begin(), message.adapters().names().end()};
    pool_.update_summary(*this);
  }
  if (message.has_hello() || assess_availability() != availability_) pool_.update_selector(*this);
  for (const proto::CachedPrefix& change : message.cached_prefixes()) apply_prefix_change(change);
  has_more_prefixes_ = message.has_more_prefixes();
  if (has_more_prefixes_) pool_.request_check(*this);
  for (const proto::OutlierNotice& notice : message.outlier_notices()) {
    pool_.handle_notice(*this, notice);
  }
  pool_.update_load(*this);
  pool_.relay_.handle_message(*this, message, pool_.runtime_.get_time());
  for (const proto::Report& report : message.reports()) {
    // It follows an assignment, so it tests both directions as a poll does.
    if (report.has_first_token()) poll_tick_ = pool_.tick_index_;
    notify_dispatch(report.dispatch_id(), &report);
  }
}

// The trackers list only compatible instances, but another one may have taken over the address.
void Instance::handle_hello(const proto::AgentMessage::Hello& hello) {
  const GatewayOptions& options = pool_.options_;
  if (hello.is_prefill() != (pool_.role_ == policy::InstanceRole::kPrefill) ||
      (hello.is_prefill() && hello.sources().pod() != listing_.domain.pod) ||
      (!options.fingerprint.empty() && hello.fingerprint() != options.fingerprint)) {
    return;
  }
  has_other_model_ = !pool_.claim_instance(address_, hello);
  if (has_other_model_) return pool_.update_summary(*this);
  try {
    if (hello.is_prefill() || hello.can_offer_history()) agent::validate_sources(hello.sources());
    const Address address = Address::parse(hello.api_address());
    api_ = http::create_relayed_client(
        pool_.runtime_,
        [address, secret = options.secret,
         is_multiplexed = hello.is_multiplexed()](Runtime& runtime) {
          return is_multiplexed ? http::create_multiplexed_client(runtime, address, secret)
                                : http::create_client(runtime, address, secret);
        },
        hello.is_multiplexed() ? options.descriptors : nullptr,
        hello.is_multiplexed() && !hello.is_prefill() ? pool_.relay_loads_ : nullptr);
  } catch (const std::invalid_argument& error) {
    return pool_.report_bad_address(error);
  }
  hello_ = hello;
  pool_.update_summary(*this);
  has_hello_ = true;
  prefix_sequence_ = hello.prefix_sequence();
  pool_.relay_.add_instance(*this);
  pool_.stagger_polls(*this);
  api_monitor_.start_probing(*api_);
  last_detached_id_ = last_dispatch_id_;
  time_since_retention_ = timeouts::kGatewayCheckInterval;
}

void Instance::handle_api_change() {
  if (get_api_state() != ApiState::kResponsive) {
    pool_.options_.on_event(
        {.name = "connect_failed",
         .time = pool_.runtime_.get_time(),
         .detail = fmt::format("{}: {}", listing_.domain.pod, describe_api_failure()),
         .peer = hello_.api_address()});
  }
  if (assess_availability() != availability_) pool_.update_selector(*this);
}

void Instance::handle_disconnect(const std::string& /*description*/) {
  has_hello_ = has_more_prefixes_ = false;
  pool_.relay_.remove_instance(*this);
  pool_.request_check(*this);
  // The next connection may be to a restarted instance. Its agent sends the keys that it has.
  pool_.selector_.clear_prefixes(id_);
  api_monitor_.stop_probing();
  output_.reset();
  start_silence();
  // It would lengthen each attempt to connect, and so delay the end of a partition.
  uncounted_silence_ = {};
  pool_.update_selector(*this);
  // Its requests move at once, and must not go to the rest of its group.
  if (!hello_.step_group().empty() && !has_group_failed_) pool_.check_step_groups();
  for (auto entry = dispatches_.begin(); entry != dispatches_.end();) {
    const std::uint64_t dispatch_id = entry->first;
    notify_dispatch(dispatch_id, nullptr);
    entry = dispatches_.upper_bound(dispatch_id);
  }
}

void Instance::notify_dispatch(std::uint64_t dispatch_id, const proto::Report* report) {
  const auto entry = dispatches_.find(dispatch_id);
  if (entry == dispatches_.end()) return;
  const ReportHandler on_report = entry->second;
  on_report(report);
}

void Instance::report_detached_dispatches() {
  while (!abandoned_ids_.empty() && abandoned_ids_.begin()->first <= pool_.tick_index_) {
    get_output().add_abandoned_ids(abandoned_ids_.extract(abandoned_ids_.begin()).mapped());
  }
  time_since_retention_ += timeouts::kGatewayTickInterval;
  if (time_since_retention_ < timeouts::kGatewayCheckInterval) return;
  time_since_retention_ = {};
  const auto end = dispatches_.upper_bound(last_detached_id_);
  for (auto entry = dispatches_.begin(); entry != end; ++entry) {
    get_output().add_retained_ids(entry->first);
  }
}

bool Instance::is_silence_evidence() const {
  // The trackers observe the instance through other links.
  if ((!listing_.is_listed || listing_.is_lost) && !listing_.has_expired) return true;
  if (!has_hello_ || pool_.link_->instance_count == 1 ||
      uncounted_silence_ >= timeouts::kMaxPollAllowance)
    return true;
  const LinkState& link = *pool_.link_;
  const Duration confirmed_time = to_duration(silence_tick_, link.answered_tick);
  const bool has_delay_ended =
      to_duration(link.late_answer_tick, link.answered_tick) >= kMinTimelyPeriod;
  return *silence_ < confirmed_time + kMaxUnconfirmedSilence &&
         (has_delay_ended || *silence_ + uncounted_silence_ >= pool_.poll_delay_.get_allowance());
}

void Instance::check_connection() {
  if (get_silence() + uncounted_silence_ < timeouts::kPollInterval) {
    api_monitor_.handle_tick(timeouts::kApiStallTimeout + get_upload_allowance());
  }
  count_outages();
  if (has_hello_ && !is_silent()) report_detached_dispatches();
  if (!silence_) {
    if (pool_.tick_index_ >= compute_poll_tick()) send_poll();
    return;
  }
  if (*silence_ + uncounted_silence_ == Duration::zero()) reset_silence();
  (is_silence_evidence() ? *silence_ : uncounted_silence_) += timeouts::kGatewayTickInterval;
  if (has_hello_ && *silence_ + uncounted_silence_ >= timeouts::kPollInterval) {
    pool_.link_->overdue_tick = pool_.tick_index_;
  }
  if (has_hello_ && has_overdue_poll()) {
    pool_.symptoms_.record_silence(pool_.runtime_.get_time(), listing_.domain.pod);
  }
  if (has_hello_ && is_reconnection_due()) {
    handle_close({net::CloseCause::kLocal, "it answers no poll"});
  }
  poll(get_reconnect_timeout() + get_message_allowance());
  if (assess_availability() != availability_) pool_.update_selector(*this);
}

std::uint64_t Instance::compute_poll_tick() const {
  return poll_tick_ + pool_.get_poll_interval(*this) / timeouts::kGatewayTickInterval;
}

std::uint64_t Instance::compute_check_tick() const {
  const bool has_detached_dispatch =
      !dispatches_.empty() && dispatches_.begin()->first <= last_detached_id_;
  const bool is_idle = has_hello_ && !silence_ && !has_more_prefixes_ && !is_in_outage_ &&
                       !has_detached_dispatch && abandoned_ids_.empty() &&
                       !api_monitor_.needs_ticks();
  return std::max(is_idle ? compute_poll_tick() : 0, pool_.tick_index_ + 1);
}

void Instance::count_outages() {
  const bool is_gone =
      is_refused() || api_monitor_.is_refused() || (!has_hello_ && get_silence() >= kMaxResetTime);
  if (!is_gone) {
    is_in_outage_ &= !has_hello_;
  } else if (!std::exchange(is_in_outage_, true)) {
    ++outage_count_;
    ++pool_.outage_count_;
  }
}

bool Instance::has_failed() const {
  return !has_hello_ || is_silent() || load_.is_stalled() || listing_.is_lost;
}

Availability Instance::assess_availability() const {
  if (!has_hello_ || get_api_state() == ApiState::kUnreachable || is_silent() ||
      load_.is_paused()) {
    return Availability::kUnavailable;
  }
  const bool is_impaired =
      load_.is_draining() || has_group_failed_ || get_api_state() == ApiState::kUnresponsive;
  // A decode instance is judged by this connection alone, so no fault of the trackers removes it.
  if (!hello_.is_prefill()) {
    return load_.is_stalled() || is_impaired ? Availability::kLastResort : Availability::kAvailable;
  }
  return listing_.is_healthy && !is_impaired ? Availability::kAvailable
                                             : Availability::kUnavailable;
}

}  // namespace kvhandoff::gateway
