// Reads and checks a run record. The input holds its files, separated by lines of "===".
#include "fuzzer.h"
#include "input_directory.h"
#include "tools/check/check.h"

void kvhandoff::fuzz::fuzz_input(std::string_view input) {
  constexpr std::string_view kSeparator = "===\n";
  const InputDirectory directory;
  for (const char* name : {"run.json", "requests.jsonl", "faults.jsonl", "samples.jsonl",
                           "final_state.json", "events.jsonl"}) {
    const std::string_view content = input.substr(0, input.find(kSeparator));
    directory.write_file(name, content);
    input.remove_prefix(std::min(input.size(), content.size() + kSeparator.size()));
  }
  const std::filesystem::path& path = directory.get_path();
  if (const auto record = try_parse<std::runtime_error>([&] { return check::read_record(path); })) {
    require_invariant(!check::format_result(check::check_record(*record)).empty(),
                      "a readable record has a report");
  }
  try_parse<std::runtime_error>([&] {
    return check::merge_event_files(path, {path / "events.jsonl"}, path / "events.jsonl");
  });
}
