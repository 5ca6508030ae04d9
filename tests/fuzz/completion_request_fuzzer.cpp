#include <algorithm>

#include "backends/fake/completion_request.h"
#include "fuzzer.h"
#include "http/message.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  const auto request =
      try_parse<http::RequestError>([&] { return model::parse_completion_request(input); });
  if (!request) return;
  require_invariant(!request->prompts.empty() && request->prompts.size() <= model::kMaxBatchPrompts,
                    "the number of prompts is in range");
  for (const auto& prompt : request->prompts) {
    require_invariant(!prompt.empty() && prompt.size() <= model::kMaxPromptTokens,
                      "the prompt's length is in range");
    require_invariant(std::ranges::max(prompt) < model::kVocabularySize,
                      "tokens are in the vocabulary");
  }
  require_invariant(request->max_tokens > 0 && request->max_tokens <= model::kMaxOutputTokens,
                    "max_tokens is in range");
}
