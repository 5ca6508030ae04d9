#include "gateway/openai/prefix_hasher.h"

// The hash of a piece is then specialized for its size.
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "http/request_fields.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using namespace std::string_view_literals;

/// A shorter prefix, of about 64 tokens, has no key.
constexpr std::size_t kMinPrefixBytes = 256;
/// Keys are chained over pieces of this size. Checkpoints and grids are at the ends of pieces.
constexpr std::size_t kPieceBytes = 128;
/// Checkpoints find a prefix that ends anywhere. Their distance is this part of their offset.
constexpr std::size_t kCheckpointDistanceDivisor = 4;
/// The checkpoints within this first part of a prompt are not recorded.
constexpr std::size_t kRecordedCheckpointDivisor = 8;
/// Grids find the end of an earlier prompt that has no message boundary there. Of each grid, the
/// last point is recorded and the last `kGridPointCount` are looked up.
constexpr std::array<std::size_t, 2> kGridDistances = {kPieceBytes, 64 * kPieceBytes};
constexpr std::size_t kGridPointCount = 256;
/// The ends of the last so many messages are looked up.
constexpr std::size_t kMaxMessageCount = 96;

/// The members of a message or tool that reach no prompt, or that tell only the form of its text.
/// Clients change them from turn to turn.
constexpr std::array kIgnoredMembers = {
    "annotations"sv, "cache_control"sv, "citations"sv, "encrypted_content"sv,        "id"sv,
    "logprobs"sv,    "signature"sv,     "status"sv,    "provider_specific_fields"sv, "type"sv};
/// vLLM drops system text that starts so, because the rest of the line differs in each request.
constexpr std::string_view kAttributionPrefix = "x-anthropic-billing-header";

/// What is dropped of a text that starts with `kAttributionPrefix`.
enum class Attribution { kKeep, kDropLine, kDropText };

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

/// A prefix of the bytes of a prompt.
struct Position {
  std::size_t end = 0;
  std::uint64_t key = 0;
};

/// Hashes bytes as they are appended, and keeps only those of the incomplete last piece.
class PieceChain {
 public:
  explicit PieceChain(std::uint64_t seed) : piece_keys_{seed} {}

  void append_bytes(std::string_view bytes) {
    if (!tail_.empty()) {
      const std::string_view rest = bytes.substr(0, kPieceBytes - tail_.size());
      bytes.remove_prefix(rest.size());
      if (tail_.append(rest).size() < kPieceBytes) return;
      append_piece(tail_.data());
    }
    for (; bytes.size() >= kPieceBytes; bytes.remove_prefix(kPieceBytes))
      append_piece(bytes.data());
    tail_ = bytes;
  }

  [[nodiscard]] std::size_t count_bytes() const {
    return (piece_keys_.size() - 1) * kPieceBytes + tail_.size();
  }
  [[nodiscard]] Position get_end() const {
    return {count_bytes(), hash_bytes(tail_, piece_keys_.back())};
  }
  /// `end` is a multiple of `kPieceBytes`.
  [[nodiscard]] Position get_piece_end(std::size_t end) const {
    return {end, hash_bytes("", piece_keys_[end / kPieceBytes])};
  }

 private:
  void append_piece(const char* piece) {
    piece_keys_.push_back(XXH3_64bits_withSeed(piece, kPieceBytes, piece_keys_.back()));
  }

  /// The seed, and then the key of each piece, which depends on the previous one.
  std::vector<std::uint64_t> piece_keys_;
  std::string tail_;
};

/// The bytes of a prompt, in proportion to its tokens.
struct Content {
  struct Message {
    Position position;
    /// Whether a model has generated it.
    bool is_answer = false;
  };

  void append_bytes(std::string_view bytes) {
    if (media_bytes == nullptr) return chain.append_bytes(bytes);
    *media_bytes += bytes;
  }

