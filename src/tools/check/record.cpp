#include "tools/check/record.h"

#include <cerrno>
#include <fstream>
#include <map>
#include <span>
#include <system_error>
#include <tuple>
#include <unordered_set>

#include "tools/check/clock_alignment.h"
#include "tools/check/json_mapping.h"
#include "tools/check/replacement_names.h"

namespace kvhandoff::check {

BOOST_DESCRIBE_STRUCT(RunSettings, (),
                      (pods, ranks_per_pod, pods_per_host, decode_workers, gateways, trackers,
                       kv_bytes_per_token, block_bytes, prefill_us_per_token, prefix_cache_tokens,
                       sharding, transport, liveness, failure_domain, decode_step_us,
                       max_failed_attempts))
BOOST_DESCRIBE_STRUCT(RunInfo, (),
                      (settings, clock_id, zero_monotonic_ms, zero_unix_ms, request_count,
                       unsent_count, warmup_ms, traffic_end_ms, end_ms, ready_ms, cpu_count,
                       steal_seconds))
BOOST_DESCRIBE_STRUCT(RequestRecord, (),
                      (line, request_id, gateway, input_length, output_length, sent_ms, send_lag_ms,
                       deadline_ms, status, outcome, path, pod, first_token_ms, end_ms, token_count,
                       sequence_error_count, correct, wrong_output, max_token_gap_ms,
                       p99_token_gap_ms, retry_after_s, error, new_length, conversation, turn))
BOOST_DESCRIBE_STRUCT(EventRecord, (),
                      (time_ms, node, event, request_id, attempt, host, pod, rank, incarnation,
                       verdict, reason, detail, peer, bytes, tokens, last_progress_ms,
                       longest_stall_ms, deadline_ms, uncertainty_ms))
BOOST_DESCRIBE_STRUCT(FaultRecord, (),
                      (action, target, peer, bytes_per_second, duration_ms, start_ms, applied_ms,
                       end_ms, pods, error))
BOOST_DESCRIBE_STRUCT(NodeSample, (),
                      (time_ms, node, pid, cpu_seconds, rss_bytes, descriptor_count,
                       pool_used_bytes, open_request_count, lost_event_count))
BOOST_DESCRIBE_STRUCT(PodState, (), (pod, verdict))
BOOST_DESCRIBE_STRUCT(FinalState, (), (time_ms, nodes, pods))

namespace {

namespace fs = std::filesystem;
using boost::json::object;

struct NodeStart {
  std::string clock_id;
  double wall_time_ms = 0;
};
BOOST_DESCRIBE_STRUCT(NodeStart, (), (clock_id, wall_time_ms))

template <typename Struct>
std::vector<Struct> read_rows(const fs::path& path, Record& record,
                              std::initializer_list<std::string_view> required_keys) {
  std::vector<Struct> rows;
  read_json_lines(path, record, [&](const object& fields) {
    require_fields(fields, required_keys);
    rows.push_back(read_struct<Struct>(fields, record));
  });
  return rows;
}

Record read_record_without_events(const fs::path& directory) {
  Record record;
  read_json_file(directory / "run.json", [&](const object& fields) {
    require_fields(fields, {"settings", "request_count", "end_ms"});
    record.run = read_struct<RunInfo>(fields, record);
    require_fields(fields.at("settings").as_object(),
                   {"pods", "ranks_per_pod", "decode_workers", "gateways", "trackers"});
    if (record.run.settings.pods_per_host == 0) {
      throw std::invalid_argument("field pods_per_host must be at least 1, got 0");
    }
  });
  record.requests = read_requests(directory / "requests.jsonl", record);
  record.faults = read_rows<FaultRecord>(directory / "faults.jsonl", record,
                                         {"action", "target", "start_ms", "applied_ms"});
  if (const fs::path path = directory / "samples.jsonl"; fs::exists(path)) {
    record.samples = read_rows<NodeSample>(path, record, {"time_ms", "node"});
  }
  if (const fs::path path = directory / "final_state.json"; fs::exists(path)) {
    read_json_file(path, [&](const object& fields) {
      require_fields(fields, {"time_ms", "nodes", "pods"});
      record.final_state = read_struct<FinalState>(fields, record);
    });
  }
  return record;
}

void sort_events(std::vector<EventRecord>& events) {
  if (std::ranges::is_sorted(events, {}, &EventRecord::time_ms)) return;
  std::ranges::stable_sort(events, {}, &EventRecord::time_ms);
}

/// Appends one node's events with their own clock's times, and notes the clock of each.
/// Without `filter`, the result is a complete record, so an invalid line is an error.
void read_event_file(const fs::path& path, const EventFilter& filter, Record& record,
                     ClockAssignment& clocks, std::map<std::string, std::size_t>& clock_indices) {
  constexpr const char* kMissingStart = "the first event must be node_start";
  const std::size_t first_index = record.events.size();
  std::optional<std::size_t> clock_index;
  const auto add_event = [&](const object& fields) {
    require_fields(fields, {"time_ms", "node", "event"});
    const auto event = read_struct<EventRecord>(fields, record);
    if (event.event == "node_start") {
      require_fields(fields, {"clock_id", "wall_time_ms"});
      const auto start = read_struct<NodeStart>(fields, record);
      const auto [entry, is_new] = clock_indices.emplace(start.clock_id, clock_indices.size());
      if (is_new) {
        clocks.estimated_offsets_ms.push_back(start.wall_time_ms - record.run.zero_unix_ms -
                                              event.time_ms);
      }
      // A node whose file was truncated during a write repeats its `node_start` after those lines.
      if (!clock_index && first_index < record.events.size() &&
          (record.events[first_index].node != event.node ||
           record.events[first_index].time_ms < event.time_ms)) {
        throw std::invalid_argument(kMissingStart);
      }
      clock_index = entry->second;
    } else if (filter && !filter(event)) {
      return;
    }
    record.events.push_back(event);
    if (clock_index) clocks.clock_indices.resize(record.events.size(), *clock_index);
  };
  read_json_lines(path, record, add_event, /*skips_invalid_json=*/filter != nullptr);
  if (clocks.clock_indices.size() < record.events.size()) {
    throw std::runtime_error(fmt::format("{}: line 1: {}", path.string(), kMissingStart));
  }
}

/// Files that begin with the same two events are copies of one file, such as a rotated file and its
/// compressed form. This removes the events that an earlier copy has. `file_offsets` are the
/// indices at which each file begins, and at which the last ends.
void remove_copied_events(const std::vector<std::size_t>& file_offsets, Record& record,
                          ClockAssignment& clocks) {
  const auto get_file_events = [&](std::size_t file_index) {
    return std::span(record.events)
        .first(file_offsets[file_index + 1])
        .subspan(file_offsets[file_index]);
  };
  // The last file goes first, so that the offsets of the earlier ones stay valid.
  for (std::size_t file_index = file_offsets.size() - 1; file_index-- > 0;) {
    const std::span<EventRecord> events = get_file_events(file_index);
    std::ptrdiff_t copied_count = 0;
    for (std::size_t earlier_index = 0; earlier_index < file_index; ++earlier_index) {
      const auto difference = std::ranges::mismatch(events, get_file_events(earlier_index)).in1;
      copied_count = std::max(copied_count, difference - events.begin());
    }
    // Each rotation repeats node_start.
    if (copied_count < 2) continue;
    const auto erase_copies = [&](auto& values) {
      const auto first = values.begin() + static_cast<std::ptrdiff_t>(file_offsets[file_index]);
      values.erase(first, first + copied_count);
    };
    erase_copies(record.events);
    erase_copies(clocks.clock_indices);
  }
}

/// `clock_indices` and `clocks` may already have a reference clock.
ClockAssignment append_event_files(const std::vector<fs::path>& event_files,
                                   const EventFilter& filter, Record& record,
                                   ClockAssignment clocks = {},
                                   std::map<std::string, std::size_t> clock_indices = {}) {
  std::vector<std::size_t> file_offsets{0};
  for (const fs::path& path : event_files) {
    read_event_file(path, filter, record, clocks, clock_indices);
    file_offsets.push_back(record.events.size());
  }
  remove_copied_events(file_offsets, record, clocks);
  return clocks;
}

/// Within the clock uncertainty it keeps the events whose absence would be a violation, and drops
/// the others, such as verdicts on the pods that the shutdown ended.
bool is_from_shutdown(const EventRecord& event, const RunInfo& run) {
  const bool is_required = !event.request_id.empty() || event.event == "node_start";
  return event.time_ms - (is_required ? event.uncertainty_ms : 0) > run.end_ms;
}

/// Removes the requests that other clients began before the run. The record has neither the faults
/// that they met, nor their events from files that a rotation has deleted.
void remove_earlier_requests(Record& record) {
  std::unordered_set<std::string_view> earlier_ids;
  for (const EventRecord& event : record.events) {
    if (event.time_ms < event.uncertainty_ms) earlier_ids.insert(event.request_id);
  }
  earlier_ids.erase("");
  for (const RequestRecord& request : record.requests) earlier_ids.erase(request.request_id);
  std::erase_if(record.events,
                [&](const EventRecord& event) { return earlier_ids.contains(event.request_id); });
}

/// Throws if `record.events` lack an event of this run that `recorded_file` has.
void require_recorded_events(const fs::path& recorded_file, Record& record) {
  if (!fs::exists(recorded_file)) return;
  const auto recorded_events =
      read_rows<EventRecord>(recorded_file, record, {"time_ms", "node", "event"});
  std::unordered_set<std::string_view> request_ids;
  for (const RequestRecord& request : record.requests) request_ids.insert(request.request_id);
  const bool is_from_this_run = std::ranges::any_of(recorded_events, [&](const EventRecord& event) {
    return request_ids.contains(event.request_id);
  });
  if (!is_from_this_run) return;
  std::map<std::tuple<std::string_view, std::string_view, std::string_view>, int> missing_counts;
  for (const auto& event : recorded_events)
    ++missing_counts[{event.node, event.event, event.request_id}];
  for (const auto& event : record.events)
    --missing_counts[{event.node, event.event, event.request_id}];
  for (const auto& [key, missing_count] : missing_counts) {
    if (missing_count <= 0) continue;
    throw std::runtime_error(
        fmt::format("the event files lack a {:?} event of {:?} that {} has; pass every file of "
                    "this run, or empty that one",
                    std::get<1>(key), std::get<0>(key), recorded_file.string()));
  }
}

template <typename T>
void append_field(std::string_view key, const T& value, std::string& line) {
  if constexpr (kIsOptional<T>) {
    append_field(key, *value, line);
  } else if constexpr (std::is_same_v<T, std::string_view>) {
    fmt::format_to(std::back_inserter(line), "\"{}\":{},", key, boost::json::serialize(value));
  } else if constexpr (std::is_floating_point_v<T>) {
    // Boost.JSON would print 2.5 as 2.5E0.
    fmt::format_to(std::back_inserter(line), "\"{}\":{:.3f},", key, value);
  } else {
    fmt::format_to(std::back_inserter(line), "\"{}\":{},", key, value);
  }
}

void write_events(const std::vector<EventRecord>& events, const fs::path& path) {
  std::ofstream file(path, std::ios::binary);
  std::string line;
  for (const EventRecord& event : events) {
    line.assign(1, '{');
    visit_members(event, [&]<typename T>(std::string_view key, const T& member) {
      if (member != T{} || key == "time_ms") append_field(key, member, line);
    });
    line.back() = '}';
    file << line << '\n';
  }
  if (!file.flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace

bool is_forced_restart(std::string_view action) {
  return action == "restart" || action == "move" || action == "replace";
}

void EventRecord::add_time_offset(double offset_ms) {
  time_ms += offset_ms;
  if (last_progress_ms) *last_progress_ms += offset_ms;
  if (deadline_ms) *deadline_ms += offset_ms;
}

std::string_view Record::intern_string(std::string_view text) {
  const auto entry = strings_->find(text);
  return entry != strings_->end() ? *entry : *strings_->emplace(text).first;
}

std::vector<RequestRecord> read_requests(const fs::path& path, Record& record) {
  return read_rows<RequestRecord>(
      path, record,
      {"request_id", "sent_ms", "deadline_ms", "status", "outcome", "end_ms", "correct"});
}

Record read_record(const fs::path& directory) {
  Record record = read_record_without_events(directory);
  record.events =
      read_rows<EventRecord>(directory / "events.jsonl", record, {"time_ms", "node", "event"});
  sort_events(record.events);
  map_names_to_targets(record);
  return record;
}

std::uint64_t count_planned_requests(const fs::path& directory) {
  const Record record = read_record_without_events(directory);
  return record.requests.size() + record.run.unsent_count;
}

Record read_event_files(const std::vector<fs::path>& event_files, const EventFilter& filter) {
  Record record;
  const ClockAssignment clocks = append_event_files(event_files, filter, record);
  for (std::size_t index = 0; index < record.events.size(); ++index) {
    record.events[index].add_time_offset(clocks.estimated_offsets_ms[clocks.clock_indices[index]]);
  }
  if (clocks.estimated_offsets_ms.size() > 1) {
    record.warnings.push_back(
        fmt::format("the events come from {} machines, and their order relies on their wall clocks",
                    clocks.estimated_offsets_ms.size()));
  }
  sort_events(record.events);
  return record;
}

Record merge_event_files(const fs::path& directory, const std::vector<fs::path>& event_files,
                         const fs::path& output_file) {
  Record record = read_record_without_events(directory);
  const ClockAssignment clocks =
      append_event_files(event_files, /*filter=*/nullptr, record,
                         {.estimated_offsets_ms = {-record.run.zero_monotonic_ms}},
                         {{record.run.clock_id, kReferenceClockIndex}});
  require_recorded_events(directory / "events.jsonl", record);
  align_clocks(clocks, record);
  std::erase_if(record.events,
                [&](const EventRecord& event) { return is_from_shutdown(event, record.run); });
  remove_earlier_requests(record);
  if (record.events.empty()) {
    throw std::runtime_error(fmt::format(
        "the event files have no event from before the end of the run in {}", directory.string()));
  }
  sort_events(record.events);
  write_events(record.events, output_file);
  map_names_to_targets(record);
  return record;
}

}  // namespace kvhandoff::check
