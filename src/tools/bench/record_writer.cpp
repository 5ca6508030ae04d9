#include "tools/bench/record_writer.h"

#include <algorithm>
#include <array>
#include <boost/json/value_from.hpp>
#include <ostream>

#include "os/limits.h"
#include "tools/bench/files.h"
#include "tools/bench/json_format.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/new_tokens.h"
#include "tools/bench/output_check.h"
#include "tools/telemetry/telemetry.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

/// Estimates for the reservation of disk space.
constexpr std::size_t kFixedBytes = std::size_t{16} << 10;
constexpr std::size_t kBytesPerLine = 1024;

/// In the order of `Outcome`.
constexpr std::array kOutcomeNames = {"failed",    "completed",    "refused",  "rejected",
                                      "cancelled", "disconnected", "timed_out"};

json::value to_nullable_text(const char* text) {
  return *text == '\0' ? json::value(nullptr) : json::value(text);
}

json::object describe_request(const LoadPlan& plan, const TraceRequest& request,
                              const Response& response, std::uint32_t new_length, bool is_wrong) {
  const double sent_ms = response.sent_ms.value_or(0);
  json::object line{{"line", request.line},
                    {"request_id", plan.get_request_id(request)},
                    {"gateway", response.gateway_index},
                    {"input_length", request.input_length},
                    {"new_length", new_length},
                    {"output_length", request.output_length},
                    {"sent_ms", sent_ms},
                    {"send_lag_ms", response.send_lag_ms.value_or(0)},
                    {"deadline_ms", sent_ms + request.timeout_ms},
                    {"status", response.status},
                    {"outcome", kOutcomeNames.at(static_cast<std::size_t>(response.outcome))},
                    {"path", to_nullable_text(response.path.c_str())},
                    {"pod", to_nullable_text(response.pod.c_str())},
                    {"first_token_ms", to_nullable(response.first_token_ms)},
                    {"end_ms", response.end_ms},
                    {"token_count", response.token_count},
                    {"sequence_error_count", response.sequence_error_count},
                    {"correct", response.outcome == Outcome::kCompleted && !is_wrong},
                    {"wrong_output", is_wrong}};
  if (request.turn) {
    line["conversation"] = request.turn->conversation;
    line["turn"] = request.turn->number;
  }
  if (response.max_token_gap_ms) line["max_token_gap_ms"] = *response.max_token_gap_ms;
  if (response.p99_token_gap_ms) line["p99_token_gap_ms"] = *response.p99_token_gap_ms;
  if (response.retry_after_s) line["retry_after_s"] = *response.retry_after_s;
  if (!response.error.empty()) line["error"] = response.error.c_str();
  return line;
}

/// The indices of the requests that were sent, in that order.
std::vector<std::size_t> list_sent_indices(std::span<const Response> responses) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < responses.size(); ++index) {
    if (responses[index].sent_ms) indices.push_back(index);
  }
  std::ranges::stable_sort(indices, {},
                           [&](std::size_t index) { return responses[index].sent_ms; });
  return indices;
}

json::object describe_fault(const AppliedFault& applied, std::optional<double> end_ms,
                            const cluster::Settings& settings) {
  json::object line = applied.fault.to_json();
  line["start_ms"] = applied.start_ms;
  line["applied_ms"] = applied.applied_ms;
  line["end_ms"] = to_nullable(end_ms);
  json::array& pods = line["pods"].emplace_array();
  for (const std::uint32_t pod_index : cluster::get_pod_indices(settings, applied.fault.target)) {
    pods.emplace_back(cluster::get_pod_domain(settings, pod_index).pod);
  }
  if (!applied.error.empty()) line["error"] = applied.error;
  return line;
}

}  // namespace

void reserve_record_space(const std::filesystem::path& directory, const Scenario& scenario) {
  os::preallocate_replacement(directory / "run.json", kFixedBytes);
  os::preallocate_replacement(directory / "faults.jsonl",
                              kFixedBytes + scenario.faults.size() * kBytesPerLine);
  os::preallocate_replacement(directory / "requests.jsonl",
                              kFixedBytes + scenario.trace.size() * kBytesPerLine);
}

void reserve_sample_space(const std::filesystem::path& directory, const Scenario& scenario,
                          std::size_t node_count) {
  constexpr std::size_t kBytesPerSample = 160;
  // Each node is sampled at most once a second, until the last response has ended.
  const auto sample_count = static_cast<std::size_t>(
      std::max(scenario.traffic_end_ms, estimate_last_response_end_ms(scenario.trace)) / 1000);
  os::preallocate_appends(directory / "samples.jsonl",
                          kFixedBytes + node_count * sample_count * kBytesPerSample);
  os::preallocate_replacement(directory / "final_state.json",
                              kFixedBytes + node_count * kBytesPerLine);
}

void write_run_info(const std::filesystem::path& directory, const Scenario& scenario,
                    const RunTimes& times, std::span<const Response> responses) {
  const std::size_t sent_count = list_sent_indices(responses).size();
  json::object settings = cluster::to_json(scenario.settings);
  settings["prefill_us_per_token"] = scenario.settings.get_model_options().prefill_us_per_token;
  settings["decode_step_us"] = scenario.settings.get_model_options().decode_step_us;
  const json::object run{
      {"settings", settings},
      {"clock_id", telemetry::get_clock_id()},
      {"zero_monotonic_ms", Milliseconds(times.clock.zero.time_since_epoch()).count()},
      {"zero_unix_ms", Milliseconds(std::chrono::system_clock::now().time_since_epoch()).count() -
                           times.clock.get_now_ms()},
      {"request_count", sent_count},
      {"unsent_count", responses.size() - sent_count},
      {"warmup_ms", scenario.warmup_ms},
      {"traffic_end_ms", scenario.traffic_end_ms},
      {"end_ms", times.end_ms},
      {"ready_ms", times.ready_ms},
      {"steal_seconds", times.steal_seconds},
      {"cpu_count", os::get_cpu_count()}};
  write_json_file(directory / "run.json", run);
}

void write_requests(const LoadPlan& plan, const model::ModelOptions& model,
                    std::span<const Response> responses) {
  const std::vector<bool> is_wrong = find_wrong_outputs(model, plan, responses);
  const std::vector<std::uint32_t> new_lengths = count_new_tokens(plan.trace);
  write_file(plan.output_directory / "requests.jsonl", [&](std::ostream& file) {
    for (const std::size_t index : list_sent_indices(responses)) {
      file << format_json(describe_request(plan, plan.trace[index], responses[index],
                                           new_lengths[index], is_wrong[index]))
           << '\n';
    }
  });
}

void write_faults(const std::filesystem::path& directory, std::span<const AppliedFault> faults,
                  const cluster::Settings& settings) {
  write_file(directory / "faults.jsonl", [&](std::ostream& file) {
    for (std::size_t index = 0; index < faults.size(); ++index) {
      const std::optional<double> end_ms = find_fault_end_ms(faults, index, settings);
      file << format_json(describe_fault(faults[index], end_ms, settings)) << '\n';
    }
  });
}

check::Record import_events(const OutputDirectory& directory,
                            const std::vector<std::filesystem::path>& event_files) {
  check::Record record;
  os::write_replacement(directory.get_replaceable_path("events.jsonl"), [&](const auto& path) {
    record = check::merge_event_files(directory.get_path(), event_files, path);
    os::sync_file(path);
  });
  return record;
}

}  // namespace kvhandoff::bench
