// Converts between JSON objects and structs whose members Boost.Describe lists.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <boost/describe.hpp>
#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <boost/mp11/algorithm.hpp>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <stdexcept>

#include "tools/check/record.h"

namespace kvhandoff::check {

using ObjectCallback = std::function<void(const boost::json::object&)>;

// Both throw std::runtime_error with the path and line, also for an exception from `on_object`.
void read_json_file(const std::filesystem::path& path, const ObjectCallback& on_object);
/// Skips a line that its writer did not finish, and adds a warning to `record`. With
/// `skips_invalid_json`, it does so for every line that is not JSON.
void read_json_lines(const std::filesystem::path& path, Record& record,
                     const ObjectCallback& on_object, bool skips_invalid_json = false);

/// Throws std::invalid_argument if one of `keys` is absent or null.
void require_fields(const boost::json::object& object,
                    std::initializer_list<std::string_view> keys);

template <typename Struct, typename Visitor>
void visit_members(Struct& value, const Visitor& visitor) {
  using Members =
      boost::describe::describe_members<std::remove_const_t<Struct>, boost::describe::mod_public>;
  boost::mp11::mp_for_each<Members>(
      [&](auto member) { visitor(std::string_view(member.name), value.*member.pointer); });
}

template <typename T>
inline constexpr bool kIsOptional = boost::mp11::mp_similar<T, std::optional<int>>::value;

template <typename Struct>
Struct read_struct(const boost::json::object& object, Record& record);

/// Views point into `record`. Throws boost::system::system_error or std::invalid_argument if
/// `value` has another type.
template <typename T>
T read_value(const boost::json::value& value, Record& record) {
  if constexpr (kIsOptional<T>) {
    return read_value<typename T::value_type>(value, record);
  } else if constexpr (std::is_same_v<T, bool>) {
    return value.as_bool();
  } else if constexpr (std::is_arithmetic_v<T>) {
    return value.to_number<T>();
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    return record.intern_string(value.as_string());
  } else if constexpr (std::is_same_v<T, std::string>) {
    return std::string(value.as_string());
  } else if constexpr (boost::describe::has_describe_members<T>::value) {
    return read_struct<T>(value.as_object(), record);
  } else {
    T elements;
    for (const boost::json::value& element : value.as_array()) {
      elements.push_back(read_value<typename T::value_type>(element, record));
    }
    return elements;
  }
}

/// An absent or null field keeps its default, and unknown fields are ignored.
template <typename Struct>
Struct read_struct(const boost::json::object& object, Record& record) {
  Struct result;
  visit_members(result, [&]<typename T>(std::string_view key, T& member) {
    const boost::json::value* value = object.if_contains(key);
    if (value == nullptr || value->is_null()) return;
    try {
      member = read_value<T>(*value, record);
    } catch (const std::exception&) {
      throw std::invalid_argument(fmt::format("field {} has the wrong type or range: {:.80}", key,
                                              boost::json::serialize(*value)));
    }
  });
  return result;
}

}  // namespace kvhandoff::check
