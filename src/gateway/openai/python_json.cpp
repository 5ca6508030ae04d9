#include "gateway/openai/python_json.h"

#include <charconv>

#include "http/message.h"

namespace kvhandoff::gateway {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
constexpr std::string_view kReplacementEscape = "\\ufffd";
/// Several prompts of a million token ids take less.
constexpr std::chrono::milliseconds kMaxLockWait{100};
constexpr unsigned kHighSurrogateBase = 0xD800;
constexpr unsigned kLowSurrogateBase = 0xDC00;

/// Whether `text` starts with the escape of one of the 1,024 code units from `base` on.
bool starts_with_surrogate(std::string_view text, unsigned base) {
  if (!text.starts_with("\\u") || text.size() < kReplacementEscape.size()) return false;
  unsigned code_unit = 0;
  std::from_chars(text.data() + 2, text.data() + kReplacementEscape.size(), code_unit, 16);
  return (code_unit & ~0x3FFU) == base;
}

/// Replaces each extension in `body` with standard JSON of the same length.
std::string replace_extensions(std::string_view body) {
  std::string result(body);
  bool is_in_string = false;
  for (std::size_t offset = 0; offset < body.size();) {
    const std::string_view rest = body.substr(offset);
    std::string_view replacement;
    std::size_t length = 1;
    if (rest.front() == '"') {
      is_in_string = !is_in_string;
    } else if (!is_in_string) {
      // The spaces keep a substitute from joining its neighbors to a valid number.
      if (offset == 0 && rest.starts_with(kByteOrderMark)) replacement = "   ";
      if (rest.starts_with("NaN")) replacement = " 1 ";
      if (rest.starts_with("Infinity")) replacement = " 1e308  ";
      if (rest.starts_with("-Infinity")) replacement = " -1e308  ";
    } else if (starts_with_surrogate(rest, kHighSurrogateBase) &&
               starts_with_surrogate(rest.substr(kReplacementEscape.size()), kLowSurrogateBase)) {
      length = 2 * kReplacementEscape.size();
    } else if (starts_with_surrogate(rest, kHighSurrogateBase) ||
               starts_with_surrogate(rest, kLowSurrogateBase)) {
      replacement = kReplacementEscape;
    } else if (rest.front() == '\\') {
      length = 2;
    }
    if (!replacement.empty()) length = replacement.copy(&result[offset], replacement.size());
    offset += length;
  }
  return result;
}

/// An upper bound on the JSON values in `body`, apart from the outermost.
std::size_t count_values(std::string_view body) {
  // With a counter of 8 bits, the compiler compares and counts 16 bytes at once.
  constexpr std::size_t kBlockBytes = 240;
  std::size_t value_count = 0;
  for (std::size_t offset = 0; offset < body.size(); offset += kBlockBytes) {
    std::uint8_t block_count = 0;
    for (const char byte : body.substr(offset, kBlockBytes)) {
      // '[' and '{' differ only in this bit.
      block_count += static_cast<int>(byte == ',') + static_cast<int>((byte | 0x20) == '{');
    }
    value_count += block_count;
  }
  return value_count;
}

bool is_dense(std::string_view body) {
  constexpr std::size_t kMaxUncountedBytes = std::size_t{1} << 20;
  constexpr std::size_t kMaxValueCount = std::size_t{1} << 19;
  return body.size() > kMaxUncountedBytes && count_values(body) > kMaxValueCount;
}

std::recursive_timed_mutex& get_dense_body_mutex() {
  static std::recursive_timed_mutex mutex;
  return mutex;
}

}  // namespace

http::JsonBody parse_python_json(std::string_view body, const boost::json::storage_ptr& storage,
                                 std::size_t padding_bytes) {
  try {
    return http::parse_json_body(body, storage, padding_bytes);
  } catch (const http::RequestError&) {
    const std::string standard_body = replace_extensions(body);
    if (standard_body == body) throw;
    http::JsonBody result = http::parse_json_body(standard_body, storage);
    for (http::JsonBody::Member& member : result.members) {
      member.text = body.substr(static_cast<std::size_t>(member.text.data() - standard_body.data()),
                                member.text.size());
    }
    return result;
  }
}

DenseBodyLock lock_dense_body(std::string_view body) {
  return is_dense(body) ? DenseBodyLock(get_dense_body_mutex()) : DenseBodyLock();
}

DenseBodyLock lock_dense_body_or_refuse(std::string_view body) {
  if (!is_dense(body)) return {};
  // ThreadSanitizer does not intercept a wait on the steady clock.
  DenseBodyLock lock(get_dense_body_mutex(), std::chrono::system_clock::now() + kMaxLockWait);
  if (lock) return lock;
  throw http::RequestError(503, "too_many_uploads", "",
                           "the gateway is parsing another body with very many JSON values");
}

}  // namespace kvhandoff::gateway
