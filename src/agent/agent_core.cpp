#include "agent/agent_core.h"

#include <stdexcept>

#include "agent/timeouts.h"
#include "library/net/call.h"
#include "library/net/callback.h"
#include "library/net/random.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

AgentOptions resolve_history_options(AgentOptions options) {
  HistoryOptions& history = options.history;
  if (history.page_tokens == 0) throw std::invalid_argument("history.page_tokens must be positive");
  if (options.prefix_cache_tokens == 0) history = {};
  if (history.max_offered_tokens == 0) history.max_offered_tokens = options.prefix_cache_tokens / 2;
  return options;
}

void write_request_rules(const AgentOptions& options, proto::AgentMessage::Hello& hello) {
  proto::AgentMessage::Limits& limits = *hello.mutable_limits();
  limits.set_max_sequence_tokens(options.limits.max_sequence_tokens);
  if (options.limits.max_logprobs) limits.set_max_logprobs(*options.limits.max_logprobs);
  limits.set_max_active_adapters(options.limits.max_active_adapters);
  limits.set_validation_digest(options.limits.validation_digest);
  if (!options.cors) return;
  const auto copy_names = [](const std::vector<std::string>& names, auto* field) {
    field->Assign(names.begin(), names.end());
  };
  proto::AgentMessage::Cors& cors = *hello.mutable_cors();
  copy_names(options.cors->allowed_origins, cors.mutable_allowed_origins());
  copy_names(options.cors->allowed_methods, cors.mutable_allowed_methods());
  copy_names(options.cors->allowed_headers, cors.mutable_allowed_headers());
  cors.set_allows_credentials(options.cors->allows_credentials);
}

}  // namespace

AgentCore::Connection::Connection(AgentCore& core, net::ConnectionId index,
                                  std::unique_ptr<Stream> stream)
    : MessageChannel(core.runtime_, std::move(stream), net::Side::kServer, core.options_.secret),
      id(net::generate_random<std::uint64_t>(core.runtime_) | 1U),
      other_loss(core.loss_meter_.value_or(LossMeter{})),
      core_(core),
      index_(index) {}

std::optional<RequestId> AgentCore::Connection::find_request(std::uint64_t dispatch_id) const {
  const auto [begin, end] = request_ids.equal_range(dispatch_id);
  return begin != end ? std::optional(begin->second) : std::nullopt;
}

void AgentCore::Connection::handle_open() {
  const AgentOptions& options = core_.options_;
  proto::AgentMessage::Hello& hello = *core_.get_output(*this).mutable_hello();
  hello.set_connection_id(id);
  if (core_.agent_id_ == 0) core_.agent_id_ = id;
  hello.set_agent_id(core_.agent_id_);
  hello.set_prefix_sequence(core_.prefix_directory_.get_sequence());
  hello.set_fingerprint(options.fingerprint);
  hello.mutable_model_names()->Assign(options.model_names.begin(), options.model_names.end());
  hello.set_api_address(options.api_address.to_string());
  hello.set_is_data_parallel(options.data_parallel_rank.has_value());
  hello.set_data_parallel_rank(options.data_parallel_rank.value_or(0));
  hello.set_step_group(options.step_group);
  hello.set_is_multiplexed(options.api_protocol == ApiProtocol::kMultiplexed);
  hello.set_supports_event_ids(options.supports_event_ids);
  hello.set_fails_aborted_requests(options.fails_aborted_requests);
  hello.set_step_tokens(options.work_model.step_tokens);
  hello.set_step_work(options.work_model.step_work);
  hello.set_attention_tokens(options.work_model.attention_tokens);
  hello.set_prefix_cache_tokens(options.prefix_cache_tokens);
  hello.set_can_offer_history(options.history.can_offer);
  hello.set_page_tokens(options.history.page_tokens);
  if (core_.sources_.endpoints_size() > 0) *hello.mutable_sources() = core_.sources_;
  write_request_rules(options, hello);
  core_.write_hello(hello);
  *output->mutable_adapters() = core_.adapters_;
  prefix_changes = core_.prefix_directory_.create_snapshot();
}

void AgentCore::Connection::handle_message(const proto::GatewayMessage& message) {
  silence = busy_silence = {};
  try {
    core_.handle_message(*this, message);
  } catch (const std::invalid_argument& error) {
    reject(error.what());
  }
}

