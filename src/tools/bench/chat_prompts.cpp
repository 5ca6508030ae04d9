#include "tools/bench/chat_prompts.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <random>

#include "backends/fake/tokenizer.h"
#include "tools/bench/parallel.h"

namespace kvhandoff::bench {
namespace {

/// A space and three letters: real text also has about 4 bytes for each token.
constexpr std::size_t kWordBytes = 4;
constexpr std::size_t kCorpusWordCount = 2 * model::kMaxPromptTokens;
/// Keeps the seeds of system prompts apart from hash ids and from the seeds of unique blocks.
constexpr std::uint64_t kSystemPromptSeed = 0x5157'E300'0000'0000;

std::string generate_corpus() {
  std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp): every run needs the same text.
  std::string corpus(kCorpusWordCount * kWordBytes, ' ');
  for (std::size_t offset = 0; offset < corpus.size(); ++offset) {
    if (offset % kWordBytes != 0) corpus[offset] = static_cast<char>('a' + random() % 26);
  }
  return corpus;
}

}  // namespace

template <typename OnMessage>
void ChatPrompts::visit_new_messages(std::size_t index, const OnMessage& on_message) const {
  const TraceRequest& request = trace_[index];
  const ChatMessages& messages = *request.find_messages();
  if (const std::optional<std::size_t> previous_index = request.find_previous_index()) {
    on_message("assistant", [&](std::string& text) {
      text += model::generate_text(*find_reference(*previous_index), 0,
                                   trace_[*previous_index].output_length);
    });
  }
  if (messages.system_length > 0) {
    on_message("system", [&](std::string& text) {
      append_words(kSystemPromptSeed + messages.system_index, messages.system_length - 1, text);
    });
  }
  on_message("user",
             [&](std::string& text) { append_user_text(request, messages.user_length - 1, text); });
}

ChatPrompts::ChatPrompts(const Trace& trace, const model::ModelOptions& model) : trace_(trace) {
  std::map<std::size_t, std::size_t> last_indices_by_conversation;
  for (std::size_t index = 0; index < trace.size(); ++index) {
    const std::optional<Turn>& turn = trace[index].turn;
    if (turn && turn->messages) last_indices_by_conversation[turn->conversation] = index;
  }
  if (last_indices_by_conversation.empty()) return;
  corpus_ = generate_corpus();
  references_.resize(trace.size());
  const std::vector<std::pair<std::size_t, std::size_t>> last_turns(
      last_indices_by_conversation.begin(), last_indices_by_conversation.end());
  run_in_parallel(last_turns.size(), [&](std::size_t position) {
    std::vector<model::Token> prompt;
    for (const std::size_t index : list_turn_indices(last_turns[position].second)) {
      visit_new_messages(index, [&](std::string_view role, const auto& append_content) {
        std::string text;
        append_content(text);
        model::append_role_token(role, prompt);
        model::append_text_tokens(text, prompt);
      });
      references_[index] = model::compute_reference(model, prompt);
    }
  });
}

void ChatPrompts::append_messages(std::size_t index, std::string& json_text) const {
  json_text.reserve(json_text.size() + trace_[index].input_length * (kWordBytes + 1));
  for (const std::size_t turn_index : list_turn_indices(index)) {
    visit_new_messages(turn_index, [&](std::string_view role, const auto& append_content) {
      json_text.append(R"({"role":")").append(role).append(R"(","content":")");
      append_content(json_text);
      json_text += R"("},)";
    });
  }
  json_text.pop_back();
}

const model::Decoder* ChatPrompts::find_reference(std::size_t index) const {
  if (references_.empty()) return nullptr;
  const std::optional<model::Decoder>& reference = references_[index];
  return reference ? &*reference : nullptr;
}

std::vector<std::size_t> ChatPrompts::list_turn_indices(std::size_t last_index) const {
  std::vector<std::size_t> indices;
  for (std::optional index = last_index; index; index = trace_[*index].find_previous_index()) {
    indices.push_back(*index);
  }
  std::ranges::reverse(indices);
  return indices;
}

// The first word spells `seed`, so two seeds share no prefix even if their offsets are equal.
void ChatPrompts::append_words(std::uint64_t seed, std::size_t word_count,
                               std::string& text) const {
  if (word_count == 0) return;
  const std::size_t word_offset = XXH3_64bits(&seed, sizeof(seed)) % model::kMaxPromptTokens;
  fmt::format_to(std::back_inserter(text), " {:x}", seed);
  text.append(corpus_, word_offset * kWordBytes, (word_count - 1) * kWordBytes);
}

void ChatPrompts::append_user_text(const TraceRequest& request, std::size_t word_count,
                                   std::string& text) const {
  for (const std::uint64_t hash_id : request.hash_ids) {
    const std::size_t block_word_count = std::min(word_count, request.hash_block_tokens);
    append_words(hash_id, block_word_count, text);
    word_count -= block_word_count;
  }
  append_words(get_unique_block_seed(request, 0), word_count, text);
}

}  // namespace kvhandoff::bench
