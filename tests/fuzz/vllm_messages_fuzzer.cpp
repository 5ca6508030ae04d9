// Takes the input as a client's request, as an engine's response, and as an engine's stream.
#include <boost/json/serialize.hpp>

#include "backends/vllm/engine_request.h"
#include "backends/vllm/output_filter.h"
#include "fuzzer.h"
#include "http/request_fields.h"

namespace kvhandoff::fuzz {
namespace {

void check_request(std::string_view input) {
  std::optional<vllm::EngineRequest> request;
  try {
    request.emplace(http::Request{.path = "/v1/completions", .body = std::string(input)}, "id");
  } catch (const http::RequestError&) {
    return;
  }
  if (request->is_resumable()) request->set_resume_point(std::vector<http::Token>{1, 2}, 1);
  for (const http::Request& sent :
       {request->create_prefill_request({}), request->create_decode_request({}, true)}) {
    const boost::json::object fields = http::parse_json_object(sent.body);
    require_invariant(boost::json::serialize(fields.at(vllm::kTransferParameters)) == "{}" &&
                          !fields.contains("ec_transfer_params"),
                      "no transfer parameter of the client reaches an engine");
  }
}

void check_stream(std::string_view input, bool tracks_tokens) {
  vllm::StreamFilter filter(tracks_tokens);
  for (int attempt = 0; attempt < 2 && filter.can_continue(); ++attempt) {
    filter.start_next_attempt();
    std::string events(input);
    std::string output;
    const bool is_complete =
        filter.filter_events(events, output).state == vllm::OutputStatus::State::kComplete;
    require_invariant(is_complete == ("\n\n" + output).ends_with("\n\ndata: [DONE]\n\n"),
                      "only a complete stream ends with [DONE]");
  }
}

}  // namespace

void fuzz_input(std::string_view input) {
  check_request(input);
  std::string body(input);
  std::ignore = vllm::filter_response(body);
  check_stream(input, /*tracks_tokens=*/false);
  check_stream(input, /*tracks_tokens=*/true);
}

}  // namespace kvhandoff::fuzz
