#include "http/openai_api.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "http/completion_response.h"
#include "http/request_fields.h"
#include "kvhandoff/ticket.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

std::int64_t get_unix_seconds(const Runtime& runtime) {
  return std::chrono::floor<std::chrono::seconds>(runtime.get_wall_time()).count();
}

/// `vllm bench serve` parses a whole event as JSON, and so fails on an `id:` line. No framing of
/// the ids suits both that parser and the official clients; see journal/http-clients.md.
bool is_vllm_benchmark(const Request& request, const CompletionRequest& body) {
  const std::string_view user_agent = request.find_header("User-Agent").value_or("");
  return user_agent.find(" aiohttp/") != std::string_view::npos &&
         (body.has_repetition_penalty ||
          request.find_header(kRequestIdHeader).value_or("").starts_with("bench-"));
}

std::string format_batch_request_id(std::string_view request_id, std::size_t prompt_index) {
  const std::string suffix = fmt::format("/{}", prompt_index);
  return fmt::format("{}{}", request_id.substr(0, kMaxRequestIdBytes - suffix.size()), suffix);
}

std::vector<serving::GenerationRequest> read_generation_requests(const Request& request,
                                                                 const std::string& request_id,
                                                                 CompletionRequest body) {
  const bool is_batch = body.prompts.size() > 1;
  const auto last_index = read_integer_header(request, kLastEventIdHeader, 0, body.max_tokens - 1);
  if (last_index && is_batch) {
    throw RequestError(400, "invalid_header", kLastEventIdHeader,
                       fmt::format("{} cannot resume a batch of prompts", kLastEventIdHeader));
  }
  const std::optional<Duration> timeout = read_timeout(request);
  std::vector<serving::GenerationRequest> requests;
  requests.reserve(body.prompts.size());
  for (std::vector<Token>& prompt : body.prompts) {
    requests.push_back(
        {.request_id = is_batch ? format_batch_request_id(request_id, requests.size()) : request_id,
         .prompt = std::move(prompt),
         .max_tokens = body.max_tokens,
         .first_token_index = last_index ? *last_index + 1 : 0,
         .timeout = timeout});
  }
  return requests;
}

/// A token id takes at most 7 bytes of JSON, and a token of text usually fewer.
constexpr std::size_t kMaxBytesPerToken = 8;

struct CompletionHandler {
  std::unique_ptr<PendingResponse> operator()(const Request& request, Responder& responder) const {
    const std::string request_id = read_request_id(request, runtime);
    const auto send_error = [&](const RequestError& error) {
      Response response = error.to_response();
      response.headers.push_back({kRequestIdHeader, request_id});
      responder.send_response(response);
      return nullptr;
    };
    // Under overload this is the common case, so it throws no exception.
    if (const auto error =
            generator.shed_request(request_id, request.body.size() / kMaxBytesPerToken)) {
      return send_error(to_request_error(*error, ""));
    }
    try {
      CompletionRequest body = parse_completion_request(model, request.body, kind);
      if (!body.includes_event_ids) body.includes_event_ids = !is_vllm_benchmark(request, body);
      auto response = std::make_unique<CompletionResponse>(responder, model, body, request_id,
                                                           get_unix_seconds(runtime));
      response->start_generations(generator,
                                  read_generation_requests(request, request_id, std::move(body)));
      return response;
    } catch (const RequestError& error) {
      return send_error(error);
    }
  }

  Runtime& runtime;
  serving::Generator& generator;
  const TextModel& model;
  CompletionKind kind;
};

void add_json_route(Server& server, std::string path, const json::object& body) {
  server.add_get_route(std::move(path), Access::kRequiresApiKey,
                       [text = json::serialize(body)] { return Response{.body = text}; });
}

}  // namespace

void add_openai_routes(Server& server, Runtime& runtime, serving::Generator& generator,
                       const TextModel& model) {
  server.add_route("POST", "/v1/chat/completions", Access::kRequiresApiKey,
                   CompletionHandler{runtime, generator, model, CompletionKind::kChat});
  server.add_route("POST", "/v1/completions", Access::kRequiresApiKey,
                   CompletionHandler{runtime, generator, model, CompletionKind::kText});
  const json::object entry{{"id", model.get_name()},
                           {"object", "model"},
                           {"created", get_unix_seconds(runtime)},
                           {"owned_by", "kvhandoff"},
                           {"root", model.get_name()},
                           {"max_model_len", model.get_max_prompt_tokens()}};
  add_json_route(server, "/v1/models", {{"object", "list"}, {"data", json::array(1, entry)}});
  add_json_route(server, fmt::format("/v1/models/{}", model.get_name()), entry);
  add_health_route(server);
}

void add_health_route(Server& server) {
  server.add_get_route("/health", Access::kPublic, [] {
    return Response{.content_type = "text/plain; charset=utf-8", .body = "ok\n"};
  });
}

}  // namespace kvhandoff::http
