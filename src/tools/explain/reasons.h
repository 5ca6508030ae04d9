#pragma once

#include <string_view>

namespace kvhandoff::explain {

/// What the `reason` of an event means, or the `detail` of `finish`. Empty if the name says it.
[[nodiscard]] std::string_view describe_reason(std::string_view event, std::string_view reason);

}  // namespace kvhandoff::explain
