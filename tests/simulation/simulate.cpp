// Runs many seeds of the cluster simulation, or replays one with a trace.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <mutex>
#include <thread>

#include "simulation/cluster/scale_report.h"
#include "simulation/cluster/simulation.h"

namespace kvhandoff::simulation {
namespace {

const std::map<std::string, ScenarioGenerator> kGenerators{
    {"general", generate_scenario},          {"failover", generate_failover_scenario},
    {"history", generate_history_scenario},  {"groups", generate_grouped_scenario},
    {"threads", generate_threaded_scenario}, {"batches", generate_batching_scenario},
    {"overload", generate_overload_scenario}};

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = 1;
  bool prints_trace = false;
  std::string scenario_kind = "general";
};

/// Formatted in advance, because a signal handler may only write it.
thread_local std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options) : options_(options) {}

  /// Returns whether every seed passed.
  bool run_seeds() {
    const auto start_time = std::chrono::steady_clock::now();
    {
      std::vector<std::jthread> jobs;
      jobs.reserve(options_.job_count);
      for (unsigned job = 0; job < options_.job_count; ++job)
        jobs.emplace_back([this] { run_job(); });
    }
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    for (const auto& [name, count] : event_counts_) fmt::print("{:>12} {}\n", count, name);
    print_failover_summary();
    fmt::print("{} of {} seeds failed; {} steps in {:.1f} s\n", failure_count_, options_.seed_count,
               step_count_, elapsed.count());
    return failure_count_ == 0;
  }

 private:
  void run_job() {
    for (std::uint64_t index = next_index_++; index < options_.seed_count; index = next_index_++) {
      const std::uint64_t seed = options_.first_seed + index;
      crash_message = fmt::format("seed {}: crashed\n", seed);
      record_result(seed, run_seed(seed, options_.prints_trace ? &std::cout : nullptr,
                                   kGenerators.at(options_.scenario_kind)));
    }
  }

  void print_failover_summary() const {
    fmt::print("{} accepted requests met a decode fault; {} failed, {} avoidably\n",
               failover_.affected_count, failover_.failed_count, avoidable_count_);
  }

  void record_result(std::uint64_t seed, const SeedResult& result) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, count] : result.event_counts) event_counts_[name] += count;
    step_count_ += result.step_count;
    failover_.affected_count += result.failover.affected_count;
    failover_.failed_count += result.failover.failed_count;
    avoidable_count_ += result.failover.avoidable_failures.size();
    if (result.violation.empty()) return;
    ++failure_count_;
    std::cout << fmt::format("seed {}: {}\n", seed, result.violation);
  }

  const Options options_;
  std::atomic<std::uint64_t> next_index_ = 0;
  std::mutex mutex_;
  EventCounts event_counts_;
  FailoverResult failover_;
  std::size_t avoidable_count_ = 0;
  std::uint64_t step_count_ = 0;
  std::uint64_t failure_count_ = 0;
};

}  // namespace
}  // namespace kvhandoff::simulation

int main(int argc, char** argv) {
  namespace simulation = kvhandoff::simulation;
  simulation::Options options;
  CLI::App app("Checks the promises on a simulated cluster. Exits with 1 if a seed breaks one.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  app.add_option("--seeds", options.seed_count, "How many seeds to run")
      ->check(CLI::PositiveNumber);
  app.add_option("--scenario", options.scenario_kind,
                 "general: any fault of any node; failover: tight deadlines and decode faults; "
                 "history: conversations, and faults during the loads of their histories; "
                 "overload: busy decode workers, whose throughput must return after a disturbance; "
                 "batches: general and history, with updates that gateways relay; "
                 "groups: general and history, with several groups of trackers")
      ->check(CLI::IsMember(simulation::kGenerators));
  auto* jobs = app.add_option("--jobs", options.job_count, "Threads")->check(CLI::Range(1, 1024));
  app.add_flag("--trace", options.prints_trace, "Print the scenario and every event")
      ->excludes(jobs);
  double scale = 0;
  app.add_option("--scale", scale,
                 "Instead, measure this multiple of 64 pods and 200 decode workers")
      ->check(CLI::Range(0.25, 16.0));
  CLI11_PARSE(app, argc, argv);

  std::cout << std::unitbuf;
  if (scale > 0) return simulation::write_scale_report(scale, std::cout) ? 0 : 1;
  for (const int signal_number : {SIGABRT, SIGSEGV})
    std::signal(signal_number, simulation::report_crash);
  return simulation::SeedRunner(options).run_seeds() ? 0 : 1;
}
