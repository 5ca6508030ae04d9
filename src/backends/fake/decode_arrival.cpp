#include "backends/fake/decode_arrival.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "backends/fake/event_id.h"
#include "http/message.h"

namespace kvhandoff::model {

agent::DecodeArrival describe_arrival(const ModelOptions& model, const CompletionRequest& request) {
  const std::size_t resumed_count = request.resumed_tokens.size();
  agent::DecodeArrival arrival{
      .dispatch = request.dispatch,
      .engine_request_id = request.request_id,
      .min_output_tokens = std::max(request.max_tokens - request.skipped_token_count, 1U),
      .sequence_count = request.prompts.size()};
  for (const std::vector<Token>& prompt : request.prompts) {
    arrival.prompt_tokens += prompt.size();
    arrival.required_memory.cache_tokens += prompt.size() + resumed_count + request.max_tokens;
    arrival.required_memory.staging_bytes +=
        model.get_layout(prompt.size()).get_block_count() * model.block_bytes;
  }
  // The output depends on nothing but the model and the prompt.
  boost::json::object report{{"prompt_token_count", arrival.prompt_tokens + resumed_count},
                             {"max_tokens", request.max_tokens},
                             {"model_digest", model.get_fingerprint()},
                             {"is_repeatable", true},
                             {"is_resumable", request.prompts.size() == 1},
                             {"resumed_token_count", resumed_count}};
  // Gateways of earlier releases reject a report with an unknown member.
  if (request.reports_prompt_digest) {
    report["prompt_digest"] =
        fmt::format("{:016x}", compute_stream_digest(model, request.prompts.front()));
  }
  arrival.generation_report = boost::json::serialize(report);
  return arrival;
}

void check_capacity(const CompletionRequest& request, agent::Memory required_memory,
                    agent::Memory capacity) {
  std::string message;
  if (required_memory.staging_bytes > capacity.staging_bytes) {
    message = fmt::format("the KV state has {} bytes, and the decode worker's pool holds {}",
                          required_memory.staging_bytes, capacity.staging_bytes);
  } else if (required_memory.cache_tokens > capacity.cache_tokens) {
    message = fmt::format("the prompt and the output have {} tokens, and decode_cache_tokens is {}",
                          required_memory.cache_tokens, capacity.cache_tokens);
  } else {
    return;
  }
  throw http::RequestError(413, "prompt_too_large", request.get_prompt_field(), message);
}

}  // namespace kvhandoff::model
