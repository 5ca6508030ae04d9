#include "simulation/cluster/simulation.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kStartupTimeout = 2s;
/// Covers the longest readmission back-off.
constexpr Duration kRecoveryTimeout = 20s;

std::string format_event(const Event& event) {
  std::string text(event.name);
  const auto append = [&text](std::string_view field) {
    if (!field.empty()) text.append(" ").append(field);
  };
  const auto append_number = [&append](std::string_view name, const auto& number) {
    if (number) append(fmt::format("{}={}", name, *number));
  };
  append(event.request_id);
  append_number("attempt", event.attempt);
  append(event.domain.pod);
  append_number("rank", event.rank);
  append_number("incarnation", event.incarnation);
  append(event.verdict);
  append(event.reason);
  append(event.peer);
  append_number("bytes", event.byte_count);
  append_number("tokens", event.token_count);
  if (event.deadline) append(fmt::format("timeout_ms={}", (*event.deadline - event.time) / 1ms));
  append(event.detail);
  return text;
}

bool has_open_requests(const serving::Role& role) {
  return std::ranges::any_of(role.get_gauges(), [](const serving::Gauge& gauge) {
    return gauge.name == "open_requests" && gauge.value > 0;
  });
}

}  // namespace

Simulation::Simulation(std::uint64_t seed, const Topology& topology, const NetworkOptions& network,
                       FaultExtent fault_extent, std::ostream* trace)
    : world_(seed, network),
      trace_(trace),
      fleet_(world_, topology,
             {.on_event = std::bind_front(&Simulation::handle_event, this),
              .on_start =
                  [this](const Member& member) {
                    for (const auto& check : checks_) check->observe_start(member);
                  },
              .on_stop = std::bind_front(&Simulation::handle_stop, this)}) {
  const CheckContext context{world_,       fleet_,
                             faults_,      clients_,
                             fault_extent, std::bind_front(&Simulation::report_violation, this)};
  for (const auto create_check :
       {create_lifecycle_check, create_deadline_check, create_failover_check, create_history_check,
        create_internal_error_check, create_stall_check, create_verdict_check}) {
    checks_.push_back(create_check(context));
  }
  for (Member* member : fleet_.find_members("")) fleet_.restart_member(*member);
  schedule_timeout_checks();
}

Simulation::~Simulation() {
  for (Member* member : fleet_.find_members("")) fleet_.kill_member(*member);
}

void Simulation::set_event_listener(std::function<void(const Member&, const Event&)> on_event) {
  on_event_ = std::move(on_event);
}

void Simulation::handle_event(const Member& member, const Event& event) {
  if (trace_ != nullptr) write_trace(member.name, format_event(event));
  ++event_counts_[std::string(event.name)];
  if (const std::string_view label = event.verdict.empty() ? event.reason : event.verdict;
      !label.empty()) {
    ++event_counts_[fmt::format("{} {}", event.name, label)];
  }
  if (event.name == "admit") workers_by_request_[event.request_id] = member.name;
  if (event.name == "history_load") start_load_fault(member, event);
  for (const auto& check : checks_) check->observe_event(member, event);
  if (on_event_) on_event_(member, event);
}

void Simulation::handle_stop(const Member& member) {
  if (violation_.empty()) write_trace(member.name, "process ends");
  for (Client& client : clients_) {
    if (&client.get_gateway() == &member) client.disconnect();
  }
  for (const auto& check : checks_) check->observe_stop(member);
}

void Simulation::report_violation(std::string message) {
  if (!violation_.empty()) return;
  write_trace("VIOLATION", message);
  violation_ = std::move(message);
}

void Simulation::write_trace(std::string_view node, std::string_view text) {
  if (trace_ == nullptr) return;
  const std::chrono::duration<double, std::milli> time = world_.get_time() - trace_zero_;
  *trace_ << fmt::format("{:10.3f} {:<14} {}\n", time.count(), node, text);
}

void Simulation::schedule_timeout_checks() {
  world_.schedule_task(kPollInterval, [this] {
    for (const auto& check : checks_) check->check_timeouts();
    schedule_timeout_checks();
  });
}

Client& Simulation::start_request(const ClientRequest& request, std::size_t gateway_index) {
  return clients_.emplace_back(fleet_, *fleet_.get_members(RoleKind::kGateway).at(gateway_index),
                               request, std::bind_front(&Simulation::report_violation, this));
}

void Simulation::start_fault(const Fault& fault) {
  write_trace("FAULT", fmt::format("{} for {} ms", describe_fault(fault), fault.duration / 1ms));
  ++event_counts_[fmt::format("fault {}", to_string(fault.kind))];
  faults_.start_fault(fault);
}