  // NOLINTNEXTLINE(misc-no-recursion): the parser has limited the depth.
  void append_value(const json::value& value, Attribution attribution = Attribution::kKeep) {
    if (const json::string* string = value.if_string()) {
      std::string_view text = *string;
      if (attribution != Attribution::kKeep && text.starts_with(kAttributionPrefix)) {
        const std::size_t line_end = text.find('\n');
        if (attribution == Attribution::kDropText || line_end == std::string_view::npos) return;
        text.remove_prefix(line_end + 1);
      }
      append_bytes(text);
    } else if (const json::array* elements = value.if_array()) {
      for (const json::value& element : *elements) append_value(element, attribution);
    } else if (const json::object* members = value.if_object()) {
      append_members(*members, attribution);
    } else if (value.is_int64()) {
      const auto token = static_cast<std::uint32_t>(value.get_int64());
      append_bytes({reinterpret_cast<const char*>(&token), sizeof(token)});
    }
  }

  // NOLINTNEXTLINE(misc-no-recursion)
  void append_members(const json::object& members, Attribution attribution) {
    if (http::find_string_field(&members, "type") == "redacted_thinking") return;
    append_bytes(http::find_string_field(&members, "role"));
    for (const auto& [key, member] : members) {
      if (key == "role" || std::ranges::count(kIgnoredMembers, std::string_view(key)) > 0) continue;
      is_media_member(key, member) ? append_media(member, attribution)
                                   : append_value(member, attribution);
    }
  }

  // The encoded bytes of an image would outweigh all text in `PromptPrefixes::shares`.
  // NOLINTNEXTLINE(misc-no-recursion)
  void append_media(const json::value& media, Attribution attribution) {
    std::string bytes;
    std::string* const outer_bytes = std::exchange(media_bytes, &bytes);
    append_value(media, attribution);
    media_bytes = outer_bytes;
    if (bytes.size() > kMediaTokenCount * kBytesPerToken) {
      const std::string digest = std::to_string(hash_bytes(bytes, 0));
      bytes.resize(kMediaTokenCount * kBytesPerToken);
      bytes.replace(0, digest.size(), digest);
    }
    append_bytes(bytes);
  }

  void append_message(const json::value& message) {
    const std::string_view role = http::find_string_field(message.if_object(), "role");
    const std::string_view type = http::find_string_field(message.if_object(), "type");
    append_value(message, role == "system" ? Attribution::kDropLine : Attribution::kKeep);
    if (messages.empty() && (role == "system" || role == "developer")) {
      system_end = chain.get_end();
    } else {
      messages.push_back(
          {chain.get_end(), role == "assistant" || type == "reasoning" || type.ends_with("_call")});
    }
  }

  void append_field(std::string_view key, const json::value& value) {
    const json::array* elements = value.if_array();
    if (elements != nullptr && (key == "messages" || key == "input")) {
      for (const json::value& message : *elements) append_message(message);
      return;
    }
    const Attribution attribution = key != "system" && key != "instructions" ? Attribution::kKeep
                                    : elements != nullptr ? Attribution::kDropText
                                                          : Attribution::kDropLine;
    append_value(value, attribution);
    if (key != "prompt" && key != "input") system_end = chain.get_end();
  }

  PieceChain chain;
  /// Takes the bytes in place of `chain` during `append_media`.
  std::string* media_bytes = nullptr;
  /// The end of the instructions and tools, which conversations share.
  Position system_end{};
  /// Those after `system_end`.
  std::vector<Message> messages{};
};

/// A prefix that gets a key.
struct Prefix : Position {
  /// If set, the key means the prefix and the answer to it, which ends at this offset. So the
  /// gateway knows of an answer without hashing any output.
  std::optional<std::size_t> answer_end{};
  bool is_prefill_key = false;
  bool is_decode_key = false;
  bool is_previous_prompt = false;

  [[nodiscard]] std::size_t get_covered_end() const { return answer_end.value_or(end); }
};

void add_checkpoints(const PieceChain& chain, std::vector<Prefix>& prefixes) {
  const std::size_t byte_count = chain.count_bytes();
  for (std::size_t end = kMinPrefixBytes; end <= byte_count;
       end +=
       std::max(kMinPrefixBytes, end / kCheckpointDistanceDivisor / kPieceBytes * kPieceBytes)) {
    const bool is_recorded = end >= byte_count / kRecordedCheckpointDivisor;
    prefixes.push_back({chain.get_piece_end(end), {}, is_recorded, is_recorded});
  }
}

