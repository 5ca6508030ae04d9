// Makes a fake engine differ from its usual self where vLLM does, as far as a gateway can tell.
#pragma once

#include <optional>
#include <string>

#include "backends/fake/roles.h"
#include "simulation/world/random.h"

namespace kvhandoff::simulation {

/// The body member by which a client tells only the simulated engine where its response ends.
inline constexpr std::string_view kOutputLengthMember = R"("simulated_token_count":)";
inline constexpr std::string_view kSampledMember = R"("temperature":1,)";

/// The agent gets no stated speed, and the API has no event ids.
void apply_vllm_profile(model::EngineOptions& options);
/// The worker also has no probe, knows no output length, and cannot resume from tokens.
/// `is_sampled` takes a request id.
void apply_vllm_profile(model::DecodeWorkerOptions& options,
                        std::function<bool(const std::string&)> is_sampled);

/// Models sampling by a numeric suffix on each token's text. A suffix depends on the previous one
/// and on a random choice. So a repetition gives other text, a splice of two samples is invalid,
/// and any continuation of the delivered tokens is valid.
class Sampler {
 public:
  /// Both take the text of the next tokens.
  [[nodiscard]] std::string add_suffixes(std::string_view text, Random& random);
  /// Returns nothing if a suffix cannot follow the previous one.
  [[nodiscard]] std::optional<std::string> remove_suffixes(std::string_view text);
  /// Continues after `text`, which has its suffixes.
  void skip_tokens(std::string_view text);

 private:
  [[nodiscard]] std::string format_suffix(unsigned choice) const;

  unsigned previous_suffix_ = 1;
};

}  // namespace kvhandoff::simulation