void Simulation::start_load_fault(const Member& loader, const Event& event) {
  const auto planned = load_faults_.extract(load_count_++);
  if (!planned) return;
  Fault fault = planned.mapped().fault;
  const Members members = fleet_.find_members("");
  const auto source = std::ranges::find_if(members, [&](const Member* member) {
    return member->domain == event.domain || member->advertised_name == event.domain.pod;
  });
  const Member& target =
      planned.mapped().targets_source && source != members.end() ? **source : loader;
  fault.target = fleet_.get_pod_members(target).back()->name;
  if (fault.kind == FaultKind::kKillAndPauseSiblings && target.kind != RoleKind::kRank) {
    fault.kind = FaultKind::kKill;
  }
  last_fault_end_ =
      std::max(last_fault_end_, world_.get_time() + planned.mapped().delay + fault.duration);
  world_.schedule_task(planned.mapped().delay, [this, fault] { start_fault(fault); });
}

bool Simulation::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const auto& reuse_violations = world_.get_network().get_reuse_violations();
  const bool has_stopped = world_.run_until(
      [&] { return !violation_.empty() || !reuse_violations.empty() || is_done(); }, timeout);
  if (!reuse_violations.empty()) report_violation("reuse: " + reuse_violations.front());
  return has_stopped && violation_.empty();
}

void Simulation::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void Simulation::require_within(Duration timeout,
                                const std::function<std::string()>& find_problem) {
  const TimePoint end_time = world_.get_time() + timeout;
  while (violation_.empty()) {
    const std::string problem = find_problem();
    if (problem.empty()) return;
    if (world_.get_time() >= end_time) report_violation("recovery: " + problem);
    run_for(kPollInterval);
  }
}

void Simulation::wait_until_healthy(Duration timeout) {
  require_within(timeout, [this] {
    return fleet_.is_healthy() ? "" : "a gateway lacks a healthy pod or an instance";
  });
}

const Client& Simulation::start_probe() {
  return start_request({.request_id = fmt::format("r{}", clients_.size()),
                        .prompt = std::vector<model::Token>(4, clients_.size())},
                       clients_.size() % fleet_.get_topology().gateway_count);
}

void Simulation::check_service_is_normal() {
  // A connection from before a power loss, or a consumer's suspicion, may cause further fallbacks.
  const std::size_t required_count = 4 + fleet_.get_topology().gateway_count;
  const bool has_pods = !fleet_.get_serving_pods().empty();
  std::size_t normal_count = 0;
  require_within(kRecoveryTimeout, [&]() -> std::string {
    const Client& client = start_probe();
    run_until([&] { return client.has_ended(); }, kRecoveryTimeout);
    if (client.get_state() != Client::State::kCompleted) {
      report_violation("recovery: the idle fleet does not complete " + client.get_request_id());
    }
    normal_count = client.has_used_transfer() == has_pods ? normal_count + 1 : 0;
    return normal_count == required_count ? "" : "requests to the idle fleet keep falling back";
  });
}

void Simulation::check_pods_serve() {
  std::set<std::string> unproven_pods = fleet_.get_serving_pods();
  const Client* client = nullptr;
  require_within(kRecoveryTimeout, [&]() -> std::string {
    if (client != nullptr && client->has_used_transfer()) unproven_pods.erase(client->get_pod());
    if (unproven_pods.empty()) return "";
    if (client == nullptr || client->has_ended()) client = &start_probe();
    return *unproven_pods.begin() + " serves no transfer";
  });
}

void Simulation::require_ends(Duration timeout) {
  require_within(timeout, [this] {
    const auto client = std::ranges::find_if_not(clients_, &Client::has_ended);
    return client == clients_.end() ? "" : "request " + client->get_request_id() + " never ends";
  });
}

void Simulation::check_outcomes() {
  if (!violation_.empty()) return;
  failover_result_ = {};
  for (const auto& check : checks_) check->check_outcomes(failover_result_);
  for (const std::string& description : failover_result_.avoidable_failures) {
    report_violation("failover: " + description);
  }
}

