#pragma once

#include <array>
#include <bit>
#include <boost/json/object.hpp>
#include <span>

#include "kvhandoff/policy/prefix_index.h"

namespace kvhandoff::gateway {

/// The fields that make up a prompt on any route, in the usual order of chat templates.
inline constexpr std::array kPromptFields = {"system", "instructions", "tools", "documents",
                                             "prompt", "messages",     "input"};
inline constexpr const char* kSessionHeader = "X-Session-ID";

/// These two estimate the length of a prompt that is not tokenized. The second is for an image or
/// another part of a message that is not text.
inline constexpr std::size_t kBytesPerToken = 4;
inline constexpr std::size_t kMediaTokenCount = 1000;
/// Whether the member `key` of an object in a prompt is such a part.
[[nodiscard]] bool is_media_member(std::string_view key, const boost::json::value& value);

/// The keys to look up for a prompt, and the few under which its holders are recorded.
struct PromptKeys : policy::PromptPrefixes {
  /// For an instance that has computed the prompt, and for one that has also generated the answer.
  /// The last key of each is that of the longest prefix.
  std::vector<std::uint64_t> prefill_keys;
  std::vector<std::uint64_t> decode_keys;
};

/// The key under which the holders of a chat's next turn are recorded. `last_key` is the last of
/// this turn's `prefill_keys`.
[[nodiscard]] constexpr std::uint64_t get_successor_key(std::uint64_t last_key) {
  return std::rotl(last_key, 1);
}

/// Hashes the prefixes of a request's prompt without tokenizing it. The next turn of a conversation
/// looks up the keys that this one records, however its JSON is spaced. `token_ids` follow the
/// content of `fields`. An empty `session_id` gives no session key.
[[nodiscard]] PromptKeys hash_prefixes(const boost::json::object& fields,
                                       std::span<const std::uint32_t> token_ids = {},
                                       std::string_view session_id = {});

}  // namespace kvhandoff::gateway
