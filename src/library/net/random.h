#pragma once

#include <span>

#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

/// Returns an integer or a byte array filled with unguessable bits.
template <typename Value>
Value generate_random(Runtime& runtime) {
  Value value{};
  runtime.fill_random(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

}  // namespace kvhandoff::net
