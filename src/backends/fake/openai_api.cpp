#include "backends/fake/openai_api.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "backends/fake/event_id.h"
#include "backends/fake/prefix_cache.h"
#include "http/request_fields.h"
#include "library/net/server.h"

namespace kvhandoff::model {
namespace {

namespace json = boost::json;
using http::Access;

/// The wake-ups of the device and of the I/O thread.
constexpr Duration kStepOverhead = std::chrono::microseconds(100);

CompletionRequest read_request(const http::Request& request, CompletionKind kind,
                               const ModelOptions& model, Runtime& runtime) {
  CompletionRequest result = parse_completion_request(
      request.body, kind, {&model.name, 1}, request.body.capacity() - request.body.size());
  result.request_id = http::read_request_id(request, runtime);
  const std::string_view last_event_id = request.find_header(http::kLastEventIdHeader).value_or("");
  if (result.includes_event_ids || !last_event_id.empty()) {
    result.stream_digest = compute_stream_digest(model, result.prompts.front());
  }
  if (!last_event_id.empty()) {
    result.skipped_token_count = parse_event_id(last_event_id, result) + 1;
  }
  return result;
}

http::Handler create_route_handler(Runtime& runtime, CompletionKind kind, const ModelOptions& model,
                                   const CompletionHandler& handler) {
  return
      [&runtime, kind, model, handler](const http::Request& request, http::Responder& responder) {
        try {
          return handler(read_request(request, kind, model, runtime), responder);
        } catch (const std::invalid_argument& error) {
          throw http::RequestError(400, "invalid_value", "kv_transfer_params", error.what());
        }
      };
}

void add_json_route(http::RequestServer& server, std::string path, const json::object& body) {
  server.add_get_route(std::move(path), Access::kRequiresApiKey,
                       [text = json::serialize(body)] { return http::Response{.body = text}; });
}

/// The fewest whole pages that are as long as a block, so that each history has a block.
std::size_t get_history_page_tokens(const ModelOptions& model) {
  const std::size_t page_bytes = kPageTokens * model.kv_bytes_per_token;
  return (model.block_bytes + page_bytes - 1) / page_bytes * kPageTokens;
}

}  // namespace

void add_openai_routes(http::RequestServer& server, Runtime& runtime, const ModelOptions& model,
                       const CompletionHandler& handler) {
  server.add_route("POST", "/v1/chat/completions", Access::kRequiresApiKey,
                   create_route_handler(runtime, CompletionKind::kChat, model, handler));
  server.add_route("POST", "/v1/completions", Access::kRequiresApiKey,
                   create_route_handler(runtime, CompletionKind::kText, model, handler));
  const json::object entry{
      {"id", model.name},
      {"object", "model"},
      {"created", std::chrono::floor<std::chrono::seconds>(runtime.get_wall_time()).count()},
      {"owned_by", "kvhandoff"},
      {"root", model.name},
      {"max_model_len", kMaxPromptTokens}};
  add_json_route(server, "/v1/models", {{"object", "list"}, {"data", json::array(1, entry)}});
  add_json_route(server, fmt::format("/v1/models/{}", model.name), entry);
}

std::unique_ptr<http::RequestServer> start_api_server(Runtime& runtime,
                                                      const EngineOptions& options,
                                                      const CompletionHandler& handler) {
  net::require_secret(options.agent_address, options.secret);
  const http::ServerOptions server_options{
      .address = {options.agent_address.host, options.api_port},
      .secret = options.secret,
      // To resume a stream, a gateway adds all its tokens to the client's body.
      .max_body_bytes = 2 * kMaxBodyBytes};
  std::unique_ptr<http::RequestServer> server =
      options.api_protocol == agent::ApiProtocol::kHttp
          ? http::start_server(runtime, server_options)
          : http::start_multiplexed_server(runtime, server_options);
  add_openai_routes(*server, runtime, options.model, handler);
  return server;
}

agent::AgentOptions create_agent_options(const EngineOptions& options,
                                         const http::RequestServer& api_server,
                                         policy::UnitTime token_time, Task on_update) {
  agent::AgentOptions result{
      .listen_address = options.agent_address,
      .advertised_host = options.advertised_host,
      .secret = options.secret,
      .fingerprint = options.model.get_fingerprint(),
      .api_address = net::get_advertised_address(api_server.get_address(), options.advertised_host),
      .api_protocol = options.api_protocol,
      .supports_event_ids = true,
      .fails_aborted_requests = true,
      .work_model = {.step_work = kStepOverhead / token_time},
      .initial_unit_time = token_time,
      .prefix_cache_tokens = options.prefix_cache_tokens,
      .on_update = std::move(on_update),
      .on_event = options.on_event,
      .history = {.can_offer = options.transfers_history(),
                  .can_load = options.transfers_history(),
                  .page_tokens = get_history_page_tokens(options.model)},
      .model_names = {std::string(options.model.name)}};
  if (options.edit_agent_options) options.edit_agent_options(result);
  return result;
}

}  // namespace kvhandoff::model
