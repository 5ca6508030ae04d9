// A decode worker: it takes requests from gateways, and streams their tokens in batched steps once
// the `PrefillCoordinator` has their state.
#include <map>
#include <stdexcept>

#include "kvhandoff/serving.pb.h"
#include "library/assertion.h"
#include "library/net/random.h"
#include "library/net/server.h"
#include "library/net/units.h"
#include "serving/drain_state.h"
#include "serving/engine_roles.h"
#include "serving/gauges.h"
#include "serving/prefill_coordinator.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {
namespace {

using RequestIndex = PrefillCoordinator::RequestIndex;
using Seconds = std::chrono::duration<double>;

/// Counting checks instead of time keeps a pause of the whole process from looking like a stall.
constexpr int kDeviceChecksPerTimeout = 4;

void validate_dispatch(const proto::Dispatch& dispatch, const ModelProfile& model) {
  const std::size_t token_count = dispatch.prompt_size();
  if (token_count == 0 || token_count > model.max_prompt_tokens ||
      dispatch.first_token_index() >= dispatch.max_tokens() ||
      dispatch.assignment().ranks().empty() != dispatch.assignment().host().empty()) {
    throw std::invalid_argument("a dispatch has an invalid prompt, token range or assignment");
  }
}

class DecodeWorker final : public Role {
 public:
  DecodeWorker(Runtime& runtime, std::unique_ptr<Engine> engine, BlockPool& pool,
               DecodeWorkerOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        engine_(runtime, std::move(engine), [this] { coordinator_.run_local_prefill(); }),
        model_(engine_.get_profile()),
        server_(runtime, options_.rpc_address, Traffic::kControl, options_.fleet.secret,
                net::Server<Connection>::create_factory(*this)),
        fleet_watcher_(runtime, get_watcher_options()),
        coordinator_(runtime, engine_, pool, fleet_watcher_, options_,
                     {.on_refusal = std::bind_front(&DecodeWorker::refuse_request, this),
                      .on_admission = [this](auto index) { streams_.at(index).is_admitted = true; },
                      .on_fallback = std::bind_front(&DecodeWorker::report_fallback, this),
                      .on_ready = std::bind_front(&DecodeWorker::start_decoding, this)}),
        step_cost_({.prior_time_per_unit = model_.decode_step_time, .prior_unit_count = 1}),
        step_timer_(runtime.create_timer()),
        device_timer_(runtime.create_timer()),
        // A write to an idle connection is what eventually reveals that its gateway has vanished.
        status_timer_(runtime, 6 * kPrefillIdleTimeout, [this] { broadcast_status(); }) {
    status_timer_.start();
    // Workers that share CPUs must not all probe their devices at the same moment.
    schedule_device_check(
        Duration(net::generate_random<std::uint32_t>(runtime) % kDeviceTimeout.count()));
  }

  [[nodiscard]] bool is_ready() const override {
    return fleet_watcher_.has_quorum() && fleet_watcher_.get_registration_error().empty() &&
           !drain_.is_started() && !is_stalled_;
  }

  [[nodiscard]] bool is_healthy() const override { return !is_stalled_; }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    std::vector<Gauge> gauges = get_pool_gauges(pool_);
    gauges.insert(
        gauges.end(),
        {create_open_requests_gauge(streams_.size()),
         get_healthy_pods_gauge(fleet_watcher_.get_pods()),
         create_slowdown_gauge(engine_.get_mean_slowdown()),
         {"local_prefill_queue_seconds",
          "The expected time until the queued local prefill is done.",
          Seconds(coordinator_.estimate_local_time({})).count()},
         {"local_prefill_budget_ratio", "The share of the device that decode steps leave unused.",
          coordinator_.get_prefill_share()},
         {"decode_step_seconds", "The recent mean time from a decode step's due start to its end.",
          Seconds(step_cost_.estimate_mean(runtime_.get_time(), 1)).count()}});
    return gauges;
  }

  void start_drain() override {
    drain_.start(runtime_.get_time());
    broadcast_status();
  }

  [[nodiscard]] bool is_drained() const override {
    return drain_.is_grace_period_over(runtime_.get_time()) && streams_.empty();
  }

