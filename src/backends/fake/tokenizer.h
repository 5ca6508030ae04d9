// The tokenizer and chat template that docs/fake-model.md specifies. All of it is thread-safe.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "backends/fake/fake_model.h"

namespace kvhandoff::model {

/// A longer word is split into several tokens.
inline constexpr std::size_t kMaxWordBytes = 16;
/// The size of every token's text.
inline constexpr std::size_t kTokenTextBytes = 7;

/// Appends one token for each whitespace-separated word of `text`.
void append_text_tokens(std::string_view text, std::vector<Token>& tokens);

/// Appends the one token that starts a chat message. The tokens of its content follow it.
void append_role_token(std::string_view role, std::vector<Token>& tokens);

/// Appends a space and six lowercase ASCII letters, which are distinct for each token below
/// kVocabularySize. The text needs no escaping in JSON.
void append_token_text(Token token, std::string& text);

/// The text of output tokens [begin_index, end_index).
[[nodiscard]] std::string generate_text(const Decoder& decoder, std::uint32_t begin_index,
                                        std::uint32_t end_index);

/// How the next turn of a conversation repeats an answer.
enum class AnswerFormat { kAssistantMessage, kText, kTokenIds };

/// The prompt tokens of the first `token_count` output tokens in such a turn.
[[nodiscard]] std::vector<Token> tokenize_answer(const Decoder& decoder, std::uint32_t token_count,
                                                 AnswerFormat format);

}  // namespace kvhandoff::model
