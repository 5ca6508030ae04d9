#include "simulation/cluster/scale_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <map>

#include "simulation/cluster/client.h"
#include "simulation/cluster/faults.h"
#include "simulation/cluster/mock_watcher.h"
#include "simulation/world/connection.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;
using Milliseconds = std::chrono::duration<double, std::milli>;

/// journal/liveness-topology.md has the measurement behind the costs.
constexpr NetworkOptions kNetwork{
    .min_delay = 50us,
    .max_delay = 250us,
    .cpu_costs = {.read_time = 6us, .write_time = 10us, .time_per_byte = 2ns}};
constexpr std::array kRoles{
    std::pair(RoleKind::kTracker, "tracker"), std::pair(RoleKind::kRank, "rank"),
    std::pair(RoleKind::kWorker, "decode"), std::pair(RoleKind::kGateway, "gateway")};
/// Each stands for 50 real tokens, so a request has the prefill time of 2,400.
constexpr std::size_t kPromptTokens = 48;

constexpr std::size_t kWorkersPerScale = 200;
/// Above this scale, `kWorkersPerScale` decode workers are real and the rest are mocks.
constexpr double kMaxScaleWithoutMocks = 4;
/// Each real decode worker gets 5 turns/s.
constexpr Duration kRequestIntervalPerWorker = 200ms;

Topology create_topology(double scale) {
  const auto scale_count = [scale](double count) -> std::size_t {
    return std::ceil(scale * count);
  };
  return {.pod_count = scale_count(64),
          .ranks_per_pod = 8,
          .pods_per_host = 4,
          .worker_count =
              scale > kMaxScaleWithoutMocks ? kWorkersPerScale : scale_count(kWorkersPerScale),
          .gateway_count = scale_count(4),
          .model = {.kv_bytes_per_token = 8, .block_bytes = 128, .prefill_us_per_token = 50 * 110},
          // Machines do not share a clock, so their periodic timers are out of phase.
          .max_clock_offset = 1s};
}

/// Sums over the members of one role.
struct Usage {
  WriteCounts writes;
  Duration cpu_time{};
  std::size_t connection_count = 0;
};

Usage sum_usage(const Members& members) {
  Usage usage;
  for (const Member* member : members) {
    const Node& node = member->process->get_node();
    usage.writes.sent_count += node.control_writes.sent_count;
    usage.writes.received_count += node.control_writes.received_count;
    usage.writes.sent_bytes += node.control_writes.sent_bytes;
    usage.cpu_time += member->process->get_executor().get_cpu_time();
    usage.connection_count += std::ranges::count_if(
        node.connections, [&](const auto& entry) { return entry.second->is_open_at(node); });
  }
  return usage;
}

class ScaleRun {
 public:
  ScaleRun(double scale, std::ostream& output)
      : output_(output),
        worker_count_(static_cast<std::size_t>(std::ceil(scale * kWorkersPerScale))),
        fleet_(world_, create_topology(scale),
               {.on_event = [this](const Member&, const Event& event) { handle_event(event); }}) {}

  bool run_phases() {
    if (!start_fleet()) return false;
    world_.run_for(1s);
    report_usage("idle", 3s);
    is_sending_ = true;
    send_requests();
    // Longer than the idle timeout of a connection, so that their number has settled.
    world_.run_for(5s);
    report_usage("loaded", 1s);
    report_verdict_time({.kind = FaultKind::kKill, .target = "pod/0"}, "dead");
    report_verdict_time({.kind = FaultKind::kPause, .target = "pod/4"}, "quarantined");
    report_verdict_time({.kind = FaultKind::kKill, .target = "host/2"}, "dead");
    is_sending_ = false;
    world_.run_for(3s);
    const std::size_t completed_count =
        std::ranges::count(clients_, Client::State::kCompleted, &Client::get_state);
    output_ << fmt::format("{} of {} requests completed, {} false verdicts, {} other violations\n",
                           completed_count, clients_.size(), false_verdict_count_,
                           violation_count_);
    for (Client& client : clients_) client.disconnect();
    return completed_count == clients_.size() && false_verdict_count_ + violation_count_ == 0;
  }

 private:
  bool start_fleet() {
    const Topology& topology = fleet_.get_topology();
    for (Member* member : fleet_.find_members("")) fleet_.restart_member(*member);
    for (std::size_t index = topology.worker_count; index < worker_count_; ++index) {
      mock_watchers_.emplace_back(world_.start_process(fmt::format("mock/{}", index)),
                                  fleet_.get_tracker_addresses(),
                                  std::bind_front(&ScaleRun::handle_event, this));
    }
    watcher_count_ = worker_count_ + topology.gateway_count;
    const TimePoint start_time = world_.get_time();
    const bool is_ready = world_.run_until(
        [&] { return healthy_view_count_ >= watcher_count_ * topology.pod_count; }, 30s);
    output_ << fmt::format(
        "{} pods, {} decode workers and {} mocks, {} gateways: {} after {:.2f} s\n",
        topology.pod_count, topology.worker_count, mock_watchers_.size(), topology.gateway_count,
        is_ready ? "every view is complete" : "still starting",
        Seconds(world_.get_time() - start_time).count());
    const Usage usage = sum_usage({fleet_.get_members(RoleKind::kTracker).front()});
    output_ << fmt::format(
        "until then a tracker made {} writes of {:.1f} MB in {:.2f} s of I/O CPU\n",
        usage.writes.sent_count, static_cast<double>(usage.writes.sent_bytes) / 1e6,
        Seconds(usage.cpu_time).count());
    return is_ready;
  }