void add_grids(const PieceChain& chain, std::vector<Prefix>& prefixes) {
  for (const std::size_t distance : kGridDistances) {
    const std::size_t point_count = chain.count_bytes() / distance;
    for (std::size_t index = 0; index < std::min(point_count, kGridPointCount); ++index) {
      prefixes.push_back(
          {chain.get_piece_end((point_count - index) * distance), {}, index == 0, index == 0});
    }
  }
}

/// The ends of this prompt and of the previous turn's are recorded. The second finds the history if
/// the client edits its last message.
void add_message_ends(std::span<const Content::Message> messages, std::vector<Prefix>& prefixes) {
  messages = messages.last(std::min(messages.size(), kMaxMessageCount));
  std::optional<std::size_t> answer_end;
  std::size_t turn_count = 0;
  for (std::size_t index = messages.size(); index-- > 0;) {
    const auto [position, is_answer] = messages[index];
    const bool ends_turn = index + 1 == messages.size() || (answer_end && !is_answer);
    const bool is_recorded = ends_turn && ++turn_count <= 2;
    prefixes.push_back({position, {}, is_recorded, false, is_recorded && turn_count == 2});
    prefixes.push_back({position, answer_end.value_or(position.end), false, is_recorded});
    answer_end = is_answer ? std::optional(answer_end.value_or(position.end)) : std::nullopt;
  }
}

/// Returns them by increasing `end`.
std::vector<Prefix> select_prefixes(const Content& content) {
  std::vector<Prefix> prefixes{{content.system_end, {}, true, true}};
  add_checkpoints(content.chain, prefixes);
  if (std::ranges::none_of(content.messages, &Content::Message::is_answer)) {
    add_grids(content.chain, prefixes);
  }
  add_message_ends(content.messages, prefixes);
  std::erase_if(prefixes, [](const Prefix& prefix) { return prefix.end < kMinPrefixBytes; });
  std::ranges::stable_sort(prefixes, {}, &Prefix::end);
  return prefixes;
}

void append_distinct_key(std::vector<std::uint64_t>& keys, std::uint64_t key) {
  if (keys.empty() || keys.back() != key) keys.push_back(key);
}

}  // namespace

bool is_media_member(std::string_view key, const json::value& value) {
  return key.ends_with("_url") || key.ends_with("_embeds") || key == "input_audio" ||
         (key == "source" && value.is_object());
}

PromptKeys hash_prefixes(const json::object& fields, std::span<const std::uint32_t> token_ids,
                         std::string_view session_id) {
  const std::uint64_t seed = hash_bytes(http::find_string_field(&fields, "cache_salt"),
                                        hash_bytes(http::find_string_field(&fields, "model"), 0));
  Content content{PieceChain(seed)};
  for (const char* key : kPromptFields) {
    if (const json::value* value = http::find_field(fields, key)) content.append_field(key, *value);
  }
  content.append_bytes({reinterpret_cast<const char*>(token_ids.data()), token_ids.size_bytes()});
  const std::size_t byte_count = content.chain.count_bytes();
  PromptKeys result;
  if (!session_id.empty() && byte_count >= kMinPrefixBytes) {
    result.session_key = hash_bytes(session_id, ~seed);
    result.prefill_keys = result.decode_keys = {*result.session_key};
  }

  std::vector<std::pair<std::size_t, std::uint64_t>> keys_by_end;
  for (const Prefix& prefix : select_prefixes(content)) {
    const std::uint64_t key = prefix.answer_end ? ~prefix.key : prefix.key;
    keys_by_end.emplace_back(prefix.get_covered_end(), key);
    if (prefix.is_prefill_key) append_distinct_key(result.prefill_keys, key);
    if (prefix.is_decode_key) append_distinct_key(result.decode_keys, key);
    if (prefix.is_previous_prompt) {
      for (auto* keys : {&result.prefill_keys, &result.decode_keys}) {
        keys->insert(keys->begin(), get_successor_key(key));
      }
    }
  }
  std::ranges::stable_sort(keys_by_end, {}, &std::pair<std::size_t, std::uint64_t>::first);
  for (const auto& [end, key] : keys_by_end) {
    result.keys.push_back(key);
    result.shares.push_back(static_cast<float>(end) / static_cast<float>(byte_count));
  }
  return result;
}

}  // namespace kvhandoff::gateway
