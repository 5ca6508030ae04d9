#include "tools/bench/output_check.h"

#include <xxhash.h>

#include <atomic>
#include <thread>

#include "backends/fake/tokenizer.h"
#include "os/limits.h"

namespace kvhandoff::bench {

bool is_wrong_output(const model::ModelOptions& model, const TraceRequest& request,
                     const Response& response) {
  const bool is_short = response.token_count < request.output_length;
  if (response.token_count > request.output_length) return true;
  if (response.outcome == Outcome::kCompleted && is_short) return true;
  if (!response.first_token_ms) return false;
  const std::string expected = model::generate_text(
      model::compute_reference(model, build_prompt(request)), 0, response.token_count);
  return XXH64(expected.data(), expected.size(), 0) != response.text_hash;
}

std::vector<bool> find_wrong_outputs(const model::ModelOptions& model, const Trace& trace,
                                     std::span<const Response> responses) {
  // Threads cannot write to neighboring elements of a vector<bool>.
  std::vector<std::uint8_t> flags(trace.size());
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::jthread> threads(os::get_cpu_count());
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (std::size_t index = next_index++; index < trace.size(); index = next_index++) {
        flags[index] = is_wrong_output(model, trace[index], responses[index]) ? 1 : 0;
      }
    });
  }
  threads.clear();
  return {flags.begin(), flags.end()};
}

}  // namespace kvhandoff::bench