 private:
  class Connection final : public net::MessageChannel<proto::GatewayMessage> {
   public:
    Connection(DecodeWorker& worker, net::ConnectionId connection_id,
               std::unique_ptr<Stream> stream)
        : MessageChannel(worker.runtime_, std::move(stream), net::Side::kServer,
                         worker.options_.fleet.secret),
          worker_(worker),
          connection_id_(connection_id) {}

    /// The open streams of this gateway, by stream id.
    std::map<std::uint64_t, RequestIndex> request_indexes;
    /// The tokens of the step that is being sent.
    proto::WorkerMessage step_message;

   private:
    void handle_open() override { send(worker_.create_status()); }

    void handle_message(const proto::GatewayMessage& message) override {
      if (message.has_dispatch()) {
        try {
          worker_.handle_dispatch(*this, message.dispatch());
        } catch (const std::invalid_argument& error) {
          reject(error.what());
        }
      } else if (message.has_ping()) {
        proto::WorkerMessage reply = worker_.create_message();
        reply.mutable_pong();
        send(reply);
      } else if (const auto entry = request_indexes.find(message.cancelled_stream_id());
                 entry != request_indexes.end()) {
        worker_.end_stream(entry->second, "cancelled");
      }
    }

    void handle_close(const net::CloseReason& reason) override {
      net::report_rejection(worker_.options_.fleet.on_event, worker_.runtime_.get_time(), reason);
      while (!request_indexes.empty()) {
        worker_.end_stream(request_indexes.begin()->second, "cancelled");
      }
      worker_.server_.remove_connection(connection_id_);
    }

    DecodeWorker& worker_;
    net::ConnectionId connection_id_;
  };

  struct TokenStream {
    Connection* connection;
    std::uint64_t stream_id;
    std::string request_id;
    std::uint32_t attempt;
    std::uint32_t next_token_index;
    std::uint32_t max_tokens;
    bool is_admitted = false;
    /// Null until the first token.
    std::shared_ptr<const Sequence> sequence{};
  };

  [[nodiscard]] FleetWatcherOptions get_watcher_options() const {
    const Address address =
        net::get_advertised_address(server_.get_address(), options_.advertised_host);
    return {.trackers = options_.fleet.trackers,
            .secret = options_.fleet.secret,
            .fingerprint = model_.fingerprint,
            .advertisement = ConsumerInfo{options_.name, address.to_string()},
            .on_event = options_.fleet.on_event};
  }

  /// A message that has only this worker's load.
  [[nodiscard]] proto::WorkerMessage create_message() const {
    proto::WorkerMessage message;
    message.mutable_load()->set_prefill_queue_us(
        net::to_microseconds(coordinator_.estimate_local_time({})));
    message.mutable_load()->set_prefill_ns_per_token(
        std::chrono::ceil<Duration>(model_.prefill_time_per_token * coordinator_.get_max_slowdown())
            .count());
    return message;
  }

  [[nodiscard]] proto::WorkerMessage create_status() const {
    proto::WorkerMessage message = create_message();
    proto::WorkerMessage::Status& status = *message.mutable_status();
    status.set_pool_bytes(pool_.get_block_count() * model_.block_bytes);
    status.set_fingerprint(model_.fingerprint);
    status.set_is_draining(drain_.is_started());
    status.set_is_stalled(is_stalled_);
    return message;
  }

  void broadcast_status() {
    for (const auto& [connection_id, connection] : server_.get_connections()) {
      if (connection->is_open()) connection->send(create_status());
    }
  }

  void handle_dispatch(Connection& connection, const proto::Dispatch& dispatch) {
    validate_dispatch(dispatch, model_);
    const RequestIndex request_index = ++last_request_index_;
    if (!connection.request_indexes.emplace(dispatch.stream_id(), request_index).second) {
      throw std::invalid_argument("a dispatch repeats the id of an open stream");
    }
    streams_.emplace(
        request_index,
        TokenStream{&connection, dispatch.stream_id(), dispatch.request_id(), dispatch.attempt(),
                    dispatch.first_token_index(), dispatch.max_tokens()});
    if (drain_.is_started()) return refuse_request(request_index, RefusalReason::kDraining);
    if (is_stalled_) return refuse_request(request_index, RefusalReason::kDevice);
    if (streams_.size() > options_.max_stream_count) {
      return refuse_request(request_index, RefusalReason::kStreams);
    }
    coordinator_.start_request(request_index, dispatch, get_first_token_deadline(dispatch));
  }