void Simulation::check_recovery() {
  const TimePoint start_time = world_.get_time();
  TimePoint last_retransmission_time = start_time;
  for (const Member* member : fleet_.find_members("")) {
    if (!member->is_alive()) continue;
    for (const auto& [peer, arrival_time] : member->process->get_node().retransmission_times) {
      last_retransmission_time = std::max(last_retransmission_time, arrival_time);
    }
  }
  wait_until_healthy(kRecoveryTimeout);
  // Only a reset proves that a one-sided consumer has exited, and no timeout may free its blocks.
  // The simulated pools are smaller than one window, so those blocks can be all that a rank has.
  if (world_.get_network().get_options().is_one_sided) fleet_.restore_abandoned_nodes();
  check_pods_serve();
  require_ends(kRecoveryTimeout);
  check_outcomes();
  const Members members = fleet_.find_members("");
  require_within(kRecoveryTimeout, [&]() -> std::string {
    for (const Member* member : members) {
      if (member->is_removed && member->is_alive()) return member->name + " never ends its drain";
      const BlockPool* pool = member->pool.get();
      if (pool != nullptr && pool->get_free_block_count() != pool->get_block_count()) {
        return member->name + " leaks blocks";
      }
      if (member->role && has_open_requests(*member->role)) return member->name + " leaks requests";
    }
    for (const auto& check : checks_) {
      if (std::string problem = check->find_unfinished_work(); !problem.empty()) return problem;
    }
    return "";
  });
  // Packet loss delays a connection until its last retransmission has arrived. Until then, a
  // gateway that has all its instances can still lose one.
  if (world_.get_time() < last_retransmission_time) {
    run_for(last_retransmission_time - world_.get_time());
    wait_until_healthy(start_time + kRecoveryTimeout - world_.get_time());
  }
  // A gateway refuses until it learns that a full worker has a free stream, and that report can be
  // lost once.
  const auto& network_options = world_.get_network().get_options();
  run_for(network_options.retransmission_delay + network_options.max_delay);
  check_service_is_normal();
}

void Simulation::schedule_cpu_shortage(const CpuShortage& shortage) {
  const auto schedule_slowdown = [this](Duration offset, double slowdown) {
    world_.schedule_task(offset, [=, this] {
      write_trace("CPU", fmt::format("decode workers are {} times as slow", slowdown));
      for (const Member* worker : fleet_.get_members(RoleKind::kWorker)) {
        worker->process->get_node().host_conditions.cpu_slowdown =
            slowdown * fleet_.get_topology().worker_cpu_slowdown;
      }
    });
  };
  schedule_slowdown(shortage.start_offset, shortage.slowdown);
  schedule_slowdown(shortage.start_offset + shortage.duration, 1);
}

void Simulation::schedule_throughput_check(const ThroughputWindows& windows) {
  const auto totals = std::make_shared<std::vector<std::uint64_t>>();
  for (const Duration offset : {windows.before_offset, windows.before_offset + windows.duration,
                                windows.after_offset, windows.after_offset + windows.duration}) {
    world_.schedule_task(offset, [this, totals] {
      std::uint64_t& total = totals->emplace_back();
      for (const Client& client : clients_) total += client.get_next_token_index();
      if (totals->size() < 4) return;
      const std::uint64_t before_count = totals->at(1) - totals->at(0);
      const std::uint64_t after_count = totals->at(3) - totals->at(2);
      write_trace("THROUGHPUT",
                  fmt::format("{} tokens before, and {} after", before_count, after_count));
      if (10 * after_count >= 9 * before_count && before_count > 0) return;
      report_violation(fmt::format("throughput: {} tokens after the disturbance, and {} before it",
                                   after_count, before_count));
    });
  }
}

void Simulation::run_scenario(const Scenario& scenario) {
  trace_zero_ = world_.get_time();
  if (scenario.cpu_shortage) schedule_cpu_shortage(*scenario.cpu_shortage);
  if (scenario.throughput_windows) schedule_throughput_check(*scenario.throughput_windows);
  for (const PlannedRequest& planned : scenario.requests) {
    world_.schedule_task(planned.start_offset, [this, &planned] {
      Client& client = start_request(planned.request, planned.gateway_index);
      if (!planned.cancel_delay) return;
      world_.schedule_task(*planned.cancel_delay, [&client] { client.disconnect(); });
    });
  }
  for (const PlannedFault& planned : scenario.faults) {
    world_.schedule_task(planned.start_offset, [this, &planned] {
      Fault fault = planned.fault;
      const auto worker = workers_by_request_.find(planned.request_id);
      if (worker != workers_by_request_.end()) fault.target = worker->second;
      start_fault(fault);
    });
  }
  load_faults_ = scenario.load_faults;
  run_for(scenario.duration);
  load_faults_.clear();
  if (world_.get_time() < last_fault_end_) run_for(last_fault_end_ - world_.get_time());
  check_recovery();
}

SeedResult run_seed(std::uint64_t seed, std::ostream* trace, ScenarioGenerator generate) {
  const Scenario scenario = generate(seed);
  if (trace != nullptr) *trace << describe_scenario(scenario);
  Simulation simulation(seed, scenario.topology, scenario.network, scenario.fault_extent, trace);
  simulation.wait_until_healthy(kStartupTimeout);
  simulation.run_scenario(scenario);
  return {simulation.get_violation(), simulation.get_event_counts(),
          simulation.get_world().get_step_count(), simulation.get_failover_result()};
}

}  // namespace kvhandoff::simulation
