// Reads the input as a TOML file, as one KEY=VALUE flag, and as the target of a fault.
#include "fuzzer.h"
#include "input_directory.h"
#include "tools/cluster/settings.h"
#include "tools/cluster/target.h"

namespace kvhandoff::fuzz {
namespace {

cluster::Settings parse_toml(std::string_view text) {
  const InputDirectory directory;
  cluster::Settings settings;
  cluster::apply_settings_file(settings, directory.write_file("settings.toml", text));
  settings.validate();
  return settings;
}

cluster::Settings parse_flag(std::string_view text) {
  const std::size_t equals = text.find('=');
  cluster::Settings settings;
  cluster::apply_setting_text(settings, text.substr(0, equals), text.substr(equals + 1));
  settings.validate();
  return settings;
}

}  // namespace

void fuzz_input(std::string_view input) {
  for (const auto parse : {&parse_toml, &parse_flag}) {
    const auto settings = try_parse([&] { return parse(input); });
    if (!settings) continue;
    cluster::Settings copy;
    cluster::apply_settings(copy, cluster::to_json(*settings));
    require_invariant(copy == settings, "settings round-trip through JSON");
  }
  if (const auto target = try_parse([&] { return cluster::Target::parse(input); })) {
    require_invariant(cluster::Target::parse(target->to_string()) == target,
                      "a target round-trips");
    try_parse([&] { return cluster::get_node_range({}, *target); });
  }
}

}  // namespace kvhandoff::fuzz
