// Settings in TOML.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <boost/json/value.hpp>
#include <cmath>
#include <sstream>
#include <stdexcept>

#include "os/files.h"
#include "tools/cluster/settings.h"

namespace kvhandoff::cluster {
namespace {

namespace json = boost::json;

json::value convert_to_json(std::string_view key, const toml::node& node) {
  if (const auto* integer = node.as_integer()) return integer->get();
  if (const auto* text = node.as_string()) return json::value(text->get());
  if (const auto* flag = node.as_boolean()) return flag->get();
  if (const auto* number = node.as_floating_point(); number && std::isfinite(number->get())) {
    return number->get();
  }
  throw std::invalid_argument(fmt::format(
      "{} must be a finite number or a string; settings are top-level keys, not tables", key));
}

toml::table parse_table(const std::filesystem::path& path) {
  try {
    return toml::parse(os::read_file(path));
  } catch (const toml::parse_error& error) {
    throw std::invalid_argument(
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

}  // namespace

void apply_settings_file(Settings& settings, const std::filesystem::path& path) {
  const toml::table table = parse_table(path);
  for (const auto& [key, node] : table) {
    try {
      apply_stored_setting(settings, key.str(), convert_to_json(key.str(), node));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(
          fmt::format("{}:{}: {}", path.string(), key.source().begin.line, error.what()));
    }
  }
  const std::filesystem::path directory = path.parent_path();
  if (table.contains("secret_file")) settings.secret_file = directory / settings.secret_file;
  if (table.contains("api_key_file")) settings.api_key_file = directory / settings.api_key_file;
}

std::string to_toml(const Settings& settings) {
  toml::table table;
  for (const auto& entry : to_json(settings)) {
    const std::string_view key = entry.key();
    const json::value& value = entry.value();
    if (value.is_string()) {
      table.insert(key, std::string_view(value.get_string()));
    } else if (value.is_double()) {
      table.insert(key, value.get_double());
    } else {
      table.insert(key, value.to_number<std::int64_t>());
    }
  }
  std::ostringstream text;
  text << table << '\n';
  return text.str();
}

}  // namespace kvhandoff::cluster
