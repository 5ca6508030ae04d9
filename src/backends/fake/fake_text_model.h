// The fake model's name, limits and tokenizer, as the OpenAI routes use them.
#pragma once

#include "backends/fake/tokenizer.h"
#include "http/text_model.h"

namespace kvhandoff::model {

class FakeTextModel final : public http::TextModel {
 public:
  [[nodiscard]] std::string_view get_name() const override { return "fake-model"; }
  [[nodiscard]] Token get_vocabulary_size() const override { return kVocabularySize; }
  [[nodiscard]] std::size_t get_max_prompt_tokens() const override { return kMaxPromptTokens; }

  void append_text_tokens(std::string_view text, std::vector<Token>& tokens) const override {
    model::append_text_tokens(text, tokens);
  }
  void append_role_tokens(std::string_view role, std::vector<Token>& tokens) const override {
    append_role_token(role, tokens);
  }
  void append_token_text(Token token, std::string& text) const override {
    model::append_token_text(token, text);
  }
};

inline const FakeTextModel kFakeTextModel;

}  // namespace kvhandoff::model
