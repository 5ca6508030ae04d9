#include "http/request_fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/parser.hpp>
#include <charconv>

#include "kvhandoff/ticket.h"
#include "library/net/random.h"

namespace kvhandoff::http {

namespace json = boost::json;

bool is_valid_request_id(std::string_view id) {
  return id.size() <= kMaxRequestIdBytes && std::ranges::all_of(id, is_printable_ascii);
}

std::string read_request_id(const Request& request, Runtime& runtime) {
  const std::string_view id = request.find_header(kRequestIdHeader).value_or("");
  if (id.empty()) {
    const auto random = net::generate_random<std::array<std::uint64_t, 2>>(runtime);
    return fmt::format("{:016x}{:016x}", random[0], random[1]);
  }
  if (!is_valid_request_id(id)) {
    throw RequestError(400, "invalid_header", kRequestIdHeader,
                       fmt::format("{} must be at most {} printable ASCII characters",
                                   kRequestIdHeader, kMaxRequestIdBytes));
  }
  return std::string(id);
}

std::optional<Duration> read_timeout(const Request& request) {
  constexpr std::uint32_t kMaxTimeoutMs = 24 * 3600 * 1000;
  const auto timeout_ms = read_integer_header(request, kTimeoutHeader, 1, kMaxTimeoutMs);
  if (!timeout_ms) return std::nullopt;
  return std::chrono::milliseconds(*timeout_ms);
}

std::optional<std::uint32_t> read_integer_header(const Request& request, const char* name,
                                                 std::uint32_t min, std::uint32_t max) {
  const std::string_view text = request.find_header(name).value_or("");
  if (text.empty()) return std::nullopt;
  std::uint32_t value = 0;
  const char* text_end = text.data() + text.size();
  const auto [value_end, error] = std::from_chars(text.data(), text_end, value);
  if (error != std::errc{} || value_end != text_end || value < min || value > max) {
    throw RequestError(400, "invalid_header", name,
                       fmt::format("{} must be an integer from {} to {}", name, min, max));
  }
  return value;
}

json::object parse_json_object(std::string_view body, json::storage_ptr storage) {
  json::parse_options options;
  options.max_depth = kMaxJsonDepth;
  json::parser parser({}, options);
  parser.reset(std::move(storage));
  json::error_code error;
  const std::size_t parsed_bytes = parser.write(body, error);
  if (error) {
    throw RequestError(400, "invalid_json", "",
                       error == json::error::too_deep
                           ? fmt::format("the body is nested deeper than {} levels", kMaxJsonDepth)
                           : fmt::format("the body is not valid JSON: {} at byte {}",
                                         error.message(), parsed_bytes));
  }
  json::value document = parser.release();
  if (!document.is_object()) {
    throw RequestError(400, "invalid_json", "", "the body must be a JSON object");
  }
  return std::move(document.get_object());
}

const json::value* find_field(const json::object& object, std::string_view key) {
  const json::value* value = object.if_contains(key);
  return value == nullptr || value->is_null() ? nullptr : value;
}

std::string_view find_string_field(const json::object* fields, std::string_view key) {
  const json::value* value = fields == nullptr ? nullptr : fields->if_contains(key);
  return value != nullptr && value->is_string() ? std::string_view(value->get_string()) : "";
}

}  // namespace kvhandoff::http
