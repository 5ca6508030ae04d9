#include "unit/gateway/scripted_instance.h"

#include <google/protobuf/text_format.h>

#include <boost/json/parse.hpp>

namespace kvhandoff::gateway {
namespace {

proto::Report parse_report(const std::string& text, const proto::Dispatch& dispatch) {
  proto::Report report;
  if (!google::protobuf::TextFormat::ParseFromString(text, &report)) {
    throw std::invalid_argument("invalid report: " + text);
  }
  report.set_dispatch_id(dispatch.dispatch_id());
  return report;
}

}  // namespace

void EngineCall::send_report(const std::string& text) {
  if (poll_answer.has_absent()) {
    set_poll_answer(instance.hello.is_prefill() ? "computing {remaining_us: 1000}" : "running {}");
  }
  proto::AgentMessage message;
  *message.add_reports() = parse_report(text, dispatch);
  instance.send_message(message);
}

void EngineCall::set_poll_answer(const std::string& text) {
  poll_answer = parse_report(text, dispatch);
}

void EngineCall::send_response(unsigned status, const std::string& text) const {
  if (!is_open()) throw std::logic_error("the gateway has closed the request");
  responder->send_response({.status = status, .body = text});
  instance.world.run_for({});
}

void EngineCall::send_event(const std::string& data) {
  send_chunk("data: " + data + "\n\n");
}

void EngineCall::send_named_event(const std::string& data) {
  const std::string name(boost::json::parse(data).at("type").as_string());
  send_chunk("event: " + name + "\ndata: " + data + "\n\n");
}

void EngineCall::send_chunk(const std::string& text) {
  if (!is_open()) throw std::logic_error("the gateway has closed the request");
  if (!std::exchange(has_stream, true))
    responder->start_stream({.content_type = "text/event-stream"});
  responder->write_chunk(text);
  instance.world.run_for({});
}

class ScriptedInstance::Connection final : public net::MessageChannel<proto::GatewayMessage> {
 public:
  Connection(ScriptedInstance& owner, std::unique_ptr<Stream> stream)
      : MessageChannel(owner.process, std::move(stream), net::Side::kServer, ""), owner_(owner) {}

  void send_with_load(proto::AgentMessage message) {
    *message.mutable_load() = owner_.load;
    send(message);
  }

 private:
  void handle_open() override {
    ++owner_.connection_count;
    proto::AgentMessage message;
    *message.mutable_hello() = owner_.hello;
    if (owner_.answers_polls) send_with_load(message);
  }
  void handle_message(const proto::GatewayMessage& message) override {
    owner_.handle_message(message);
  }
  void handle_close(const net::CloseReason& /*reason*/) override { owner_.connection_.reset(); }

