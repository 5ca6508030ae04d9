// Calls of the user's callbacks. An exception must not unwind the library's state machines.
#pragma once

#include <exception>
#include <utility>

#include "kvhandoff/event.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::net {

/// Runs `callback` unless it is empty. Its exception is rethrown by a task of its own, so `runtime`
/// reports it and the caller continues.
template <typename Callback, typename... Arguments>
void run_callback(Runtime& runtime, const Callback& callback, Arguments&&... arguments) {
  try {
    if (callback) callback(std::forward<Arguments>(arguments)...);
  } catch (...) {
    runtime.post([exception = std::current_exception()] { std::rethrow_exception(exception); });
  }
}

/// Returns `options` with an `on_event` that calls the original one through `run_callback`.
template <typename Options>
[[nodiscard]] Options guard_event_sink(Runtime& runtime, Options options) {
  options.on_event = [&runtime, sink = std::move(options.on_event)](const Event& event) {
    run_callback(runtime, sink, event);
  };
  return options;
}

}  // namespace kvhandoff::net
