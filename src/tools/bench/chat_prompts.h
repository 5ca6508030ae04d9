// The text of conversations. journal/conversation-traffic.md explains the design.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tools/bench/trace.h"

namespace kvhandoff::bench {

/// Builds the messages of the turns that have `messages`. An assistant message holds the reference
/// answer, which is the received text whenever the response was correct. So a prompt depends only
/// on the trace, and a refusal or a failure changes no later turn.
class ChatPrompts {
 public:
  /// Computes each turn's reference on all CPUs. `trace` outlives this object.
  ChatPrompts(const Trace& trace, const model::ModelOptions& model);

  /// Appends the elements of the JSON array `messages` of the turn `trace[index]`.
  void append_messages(std::size_t index, std::string& json_text) const;
  /// Null if `trace[index]` has no `messages`.
  [[nodiscard]] const model::Decoder* find_reference(std::size_t index) const;

 private:
  /// Calls `on_message(role, append_content)` for the messages that `trace[index]` adds to the
  /// previous turn's prompt.
  template <typename OnMessage>
  void visit_new_messages(std::size_t index, const OnMessage& on_message) const;
  /// The indices of the conversation's turns up to `last_index`, in order.
  [[nodiscard]] std::vector<std::size_t> list_turn_indices(std::size_t last_index) const;
  void append_words(std::uint64_t seed, std::size_t word_count, std::string& text) const;
  void append_user_text(const TraceRequest& request, std::size_t word_count,
                        std::string& text) const;

  const Trace& trace_;
  /// Random words. A message copies ranges of them, which costs less than generating its own.
  std::string corpus_;
  std::vector<std::optional<model::Decoder>> references_;
};

}  // namespace kvhandoff::bench
