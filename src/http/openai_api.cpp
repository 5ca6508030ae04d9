#include "http/openai_api.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <charconv>

#include "http/completion_response.h"
#include "kvhandoff/ticket.h"
#include "library/net/random.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

constexpr std::uint32_t kMaxTimeoutMs = 24 * 3600 * 1000;

std::int64_t get_unix_seconds(const Runtime& runtime) {
  return std::chrono::floor<std::chrono::seconds>(runtime.get_wall_time()).count();
}

std::string read_request_id(const Request& request, Runtime& runtime) {
  const std::string_view id = request.find_header(kRequestIdHeader).value_or("");
  if (id.empty()) {
    const auto random = net::generate_random<std::array<std::uint64_t, 2>>(runtime);
    return fmt::format("{:016x}{:016x}", random[0], random[1]);
  }
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (id.size() > kMaxRequestIdBytes || !std::all_of(id.begin(), id.end(), is_printable)) {
    throw RequestError(400, "invalid_header", kRequestIdHeader,
                       fmt::format("{} must be at most {} printable ASCII characters",
                                   kRequestIdHeader, kMaxRequestIdBytes));
  }
  return std::string(id);
}

std::optional<std::uint32_t> read_integer_header(const Request& request, const char* name,
                                                 std::uint32_t min, std::uint32_t max) {
  const std::string_view text = request.find_header(name).value_or("");
  if (text.empty()) return std::nullopt;
  std::uint32_t value = 0;
  const char* text_end = text.data() + text.size();
  const auto [value_end, error] = std::from_chars(text.data(), text_end, value);
  if (error != std::errc{} || value_end != text_end || value < min || value > max) {
    throw RequestError(400, "invalid_header", name,
                       fmt::format("{} must be an integer from {} to {}", name, min, max));
  }
  return value;
}

serving::GenerationRequest read_generation_request(const Request& request, std::string request_id,
                                                   CompletionRequest body) {
  serving::GenerationRequest generation{.request_id = std::move(request_id),
                                        .prompt = std::move(body.prompt),
                                        .max_tokens = body.max_tokens};
  if (const auto index = read_integer_header(request, "Last-Event-ID", 0, body.max_tokens - 1)) {
    generation.first_token_index = *index + 1;
  }
  if (const auto timeout_ms = read_integer_header(request, kTimeoutHeader, 1, kMaxTimeoutMs)) {
    generation.timeout = std::chrono::milliseconds(*timeout_ms);
  }
  return generation;
}

struct CompletionHandler {
  std::unique_ptr<PendingResponse> operator()(const Request& request, Responder& responder) const {
    const std::string request_id = read_request_id(request, runtime);
    try {
      if (const auto error = generator.shed_request(request_id, server.has_accept_backlog())) {
        throw to_request_error(*error, "");
      }
      CompletionRequest body = parse_completion_request(request.body, kind);
      auto response = std::make_unique<CompletionResponse>(responder, body, request_id,
                                                           get_unix_seconds(runtime));
      response->start(generator, read_generation_request(request, request_id, std::move(body)));
      return response;
    } catch (const RequestError& error) {
      Response response = error.to_response();
      response.headers.push_back({kRequestIdHeader, request_id});
      responder.send_response(response);
      return nullptr;
    }
  }

  const Server& server;
  Runtime& runtime;
  serving::Generator& generator;
  CompletionKind kind;
};

void add_json_route(Server& server, std::string path, const json::object& body) {
  server.add_get_route(std::move(path), Access::kRequiresApiKey,
                       [text = json::serialize(body)] { return Response{.body = text}; });
}

}  // namespace

void add_openai_routes(Server& server, Runtime& runtime, serving::Generator& generator) {
  server.add_route("POST", "/v1/chat/completions", Access::kRequiresApiKey,
                   CompletionHandler{server, runtime, generator, CompletionKind::kChat});
  server.add_route("POST", "/v1/completions", Access::kRequiresApiKey,
                   CompletionHandler{server, runtime, generator, CompletionKind::kText});
  const json::object model{
      {"id", kModelName},        {"object", "model"},  {"created", get_unix_seconds(runtime)},
      {"owned_by", "kvhandoff"}, {"root", kModelName}, {"max_model_len", model::kMaxPromptTokens}};
  add_json_route(server, "/v1/models", {{"object", "list"}, {"data", json::array(1, model)}});
  add_json_route(server, fmt::format("/v1/models/{}", kModelName), model);
}

}  // namespace kvhandoff::http
