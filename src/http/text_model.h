// What the OpenAI routes need to know about the model behind a `serving::Generator`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace kvhandoff::http {

using Token = std::uint32_t;

class TextModel {
 public:
  virtual ~TextModel() = default;
  [[nodiscard]] virtual std::string_view get_name() const = 0;
  /// Every token id is below this value.
  [[nodiscard]] virtual Token get_vocabulary_size() const = 0;
  [[nodiscard]] virtual std::size_t get_max_prompt_tokens() const = 0;
  virtual void append_text_tokens(std::string_view text, std::vector<Token>& tokens) const = 0;
  /// Appends the tokens that start a chat message of `role`.
  virtual void append_role_tokens(std::string_view role, std::vector<Token>& tokens) const = 0;
  /// Appends the text of `token`, in valid UTF-8.
  virtual void append_token_text(Token token, std::string& text) const = 0;
};

}  // namespace kvhandoff::http
