// A decode worker: it takes requests from gateways, and streams their tokens in batched steps once
// the `StateAcquirer` has their state.
#include <map>
#include <stdexcept>

#include "kvhandoff/serving.pb.h"
#include "library/net/server.h"
#include "serving/drain_state.h"
#include "serving/engine_roles.h"
#include "serving/gauges.h"
#include "serving/state_acquirer.h"

namespace kvhandoff::serving {
namespace {

using RequestIndex = StateAcquirer::RequestIndex;

/// A write to an idle connection is what eventually reveals that its gateway has vanished.
constexpr Duration kIdleStatusInterval = std::chrono::seconds(30);

void validate_dispatch(const proto::Dispatch& dispatch) {
  const std::size_t token_count = dispatch.prompt_size();
  if (token_count == 0 || token_count > model::kMaxPromptTokens ||
      dispatch.first_token_index() >= dispatch.max_tokens() ||
      dispatch.assignment().ranks().empty() != dispatch.assignment().host().empty()) {
    throw std::invalid_argument("a dispatch has an invalid prompt, token range or assignment");
  }
}

class DecodeWorker final : public Role {
 public:
  DecodeWorker(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
               DecodeWorkerOptions options)
      : runtime_(runtime),
        pool_(pool),
        options_(std::move(options)),
        server_(runtime, options_.rpc_address, Traffic::kControl, options_.fleet.secret,
                net::Server<Connection>::create_factory(*this)),
        fleet_watcher_(runtime, get_watcher_options()),
        acquirer_(runtime, std::move(device), pool, fleet_watcher_, options_,
                  {.on_fallback = std::bind_front(&DecodeWorker::report_fallback, this),
                   .on_refusal = std::bind_front(&DecodeWorker::refuse_request, this),
                   .on_ready = std::bind_front(&DecodeWorker::start_decoding, this)}),
        step_timer_(runtime.create_timer()),
        status_timer_(runtime, kIdleStatusInterval, [this] { broadcast_status(); }) {
    status_timer_.start();
  }

  [[nodiscard]] bool is_ready() const override {
    return fleet_watcher_.has_quorum() && !drain_.is_started();
  }

  [[nodiscard]] std::vector<Gauge> get_gauges() const override {
    std::vector<Gauge> gauges = get_pool_gauges(pool_);
    gauges.push_back(create_open_requests_gauge(streams_.size()));
    gauges.push_back(get_healthy_pods_gauge(fleet_watcher_.get_pods()));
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
    /// The tokens of the step that is being computed.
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
        proto::WorkerMessage reply;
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
    /// Empty until the first token.
    std::optional<model::Decoder> decoder;
  };

  [[nodiscard]] FleetWatcherOptions get_watcher_options() const {
    const Address address =
        net::get_advertised_address(server_.get_address(), options_.advertised_host);
    return {.trackers = options_.fleet.trackers,
            .secret = options_.fleet.secret,
            .fingerprint = options_.fleet.model.get_profile().fingerprint,
            .advertisement = ConsumerInfo{options_.name, address.to_string()},
            .on_event = options_.fleet.on_event};
  }

  [[nodiscard]] proto::WorkerMessage create_status() const {
    proto::WorkerMessage message;
    message.mutable_status()->set_pool_bytes(pool_.get_block_count() *
                                             options_.fleet.model.block_bytes);
    message.mutable_status()->set_fingerprint(options_.fleet.model.get_profile().fingerprint);
    message.mutable_status()->set_is_draining(drain_.is_started());
    return message;
  }

  void broadcast_status() {
    for (const auto& [connection_id, connection] : server_.get_connections()) {
      if (connection->is_open()) connection->send(create_status());
    }
  }

  void handle_dispatch(Connection& connection, const proto::Dispatch& dispatch) {
    validate_dispatch(dispatch);
    const RequestIndex request_index = ++last_request_index_;
    if (!connection.request_indexes.emplace(dispatch.stream_id(), request_index).second) {
      throw std::invalid_argument("a dispatch repeats the id of an open stream");
    }
    streams_.emplace(
        request_index,
        TokenStream{&connection, dispatch.stream_id(), dispatch.request_id(), dispatch.attempt(),
                    dispatch.first_token_index(), dispatch.max_tokens()});
    if (const auto refusal = admit_request(request_index, dispatch)) {
      refuse_request(request_index, *refusal);
    } else if (streams_.size() == 1) {
      schedule_step(runtime_.get_time() + model::kDecodeStepInterval);
    }
  }