void AgentCore::Connection::handle_close(const net::CloseReason& reason) {
  net::report_rejection(core_.options_.on_event, core_.get_time(), reason);
  while (!request_ids.empty()) core_.detach_request(request_ids.begin()->second);
  core_.offers_.cancel_connection(id);
  core_.server_.remove_connection(index_);
}

AgentCore::AgentCore(Runtime& runtime, AgentOptions options)
    : runtime_(runtime),
      options_(net::guard_event_sink(runtime, resolve_history_options(std::move(options)))),
      meter_(options_.work_model, options_.initial_unit_time),
      server_(runtime, options_.listen_address, Traffic::kControl, options_.secret,
              net::Server<Connection>::create_factory(*this)),
      connection_timer_(runtime, timeouts::kGatewayCheckInterval,
                        [this] {
                          check_detached_requests();
                          offers_.check_timeouts(timeouts::kGatewayCheckInterval);
                          phases_.remove_old_entries(get_time());
                          close_silent_connections();
                        }),
      loss_probe_timer_(runtime, timeouts::kLossProbeInterval, [this] { send_loss_probes(); }) {
  if (!(meter_.get_base_unit_time().count() > 0 && options_.work_model.step_work >= 0 &&
        options_.work_model.attention_tokens >= 0)) {
    throw std::invalid_argument(
        "initial_unit_time must be positive, and step_work and attention_tokens at least 0");
  }
  connection_timer_.start();
}

Address AgentCore::get_address() const {
  return net::get_advertised_address(server_.get_address(), options_.advertised_host);
}

void AgentCore::set_adapters(const std::vector<std::string>& names) {
  adapters_.mutable_names()->Assign(names.begin(), names.end());
  for (const auto& [index, connection] : server_.get_connections()) {
    if (connection->is_open()) *get_output(*connection).mutable_adapters() = adapters_;
  }
}

void AgentCore::report_phases(std::span<const PhaseReport> reports) {
  for (const PhaseReport& report : reports) {
    proto::Dispatch dispatch;
    try {
      dispatch = decode_dispatch(report.dispatch, "");
    } catch (const std::invalid_argument&) {
      continue;
    }
    // An API server with data parallelism reports to each of its instances.
    if (phases_.record_phase(get_time(), dispatch.dispatch_id(), report.phase) &&
        find_connection(dispatch) != nullptr) {
      options_.on_event({.name = "phase",
                         .time = get_time(),
                         .request_id = dispatch.request_id(),
                         .attempt = dispatch.attempt(),
                         .reason = report.phase});
    }
  }
}

void AgentCore::start_drain() {
  is_draining_ = true;
  schedule_flush();
}

void AgentCore::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  schedule_flush();
}

void AgentCore::set_sources(std::span<const SourceEndpoint> endpoints,
                            const std::string& layout_description) {
  sources_ = encode_sources(endpoints, layout_description);
  validate_sources(sources_);
}

std::optional<RequestId> AgentCore::try_add_offer_only_request(const proto::Dispatch& dispatch,
                                                               std::size_t prompt_tokens,
                                                               std::size_t cached_tokens) {
  if (!dispatch.is_offer_only() || dispatch.connection_id() == 0) return std::nullopt;
  const RequestId request_id = allocate_id();
  // A dispatch with several sequences gets one report.
  const Origin origin{
      offers_.has_dispatch(dispatch.dispatch_id()) ? nullptr : find_connection(dispatch),
      dispatch.dispatch_id()};
  if (offers_.add_offer_only_request(request_id, dispatch, cached_tokens,
                                     origin.connection != nullptr)) {
    proto::Report::Arrived& report = *add_report(origin).mutable_arrived();
    report.set_prompt_tokens(prompt_tokens);
    report.set_cached_tokens(cached_tokens);
  } else {
    add_report(origin).mutable_refused();
  }
  return request_id;
}

void AgentCore::remove_request(RequestId request_id, bool is_completed) {
  offers_.remove_request(request_id);
  erase_request(request_id, is_completed);
  commands_.remove_request(request_id);
}

std::size_t AgentCore::get_request_count() const {
  return count_requests() + offers_.get_offer_only_count();
}

void AgentCore::send_command(RequestId request_id, Command command, const FallbackCause& cause) {
  command.request_id = request_id;
  const auto* reason = std::get_if<FallbackReason>(&cause);
  commands_.replace_command(std::move(command),
                            reason != nullptr ? *reason : FallbackReason::kCancelled);
}

