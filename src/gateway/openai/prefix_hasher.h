#pragma once

#include <array>
#include <boost/json/object.hpp>
#include <span>

#include "kvhandoff/policy/prefix_index.h"

namespace kvhandoff::gateway {

/// The fields that make up a prompt on any route, in the usual order of chat templates.
inline constexpr std::array kPromptFields = {"system", "instructions", "tools", "documents",
                                             "prompt", "messages",     "input"};

/// Hashes the prefixes of a request's prompt without tokenizing it. The next turn of a conversation
/// begins with the same keys, however its JSON is spaced. `token_ids` follow the content of
/// `fields`.
[[nodiscard]] policy::PromptPrefixes hash_prefixes(const boost::json::object& fields,
                                                   std::span<const std::uint32_t> token_ids = {});

}  // namespace kvhandoff::gateway