  /// The gateway assumes that steps keep their interval. If they do not, the first token is due
  /// earlier.
  [[nodiscard]] TimePoint get_first_token_deadline(const proto::Dispatch& dispatch) const {
    const TimePoint now = runtime_.get_time();
    const std::uint32_t step_count = dispatch.max_tokens() - dispatch.first_token_index() - 1;
    const Duration decode_time = step_cost_.estimate_mean(now, step_count);
    const Duration lost_time =
        decode_time + step_count * get_min_step_gap() - step_count * model_.decode_step_interval;
    return now + net::from_microseconds(dispatch.first_token_timeout_us()) -
           std::max(lost_time, Duration{});
  }

  void refuse_request(RequestIndex request_index, RefusalReason reason) {
    const TokenStream stream = remove_stream(request_index);
    KVHANDOFF_ASSERT(!stream.is_admitted);
    proto::WorkerMessage message = create_message();
    message.set_refused_stream_id(stream.stream_id);
    stream.connection->send(message);
    emit_event("refuse", stream, to_string(reason));
  }

  void report_fallback(RequestIndex request_index, const FallbackCause& cause) {
    const TokenStream& stream = streams_.at(request_index);
    proto::WorkerMessage message = create_message();
    message.mutable_fallback()->set_stream_id(stream.stream_id);
    message.mutable_fallback()->set_is_pod_at_fault(is_pod_at_fault(cause));
    stream.connection->send(message);
  }

  void start_decoding(RequestIndex request_index, std::shared_ptr<const Sequence> sequence,
                      bool used_transfer) {
    TokenStream& stream = streams_.at(request_index);
    KVHANDOFF_ASSERT(stream.is_admitted && !stream.sequence);
    stream.sequence = std::move(sequence);
    ++sequence_count_;
    proto::WorkerMessage message = create_message();
    message.mutable_first_token()->set_stream_id(stream.stream_id);
    message.mutable_first_token()->set_used_transfer(used_transfer);
    message.mutable_first_token()->set_token(stream.sequence->get_token(stream.next_token_index++));
    stream.connection->send(message);
    if (stream.next_token_index == stream.max_tokens) return end_stream(request_index, "completed");
    if (step_state_ == StepState::kIdle) {
      schedule_step(runtime_.get_time() + model_.decode_step_interval - model_.decode_step_time);
    }
  }

  /// Steps that run late still leave this much time between them, so that reads and local prefill
  /// never starve.
  [[nodiscard]] Duration get_min_step_gap() const {
    return (model_.decode_step_interval - model_.decode_step_time) / 4;
  }

  /// Steps keep a fixed phase, so that a late one does not delay all that follow. Local prefill
  /// gets only the time between them.
  void schedule_step(TimePoint start_time) {
    step_state_ = StepState::kScheduled;
    const Duration delay = std::max(start_time - runtime_.get_time(), get_min_step_gap());
    step_timer_->start(delay, [this, start_time, due_time = runtime_.get_time() + delay] {
      step_state_ = StepState::kRunning;
      engine_.submit_decode_step(
          [this, start_time, due_time] { finish_step(start_time, due_time); });
    });
  }

  void finish_step(TimePoint start_time, TimePoint due_time) {
    const TimePoint now = runtime_.get_time();
    // The limit keeps one pause of the process from looking like a slow device.
    step_cost_.add_sample(now, 1, std::min(now - due_time, kAddedDelayBudget));
    send_tokens();
    step_state_ = StepState::kIdle;
    // Later steps make up for a delay of up to kAddedDelayBudget.
    if (sequence_count_ > 0) {
      schedule_step(std::max(start_time + model_.decode_step_interval, now - kAddedDelayBudget));
    }
  }

