// Typed access to the JSON that users write, with errors that name the field.
#pragma once

#include <boost/json/value.hpp>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace kvhandoff::bench {

/// An inclusive range of valid values.
struct Range {
  double minimum = 0;
  double maximum = 0;
};

/// Any time or duration within a run: up to 30 days.
inline constexpr Range kTimeRangeMs{0, 30 * 86'400e3};
inline constexpr Range kPositiveTimeRangeMs{1, kTimeRangeMs.maximum};
inline constexpr Range kSeedRange{0, 4'294'967'295};

/// Parses one document, which may start with a byte-order mark. Throws std::invalid_argument with
/// the line of a syntax error. `first_line` is the number of the text's first line in its file.
[[nodiscard]] boost::json::value parse_json(std::string_view text, std::size_t first_line = 1);

/// Reads the fields of one object. Every method throws std::invalid_argument on a wrong type or
/// range, and the `get_` methods also on a missing field.
class JsonFields {
 public:
  /// `value` outlives this object. `prefix` precedes field names in errors, such as "faults[2].".
  JsonFields(const boost::json::value& value, std::string prefix);

  /// Null if the field is absent or null.
  const boost::json::value* find_value(std::string_view key);
  std::optional<double> find_number(std::string_view key, Range range);
  std::optional<std::uint64_t> find_integer(std::string_view key, Range range);
  std::optional<std::string> find_string(std::string_view key);
  /// Accepts one string or an array of strings.
  std::vector<std::string> find_strings(std::string_view key);
  std::optional<JsonFields> find_object(std::string_view key);
  std::vector<JsonFields> find_objects(std::string_view key);

  double get_number(std::string_view key, Range range);
  std::uint64_t get_integer(std::string_view key, Range range);
  std::string get_string(std::string_view key);

  /// The fields that no method has been asked for.
  [[nodiscard]] boost::json::object get_unread_fields() const;
  void reject_unread_fields() const;
  [[noreturn]] void throw_error(std::string_view key, std::string_view problem) const;

 private:
  template <typename T>
  T require_value(std::optional<T> value, std::string_view key) const;

  const boost::json::object* object_;
  std::string prefix_;
  std::set<std::string, std::less<>> read_keys_;
};

}  // namespace kvhandoff::bench
