#include "tools/bench/local_run.h"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <system_error>
#include <thread>

#include "os/limits.h"
#include "tools/bench/files.h"
#include "tools/bench/json_format.h"
#include "tools/bench/load_generator.h"
#include "tools/bench/node_sampling.h"
#include "tools/bench/output_directory.h"
#include "tools/bench/progress.h"
#include "tools/bench/record_writer.h"
#include "tools/cluster/credentials.h"
#include "tools/cluster/launcher.h"

namespace kvhandoff::bench {
namespace {

using std::chrono::milliseconds;

constexpr double kDrainTimeoutMs = 10'000;
constexpr double kMinSampleIntervalMs = 1000;
/// Sampling hundreds of processes takes a while. It may use this share of one CPU.
constexpr double kMaxSamplingCpuShare = 0.05;

/// Returns false if a stop was requested first.
bool sleep_until(TimePoint time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

void warn_about_descriptor_limit(const Scenario& scenario) {
  const std::size_t gateway_stream_count =
      estimate_peak_stream_count(scenario.trace) / scenario.settings.gateways;
  const std::size_t file_limit = os::raise_descriptor_limit();
  if (gateway_stream_count + scenario.settings.decode_workers < file_limit) return;
  print_progress(fmt::format(
      "warning: the traffic opens about {} streams on each gateway, but a process may have only {} "
      "descriptors; raise gateways or ulimit -n",
      gateway_stream_count, file_limit));
}

/// The part of a run in which the cluster exists.
class LocalRun {
 public:
  LocalRun(const Scenario& scenario, const std::filesystem::path& directory)
      : scenario_(scenario),
        directory_(directory),
        launcher_({.settings = scenario.settings,
                   .run_directory = directory / kClusterDirectoryName,
                   .enable_fault_injection = true}) {}

  /// Writes every file of the record but requests.jsonl and events.jsonl, and returns the nodes'
  /// event files.
  std::vector<std::filesystem::path> run_scenario(LoadGenerator& load) {
    while (!launcher_.wait_until_ready(milliseconds(50))) sleep_interruptibly({});
    times_.ready_ms = launch_clock_.get_now_ms();
    print_progress(fmt::format("{} processes were ready in {:.1f} s; sending {} requests",
                               launcher_.get_nodes().size(), times_.ready_ms / 1000,
                               scenario_.trace.size()));
    times_.clock = load.start(launcher_.get_gateway_addresses());
    const double start_steal_seconds = read_steal_seconds();
    apply_load(load);
    times_.steal_seconds = read_steal_seconds() - start_steal_seconds;
    const boost::json::object final_state = wait_for_drain();
    add_samples();
    times_.end_ms = times_.clock.get_now_ms();
    launcher_.stop();

    write_run_info(directory_, scenario_, times_, load.get_responses());
    write_faults(directory_, faults_, scenario_.settings);
    write_final_state(final_state);
    append_optional_lines(directory_ / "samples.jsonl", sample_lines_);
    std::vector<std::filesystem::path> event_files;
    for (const cluster::NodeInfo& node : launcher_.get_nodes()) {
      if (!node.event_file.empty()) event_files.push_back(node.event_file);
    }
    return event_files;
  }

 private:
  /// Without this file the run is still worth keeping, and `check` reports its absence.
  void write_final_state(const boost::json::object& final_state) const {
    try {
      write_json_file(directory_ / "final_state.json", final_state);
    } catch (const std::system_error& error) {
      print_progress(fmt::format("warning: {}", error.what()));
    }
  }

  void apply_load(LoadGenerator& load) {
    const std::jthread sampler([this](const std::stop_token& stop) { sample_periodically(stop); });
    const std::jthread injector([&](const std::stop_token& stop) { inject_faults(load, stop); });
    wait_for_load(load, times_.clock, scenario_.traffic_end_ms);
    // Sparse traffic can end before a fault that falls within its planned duration.
    while (times_.clock.get_now_ms() < scenario_.traffic_end_ms) {
      sleep_interruptibly(milliseconds(20));
    }
  }

  void inject_faults(LoadGenerator& load, const std::stop_token& stop) {
    for (const auto& [at_ms, fault] : scenario_.faults) {
      if (!sleep_until(times_.clock.get_time_point(at_ms), stop)) {
        print_progress(fmt::format("warning: the traffic ended before the last {} faults were due",
                                   scenario_.faults.size() - faults_.size()));
        return;
      }
      AppliedFault& applied = faults_.emplace_back(AppliedFault{fault, times_.clock.get_now_ms()});
      try {
        launcher_.apply_fault(fault);
      } catch (const std::exception& error) {
        applied.error = error.what();
      }
      applied.applied_ms = times_.clock.get_now_ms();
      if (cluster::is_restart(fault.action))
        load.update_gateway_ports(launcher_.get_gateway_addresses());
      print_progress(applied.start_ms,
                     fmt::format("fault: {}{}", fault.to_string(),
                                 applied.error.empty() ? "" : " failed: " + applied.error));
    }
  }

  void sample_periodically(const std::stop_token& stop) {
    for (double time_ms = 0; sleep_until(times_.clock.get_time_point(time_ms), stop);) {
      const double start_ms = times_.clock.get_now_ms();
      add_samples();
      const double cost_ms = times_.clock.get_now_ms() - start_ms;
      time_ms = start_ms + std::max(kMinSampleIntervalMs, cost_ms / kMaxSamplingCpuShare);
    }
  }

  void add_samples() {
    for (const auto& sample : sample_nodes(launcher_.get_nodes(), times_.clock)) {
      sample_lines_ += format_json(sample) + '\n';
    }
  }

  boost::json::object wait_for_drain() {
    const double timeout_ms = times_.clock.get_now_ms() + kDrainTimeoutMs;
    while (true) {
      FinalState state =
          fetch_final_state(launcher_.get_nodes(), scenario_.settings.block_bytes, times_.clock);
      if (state.is_drained || times_.clock.get_now_ms() > timeout_ms) return state.document;
      sleep_interruptibly(milliseconds(200));
    }
  }

  const Scenario& scenario_;
  std::filesystem::path directory_;
  RunClock launch_clock_{std::chrono::steady_clock::now()};
  cluster::Launcher launcher_;
  /// Written at the end, so that a disk that is full during the traffic loses none.
  std::string sample_lines_;
  RunTimes times_;
  std::vector<AppliedFault> faults_;
};

}  // namespace

std::vector<std::filesystem::path> run_local_scenario(const Scenario& scenario,
                                                      const std::filesystem::path& directory) {
  warn_about_descriptor_limit(scenario);
  const cluster::Settings& settings = scenario.settings;
  const LoadPlan plan{
      .trace = scenario.trace,
      .chat_prompts = ChatPrompts(scenario.trace, settings.get_model_options()),
      .cutoff_ms = scenario.cutoff_ms,
      .sends_session_ids = scenario.sends_session_ids,
      .gateway_count = settings.gateways,
      .gateway_outages = list_gateway_outages(scenario.faults, settings),
      .api_key = cluster::select_client_key(cluster::read_gateway_api_keys(settings)),
      .output_directory = directory};
  LoadGenerator load(plan);
  reserve_record_space(directory, scenario);
  reserve_sample_space(directory, scenario, cluster::list_nodes(settings).size());
  std::vector<std::filesystem::path> event_files;
  {
    const os::ScopedSignalMask interrupt_guard = defer_interrupts();
    print_progress(fmt::format("Starting {} pods of {} ranks and {} decode workers", settings.pods,
                               settings.ranks_per_pod, settings.decode_workers));
    event_files = LocalRun(scenario, directory).run_scenario(load);
  }
  print_progress("Checking every output against the reference model");
  write_requests(plan, settings.get_model_options(), load.get_responses());
  // With this file the record is readable, even if its events cannot be merged.
  os::replace_file(directory / "events.jsonl", "");
  return event_files;
}

}  // namespace kvhandoff::bench