  std::optional<std::string_view> admit_request(RequestIndex request_index,
                                                const proto::Dispatch& dispatch) {
    if (drain_.is_started()) return "draining";
    if (streams_.size() > options_.max_stream_count) return "streams";
    return acquirer_.admit_request(request_index, dispatch);
  }

  void refuse_request(RequestIndex request_index, std::string_view reason) {
    const TokenStream& stream = streams_.at(request_index);
    proto::WorkerMessage message;
    message.set_refused_stream_id(stream.stream_id);
    stream.connection->send(message);
    remove_stream(request_index, "refuse", reason);
  }

  void report_fallback(RequestIndex request_index, std::string_view reason) {
    const TokenStream& stream = streams_.at(request_index);
    proto::WorkerMessage message;
    message.mutable_fallback()->set_stream_id(stream.stream_id);
    message.mutable_fallback()->set_is_pod_at_fault(reason != "no_pod" && reason != "deadline" &&
                                                    reason != "no_lease");
    stream.connection->send(message);
  }

  void start_decoding(RequestIndex request_index, const model::Decoder& decoder,
                      bool used_transfer) {
    TokenStream& stream = streams_.at(request_index);
    stream.decoder = decoder;
    proto::WorkerMessage message;
    message.mutable_first_token()->set_stream_id(stream.stream_id);
    message.mutable_first_token()->set_used_transfer(used_transfer);
    message.mutable_first_token()->set_token(decoder.get_token(stream.next_token_index++));
    stream.connection->send(message);
    if (stream.next_token_index == stream.max_tokens) end_stream(request_index, "completed");
  }

  /// Steps keep a fixed phase, so that a late one does not delay all that follow.
  void schedule_step(TimePoint step_time) {
    const TimePoint now = runtime_.get_time();
    step_timer_->start(step_time - now, [this, step_time = std::max(step_time, now)] {
      run_step();
      if (!streams_.empty()) schedule_step(step_time + model::kDecodeStepInterval);
    });
  }

  void run_step() {
    std::vector<RequestIndex> completed_requests;
    for (auto& [request_index, stream] : streams_) {
      // Even an empty step tells the gateway that this worker is alive.
      proto::WorkerMessage::Step& step = *stream.connection->step_message.mutable_step();
      if (!stream.decoder) continue;
      step.add_stream_ids(stream.stream_id);
      step.add_token_indexes(stream.next_token_index);
      step.add_tokens(stream.decoder->get_token(stream.next_token_index));
      if (++stream.next_token_index == stream.max_tokens) {
        completed_requests.push_back(request_index);
      }
    }
    for (const auto& [connection_id, connection] : server_.get_connections()) {
      if (connection->request_indexes.empty()) continue;
      connection->send(connection->step_message);
      connection->step_message.mutable_step()->Clear();
    }
    for (const RequestIndex request_index : completed_requests) {
      end_stream(request_index, "completed");
    }
  }

  void end_stream(RequestIndex request_index, std::string_view reason) {
    acquirer_.cancel_request(request_index);
    remove_stream(request_index, "decode_end", reason);
  }

  void remove_stream(RequestIndex request_index, std::string_view event_name,
                     std::string_view reason) {
    const TokenStream stream = std::move(streams_.extract(request_index).mapped());
    stream.connection->request_indexes.erase(stream.stream_id);
    options_.fleet.on_event({.name = event_name,
                             .time = runtime_.get_time(),
                             .request_id = stream.request_id,
                             .attempt = stream.attempt,
                             .reason = reason});
  }

  Runtime& runtime_;
  BlockPool& pool_;
  DecodeWorkerOptions options_;
  net::Server<Connection> server_;
  FleetWatcher fleet_watcher_;
  StateAcquirer acquirer_;
  std::map<RequestIndex, TokenStream> streams_;
  RequestIndex last_request_index_ = 0;
  DrainState drain_;
  std::unique_ptr<Timer> step_timer_;
  net::PeriodicTimer status_timer_;
};

}  // namespace

std::unique_ptr<Role> create_decode_worker(Runtime& runtime, std::unique_ptr<ComputeDevice> device,
                                           BlockPool& pool, DecodeWorkerOptions options) {
  return std::make_unique<DecodeWorker>(runtime, std::move(device), pool, std::move(options));
}

}  // namespace kvhandoff::serving
