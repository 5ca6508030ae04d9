#pragma once

#include <span>
#include <string>
#include <string_view>

#include "http/completion_request.h"

namespace kvhandoff::http {

/// Formats the response to one completion request: server-sent events, or one JSON object.
class CompletionFormat {
 public:
  /// `created_seconds` is Unix time.
  CompletionFormat(const CompletionRequest& request, std::string_view model_name,
                   std::string_view request_id, std::int64_t created_seconds);

  /// Appends the event of one token without building a JSON value, as this runs for every token.
  /// `is_first` marks the first event of the choice.
  void append_token_event(std::size_t choice_index, std::uint32_t token_index,
                          std::string_view text, bool is_first, std::string& output) const;
  /// Appends the usage event, if it was requested, and "[DONE]".
  void append_final_events(std::string& output) const;
  /// `texts` has the text of each choice.
  [[nodiscard]] std::string format_completion(std::span<const std::string> texts) const;

  [[nodiscard]] bool is_last_token(std::uint32_t token_index) const {
    return token_index + 1 == max_tokens_;
  }

 private:
  [[nodiscard]] std::string format_usage() const;

  /// The JSON text that starts every object of the response, up to the array of choices.
  std::string object_prefix_;
  std::size_t prompt_token_count_ = 0;
  std::size_t completion_token_count_;
  std::uint32_t max_tokens_;
  bool is_chat_;
  bool includes_usage_;
  bool includes_event_ids_;
};

}  // namespace kvhandoff::http
