// Parses a completion request in one pass, without a JSON value for each token id of its prompt.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "http/request_fields.h"

namespace kvhandoff::http {

struct JsonBody {
  struct Member {
    std::string key;
    /// The name, colon and value, in the parsed text.
    std::string_view text;
  };

  boost::json::object fields;
  /// The elements of `prompt` if that is an array of token ids. `fields` then has an empty array,
  /// as it may for token ids in `tokens` and `token_ids`, which only an engine reads.
  std::vector<std::uint32_t> prompt_token_ids{};
  std::vector<Member> members{};
};

/// With so many readable bytes after a long body, parsing it needs no copy.
inline constexpr std::size_t kJsonPaddingBytes = 64;

/// Accepts and rejects the same `body` as `parse_json_object`. `padding_bytes` after it are
/// readable. A `max_depth` above the default accepts deeper bodies too.
[[nodiscard]] JsonBody parse_json_body(std::string_view body, boost::json::storage_ptr storage = {},
                                       std::size_t padding_bytes = 0,
                                       std::size_t max_depth = kMaxJsonDepth);

/// If `text` starts with a JSON array of unsigned integers of up to 8 digits, with at most one
/// space before each, removes it from `text` and returns its elements. Any other value needs the
/// general parser.
[[nodiscard]] std::optional<std::vector<std::uint32_t>> consume_token_ids(std::string_view& text);

/// Returns the JSON `text` with an empty array for the token ids of each member whose name ends
/// with `token_ids`. The result is valid JSON if and only if `text` is, and far cheaper to parse.
[[nodiscard]] std::string remove_token_ids(std::string_view text);

/// Appends `token_ids` to `text` as a JSON array.
void append_token_ids(std::span<const std::uint32_t> token_ids, std::string& text);

}  // namespace kvhandoff::http
