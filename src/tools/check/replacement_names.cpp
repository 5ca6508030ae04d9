#include "tools/check/replacement_names.h"

#include <algorithm>
#include <charconv>
#include <map>

namespace kvhandoff::check {
namespace {

constexpr std::string_view kSuffixStart = "-r";

struct ParsedName {
  std::string target;
  /// 0 for a node's first name. It grows with each replacement.
  std::uint32_t replacement_number = 0;
};

ParsedName parse_name(std::string_view name) {
  const std::size_t offset = name.find(kSuffixStart);
  if (offset == std::string_view::npos) return {std::string(name)};
  const char* const name_end = name.data() + name.size();
  std::uint32_t number = 0;
  const auto [number_end, error] =
      std::from_chars(name.data() + offset + kSuffixStart.size(), name_end, number);
  if (error != std::errc()) return {std::string(name)};
  return {std::string(name.substr(0, offset)).append(number_end, name_end), number};
}

void keep_latest_names(std::vector<PodState>& pods) {
  std::map<std::string, std::uint32_t> latest_numbers;
  for (const PodState& pod : pods) {
    const ParsedName name = parse_name(pod.pod);
    latest_numbers[name.target] = std::max(latest_numbers[name.target], name.replacement_number);
  }
  std::erase_if(pods, [&](const PodState& pod) {
    const ParsedName name = parse_name(pod.pod);
    return name.replacement_number < latest_numbers[name.target];
  });
  for (PodState& pod : pods) pod.pod = parse_name(pod.pod).target;
}

}  // namespace

void map_names_to_targets(Record& record) {
  if (std::ranges::find(record.faults, "replace", &FaultRecord::action) == record.faults.end()) {
    return;
  }
  for (EventRecord& event : record.events) {
    for (std::string_view* name : {&event.node, &event.host, &event.pod, &event.peer}) {
      if (name->find(kSuffixStart) == std::string_view::npos) continue;
      *name = record.intern_string(parse_name(*name).target);
    }
    if (event.event == "hedge_end") {
      event.detail = record.intern_string(parse_name(event.detail).target);
    }
  }
  for (RequestRecord& request : record.requests) request.pod = parse_name(request.pod).target;
  if (record.final_state) keep_latest_names(record.final_state->pods);
}

}  // namespace kvhandoff::check