void AgentCore::report_load(RequestId request_id, const LoadProgress& progress) {
  commands_.record_progress(request_id, progress, get_time());
}

void AgentCore::report_load_between_steps(RequestId request_id, const LoadProgress& progress) {
  commands_.record_progress_between_steps(request_id, progress, get_time());
}

void AgentCore::report_load_failure(RequestId request_id, FallbackReason failure) {
  if (!commands_.has_current_load(request_id)) return;
  commands_.abandon_load(request_id);
  handle_load_failure(request_id, failure);
}

bool AgentCore::try_accept_load(RequestId request_id) {
  if (!commands_.has_current_load(request_id)) return false;
  commands_.close_load(request_id);
  handle_load_success(request_id);
  return true;
}

bool AgentCore::finish_load(RequestId request_id, std::optional<FallbackReason> failure) {
  if (!failure && try_accept_load(request_id)) return true;
  if (failure) report_load_failure(request_id, *failure);
  // The state of a cancelled load is not used even if it is complete.
  commands_.close_load(request_id);
  return false;
}

void AgentCore::finish_offer(OfferId offer_id, bool is_delivered) {
  offers_.finish_offer(offer_id, is_delivered);
}

void AgentCore::report_offer_end(const HistoryOffers::Requester& requester,
                                 const proto::Report::OfferEnded& report) {
  *add_report({find_connection(requester.connection_id), requester.dispatch_id})
       .mutable_offer_ended() = report;
}

void AgentCore::emit_offer_event(Event event) {
  event.time = get_time();
  options_.on_event(event);
}

AgentCore::Connection* AgentCore::find_connection(std::uint64_t connection_id) const {
  for (const auto& [index, connection] : server_.get_connections()) {
    if (connection->id == connection_id) return connection.get();
  }
  return nullptr;
}

AgentCore::Connection* AgentCore::find_connection(const proto::Dispatch& dispatch) const {
  Connection* connection = find_connection(dispatch.connection_id());
  return connection != nullptr && !connection->is_cancelled(dispatch.dispatch_id()) ? connection
                                                                                    : nullptr;
}

void AgentCore::release_origin(Origin& origin, RequestId request_id) {
  if (origin.connection == nullptr) return;
  auto& request_ids = std::exchange(origin.connection, nullptr)->request_ids;
  auto entry = request_ids.lower_bound(origin.dispatch_id);
  while (entry->second != request_id) ++entry;
  request_ids.erase(entry);
}

proto::Report& AgentCore::add_report(const Origin& origin) {
  proto::Report& report = origin.connection != nullptr
                              ? *get_output(*origin.connection).add_reports()
                              : discarded_report_;
  report.set_dispatch_id(origin.dispatch_id);
  return report;
}

proto::AgentMessage& AgentCore::get_output(Connection& connection) {
  schedule_flush();
  return connection.output ? *connection.output : connection.output.emplace();
}

Duration AgentCore::estimate_wait(double work, policy::UnitTime max_unit_time) const {
  const TimePoint now = get_time();
  const policy::UnitTime usual_unit_time =
      std::max(meter_.get_tolerated_unit_time(), meter_.get_mean_unit_time(now));
  const Duration max_wait =
      std::min(policy::estimate_time(work, max_unit_time),
               policy::estimate_time(work, usual_unit_time) + timeouts::kMaxProjectedQueueDelay);
  return std::min(meter_.estimate_recent_time(now, work), max_wait + meter_.get_step_age(now));
}

// Requests are refused by this figure, so one late step must not multiply the whole queue.
policy::UnitTime AgentCore::get_queue_unit_time() const {
  return std::max(meter_.get_tolerated_unit_time(), meter_.is_persistently_slow()
                                                        ? meter_.get_confirmed_unit_time(get_time())
                                                        : policy::UnitTime{});
}

void AgentCore::handle_history_messages(Connection& connection,
                                        const proto::GatewayMessage& message) {
  for (const proto::HistoryOffer& offer : message.history_offers()) {
    offers_.start_offer(connection.id, offer);
  }
  for (const proto::PrefillPlan& plan : message.prefill_plans()) {
    if (const auto id = connection.find_request(plan.dispatch_id())) handle_plan(*id, plan);
  }
  for (const proto::HistoryCancellation& cancellation : message.history_cancellations()) {
    offers_.cancel_offer(cancellation.dispatch_id(), cancellation.attempt());
    if (const auto id = connection.find_request(cancellation.dispatch_id())) {
      cancel_history_load(*id, cancellation);
    }
  }
  if (message.reports_missing_lease())
    missing_lease_end_ = get_time() + timeouts::kMissingLeaseTime;
}

