// vLLM parses a body with Python's json module, which accepts more than standard JSON.
#pragma once

#include <mutex>

#include "http/json_body.h"

namespace kvhandoff::gateway {

/// As `http::parse_json_body`, but it also accepts a UTF-8 byte order mark, `NaN`, `Infinity` and
/// escapes of unpaired surrogates. `fields` has substitutes for them, and `members` the original
/// text.
[[nodiscard]] http::JsonBody parse_python_json(std::string_view body,
                                               const boost::json::storage_ptr& storage = {},
                                               std::size_t padding_bytes = 0);

using DenseBodyLock = std::unique_lock<std::recursive_timed_mutex>;

/// Hold the result while the JSON values of `body` exist. They can take 35 times its size, so the
/// relay threads together have those of only one dense body. Any other body takes no lock.
[[nodiscard]] DenseBodyLock lock_dense_body(std::string_view body);
/// The same for a new request on a relay thread, whose streams pause while it waits. Throws
/// `http::RequestError` if other bodies keep the lock for long.
[[nodiscard]] DenseBodyLock lock_dense_body_or_refuse(std::string_view body);

}  // namespace kvhandoff::gateway
