#include "kvhandoff/policy/worker_selector.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <stdexcept>
#include <unordered_map>
#include <vector>

#include "library/assertion.h"

namespace kvhandoff::policy {
namespace {

/// Each affinity key has this many preferred workers. Three times as many are sampled at random.
constexpr std::size_t kPreferredWorkerCount = 8;
/// Prefill that would queue together with a request costs this many times other assigned prefill.
constexpr int kSharedHostWeight = 8;
/// The cost of a running stream. A step down the order of preference costs three streams.
constexpr Duration kStreamCost = std::chrono::microseconds(100);

struct Worker {
  std::string name;
  std::size_t capacity_bytes = 0;
  TimePoint reported_queue_end;
  double slowdown = 1;

  std::size_t stream_count = 0;
  /// Sums over the assignments that have no first token yet.
  std::size_t assigned_bytes = 0;
  Duration assigned_time{};
  Duration local_time{};
  std::unordered_map<std::string, Duration> times_by_host;

  [[nodiscard]] Duration get_local_wait(TimePoint now) const {
    return std::max(reported_queue_end - now,
                    std::chrono::duration_cast<Duration>(local_time * slowdown));
  }

  /// `sign` is 1 to add `demand` to the sums, and -1 to remove it.
  void add_demand(const WorkerDemand& demand, int sign) {
    const Duration time = sign * demand.prefill_time;
    assigned_bytes += static_cast<std::size_t>(sign) * demand.state_bytes;
    assigned_time += time;
    if (demand.host.empty()) {
      local_time += time;
    } else if ((times_by_host[demand.host] += time) == Duration::zero()) {
      times_by_host.erase(demand.host);
    }
    KVHANDOFF_ASSERT(Duration::zero() <= local_time && local_time <= assigned_time);
  }

  /// Lower is better. A worker whose memory is taken comes last.
  [[nodiscard]] std::pair<bool, Duration> get_cost(TimePoint now,
                                                   const WorkerDemand& demand) const {
    Duration fallback_time = get_local_wait(now);
    if (demand.host.empty()) {
      fallback_time += std::chrono::duration_cast<Duration>(demand.prefill_time * slowdown);
    } else if (const auto entry = times_by_host.find(demand.host); entry != times_by_host.end()) {
      fallback_time += entry->second;
    }
    return {assigned_bytes + demand.state_bytes > capacity_bytes,
            kSharedHostWeight * fallback_time + assigned_time +
                static_cast<Duration::rep>(stream_count) * kStreamCost};
  }
};

struct Assignment {
  /// Shared, because an assignment can outlast `remove_worker`.
  std::shared_ptr<Worker> worker;
  /// Empty after the first token.
  std::optional<WorkerDemand> demand;
};

}  // namespace

class WorkerSelector::Impl {
 public:
  explicit Impl(std::uint64_t seed) : random(seed) {}

  auto find_position(const std::string& name) {
    return std::ranges::lower_bound(workers, name, {}, &Worker::name);
  }

  std::shared_ptr<Worker> find_worker(const std::string& name) {
    const auto position = find_position(name);
    return position != workers.end() && (*position)->name == name ? *position : nullptr;
  }

  Assignment& get_assignment(AssignmentId assignment_id) {
    const auto entry = assignments.find(assignment_id);
    if (entry == assignments.end()) {
      throw std::invalid_argument(fmt::format("assignment_id {} is not open", assignment_id));
    }
    return entry->second;
  }

