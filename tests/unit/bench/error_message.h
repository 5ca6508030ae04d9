#pragma once

#include <functional>
#include <stdexcept>
#include <string>

namespace kvhandoff::bench {

/// The message of the std::invalid_argument that `action` throws, or "no error".
inline std::string get_error_message(const std::function<void()>& action) {
  try {
    action();
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
  return "no error";
}

}  // namespace kvhandoff::bench
