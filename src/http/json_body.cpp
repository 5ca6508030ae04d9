#include "http/json_body.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/json/parser.hpp>
#include <charconv>
#include <cstring>
#include <tuple>

#include "http/simd_json.h"

namespace kvhandoff::http {
namespace {

namespace json = boost::json;

/// A usual token id and its comma have at least this many bytes.
constexpr std::size_t kTokenIdBytes = 5;
constexpr std::size_t kMaxReservedTokenCount = std::size_t{1} << 17;
constexpr std::string_view kWhitespace = " \t\r\n";
constexpr std::size_t kMinSimdBodyBytes = 2048;
constexpr std::size_t kWordBytes = 8;
constexpr std::size_t kBlockBytes = 64;
constexpr std::size_t kMaxDigitCount = 10;
/// Multiplying a byte by this repeats it in each byte of a word.
constexpr std::uint64_t kEachByte = 0x0101010101010101;

std::uint64_t load_word(const char* bytes) {
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(bytes));
}

/// Returns a word with the high bit of each byte of `word` that exceeds `max_value`, which is <
/// 128.
std::uint64_t find_bytes_above(std::uint64_t word, unsigned max_value) {
  return (((word & 0x7F * kEachByte) + (0x7F - max_value) * kEachByte) | word) & 0x80 * kEachByte;
}

/// Returns one bit for each of the `kBlockBytes` bytes of `block`, which is set for a comma.
std::uint64_t find_commas(const char* block) {
  std::uint64_t others = 0;
  for (std::size_t offset = 0; offset < kBlockBytes; offset += kWordBytes) {
    const std::uint64_t high_bits =
        find_bytes_above(load_word(block + offset) ^ ',' * kEachByte, 0);
    // The product has the 8 high bits in its top byte.
    others |= (high_bits * 0x0002040810204081 >> 56U) << offset;
  }
  return ~others;
}

/// Converts a JSON integer of `digit_count` digits, up to `kWordBytes`. It reads a whole word.
std::optional<std::uint32_t> parse_digits(const char* digits, std::size_t digit_count) {
  if (digit_count == 0 || digit_count > kWordBytes || (*digits == '0' && digit_count > 1))
    return {};
  std::uint64_t word = (load_word(digits) ^ '0' * kEachByte) << 8 * (kWordBytes - digit_count);
  if (find_bytes_above(word, 9) != 0) return {};
  // Each step merges adjacent numbers of 1, 2 and 4 digits.
  word = (word * 10 + (word >> 8U)) & 0x00FF00FF00FF00FF;
  word = (word * 100 + (word >> 16U)) & 0x0000FFFF0000FFFF;
  return static_cast<std::uint32_t>(word * 10'000 + (word >> 32U));
}

/// Writes `value` in decimal, and returns the end of its digits. It may overwrite `kMaxDigitCount`
/// bytes. Token ids differ in length at random, so a branch on the length would be mispredicted.
char* write_digits(std::uint32_t value, char* output) {
  if (value >= 100'000'000) return std::to_chars(output, output + kMaxDigitCount, value).ptr;
  // Each step splits numbers of 8, 4 and 2 digits. The products divide by 100 and by 10.
  std::uint64_t word = value / 10'000 | std::uint64_t{value % 10'000} << 32U;
  const std::uint64_t hundreds = (word * 10'486 >> 20U) & 0x0000007F0000007F;
  word = hundreds | (word - 100 * hundreds) << 16U;
  const std::uint64_t tens = (word * 103 >> 10U) & 0x000F000F000F000F;
  word = tens | (word - 10 * tens) << 8U;
  const auto zero_count = static_cast<unsigned>(std::countr_zero(word | 1ULL << 56U)) / 8;
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(output),
                                  (word | '0' * kEachByte) >> 8 * zero_count);
  return output + kWordBytes - zero_count;
}

bool consume_character(std::string_view& text, char character) {
  const std::size_t offset = text.find_first_not_of(kWhitespace);
  if (offset == std::string_view::npos || text[offset] != character) return false;
  text.remove_prefix(offset + 1);
  return true;
}

/// Returns whether `text` is a JSON object.
bool parse_members(std::string_view text, std::size_t max_depth, JsonBody& body) {
  json::parse_options options;
  options.max_depth = max_depth - 1;
  json::parser parser(body.fields.storage(), options);
  const auto consume_value = [&]() -> std::optional<json::value> {
    parser.reset(body.fields.storage());
    json::error_code error;
    text.remove_prefix(parser.write_some(text, error));
    if (error) return std::nullopt;
    return parser.release();
  };
  if (!consume_character(text, '{')) return false;
  while (!consume_character(text, '}')) {
    if (!body.members.empty() && !consume_character(text, ',')) return false;
    const char* const member_begin = text.begin();
    const std::optional<json::value> key = consume_value();
    if (!key || !key->is_string() || !consume_character(text, ':')) return false;
    const std::string_view name = key->get_string();
    auto token_ids = name == "prompt" || name == "tokens" || name == "token_ids"
                         ? consume_token_ids(text)
                         : std::nullopt;
    std::optional<json::value> value = token_ids ? json::array() : consume_value();
    if (!value) return false;
    if (name == "prompt") {
      body.prompt_token_ids = std::move(token_ids).value_or(std::vector<std::uint32_t>());
    }
    body.fields.insert_or_assign(name, std::move(*value));
    body.members.push_back({std::string(name), {member_begin, text.begin()}});
  }
  return text.find_first_not_of(kWhitespace) == std::string_view::npos;
}

/// A guess that spares a long array of token ids the first pass of simdjson.
bool has_numbers_in_middle(std::string_view text) {
  return text.substr(text.size() / 2, kBlockBytes).find_first_not_of("0123456789, ") ==
         std::string_view::npos;
}

}  // namespace