  ScriptedInstance& owner_;
};

ScriptedInstance::ScriptedInstance(simulation::World& owner, const FailureDomain& labels,
                                   const Address& tracker, std::deque<EngineCall>& calls,
                                   const std::string& fingerprint)
    : domain(labels), world(owner), process(world.start_process(domain.pod)), calls_(calls) {
  listener_ = process.listen({}, Traffic::kControl, [this](std::unique_ptr<Stream> stream) {
    connection_ = std::make_unique<Connection>(*this, std::move(stream));
  });
  start_api(/*is_multiplexed=*/false);
  hello.set_connection_id(1);
  hello.set_fingerprint(fingerprint);
  hello.set_fails_aborted_requests(true);
  hello.set_is_prefill(!domain.host.empty());
  load.set_unit_seconds(0.001);
  load.set_base_unit_seconds(0.001);
  const std::string address = listener_->get_address().to_string();
  if (hello.is_prefill()) {
    source = std::make_unique<Source>(process, SourceOptions{.domain = domain,
                                                             .rank = 0,
                                                             .service_address = address,
                                                             .trackers = {tracker},
                                                             .fingerprint = fingerprint});
    *hello.mutable_sources() = agent::encode_sources(std::array{source->get_endpoint()}, "");
  } else {
    hello.set_retains_admitted_requests(true);
    load.set_free_tokens(1'000'000);
    load.set_step_interval_us(20'000);
    watcher = std::make_unique<FleetWatcher>(
        process, FleetWatcherOptions{.trackers = {tracker},
                                     .fingerprint = fingerprint,
                                     .advertisement = ConsumerInfo{domain.pod, address}});
  }
}

ScriptedInstance::~ScriptedInstance() = default;

void ScriptedInstance::send_message(proto::AgentMessage message) {
  if (!connection_) throw std::logic_error(domain.pod + " has no control connection");
  connection_->send_with_load(std::move(message));
  world.run_for({});
}

void ScriptedInstance::publish_adapters(const std::vector<std::string>& names) {
  proto::AgentMessage message;
  message.mutable_adapters()->mutable_names()->Assign(names.begin(), names.end());
  send_message(message);
}

void ScriptedInstance::close_control_connection() {
  connection_.reset();
  hello.set_connection_id(hello.connection_id() + 1);
  world.run_for({});
}

void ScriptedInstance::start_api(bool is_multiplexed) {
  api_ = is_multiplexed ? http::start_multiplexed_server(process, {.address = {}})
                        : http::start_server(process, {.address = {}});
  hello.set_is_multiplexed(is_multiplexed);
  hello.set_api_address(api_->get_address().to_string());
  api_->add_get_route("/version", http::Access::kPublic,
                      [] { return http::Response{.body = "{}"}; });
  for (const char* path : {"/health", "/health_generate"}) {
    api_->add_route("GET", path, http::Access::kPublic,
                    [this](const http::Request&, http::Responder& responder) {
                      if (health_status == 0) return http::create_pending_response([] {});
                      responder.send_response({.status = health_status});
                      return std::unique_ptr<http::PendingResponse>();
                    });
  }
  const auto add_call = [this](const http::Request& request, http::Responder& responder) {
    boost::json::error_code error;
    const boost::json::value body = boost::json::parse(request.body, error);
    const boost::json::value* text = body.find_pointer("/kv_transfer_params/kvhandoff", error);
    const proto::Dispatch dispatch =
        agent::decode_dispatch(text != nullptr ? text->as_string() : "", "");
    EngineCall& call =
        calls_.emplace_back(EngineCall{*this, dispatch, &responder, request.body, request.headers});
    call.set_poll_answer("absent {}");
    calls_by_id_[dispatch.dispatch_id()] = &call;
    return http::create_pending_response([&call] { call.responder = nullptr; });
  };
  for (const char* path :
       {"/v1/completions", "/v1/chat/completions", "/v1/responses", "/v1/messages", "/tokenize",
        "/invocations", "/inference/v1/generate", "/cohere/v2/chat", "/v1/audio/transcriptions",
        "/sleep", "/v1/chat/completions/batch", "/v1/decisions"}) {
    api_->add_route("POST", path, http::Access::kPublic, add_call);
  }
  api_->add_route("GET", "/v1/models", http::Access::kPublic,
                  [this](const http::Request& /*request*/, http::Responder& responder) {
                    if (!model_list.empty()) responder.send_response({.body = model_list});
                    return std::make_unique<http::PendingResponse>();
                  });
  api_->add_route("GET", "/v1/models/*", http::Access::kPublic,
                  [this](const http::Request& request, http::Responder& responder) {
                    responder.send_response({.body = request.path + " on " + domain.pod});
                    return std::unique_ptr<http::PendingResponse>();
                  });
}

void ScriptedInstance::stop_api() {
  api_.reset();
  world.run_for({});
}

void ScriptedInstance::stop_agent() {
  listener_.reset();
  close_control_connection();
}

void ScriptedInstance::handle_message(const proto::GatewayMessage& message) {
  if (message.reports_missing_lease()) load.set_lacks_lease(true);
  const auto record_commands = [this](const auto& commands, auto member) {
    for (const auto& command : commands) {
      (calls_by_id_.at(command.dispatch_id())->*member).push_back(command);
    }
  };
  record_commands(message.assignments(), &EngineCall::assignments);
  record_commands(message.prefill_plans(), &EngineCall::plans);
  record_commands(message.history_offers(), &EngineCall::history_offers);
  record_commands(message.history_cancellations(), &EngineCall::history_cancellations);
  for (const std::uint64_t dispatch_id : message.cancelled_ids()) {
    if (calls_by_id_.contains(dispatch_id)) calls_by_id_[dispatch_id]->is_cancelled = true;
  }
  for (const proto::OutlierNotice& notice : message.outlier_notices()) {
    if (notice.kind() == proto::OutlierNotice::ERROR) ++outlier_error_count;
  }
  prefix_message_count += message.cached_prefixes_size();
  if (!message.is_poll() || !answers_polls) return;
  ++poll_count;
  first_open_id = message.first_open_id();
  proto::AgentMessage answer;
  answer.set_answers_poll(true);
  for (const std::uint64_t dispatch_id : message.polled_ids()) {
    if (!calls_by_id_.contains(dispatch_id)) {
      proto::Report& report = *answer.add_reports();
      report.set_dispatch_id(dispatch_id);
      report.mutable_absent();
      continue;
    }
    ++calls_by_id_[dispatch_id]->poll_count;
    *answer.add_reports() = calls_by_id_[dispatch_id]->poll_answer;
  }
  connection_->send_with_load(answer);
}

}  // namespace kvhandoff::gateway
