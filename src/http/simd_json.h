// The fast path of `parse_json_body`. See journal/gateway-threads.md.
#pragma once

#include "http/json_body.h"

namespace kvhandoff::http {

/// Parses `text` into the empty `body` with simdjson. Returns false if the general parser has to
/// decide: for every error, and for an array `prompt`, a repeated nested key or deep nesting.
[[nodiscard]] bool try_parse_with_simd(std::string_view text, std::size_t padding_bytes,
                                       JsonBody& body);

}  // namespace kvhandoff::http