void AgentCore::handle_message(Connection& connection, const proto::GatewayMessage& message) {
  refused_count_ += message.refused_count();
  handle_batch_fields(connection, message);
  handle_history_messages(connection, message);
  for (const proto::Assignment& assignment : message.assignments()) {
    if (const auto id = connection.find_request(assignment.dispatch_id())) {
      handle_assignment(*id, assignment);
    }
  }
  for (const std::uint64_t dispatch_id : message.cancelled_ids()) {
    offers_.cancel_dispatch(dispatch_id);
    if (const auto id = connection.find_request(dispatch_id)) cancel_request(*id);
    connection.cancelled_ids.insert(dispatch_id);
  }
  for (const std::uint64_t dispatch_id : message.retained_ids()) {
    if (!connection.find_request(dispatch_id)) reattach_dispatch(connection, dispatch_id);
  }
  for (const std::uint64_t dispatch_id : message.abandoned_ids()) abort_dispatch(dispatch_id);
  connection.first_open_id = message.first_open_id();
  connection.cancelled_ids.erase(connection.cancelled_ids.begin(),
                                 connection.cancelled_ids.lower_bound(connection.first_open_id));
  for (const proto::CachedPrefix& prompt : message.cached_prefixes()) {
    update_directory(connection, prompt);
  }
  for (const auto& [index, other] : server_.get_connections()) {
    if (message.outlier_notices().empty()) break;
    if (other.get() == &connection || !other->is_open()) continue;
    proto::AgentMessage& output = get_output(*other);
    // The results of a gateway with a lossy link say nothing of this instance.
    if (connection.own_loss.is_lossy() ||
        (connection.own_loss.needs_samples() && !connection.other_loss.needs_samples())) {
      continue;
    }
    output.mutable_outlier_notices()->MergeFrom(message.outlier_notices());
  }
  if (!message.is_poll()) return;
  get_output(connection).set_answers_poll(true);
  get_output(connection).set_answered_poll_tick(message.poll_tick());
  std::vector<RequestId> request_ids;
  for (const std::uint64_t dispatch_id : message.polled_ids()) {
    if (!connection.find_request(dispatch_id)) reattach_dispatch(connection, dispatch_id);
    if (const auto id = connection.find_request(dispatch_id)) {
      request_ids.push_back(*id);
    } else if (offers_.has_dispatch(dispatch_id)) {
      add_report({&connection, dispatch_id}).mutable_running();
    } else {
      phases_.write_absence(get_time(), add_report({&connection, dispatch_id}));
    }
  }
  answer_poll(request_ids);
}

void AgentCore::schedule_flush() {
  if (std::exchange(is_flush_scheduled_, true)) return;
  runtime_.post(lifetime_.guard([this] {
    is_flush_scheduled_ = false;
    flush_output();
    if (std::exchange(has_update_, false) && options_.on_update) options_.on_update();
  }));
}

void AgentCore::schedule_update() {
  has_update_ = true;
  schedule_flush();
}

