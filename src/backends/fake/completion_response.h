#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "backends/fake/completion_request.h"
#include "http/prefetch.h"
#include "http/server.h"

namespace kvhandoff::model {

/// Writes the response to one completion request: server-sent events, or one JSON object.
class CompletionResponse {
 public:
  /// `wall_time` counts from the Unix epoch.
  CompletionResponse(http::Responder& responder, const CompletionRequest& request,
                     Duration wall_time);

  /// Produces the next token of each choice from its decoder. Returns whether the response has
  /// ended.
  [[nodiscard]] bool write_step(std::span<const Decoder> decoders);
  /// Starts to load the memory that `write_step` reads outside this object.
  void prefetch_state() const {
    __builtin_prefetch(&responder_);
    http::prefetch_memory(object_prefix_.data());
  }
  /// Ends the response without output, as a prefill instance does.
  void send_transfer_parameters(const boost::json::object& parameters);
  void send_error(const http::RequestError& error);

 private:
  /// Appends `prompt_token_ids` and a comma, if that member is due. Choices come in order.
  void append_prompt_member(std::size_t choice_index, std::string& text);
  /// Builds no JSON value, as this runs for every token.
  void append_token_event(std::size_t choice_index, Token token, std::string& events);
  void write_events(std::string events, bool is_last);
  void send_completion(std::span<const Decoder> decoders);

  http::Responder& responder_;
  /// The JSON text that starts every object of the response, up to its last comma.
  std::string object_prefix_;
  std::string usage_;
  /// One for each choice, if they are requested and not sent. They are formatted with the first
  /// output, so that an attempt which is refused or cancelled does not pay for that.
  std::vector<std::vector<Token>> unsent_prompts_;
  Digest stream_digest_;
  std::uint32_t begin_index_;
  std::uint32_t next_index_;
  std::uint32_t end_index_;
  bool is_chat_;
  bool is_streaming_;
  bool includes_usage_;
  bool includes_event_ids_;
  bool returns_token_ids_;
  /// The client of a resumed stream has the role already.
  bool is_role_pending_;
  bool has_sent_header_ = false;
};

}  // namespace kvhandoff::model
