#include <algorithm>

#include "backends/fake/fake_text_model.h"
#include "fuzzer.h"
#include "http/completion_request.h"
#include "http/message.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  const auto request = try_parse<http::RequestError>(
      [&] { return http::parse_completion_request(model::kFakeTextModel, input); });
  if (!request) return;
  require_invariant(!request->prompts.empty() && request->prompts.size() <= http::kMaxBatchPrompts,
                    "the number of prompts is in range");
  for (const auto& prompt : request->prompts) {
    require_invariant(!prompt.empty() && prompt.size() <= model::kMaxPromptTokens,
                      "the prompt's length is in range");
    require_invariant(std::ranges::max(prompt) < model::kVocabularySize,
                      "tokens are in the vocabulary");
  }
  require_invariant(request->max_tokens > 0 && request->max_tokens <= http::kMaxOutputTokens,
                    "max_tokens is in range");
}