void AgentCore::flush_output() {
  const TimePoint now = get_time();
  const Duration queue_time = get_queue_time();
  proto::AgentMessage::Load load;
  if (meter_.is_calibrated()) load.set_unit_seconds(meter_.get_recent_unit_time(now).count());
  load.set_base_unit_seconds(meter_.get_base_unit_time().count());
  load.set_wait_us(net::to_microseconds(queue_time));
  load.set_step_age_us(net::to_microseconds(meter_.get_intake_delay(now)));
  load.set_is_draining(is_draining_);
  load.set_offered_tokens(offers_.count_offered_tokens());
  load.set_is_paused(is_paused_);
  load.set_refused_count(refused_count_);
  load.set_cache_pressure(static_cast<float>(prefix_directory_.estimate_cache_pressure(now)));
  load.set_lacks_lease(now < missing_lease_end_);
  if (loss_meter_) {
    measure_packet_loss(now);
    load.set_is_lossy(is_host_lossy());
  }
  write_load(load);
  load.set_sequence(++load_sequence_);

  const Duration drift = std::chrono::abs(now + queue_time - std::max(published_queue_end_, now));
  const bool has_new_state = load.is_draining() != published_load_.is_draining() ||
                             has_overdue_step(load) != has_overdue_step(published_load_) ||
                             load.is_paused() != published_load_.is_paused() ||
                             load.is_stalled() != published_load_.is_stalled() ||
                             load.is_lossy() != published_load_.is_lossy() ||
                             load.is_full() != published_load_.is_full();
  const bool is_broadcast =
      has_new_state || drift > timeouts::kMaxQueueDrift + queue_time / 8 ||
      !std::ranges::equal(load.active_adapters(), published_load_.active_adapters());
  if (is_broadcast) {
    published_load_ = load;
    published_queue_end_ = now + queue_time;
    for (const auto& [index, connection] : server_.get_connections()) {
      connection->needs_update = connection->is_open();
    }
  }
  distribute_update(load, /*is_direct=*/std::exchange(has_urgent_arrival_, false) || has_new_state);
  for (const auto& [index, connection] : server_.get_connections()) {
    if (!connection->output) continue;
    *connection->output->mutable_load() = load;
    write_prefix_changes(connection->prefix_changes, *connection->output);
    connection->send(*connection->output);
    connection->output.reset();
    connection->loss_check_time =
        std::min(connection->loss_check_time, now + timeouts::kLossCheckDelay);
  }
}

void AgentCore::measure_packet_loss(TimePoint now) {
  for (const auto& [index, connection] : server_.get_connections()) {
    if (now < connection->loss_check_time || !connection->is_open()) continue;
    const std::optional<PacketCounts> counts = connection->get_stream().get_packet_counts();
    // The report of a duplicate follows the acknowledgement, so a loss needs a second reading.
    const bool is_final =
        counts && counts->is_final && counts->lost_count == connection->packet_counts.lost_count;
    if (counts) {
      const PacketCounts previous = std::exchange(connection->packet_counts, *counts);
      loss_meter_->add_sample(previous, *counts);
      for (const auto& [other_index, other] : server_.get_connections()) {
        (other == connection ? other->own_loss : other->other_loss).add_sample(previous, *counts);
      }
    }
    connection->loss_check_time = is_final ? TimePoint::max() : now + timeouts::kLossProbeInterval;
  }
  const bool has_host_loss = is_host_lossy();
  bool needs_samples = loss_meter_->needs_samples();
  for (const auto& [index, connection] : server_.get_connections()) {
    if (has_host_loss) connection->own_loss = {};
    needs_samples |= connection->own_loss.needs_samples();
  }
  needs_samples ? loss_probe_timer_.start() : loss_probe_timer_.stop();
}

bool AgentCore::is_host_lossy() const {
  const auto& connections = server_.get_connections();
  return loss_meter_ && loss_meter_->is_lossy() &&
         (connections.size() == 1 || std::ranges::all_of(connections, [](const auto& entry) {
            return entry.second->other_loss.is_lossy();
          }));
}

// An instance with short prefills, or a degraded one, sends only a few packets a second by itself.
void AgentCore::send_loss_probes() {
  const auto& connections = server_.get_connections();
  if (connections.empty()) return loss_probe_timer_.stop();
  for (int repetition = 0; repetition < 2; ++repetition) {
    const auto offset = static_cast<std::ptrdiff_t>(loss_probe_count_++ % connections.size());
    Connection& connection = *std::next(connections.begin(), offset)->second;
    if (connection.is_open()) get_output(connection);
  }
}

Duration AgentCore::get_busy_gateway_timeout() const {
  return timeouts::kGatewayTimeout;
}

void AgentCore::close_silent_connections() {
  std::vector<Connection*> silent_connections;
  for (const auto& [index, connection] : server_.get_connections()) {
    connection->silence += timeouts::kGatewayCheckInterval;
    connection->busy_silence = connection->request_ids.empty()
                                   ? Duration{}
                                   : connection->busy_silence + timeouts::kGatewayCheckInterval;
    if (connection->silence > timeouts::kGatewayTimeout ||
        connection->busy_silence > get_busy_gateway_timeout()) {
      silent_connections.push_back(connection.get());
    }
  }
  for (Connection* connection : silent_connections) connection->close({});
}

void AgentCore::detach_dispatch(std::uint64_t dispatch_id) {
  for (const auto& [index, connection] : server_.get_connections()) {
    while (const auto request_id = connection->find_request(dispatch_id))
      detach_request(*request_id);
  }
}

