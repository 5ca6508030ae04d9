// The gateway's cost for one event of a vLLM chat stream.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include "gateway/openai/output_filter.h"

namespace kvhandoff::gateway {
namespace {

constexpr int kStreamEventCount = 500;

/// Runs an attempt with `event_count` events, each after `record_line`.
void run_attempt(StreamHistory& history, bool is_repeatable, std::string_view record_line,
                 int event_count) {
  const std::string event = fmt::format(
      R"({}data: {{"id":"chatcmpl-0123456789abcdef0123456789abcdef",)"
      R"("object":"chat.completion.chunk","created":180000000{:d},"model":"organization/model-8b",)"
      R"("choices":[{{"index":0,"delta":{{"content":" word"}},"logprobs":null,)"
      R"("finish_reason":null,"token_ids":null}}]}})"
      "\n\n",
      record_line, history.has_output());
  StreamParser parser(history, /*tracks_tokens=*/false);
  parser.record_report(
      fmt::format(R"({{"prompt_token_count":1,"max_tokens":1000,"model_digest":"a",)"
                  R"("is_repeatable":{},"is_resumable":false,"resumed_token_count":0}})",
                  is_repeatable));
  std::string input;
  std::string output;
  for (int index = 0; index < event_count; ++index) {
    output.clear();
    benchmark::DoNotOptimize(parser.filter_events(input += event, output).state);
  }
}

void filter_vllm_event(benchmark::State& state, bool is_repeatable, std::string_view record_line) {
  while (state.KeepRunningBatch(kStreamEventCount)) {
    StreamHistory history;
    run_attempt(history, is_repeatable, record_line, kStreamEventCount);
  }
}
BENCHMARK_CAPTURE(filter_vllm_event, sampled_without_records, false, "");
BENCHMARK_CAPTURE(filter_vllm_event, greedy_without_records, true, "");
BENCHMARK_CAPTURE(filter_vllm_event, sampled, false, "replay: ,12345\n");
BENCHMARK_CAPTURE(filter_vllm_event, greedy, true, "replay: ,12345\n");

/// The second attempt replays `delivered_count` events, and gives the others the client's time.
void filter_moved_event(benchmark::State& state, int delivered_count) {
  StreamHistory original;
  run_attempt(original, /*is_repeatable=*/false, "replay: ,12345\n", delivered_count);
  while (state.KeepRunningBatch(kStreamEventCount)) {
    StreamHistory history = original;
    run_attempt(history, /*is_repeatable=*/false, "replay: ,12345\n", kStreamEventCount);
  }
}
BENCHMARK_CAPTURE(filter_moved_event, replayed, kStreamEventCount);
BENCHMARK_CAPTURE(filter_moved_event, new, 1);

}  // namespace
}  // namespace kvhandoff::gateway
