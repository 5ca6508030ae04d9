// Turns what decode instances send into what the client receives. It does no I/O.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <vector>

#include "http/text_model.h"

namespace kvhandoff::vllm {

/// What an engine's output says about its request.
struct OutputStatus {
  enum class State {
    kOpen,
    kComplete,
    /// The engine aborted the request or failed, so another instance may succeed.
    kEngineFailed,
    /// The engine found the request invalid. `detail` is its error object.
    kRejected,
  };

  State state = State::kOpen;
  std::string detail{};
  /// The connector's `kv_path`, which arrives with the last token. Empty until then.
  std::string kv_path{};
};

/// Removes kv_transfer_params from a response that is not a stream.
[[nodiscard]] OutputStatus filter_response(std::string& body);

/// Passes whole events of a stream through, without kv_transfer_params. If it tracks tokens, it
/// can join the streams of successive attempts into one.
class StreamFilter {
 public:
  /// With `tracks_tokens`, the engine's stream has token ids, and the client's has none.
  explicit StreamFilter(bool tracks_tokens) : tracks_tokens_(tracks_tokens) {}

  /// Moves the complete events at the front of `input` to `output`, up to one that ends the stream.
  /// An error or an abort is never appended.
  [[nodiscard]] const OutputStatus& filter_events(std::string& input, std::string& output);

  [[nodiscard]] bool tracks_tokens() const { return tracks_tokens_; }
  [[nodiscard]] bool has_output() const { return has_output_; }
  /// Whether another attempt could produce the rest of the stream.
  [[nodiscard]] bool can_continue() const { return !has_output_ || (tracks_tokens_ && is_plain_); }
  /// Expects the stream of a new attempt. If the client has output, then that attempt's prompt must
  /// be `get_token_ids`. Requires `can_continue`.
  void start_next_attempt();
  /// The prompt, and the output tokens whose text the client has.
  [[nodiscard]] const std::vector<http::Token>& get_token_ids() const { return token_ids_; }
  [[nodiscard]] std::size_t get_generated_count() const { return token_ids_.size() - prompt_size_; }

 private:
  void filter_data(std::string_view data, std::string& output);
  /// Returns whether the client receives `chunk`.
  [[nodiscard]] bool track_chunk(boost::json::object& chunk);
  [[nodiscard]] bool track_prompt(boost::json::object& fields);
  void track_choice(boost::json::object& choice);

  bool tracks_tokens_;
  bool has_output_ = false;
  /// Whether the output so far is unfinished text that `token_ids_` reproduces.
  bool is_plain_ = true;
  OutputStatus status_;
  std::vector<http::Token> token_ids_;
  std::size_t prompt_size_ = 0;
  /// Output tokens without text so far, such as the first bytes of a character.
  std::vector<http::Token> pending_token_ids_;
  /// Set if the current attempt continues a stream: the output tokens that are part of its prompt.
  std::optional<std::size_t> resumed_count_;
  bool expects_prompt_ = true;
  /// The `created` field of the first chunk.
  boost::json::value creation_time_;
};

}  // namespace kvhandoff::vllm
