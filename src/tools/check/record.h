// The run record in memory. docs/run-record.md and docs/events.md define the fields.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_set>
#include <vector>

namespace kvhandoff::check {

/// The settings that decide what the promises mean for a run.
struct RunSettings {
  std::uint32_t pods = 0;
  std::uint32_t ranks_per_pod = 0;
  std::uint32_t pods_per_host = 1;
  std::uint32_t decode_workers = 0;
  std::uint32_t gateways = 0;
  std::uint32_t trackers = 0;
  std::uint64_t kv_bytes_per_token = 0;
  std::uint64_t block_bytes = 0;
  double prefill_us_per_token = 0;
  std::uint64_t prefix_cache_tokens = 0;
  std::string sharding = "single";
  std::string transport = "tcp";
  std::string liveness = "domain";
  std::string failure_domain = "pod";
  double decode_step_us = 0;
  std::uint32_t max_failed_attempts = 3;

  /// A record of vLLM instances has none of the fake model's settings.
  [[nodiscard]] bool is_fake_model() const { return kv_bytes_per_token > 0; }
};

/// run.json
struct RunInfo {
  RunSettings settings;
  /// The load generator's monotonic clock, and its reading at the trace's zero.
  std::string clock_id;
  double zero_monotonic_ms = 0;
  double zero_unix_ms = 0;
  std::uint64_t request_count = 0;
  std::uint64_t unsent_count = 0;
  double warmup_ms = 0;
  double traffic_end_ms = 0;
  double end_ms = 0;
  double ready_ms = 0;
  std::uint32_t cpu_count = 0;
  std::optional<double> steal_seconds;
};

/// A line of requests.jsonl. An absent or null string is empty, here and below.
struct RequestRecord {
  std::uint64_t line = 0;
  std::string request_id;
  std::uint32_t gateway = 0;
  std::uint64_t input_length = 0;
  std::uint64_t output_length = 0;
  double sent_ms = 0;
  double send_lag_ms = 0;
  double deadline_ms = 0;
  std::uint32_t status = 0;
  std::string outcome;
  std::string path;
  std::string pod;
  std::optional<double> first_token_ms;
  double end_ms = 0;
  std::uint64_t token_count = 0;
  std::uint64_t sequence_error_count = 0;
  bool correct = false;
  bool wrong_output = false;
  std::optional<double> max_token_gap_ms;
  std::optional<double> p99_token_gap_ms;
  std::optional<double> retry_after_s;
  std::string error;
  std::optional<std::uint64_t> new_length;
  /// Both are 0 outside a conversation.
  std::uint64_t conversation = 0;
  std::uint32_t turn = 0;
};

/// A line of events.jsonl. Its strings are literals or come from `Record::intern_string`.
struct EventRecord {
  double time_ms = 0;
  std::string_view node;
  std::string_view event;
  std::string_view request_id;
  /// Counted from 1; 0 if it does not apply.
  std::uint32_t attempt = 0;
  std::string_view host;
  std::string_view pod;
  std::optional<std::uint32_t> rank;
  std::optional<std::uint64_t> incarnation;
  std::string_view verdict;
  std::string_view reason;
  std::string_view detail;
  std::string_view peer;
  std::optional<std::uint64_t> bytes;
  std::optional<std::uint64_t> tokens;
  std::optional<double> last_progress_ms;
  std::optional<double> longest_stall_ms;
  std::optional<double> deadline_ms;
  /// The true time on the load generator's clock is within this much of `time_ms`. It is 0 for
  /// nodes on the load generator's machine.
  double uncertainty_ms = 0;

  /// Moves every time of the event to another clock.
  void add_time_offset(double offset_ms);
  bool operator==(const EventRecord&) const = default;
};

/// A line of faults.jsonl.
struct FaultRecord {
  std::string action;
  std::string target;
  std::string peer;
  std::optional<std::uint64_t> bytes_per_second;
  std::optional<double> duration_ms;
  double start_ms = 0;
  double applied_ms = 0;
  /// Empty if the fault lasted to the end.
  std::optional<double> end_ms;
  std::vector<std::string> pods;
  std::string error;
};

/// Whether `action` kills its target and starts it again: `restart`, `move` or `replace`.
[[nodiscard]] bool is_forced_restart(std::string_view action);

/// A line of samples.jsonl, or an entry of `nodes` in final_state.json.
struct NodeSample {
  double time_ms = 0;
  std::string node;
  std::uint64_t pid = 0;
  double cpu_seconds = 0;
  std::uint64_t rss_bytes = 0;
  std::uint64_t descriptor_count = 0;
  std::optional<std::uint64_t> pool_used_bytes;
  std::optional<std::uint64_t> open_request_count;
  std::uint64_t lost_event_count = 0;
};

struct PodState {
  std::string pod;
  std::string verdict;
};

/// final_state.json
struct FinalState {
  double time_ms = 0;
  std::vector<NodeSample> nodes;
  std::vector<PodState> pods;
};

/// Copies share their interned strings, so they belong to one thread.
class Record {
 public:
  RunInfo run;
  std::vector<RequestRecord> requests;
  /// Sorted by `time_ms`. The events of one process keep their order.
  std::vector<EventRecord> events;
  std::vector<FaultRecord> faults;
  std::vector<NodeSample> samples;
  std::optional<FinalState> final_state;
  /// One message for each line that was left out because its writer did not finish it.
  std::vector<std::string> warnings;

  /// Returns a view of `text` that is valid as long as this record or a copy of it.
  std::string_view intern_string(std::string_view text);

 private:
  struct StringHash : std::hash<std::string_view> {
    using is_transparent = void;
  };
  using StringSet = std::unordered_set<std::string, StringHash, std::equal_to<>>;

  std::shared_ptr<StringSet> strings_ = std::make_shared<StringSet>();
};

/// Reads a requests.jsonl, and throws as `read_record` does.
[[nodiscard]] std::vector<RequestRecord> read_requests(const std::filesystem::path& path,
                                                       Record& record);

/// Reads a run's directory, in which only samples.jsonl and final_state.json are optional. Throws
/// std::runtime_error that names the file, the line and the field. In the result, a replacement has
/// the name of its target: see `map_names_to_targets`.
[[nodiscard]] Record read_record(const std::filesystem::path& directory);

/// The requests of a run's directory, sent or not. Throws as `read_record` does.
[[nodiscard]] std::uint64_t count_planned_requests(const std::filesystem::path& directory);

using EventFilter = std::function<bool(const EventRecord&)>;

/// Reads the events that pass `filter` from the nodes' event files, without the rest of a record.
/// The result has only `events`, in Unix time by each machine's wall clock, and `warnings`. Copies
/// of one file count once, and a line that is not JSON only causes a warning. Otherwise it throws
/// as `read_record` does.
[[nodiscard]] Record read_event_files(const std::vector<std::filesystem::path>& event_files,
                                      const EventFilter& filter);

/// Merges the nodes' event files into `output_file`, on the load generator's clock and up to
/// `end_ms`, without requests from before the run. The files of one node must be in the order in
/// which it wrote them; copies of one file count once. The other files of the record must be in
/// `directory` already. Returns the whole record, and throws as `read_record` does. It also throws
/// if `event_files` have no event before `end_ms`, or lack one that the record has, so
/// `output_file` can replace events.jsonl.
Record merge_event_files(const std::filesystem::path& directory,
                         const std::vector<std::filesystem::path>& event_files,
                         const std::filesystem::path& output_file);

}  // namespace kvhandoff::check