JsonBody parse_json_body(std::string_view body, json::storage_ptr storage,
                         std::size_t padding_bytes, std::size_t max_depth) {
  JsonBody result{json::object(std::move(storage))};
  if (body.size() >= kMinSimdBodyBytes && !has_numbers_in_middle(body)) {
    if (try_parse_with_simd(body, padding_bytes, result)) return result;
    result.fields.clear();
    result.members.clear();
  }
  if (parse_members(body, max_depth, result)) return result;
  // It throws the error that names the cause and its offset.
  std::ignore = parse_json_object(body);
  throw RequestError(400, "invalid_json", "", "the body is not valid JSON");
}

std::optional<std::vector<std::uint32_t>> consume_token_ids(std::string_view& text) {
  std::string_view rest = text;
  if (!consume_character(rest, '[')) return std::nullopt;
  const std::size_t end_offset = rest.find(']');
  if (end_offset == std::string_view::npos) return std::nullopt;
  std::vector<std::uint32_t> token_ids;
  token_ids.reserve(std::min(end_offset / kTokenIdBytes + 1, kMaxReservedTokenCount));
  // The commas of a block are found first, so that the CPU converts several ids at once.
  for (std::string_view list = rest.substr(0, end_offset + 1); !list.empty();) {
    std::array<char, kBlockBytes + kWordBytes> block{};
    if (list.copy(block.data(), kBlockBytes) == list.size()) block[list.size() - 1] = ',';
    std::size_t begin = 0;
    for (std::uint64_t commas = find_commas(block.data()); commas != 0; commas &= commas - 1) {
      const auto end = static_cast<std::size_t>(std::countr_zero(commas));
      if (block[begin] == ' ') ++begin;
      const std::optional<std::uint32_t> token_id = parse_digits(&block[begin], end - begin);
      if (!token_id) return std::nullopt;
      token_ids.push_back(*token_id);
      begin = end + 1;
    }
    if (begin == 0) return std::nullopt;
    list.remove_prefix(begin);
  }
  text = rest.substr(end_offset + 1);
  // A stream keeps its prompt's ids for as long as it runs.
  if (token_ids.capacity() > token_ids.size() + token_ids.size() / 8) token_ids.shrink_to_fit();
  return token_ids;
}

std::string remove_token_ids(std::string_view text) {
  // In a string, a backslash would precede the quote.
  constexpr std::string_view kMemberStart = R"(token_ids":)";
  std::string result;
  while (const void* match =
             ::memmem(text.data(), text.size(), kMemberStart.data(), kMemberStart.size())) {
    const std::string_view prefix(text.data(),
                                  static_cast<const char*>(match) + kMemberStart.size());
    result += prefix;
    text.remove_prefix(prefix.size());
    if (consume_token_ids(text)) result += "[]";
  }
  result += text;
  return result;
}

void append_token_ids(std::span<const std::uint32_t> token_ids, std::string& text) {
  constexpr std::size_t kBatchSize = 512;
  const std::size_t max_id_bytes =
      token_ids.empty() ? 0 : std::to_string(std::ranges::max(token_ids)).size() + 1;
  text.reserve(text.size() + token_ids.size() * max_id_bytes + kBlockBytes);
  text += '[';
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  std::array<char, kBatchSize*(kMaxDigitCount + 1)> buffer;
  for (std::size_t begin = 0; begin < token_ids.size(); begin += kBatchSize) {
    char* end = buffer.data();
    for (const std::uint32_t token_id :
         token_ids.subspan(begin, std::min(kBatchSize, token_ids.size() - begin))) {
      end = write_digits(token_id, end);
      *end++ = ',';
    }
    text.append(buffer.data(), end);
  }
  if (!token_ids.empty()) text.pop_back();
  text += ']';
}

}  // namespace kvhandoff::http
