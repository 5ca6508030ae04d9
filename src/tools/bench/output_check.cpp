#include "tools/bench/output_check.h"

#include <xxhash.h>

#include "backends/fake/tokenizer.h"
#include "tools/bench/parallel.h"

namespace kvhandoff::bench {

bool is_wrong_output(const model::ModelOptions& model, const TraceRequest& request,
                     const Response& response, const model::Decoder* reference) {
  const bool is_short = response.token_count < request.output_length;
  if (response.token_count > request.output_length) return true;
  if (response.outcome == Outcome::kCompleted && is_short) return true;
  if (!response.first_token_ms) return false;
  const std::string expected = model::generate_text(
      reference != nullptr ? *reference : model::compute_reference(model, build_prompt(request)), 0,
      response.token_count);
  return XXH64(expected.data(), expected.size(), 0) != response.text_hash;
}

std::vector<bool> find_wrong_outputs(const model::ModelOptions& model, const LoadPlan& plan,
                                     std::span<const Response> responses) {
  // Threads cannot write to neighboring elements of a vector<bool>.
  std::vector<std::uint8_t> flags(responses.size());
  run_in_parallel(responses.size(), [&](std::size_t index) {
    const model::Decoder* reference = plan.chat_prompts.find_reference(index);
    flags[index] = is_wrong_output(model, plan.trace[index], responses[index], reference) ? 1 : 0;
  });
  return {flags.begin(), flags.end()};
}

}  // namespace kvhandoff::bench