void AgentCore::abort_dispatch(std::uint64_t dispatch_id) {
  abandon_dispatch(dispatch_id);
  offers_.cancel_dispatch(dispatch_id);
  const auto [begin, end] = detached_requests_.equal_range(dispatch_id);
  for (auto entry = begin; entry != end; ++entry) abort_detached_request(entry->second.request_id);
  // The end of its connection may not have arrived.
  for (const auto& [index, connection] : server_.get_connections()) {
    const auto [first, last] = connection->request_ids.equal_range(dispatch_id);
    for (auto entry = first; entry != last; ++entry) abort_detached_request(entry->second);
  }
}

void AgentCore::check_detached_requests() {
  for (auto& [dispatch_id, request] : detached_requests_) {
    request.silence += timeouts::kGatewayCheckInterval;
    if (request.silence > timeouts::kDetachedRequestTimeout)
      abort_detached_request(request.request_id);
  }
}

Agent::Agent(Runtime& runtime, std::unique_ptr<AgentCore> core)
    : runtime_(runtime), core_(std::move(core)) {}

Agent::~Agent() {
  runtime_.run_and_wait([this] { core_.reset(); });
}

Address Agent::get_address() const {
  return net::call_on(runtime_, [&] { return core_->get_address(); });
}

void Agent::start_prefill_step(std::span<const PrefillChunk> chunks) {
  runtime_.run_and_wait([&] { core_->start_prefill_step(chunks); });
}

void Agent::finish_prefill_step() {
  runtime_.run_and_wait([&] { core_->finish_prefill_step(); });
}

void Agent::record_cached_chunk(RequestId request_id) {
  core_->run_or_post([=, this] { core_->record_cached_chunk(request_id); });
}

std::vector<RequestId> Agent::get_prefill_order(std::size_t max_count) const {
  return net::call_on(runtime_, [&] { return core_->get_prefill_order(max_count); });
}

void Agent::remove_request(RequestId request_id, bool is_completed) {
  runtime_.run_and_wait([&] { core_->remove_request(request_id, is_completed); });
}

std::vector<Command> Agent::take_commands() {
  if (!core_->may_have_commands()) return {};
  return net::call_on(runtime_, [&] { return core_->take_commands(); });
}

void Agent::report_load(RequestId request_id, const LoadProgress& progress) {
  core_->run_or_post([=, this] { core_->report_load(request_id, progress); });
}

void Agent::report_load_between_steps(RequestId request_id, const LoadProgress& progress) {
  core_->run_or_post([=, this] { core_->report_load_between_steps(request_id, progress); });
}

void Agent::report_load_failure(RequestId request_id, FallbackReason failure) {
  core_->run_or_post([=, this] { core_->report_load_failure(request_id, failure); });
}

bool Agent::try_accept_load(RequestId request_id) {
  return net::call_on(runtime_, [&] { return core_->try_accept_load(request_id); });
}

bool Agent::finish_load(RequestId request_id, std::optional<FallbackReason> failure) {
  return net::call_on(runtime_, [&] { return core_->finish_load(request_id, failure); });
}

void Agent::finish_offer(OfferId offer_id, bool is_delivered) {
  runtime_.run_and_wait([&] { core_->finish_offer(offer_id, is_delivered); });
}

void Agent::report_phases(std::vector<PhaseReport> reports) {
  core_->run_or_post([this, reports = std::move(reports)] { core_->report_phases(reports); });
}

void Agent::set_adapters(const std::vector<std::string>& names) {
  runtime_.run_and_wait([&] { core_->set_adapters(names); });
}

void Agent::start_drain() {
  runtime_.run_and_wait([&] { core_->start_drain(); });
}

void Agent::set_paused(bool is_paused) {
  runtime_.run_and_wait([&] { core_->set_paused(is_paused); });
}

std::size_t Agent::get_request_count() const {
  return net::call_on(runtime_, [&] { return core_->get_request_count(); });
}

Duration Agent::get_queue_time() const {
  return net::call_on(runtime_, [&] { return core_->get_queue_time(); });
}

policy::UnitTime Agent::get_unit_time() const {
  return net::call_on(runtime_,
                      [&] { return core_->get_meter().get_recent_unit_time(runtime_.get_time()); });
}

}  // namespace kvhandoff::agent
