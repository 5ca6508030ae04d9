#include "simulation/cluster/api_server.h"

#include <utility>

#include "http/request_fields.h"
#include "simulation/cluster/stream_replayer.h"
#include "simulation/cluster/vllm_profile.h"

namespace kvhandoff::simulation {
namespace {

/// Moves the listener on `api_port` to the loopback network.
class EngineRuntime final : public net::ForwardingRuntime {
 public:
  EngineRuntime(World& world, Process& process, std::uint16_t api_port)
      : ForwardingRuntime(process), loopback_(world, process), api_port_(api_port) {}

  std::unique_ptr<Stream> connect(const Address& address, Traffic traffic) override {
    return get_inner().connect(address, traffic);
  }
  std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                   AcceptHandler on_accept) override {
    Runtime& runtime = address.port == api_port_ ? loopback_ : get_inner();
    return runtime.listen(address, traffic, std::move(on_accept));
  }

 private:
  LoopbackRuntime loopback_;
  const std::uint16_t api_port_;
};

http::Response create_error(unsigned status, const std::string& message) {
  return http::RequestError(status, "engine_error", "", message).to_response();
}

}  // namespace

class ApiServer::Relay final : public http::PendingResponse {
 public:
  Relay(ApiServer& owner, http::Request request, http::Responder& responder)
      : owner_(owner),
        request_(std::move(request)),
        responder_(responder),
        timer_(owner.process_.create_timer()) {
    ++owner_.open_request_count_;
    const Duration delay = owner.process_.get_node().host_conditions.tokenizer_delay;
    timer_->start(request_.method == "POST" ? delay : Duration{}, [this] { start_exchange(); });
  }
  ~Relay() override { --owner_.open_request_count_; }

 private:
  void start_exchange() {
    const Node& node = owner_.process_.get_node();
    if (const unsigned status = node.host_conditions.api_status;
        status != 0 && request_.method == "POST") {
      return responder_.send_response(create_error(status, "an error from " + node.name));
    }
    if (const auto response = owner_.on_request ? owner_.on_request(request_) : std::nullopt) {
      return responder_.send_response(*response);
    }
    std::string& body = request_.body;
    if (const auto offset = body.find(kOutputLengthMember); offset != std::string::npos) {
      constexpr std::string_view kLimitMember = R"("max_completion_tokens":)";
      static_assert(kLimitMember.size() == kOutputLengthMember.size(),
                    "Content-Length stays valid");
      body.replace(offset, kLimitMember.size(), kLimitMember);
    }
    replayer_ = StreamReplayer::create(owner_.model_, request_);
    if (body.find(kSampledMember) != std::string::npos) {
      owner_.sampled_request_ids_.insert(http::read_request_id(request_, owner_.process_));
      sampler_.emplace();
      if (replayer_) {
        edit_texts(std::string(replayer_->get_last_record()), [this](std::string_view text) {
          sampler_->skip_tokens(text);
          return std::string(text);
        });
      }
    }
    exchange_ = owner_.client_->start_exchange(std::move(request_), [this] { relay_output(); });
  }

  /// Replaces the text of each choice in `body` with the result of `edit_text`.
  static std::string edit_texts(std::string body, const auto& edit_text) {
    for (const std::string_view key : {R"("text":")", R"("content":")"}) {
      for (std::size_t offset = 0; (offset = body.find(key, offset)) != std::string::npos;) {
        offset += key.size();
        const std::size_t size = body.find('"', offset) - offset;
        body.replace(offset, size, edit_text(std::string_view(body).substr(offset, size)));
      }
    }
    return body;
  }

  void relay_output() {
    if (has_ended_) return;
    http::Response& response = exchange_->get_response();
    const std::string& error = exchange_->get_error();
    has_ended_ = exchange_->is_complete() || !error.empty();
    const bool is_stream = response.content_type.starts_with("text/event-stream");
    if (!has_ended_ && !is_stream) return;
    if (sampler_) {
      response.body = edit_texts(std::move(response.body), [this](std::string_view text) {
        return sampler_->add_suffixes(text, owner_.random_);
      });
    }
    if (replayer_ && is_stream) replayer_->edit_events(response.body);
    if (owner_.on_output) owner_.on_output(response.body);
    if (std::exchange(has_sent_header_, true)) {
      has_ended_ ? responder_.end_stream(response.body) : responder_.write_chunk(response.body);
    } else if (has_ended_) {
      responder_.send_response(error.empty() ? response : create_error(500, error));
    } else {
      responder_.start_stream(response);
    }
    response.body.clear();
  }

  ApiServer& owner_;
  http::Request request_;
  http::Responder& responder_;
  std::unique_ptr<Timer> timer_;
  std::unique_ptr<http::Exchange> exchange_;
  std::optional<Sampler> sampler_;
  std::optional<StreamReplayer> replayer_;
  bool has_sent_header_ = false;
  bool has_ended_ = false;
};

ApiServer::ApiServer(World& world, Process& engine_process, const model::EngineOptions& options,
                     Duration start_delay)
    : model_(options.model),
      random_(world.get_random()),
      process_(world.start_process(engine_process.get_node().name)),
      loopback_(world, process_),
      engine_runtime_(std::make_unique<EngineRuntime>(world, engine_process, options.api_port)),
      start_timer_(process_.create_timer()) {
  if (start_delay == Duration::zero()) {
    start_listening(options);
  } else {
    start_timer_->start(start_delay, [this, options] { start_listening(options); });
  }
}

void ApiServer::start_listening(const model::EngineOptions& options) {
  const Address address{options.agent_address.host, options.api_port};
  if (options.api_protocol == agent::ApiProtocol::kHttp) {
    client_ = http::create_client(loopback_, address);
    server_ = http::start_server(process_, {.address = address});
  } else {
    client_ = http::create_multiplexed_client(loopback_, address, options.secret);
    server_ =
        http::start_multiplexed_server(process_, {.address = address, .secret = options.secret});
  }
  const auto start_relay = [this](const http::Request& request, http::Responder& responder) {
    return std::make_unique<Relay>(*this, request, responder);
  };
  server_->add_route("GET", "/v1/models", http::Access::kPublic, start_relay);
  for (const char* path : {"/v1/completions", "/v1/chat/completions"}) {
    server_->add_route("POST", path, http::Access::kPublic, start_relay);
  }
}

ApiServer::~ApiServer() {
  process_.kill();
}

}  // namespace kvhandoff::simulation
