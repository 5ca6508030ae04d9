// The parts of a completion request that every backend reads in the same way. Each function throws
// `RequestError` if its input is invalid.
#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>

#include "http/message.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

inline constexpr const char* kRequestIdHeader = "X-Request-Id";
inline constexpr const char* kTimeoutHeader = "X-Request-Timeout-Ms";
inline constexpr const char* kLastEventIdHeader = "Last-Event-ID";
inline constexpr std::size_t kMaxJsonDepth = 64;

[[nodiscard]] bool is_valid_request_id(std::string_view id);
/// Generates an id if the request has none.
[[nodiscard]] std::string read_request_id(const Request& request, Runtime& runtime);
[[nodiscard]] std::optional<Duration> read_timeout(const Request& request);
[[nodiscard]] std::optional<std::uint32_t> read_integer_header(const Request& request,
                                                               const char* name, std::uint32_t min,
                                                               std::uint32_t max);

[[nodiscard]] boost::json::object parse_json_object(std::string_view body,
                                                    boost::json::storage_ptr storage = {});
/// Clients send null for a field that is not set, so the result is null for such a field too.
[[nodiscard]] const boost::json::value* find_field(const boost::json::object& object,
                                                   std::string_view key);
/// Empty if `fields` is null or has no such string.
[[nodiscard]] std::string_view find_string_field(const boost::json::object* fields,
                                                 std::string_view key);

}  // namespace kvhandoff::http
