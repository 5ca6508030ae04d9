#pragma once

#include <initializer_list>
#include <map>
#include <string>

#include "tools/cluster/settings.h"

namespace CLI {
class App;
}  // namespace CLI

namespace kvhandoff::cli {

/// `--config` and one flag for each setting. It outlives the parsing of its command.
class SettingsFlags {
 public:
  /// The keys in `omitted_keys` get no flag, but are still accepted in the file.
  void add_flags(CLI::App& command, std::initializer_list<std::string_view> omitted_keys = {});
  /// `settings`, then the file, then the flags. Throws std::exception that names a bad value.
  [[nodiscard]] cluster::Settings get_settings(cluster::Settings settings = {}) const;

 private:
  std::optional<std::string> config_file_;
  std::map<std::string_view, std::string> values_;
};

/// Adds `--log-level`.
void add_log_level_flag(CLI::App& command, std::string& log_level);

}  // namespace kvhandoff::cli
