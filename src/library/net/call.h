#pragma once

#include <optional>
#include <utility>

#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

/// Runs `function` on the thread of `runtime` and returns its result.
template <typename Function>
auto call_on(Runtime& runtime, Function function) {
  std::optional<decltype(function())> result;
  runtime.run_and_wait([&] { result.emplace(function()); });
  return std::move(result).value();
}

}  // namespace kvhandoff::net
