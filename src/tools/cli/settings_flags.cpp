#include "tools/cli/settings_flags.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <boost/json.hpp>

namespace kvhandoff::cli {
namespace {

std::string get_flag_name(std::string_view key) {
  std::string name = "--" + std::string(key);
  std::replace(name.begin(), name.end(), '_', '-');
  return name;
}

std::string format_default(const boost::json::value& value) {
  if (value.is_null()) return {};
  return value.is_string() ? std::string(value.get_string()) : boost::json::serialize(value);
}

}  // namespace

void SettingsFlags::add_flags(CLI::App& command,
                              std::initializer_list<std::string_view> omitted_keys) {
  command.add_option("--config", config_file_, "A TOML file of settings; flags override it")
      ->type_name("FILE")
      ->group("Settings");
  for (const cluster::SettingDefinition& setting : cluster::get_setting_definitions()) {
    if (std::count(omitted_keys.begin(), omitted_keys.end(), setting.name) > 0) continue;
    command
        .add_option_function<std::string>(
            get_flag_name(setting.name),
            [this, key = setting.name](const std::string& text) { values_[key] = text; },
            std::string(setting.description))
        ->type_name(setting.value_name)
        ->default_str(format_default(setting.get_value({})))
        ->multi_option_policy(CLI::MultiOptionPolicy::TakeLast)
        ->group("Settings");
  }
}

cluster::Settings SettingsFlags::get_settings(cluster::Settings settings) const {
  if (config_file_) cluster::apply_settings_file(settings, *config_file_);
  for (const auto& [key, text] : values_) {
    try {
      cluster::apply_setting_text(settings, key, text);
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}: {}", get_flag_name(key), error.what()));
    }
  }
  settings.validate();
  return settings;
}

void add_log_level_flag(CLI::App& command, std::string& log_level) {
  command.add_option("--log-level", log_level, "`info` logs several lines for each request")
      ->check(CLI::IsMember({"debug", "info", "warning", "error", "off"}))
      ->capture_default_str();
}

}  // namespace kvhandoff::cli