  void send_tokens() {
    std::vector<RequestIndex> completed_requests;
    for (auto& [request_index, stream] : streams_) {
      if (!stream.sequence) continue;
      proto::WorkerMessage::Step& step = *stream.connection->step_message.mutable_step();
      step.add_stream_ids(stream.stream_id);
      step.add_token_indexes(stream.next_token_index);
      step.add_tokens(stream.sequence->get_token(stream.next_token_index));
      if (++stream.next_token_index == stream.max_tokens) {
        completed_requests.push_back(request_index);
      }
    }
    for (const auto& [connection_id, connection] : server_.get_connections()) {
      if (connection->step_message.step().tokens().empty()) continue;
      connection->send(connection->step_message);
      connection->step_message.mutable_step()->Clear();
    }
    for (const RequestIndex request_index : completed_requests) {
      end_stream(request_index, "completed");
    }
  }

  void schedule_device_check(Duration delay) {
    device_timer_->start(delay, [this] {
      schedule_device_check(kDeviceTimeout / kDeviceChecksPerTimeout);
      check_device();
    });
  }

  /// Heartbeats and pings pass while the device hangs, so only the worker itself can tell.
  void check_device() {
    const bool has_queued_work = engine_.is_prefilling();
    const bool has_progress =
        std::exchange(last_progress_count_, engine_.get_progress_count()) != last_progress_count_;
    const bool is_waiting =
        !has_progress && (has_queued_work || step_state_ == StepState::kRunning);
    stuck_check_count_ = is_waiting ? stuck_check_count_ + 1 : 0;
    if (const bool is_stalled = stuck_check_count_ >= kDeviceChecksPerTimeout;
        std::exchange(is_stalled_, is_stalled) != is_stalled) {
      options_.fleet.on_event(
          {.name = is_stalled ? "engine_stall" : "engine_stall_end", .time = runtime_.get_time()});
      broadcast_status();
    }
    // Fallbacks are rare, so only probes tell admission how fast the device is now.
    if (++checks_since_probe_ >= kDeviceChecksPerTimeout && !has_queued_work) {
      checks_since_probe_ = 0;
      engine_.submit_probe();
    }
  }

  void end_stream(RequestIndex request_index, std::string_view reason) {
    coordinator_.cancel_request(request_index);
    const TokenStream stream = remove_stream(request_index);
    if (stream.is_admitted) emit_event("decode_end", stream, reason);
  }

  TokenStream remove_stream(RequestIndex request_index) {
    TokenStream stream = std::move(streams_.extract(request_index).mapped());
    stream.connection->request_indexes.erase(stream.stream_id);
    if (stream.sequence) --sequence_count_;
    return stream;
  }

  void emit_event(std::string_view name, const TokenStream& stream, std::string_view reason) const {
    options_.fleet.on_event({.name = name,
                             .time = runtime_.get_time(),
                             .request_id = stream.request_id,
                             .attempt = stream.attempt,
                             .reason = reason});
  }

  enum class StepState { kIdle, kScheduled, kRunning };

  Runtime& runtime_;
  BlockPool& pool_;
  DecodeWorkerOptions options_;
  MeteredEngine engine_;
  const ModelProfile& model_;
  net::Server<Connection> server_;
  FleetWatcher fleet_watcher_;
  PrefillCoordinator coordinator_;
  std::map<RequestIndex, TokenStream> streams_;
  RequestIndex last_request_index_ = 0;
  /// The streams that have their first token.
  std::size_t sequence_count_ = 0;
  DrainState drain_;

  StepState step_state_ = StepState::kIdle;
  /// Its unit is one step.
  policy::CostEstimator step_cost_;
  std::unique_ptr<Timer> step_timer_;

  bool is_stalled_ = false;
  std::uint64_t last_progress_count_ = 0;
  int stuck_check_count_ = 0;
  int checks_since_probe_ = kDeviceChecksPerTimeout;
  std::unique_ptr<Timer> device_timer_;
  net::PeriodicTimer status_timer_;
};

}  // namespace

std::unique_ptr<Role> create_decode_worker(Runtime& runtime, std::unique_ptr<Engine> engine,
                                           BlockPool& pool, DecodeWorkerOptions options) {
  return std::make_unique<DecodeWorker>(runtime, std::move(engine), pool, std::move(options));
}

}  // namespace kvhandoff::serving