  void handle_event(const Event& event) {
    const bool is_faulty = faulty_pods_.contains(event.domain.pod);
    if (event.name == "verdict" && !is_faulty) ++false_verdict_count_;
    if (event.name != "view") return;
    if (event.verdict == "healthy") ++healthy_view_count_;
    if (is_faulty && event.verdict == faulty_pods_.at(event.domain.pod))
      verdict_times_.push_back(world_.get_time());
  }

  void send_requests() {
    if (!is_sending_) return;
    const std::size_t index = clients_.size();
    clients_.emplace_back(
        fleet_, *gateways_[index % gateways_.size()],
        ClientRequest{.request_id = std::to_string(index),
                      .prompt = std::vector<model::Token>(kPromptTokens, index % 1000),
                      .max_tokens = 1},
        [this](const std::string& /*message*/) { ++violation_count_; });
    const Duration mean_interval = kRequestIntervalPerWorker / fleet_.get_topology().worker_count;
    world_.schedule_task(world_.get_random().draw_duration({}, 2 * mean_interval),
                         [this] { send_requests(); });
  }

  void report_usage(std::string_view phase, Duration duration) {
    std::vector<Usage> start_usages;
    start_usages.reserve(std::size(kRoles));
    for (const auto& [kind, name] : kRoles)
      start_usages.push_back(sum_usage(fleet_.get_members(kind)));
    world_.run_for(duration);
    output_ << fmt::format("{:<8} {:>11} {:>10} {:>10} {:>10} {:>8}\n", phase, "connections",
                           "received/s", "sent/s", "sent kB/s", "I/O CPU");
    for (std::size_t index = 0; index < kRoles.size(); ++index) {
      const Members members = fleet_.get_members(kRoles.at(index).first);
      const Usage start = start_usages[index];
      const Usage end = sum_usage(members);
      const auto get_mean = [&](auto sum) {
        return static_cast<double>(sum) / static_cast<double>(members.size());
      };
      const auto get_rate = [&](auto sum) { return get_mean(sum) / Seconds(duration).count(); };
      output_ << fmt::format("{:<8} {:>11.0f} {:>10.0f} {:>10.0f} {:>10.1f} {:>7.1f}%\n",
                             kRoles.at(index).second, get_mean(end.connection_count),
                             get_rate(end.writes.received_count - start.writes.received_count),
                             get_rate(end.writes.sent_count - start.writes.sent_count),
                             get_rate(end.writes.sent_bytes - start.writes.sent_bytes) / 1000,
                             100 * get_rate(Seconds(end.cpu_time - start.cpu_time).count()));
    }
  }

  void report_verdict_time(const Fault& fault, std::string_view expected_verdict) {
    const std::size_t old_pod_count = faulty_pods_.size();
    for (const Member* rank : fleet_.find_members(fault.target))
      faulty_pods_.emplace(rank->domain.pod, expected_verdict);
    const std::size_t expected_count = (faulty_pods_.size() - old_pod_count) * watcher_count_;
    verdict_times_.clear();
    const TimePoint start_time = world_.get_time();
    faults_.start_fault(fault);
    world_.run_for(1s);
    output_ << fmt::format("{} {}: {} of {} views are {}", to_string(fault.kind), fault.target,
                           verdict_times_.size(), expected_count, expected_verdict);
    if (verdict_times_.size() == expected_count) {
      output_ << fmt::format(", the first after {:.1f} ms and the last after {:.1f} ms",
                             Milliseconds(verdict_times_.front() - start_time).count(),
                             Milliseconds(verdict_times_.back() - start_time).count());
    } else {
      ++violation_count_;
    }
    output_ << '\n';
  }

  std::ostream& output_;
  /// Real ones and mocks.
  const std::size_t worker_count_;
  World world_{1, kNetwork};
  Fleet fleet_;
  FaultInjector faults_{world_, fleet_};
  const Members gateways_ = fleet_.get_members(RoleKind::kGateway);
  std::deque<MockWatcher> mock_watchers_;
  std::deque<Client> clients_;
  bool is_sending_ = false;
  std::size_t watcher_count_ = 0;
  std::size_t healthy_view_count_ = 0;
  /// With the first verdict that each should get.
  std::map<std::string, std::string_view> faulty_pods_;
  std::vector<TimePoint> verdict_times_;
  std::size_t false_verdict_count_ = 0;
  std::size_t violation_count_ = 0;
};

}  // namespace

bool write_scale_report(double scale, std::ostream& output) {
  return ScaleRun(scale, output).run_phases();
}

}  // namespace kvhandoff::simulation