  std::minstd_rand random;
  /// Sorted by name, so that all routers agree on the order of preference.
  std::vector<std::shared_ptr<Worker>> workers;
  std::unordered_map<AssignmentId, Assignment> assignments;
  AssignmentId last_assignment_id = 0;
};

WorkerSelector::WorkerSelector(std::uint64_t seed) : impl_(std::make_unique<Impl>(seed)) {}

WorkerSelector::~WorkerSelector() = default;

void WorkerSelector::update_worker(const std::string& worker, std::size_t capacity_bytes) {
  if (!impl_->find_worker(worker)) {
    impl_->workers.insert(impl_->find_position(worker),
                          std::make_shared<Worker>(Worker{.name = worker}));
  }
  impl_->find_worker(worker)->capacity_bytes = capacity_bytes;
}

void WorkerSelector::update_load(TimePoint now, const std::string& worker, Duration prefill_queue,
                                 double slowdown) {
  if (const auto entry = impl_->find_worker(worker)) {
    entry->reported_queue_end = now + prefill_queue;
    entry->slowdown = std::max(slowdown, 1.0);
  }
}

void WorkerSelector::remove_worker(const std::string& worker) {
  if (impl_->find_worker(worker)) impl_->workers.erase(impl_->find_position(worker));
}

std::optional<WorkerChoice> WorkerSelector::select_worker(
    TimePoint now, const WorkerDemand& demand, std::span<const std::string> excluded_workers) {
  const auto& workers = impl_->workers;
  const Worker* best = nullptr;
  std::pair<bool, Duration> best_cost;
  std::size_t candidate_count = 0;
  const auto visit_workers = [&](std::size_t first_index, std::size_t count, bool is_preferred) {
    for (std::size_t offset = 0; offset < count && candidate_count < 4 * kPreferredWorkerCount;
         ++offset) {
      const Duration order_cost =
          3 * static_cast<int>(is_preferred ? offset : kPreferredWorkerCount) * kStreamCost;
      if (best != nullptr && best_cost <= std::pair(false, order_cost)) return;
      const Worker& worker = *workers[(first_index + offset) % workers.size()];
      if (worker.capacity_bytes < std::max<std::size_t>(demand.state_bytes, 1) ||
          std::ranges::count(excluded_workers, worker.name) > 0) {
        continue;
      }
      ++candidate_count;
      std::pair<bool, Duration> cost = worker.get_cost(now, demand);
      cost.second += order_cost;
      if (best == nullptr || cost < best_cost) {
        best = &worker;
        best_cost = cost;
      }
    }
  };
  if (demand.affinity_key) {
    visit_workers(*demand.affinity_key, std::min(kPreferredWorkerCount, workers.size()), true);
  }
  visit_workers(impl_->random(), workers.size(), false);
  if (best == nullptr) return std::nullopt;
  return WorkerChoice{best->name,
                      {best->get_local_wait(now),
                       std::chrono::duration_cast<Duration>(demand.prefill_time * best->slowdown)}};
}

WorkerSelector::AssignmentId WorkerSelector::add_assignment(const std::string& worker,
                                                            const WorkerDemand& demand) {
  const std::shared_ptr<Worker> entry = impl_->find_worker(worker);
  if (!entry) throw std::invalid_argument(fmt::format("worker {} is unknown", worker));
  ++entry->stream_count;
  entry->add_demand(demand, 1);
  impl_->assignments.emplace(++impl_->last_assignment_id, Assignment{entry, demand});
  return impl_->last_assignment_id;
}

void WorkerSelector::record_fallback(AssignmentId assignment_id) {
  auto& [worker, demand] = impl_->get_assignment(assignment_id);
  if (!demand) return;
  worker->add_demand(*demand, -1);
  demand->host.clear();
  worker->add_demand(*demand, 1);
}

void WorkerSelector::record_first_token(AssignmentId assignment_id) {
  auto& [worker, demand] = impl_->get_assignment(assignment_id);
  if (demand) worker->add_demand(*demand, -1);
  demand.reset();
}

void WorkerSelector::release_assignment(AssignmentId assignment_id) {
  record_first_token(assignment_id);
  --impl_->assignments.extract(assignment_id).mapped().worker->stream_count;
}

std::size_t WorkerSelector::get_usable_count() const {
  return std::ranges::count_if(impl_->workers,
                               [](const auto& worker) { return worker->capacity_bytes > 0; });
}

std::size_t WorkerSelector::get_max_capacity_bytes() const {
  std::size_t capacity_bytes = 0;
  for (const auto& worker : impl_->workers) {
    capacity_bytes = std::max(capacity_bytes, worker->capacity_bytes);
  }
  return capacity_bytes;
}

}  // namespace kvhandoff::policy
