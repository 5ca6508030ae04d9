// Takes the input as a client's request, as an engine's response, and as an engine's stream.
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>

#include "fuzzer.h"
#include "gateway/openai/engine_request.h"
#include "gateway/openai/output_filter.h"
#include "gateway/openai/python_json.h"
#include "http/request_fields.h"

namespace kvhandoff::fuzz {
namespace {

/// A standard JSON input must give a standard body. Other input may keep Python's extensions.
boost::json::object parse_forwarded_body(std::string_view input, std::string_view body) {
  boost::json::error_code error;
  std::ignore = boost::json::parse(input, error);
  return error ? gateway::parse_python_json(body).fields : http::parse_json_object(body);
}

void check_request(std::string_view input) {
  std::optional<gateway::EngineRequest> request;
  try {
    request.emplace(http::Request{.path = "/v1/completions", .body = std::string(input)}, "id",
                    /*hashes_prefixes=*/true);
  } catch (const http::RequestError&) {
    return;
  }
  for (const http::Request& sent :
       {request->create_prefill_request({}), request->create_decode_request({}, true, {})}) {
    boost::json::object fields = parse_forwarded_body(input, sent.body);
    boost::json::object& parameters = fields.at(gateway::kTransferParameters).as_object();
    for (const char* key : {"do_remote_decode", "generated_token_ids", "omits_prompt_token_ids"}) {
      parameters.erase(key);
    }
    require_invariant(boost::json::serialize(parameters) == R"({"kvhandoff":""})" &&
                          !fields.contains("ec_transfer_params"),
                      "no transfer parameter of the client reaches an engine");
  }
  if (!request->is_streaming() || !request->is_transferable()) return;
  const std::vector<gateway::Token> resumed_tokens{1, 2};
  const boost::json::object fields = parse_forwarded_body(
      input, request->create_decode_request({}, true, {}, resumed_tokens).body);
  require_invariant(fields.at(gateway::kTransferParameters).as_object().size() == 3 &&
                        !fields.contains("ec_transfer_params"),
                    "a resumed request has only the gateway's transfer parameters");
}

void check_stream(std::string_view input, bool tracks_tokens) {
  gateway::StreamHistory history;
  for (int attempt = 0; attempt < 2 && history.can_continue(); ++attempt) {
    gateway::StreamParser parser(history, tracks_tokens);
    const auto point = history.get_resume_point();
    gateway::GenerationReport report{.prompt_token_count = 1, .max_tokens = 100};
    if (point) report = point->expected_report;
    parser.record_report(boost::json::serialize(
        boost::json::object{{"prompt_token_count", report.prompt_token_count},
                            {"max_tokens", report.max_tokens},
                            {"model_digest", "model"},
                            {"is_repeatable", true},
                            {"is_resumable", true},
                            {"resumed_token_count", report.resumed_token_count}}));
    std::string events(input);
    std::string output;
    const bool is_complete =
        parser.filter_events(events, output).state == gateway::OutputStatus::State::kComplete;
    require_invariant(is_complete == ("\n\n" + output).ends_with("\n\ndata: [DONE]\n\n"),
                      "only a complete stream ends with [DONE]");
  }
}

}  // namespace

void fuzz_input(std::string_view input) {
  check_request(input);
  std::string body(input);
  std::ignore = gateway::filter_response(body, gateway::CacheUsage{.stored_count = 1});
  check_stream(input, /*tracks_tokens=*/false);
  check_stream(input, /*tracks_tokens=*/true);
}

}  // namespace kvhandoff::fuzz
