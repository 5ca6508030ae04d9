#pragma once

#include <string_view>

namespace kvhandoff::explain {

/// What the `reason` of a decision means. Empty if the event is no decision, or the name says it.
[[nodiscard]] std::string_view describe_reason(std::string_view event, std::string_view reason);

}  // namespace kvhandoff::explain
