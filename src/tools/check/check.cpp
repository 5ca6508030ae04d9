#include "tools/check/check.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

struct PromiseEntry {
  std::string_view name;
  Coverage (*check)(const Evidence&, Findings&);
};

/// In the order of `Promise`.
constexpr std::array<PromiseEntry, kAllPromises.size()> kPromiseTable = {{
    {"exactly_once", check_exactly_once},
    {"dead_pod_exclusion", check_dead_pod_exclusion},
    {"stall_bound", check_stall_bound},
    {"buffer_safety", check_buffer_safety},
    {"overload_refusal", check_overload_refusal},
    {"recovery", check_recovery},
    {"complete_record", check_complete_record},
}};

const PromiseEntry& get_entry(Promise promise) {
  return kPromiseTable.at(static_cast<std::size_t>(promise));
}

/// Messages quote ids and error text from the record, which must not control the terminal.
std::string remove_control_characters(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte != '\n' && (byte < ' ' || byte == 0x7F); }, '?');
  return text;
}

std::string format_examples(std::string_view title, const std::vector<std::string>& lines,
                            std::size_t max_line_count) {
  std::string text = fmt::format("\n{} ({})\n", title, lines.size());
  for (std::size_t index = 0; index < std::min(lines.size(), max_line_count); ++index) {
    text += fmt::format("  {}\n", lines[index]);
  }
  if (lines.size() > max_line_count) {
    text += fmt::format("  and {} more\n", lines.size() - max_line_count);
  }
  return text;
}

}  // namespace

std::string_view to_string(Promise promise) {
  return get_entry(promise).name;
}

CheckResult check_record(const Record& record) {
  const Evidence evidence(record);
  CheckResult result;
  for (const Promise promise : kAllPromises) {
    Findings findings(promise, result.violations);
    result.coverage.push_back(get_entry(promise).check(evidence, findings));
    result.coverage.back().promise = promise;
    result.coverage.back().exemptions = findings.list_exemptions();
  }
  std::ranges::stable_sort(result.violations, {}, [](const Violation& violation) {
    return std::tie(violation.promise, violation.rule, violation.time_ms);
  });
  result.false_verdicts = find_false_verdicts(evidence);
  return result;
}

std::string format_result(const CheckResult& result, std::size_t max_violations_per_rule) {
  std::string text;
  for (const Coverage& coverage : result.coverage) {
    const bool is_violated =
        std::ranges::count(result.violations, coverage.promise, &Violation::promise) > 0;
    const std::string_view status = coverage.is_exercised ? "held" : "not exercised";
    text += fmt::format("{:<20}{:<15}{}\n", to_string(coverage.promise),
                        is_violated ? "VIOLATED" : status, coverage.summary);
    for (const Exemption& exemption : coverage.exemptions) {
      text += fmt::format("{:<35}skipped {} {}\n", "", exemption.count, exemption.description);
    }
  }

  std::map<std::pair<Promise, std::string_view>, std::vector<std::string>> lines_by_rule;
  for (const Violation& violation : result.violations) {
    lines_by_rule[{violation.promise, violation.rule}].push_back(
        fmt::format("at {:.0f} ms: {}", violation.time_ms, violation.message));
  }
  for (const auto& [key, lines] : lines_by_rule) {
    text += format_examples(fmt::format("{}: {}", to_string(key.first), key.second), lines,
                            max_violations_per_rule);
  }

  std::vector<std::string> verdict_lines;
  verdict_lines.reserve(result.false_verdicts.size());
  for (const FalseVerdict& verdict : result.false_verdicts) {
    verdict_lines.push_back(fmt::format("at {:.0f} ms: {} incarnation {} {}: {}", verdict.time_ms,
                                        verdict.pod, verdict.incarnation, verdict.verdict,
                                        verdict.evidence));
  }
  if (!verdict_lines.empty()) {
    text += format_examples("false verdicts", verdict_lines, max_violations_per_rule);
  }
  text += fmt::format("\nviolations: {}, false verdicts: {}\n", result.violations.size(),
                      result.false_verdicts.size());
  return remove_control_characters(std::move(text));
}

}  // namespace kvhandoff::check
