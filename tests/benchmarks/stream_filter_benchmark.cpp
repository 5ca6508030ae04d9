// The gateway's cost for one event of a vLLM chat stream.
#include <benchmark/benchmark.h>

#include "gateway/openai/output_filter.h"

namespace kvhandoff::gateway {
namespace {

void filter_vllm_event(benchmark::State& state) {
  constexpr int kStreamEventCount = 500;
  const std::string event =
      R"(data: {"id":"chatcmpl-0123456789abcdef0123456789abcdef","object":"chat.completion.chunk",)"
      R"("created":1800000000,"model":"organization/model-8b","choices":[{"index":0,"delta":)"
      R"({"content":" word"},"logprobs":null,"finish_reason":null,"token_ids":null}]})"
      "\n\n";
  std::string input;
  std::string output;
  while (state.KeepRunningBatch(kStreamEventCount)) {
    StreamHistory history;
    StreamParser parser(history, /*tracks_tokens=*/false);
    for (int index = 0; index < kStreamEventCount; ++index) {
      output.clear();
      benchmark::DoNotOptimize(parser.filter_events(input += event, output).state);
    }
  }
}
BENCHMARK(filter_vllm_event);

}  // namespace
}  // namespace kvhandoff::gateway
