#include "tools/cli/check_command.h"

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>
#include <memory>

#include "tools/check/check.h"

namespace kvhandoff::cli {
namespace {

struct CheckOptions {
  std::filesystem::path directory;
  std::size_t max_violations_per_rule = 3;
};

void run_check(const CheckOptions& options) {
  const check::CheckResult result = check::check_record(check::read_record(options.directory));
  std::cout << check::format_result(result, options.max_violations_per_rule);
  if (!result.violations.empty()) throw CLI::RuntimeError(1);
}

}  // namespace

void add_check_command(CLI::App& app) {
  auto options = std::make_shared<CheckOptions>();
  CLI::App* command = app.add_subcommand(
      "check", "Check a run's record against each promise; exit 1 on a violation");
  command->add_option("DIR", options->directory, "The output directory of `bench`")
      ->required()
      ->check(CLI::ExistingDirectory);
  command
      ->add_option("--max-violations-per-rule", options->max_violations_per_rule,
                   "How many violations of each rule to print")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  command->callback([options] { run_check(*options); });
}

}  // namespace kvhandoff::cli
