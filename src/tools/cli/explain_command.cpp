#include "tools/cli/explain_command.h"

#include <CLI/CLI.hpp>
#include <filesystem>
#include <iostream>
#include <memory>

#include "tools/explain/timeline.h"
#include "tools/explain/timeline_format.h"

namespace kvhandoff::cli {
namespace {

struct ExplainOptions {
  std::filesystem::path directory;
  std::string request_id;
};

void run_explain(const ExplainOptions& options) {
  const check::Record record = explain::read_request_record(options.directory, options.request_id);
  for (const std::string& warning : record.warnings) std::cerr << "warning: " << warning << '\n';
  for (const char* separator = "";
       const explain::Timeline& timeline : explain::create_timelines(record, options.request_id)) {
    std::cout << std::exchange(separator, "\n") << explain::format_timeline(timeline);
  }
}

}  // namespace

void add_explain_command(CLI::App& app) {
  auto options = std::make_shared<ExplainOptions>();
  CLI::App* command = app.add_subcommand(
      "explain", "Print one request's timeline over all nodes, with the reason for each decision");
  command
      ->add_option("DIR", options->directory,
                   "The directory of `up` or `bench`, or one that holds the nodes' event files")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("REQUEST_ID", options->request_id, "The response's X-Request-Id")->required();
  command->callback([options] { run_explain(*options); });
}

}  // namespace kvhandoff::cli
