#include "tools/bench/load_generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <stdexcept>
#include <thread>

#include "os/child_processes.h"
#include "os/limits.h"
#include "os/shared_array.h"
#include "os/signals.h"
#include "tools/bench/load_worker.h"
#include "tools/bench/statistics.h"
#include "tools/bench/token_gaps.h"

namespace kvhandoff::bench {
namespace {

/// 50,000 token events each second. journal/load-generator.md has the cost of one event.
constexpr std::size_t kStreamsPerWorker = 2500;
/// About 100 MB of request bodies each second.
constexpr double kPromptTokensPerWorkerSecond = 20e6;
constexpr std::size_t kMaxWorkerCount = 64;
constexpr std::size_t kReservedDescriptorCount = 32;
/// Workers get unequal shares of the open streams, and streams may run past their deadline.
constexpr std::size_t kDescriptorSlackFactor = 2;
constexpr auto kStartPollInterval = std::chrono::milliseconds(20);
constexpr double kStartDelayMs = kPrepareAheadMs + 50;

struct SharedControl {
  /// Written before `is_started`.
  RunClock clock;
  std::atomic<bool> is_started;
  LoadCounters counters;
};

/// `get_duration_ms` returns how long a request stays open.
template <typename GetDuration>
std::size_t count_peak_streams(const Trace& trace, const GetDuration& get_duration_ms) {
  std::vector<std::pair<double, double>> intervals;
  intervals.reserve(trace.size());
  for (const TraceRequest& request : trace) {
    intervals.emplace_back(request.timestamp_ms, request.timestamp_ms + get_duration_ms(request));
  }
  return compute_peak_overlap(intervals);
}

std::size_t compute_worker_count(const Trace& trace) {
  const std::size_t stream_count = estimate_peak_stream_count(trace);
  const std::size_t file_limit = os::raise_descriptor_limit();
  const std::size_t usable_count = file_limit - std::min(file_limit, kReservedDescriptorCount);
  if (usable_count * kMaxWorkerCount <= stream_count) {
    throw std::runtime_error(fmt::format(
        "the traffic opens about {} streams at once, which {} load generator processes cannot hold "
        "with a descriptor limit of {}; raise it with ulimit -n",
        stream_count, kMaxWorkerCount, file_limit));
  }
  // A stalled cluster keeps every request open until its deadline.
  const std::size_t stalled_count =
      count_peak_streams(trace, [](const TraceRequest& request) { return request.timeout_ms; });
  double token_count = 0;
  for (const TraceRequest& request : trace) token_count += request.input_length;
  const double duration_s = 1 + trace.back().timestamp_ms / 1000;
  const std::size_t count =
      1 +
      std::max({stream_count / kStreamsPerWorker,
                static_cast<std::size_t>(token_count / duration_s / kPromptTokensPerWorkerSecond),
                stalled_count * kDescriptorSlackFactor / usable_count});
  return std::min(count, kMaxWorkerCount);
}

GatewayEndpoint resolve_gateway(const Address& address) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto results = boost::asio::ip::tcp::resolver(context).resolve(
      address.host, std::to_string(address.port), error);
  if (error) {
    throw std::runtime_error(
        fmt::format("cannot resolve gateway {}: {}", address.to_string(), error.message()));
  }
  // "localhost" resolves to ::1 first, and gateways listen on IPv4 by default.
  const auto ipv4 = std::find_if(results.begin(), results.end(), [](const auto& result) {
    return result.endpoint().address().is_v4();
  });
  GatewayEndpoint gateway{.endpoint = *(ipv4 == results.end() ? results.begin() : ipv4)};
  assign_printable_text(gateway.authority, address.to_string());
  return gateway;
}

}  // namespace

struct LoadGenerator::State {
  explicit State(const LoadPlan& load_plan)
      : plan(load_plan), gateways(plan.gateway_count), responses(plan.trace.size()) {}

  void run_worker_process(std::size_t worker_index, std::size_t worker_count) {
    // Ctrl-C reaches the whole process group, and the parent ends the workers.
    os::block_signals(os::get_stop_signals());
    while (!control.is_started) std::this_thread::sleep_for(kStartPollInterval);
    run_load_worker({plan, worker_index, worker_count, control.clock, gateways.get_elements(),
                     responses.get_elements(), control.counters});
  }

  const LoadPlan& plan;
  os::SharedArray<SharedControl> control_memory{1};
  SharedControl& control = control_memory.get_elements().front();
  os::SharedArray<GatewayEndpoint> gateways;
  os::SharedArray<Response> responses;
  os::ChildProcesses workers{"load generator"};
};

LoadGenerator::LoadGenerator(const LoadPlan& plan) : state_(std::make_unique<State>(plan)) {
  const std::size_t worker_count = compute_worker_count(plan.trace);
  std::size_t token_count = 0;
  for (const TraceRequest& request : plan.trace) token_count += request.output_length;
  reserve_token_gap_space(plan.output_directory, estimate_last_response_end_ms(plan.trace),
                          worker_count, token_count);
  for (std::size_t worker_index = 0; worker_index < worker_count; ++worker_index) {
    state_->workers.start_process([&] { state_->run_worker_process(worker_index, worker_count); });
  }
}

LoadGenerator::~LoadGenerator() = default;

RunClock LoadGenerator::start(std::span<const Address> gateways) {
  std::transform(gateways.begin(), gateways.end(), state_->gateways.get_elements().begin(),
                 resolve_gateway);
  state_->control.clock = {
      RunClock{std::chrono::steady_clock::now()}.get_time_point(kStartDelayMs)};
  state_->control.is_started = true;
  return state_->control.clock;
}

void LoadGenerator::update_gateway_ports(std::span<const Address> gateways) {
  for (std::size_t index = 0; index < gateways.size(); ++index) {
    std::atomic_ref(state_->gateways.get_elements()[index].moved_port) = gateways[index].port;
  }
}

bool LoadGenerator::poll_completion() {
  return state_->workers.poll_completion();
}

LoadProgress LoadGenerator::get_progress() const {
  const LoadCounters& counters = state_->control.counters;
  return {counters.sent_count,     counters.open_count,    counters.completed_count,
          counters.fallback_count, counters.refused_count, counters.error_count};
}

std::span<const Response> LoadGenerator::get_responses() const {
  return state_->responses.get_elements();
}

double estimate_last_response_end_ms(const Trace& trace) {
  double end_ms = 0;
  for (const TraceRequest& request : trace) {
    // `timeout_ms` can be far longer than any response.
    const double duration_ms =
        std::min({get_generation_time_ms(request.output_length), request.timeout_ms,
                  request.cancel_after_ms.value_or(request.timeout_ms)});
    end_ms = std::max(end_ms, request.timestamp_ms + duration_ms);
  }
  return end_ms + kDefaultFirstTokenTimeoutMs;
}

std::size_t estimate_peak_stream_count(const Trace& trace) {
  return count_peak_streams(trace, [](const TraceRequest& request) {
    return get_generation_time_ms(request.output_length);
  });
}

}  // namespace kvhandoff::bench
