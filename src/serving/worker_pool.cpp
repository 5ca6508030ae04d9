#include "serving/worker_pool.h"

#include <algorithm>
#include <stdexcept>

#include "library/net/random.h"

namespace kvhandoff::serving {
namespace {

using std::chrono::milliseconds;

constexpr Duration kPollInterval = milliseconds(50);
/// A worker with open streams sends something in every decode step.
constexpr Duration kBusySilenceTimeout = milliseconds(500);
constexpr Duration kConnectTimeout = milliseconds(1500);
/// Comparing a sample keeps the cost of a request independent of the fleet's size.
constexpr std::size_t kMaxCandidateCount = 32;
/// Each rank has this many preferred workers, in an order that all gateways share, so that most
/// handoffs find their two connections open. See journal/turn-cost.md.
constexpr std::size_t kPreferredWorkerCount = 8;
/// Added for each step down that order. It is small next to the cost of exposure to one host.
constexpr Duration kPreferenceStepCost = std::chrono::microseconds(300);

}  // namespace

WorkerClient::WorkerClient(WorkerPool& pool, ConsumerInfo info, const Address& address)
    : PersistentClient(pool.runtime_,
                       {address, pool.options_.secret, kPollInterval, pool.options_.on_event}),
      pool_(pool),
      info_(std::move(info)) {}

void WorkerClient::add_stream(std::uint64_t stream_id) {
  if (stream_ids_.empty()) reset_silence();
  stream_ids_.insert(stream_id);
}

void WorkerClient::add_exposure(const std::string& host, Duration prefill_time,
                                std::size_t state_bytes) {
  total_exposure_ += prefill_time;
  reserved_bytes_ += state_bytes;
  exposures_[host] += prefill_time;
}

void WorkerClient::remove_exposure(const std::string& host, Duration prefill_time,
                                   std::size_t state_bytes) {
  total_exposure_ -= prefill_time;
  reserved_bytes_ -= state_bytes;
  if ((exposures_[host] -= prefill_time) == Duration::zero()) exposures_.erase(host);
}

Duration WorkerClient::get_exposure(const std::string& host) const {
  Duration sum{};
  for (const auto& [exposed_host, exposure] : exposures_) {
    if (exposed_host.empty() || exposed_host == host) sum += exposure;
  }
  return sum;
}

Duration WorkerClient::get_placement_cost(const std::string& host, std::size_t state_bytes) const {
  constexpr int kSharedFateWeight = 8;
  constexpr Duration kStreamCost = std::chrono::microseconds(100);
  constexpr Duration kFullPoolCost = std::chrono::hours(1);
  Duration cost = total_exposure_ + std::ssize(stream_ids_) * kStreamCost;
  if (reserved_bytes_ + state_bytes > get_available_pool_bytes()) cost += kFullPoolCost;
  return cost + kSharedFateWeight * get_exposure(host);
}

void WorkerClient::handle_message(const proto::WorkerMessage& message) {
  if (message.has_status()) {
    status_ = message.status();
  } else {
    pool_.callbacks_.on_message(message);
  }
}

void WorkerClient::handle_disconnect(const std::string& description) {
  const bool has_drained = status_ && status_->is_draining() && stream_ids_.empty();
  status_.reset();
  if (!has_drained) pool_.callbacks_.on_lost(*this, description);
}

WorkerPool::WorkerPool(Runtime& runtime, const FleetOptions& options, Callbacks callbacks)
    : runtime_(runtime),
      options_(options),
      callbacks_(std::move(callbacks)),
      random_(net::generate_random<std::uint64_t>(runtime)),
      poll_timer_(runtime, kPollInterval, [this] { poll_workers(); }) {
  poll_timer_.start();
}

void WorkerPool::update_listing(const ConsumerInfo& info, bool is_listed) {
  const auto worker = std::ranges::find(workers_, info, &WorkerClient::get_info);
  if (worker != workers_.end()) {
    (*worker)->is_listed_ = is_listed;
    return;
  }
  if (!is_listed) return;
  try {
    workers_.insert(
        std::ranges::upper_bound(workers_, info, {}, &WorkerClient::get_info),
        std::make_unique<WorkerClient>(*this, info, Address::parse(info.service_address)));
  } catch (const std::invalid_argument& error) {
    net::report_rejection(options_.on_event, runtime_.get_time(),
                          {net::CloseCause::kRejected, error.what()});
  }
}

void WorkerPool::poll_workers() {
  for (const auto& worker : workers_) {
    // The next dispatch reveals a connection that broke silently. A draining worker gets none, so
    // only a new connection finds the process that replaced it after a power loss.
    const Duration idle_timeout =
        worker->get_available_pool_bytes() > 0 ? Duration::max() : kConnectTimeout;
    worker->poll(worker->stream_ids_.empty() ? idle_timeout : kBusySilenceTimeout);
  }
  std::erase_if(workers_,
                [](const auto& worker) { return !worker->is_listed_ && !worker->is_connected(); });
}

WorkerClient* WorkerPool::select_worker(const proto::Dispatch::Assignment& assignment,
                                        std::size_t state_bytes,
                                        const std::set<ConsumerInfo>& excluded) {
  WorkerClient* best = nullptr;
  Duration best_cost = Duration::max();
  std::size_t candidate_count = 0;
  const auto visit_workers = [&](std::size_t first_index, std::size_t worker_count,
                                 bool is_preferred) {
    for (std::size_t offset = 0; offset < worker_count && candidate_count < kMaxCandidateCount;
         ++offset) {
      WorkerClient& worker = *workers_[(first_index + offset) % workers_.size()];
      if (worker.get_available_pool_bytes() < state_bytes || excluded.contains(worker.info_)) {
        continue;
      }
      ++candidate_count;
      const Duration cost =
          worker.get_placement_cost(assignment.host(), state_bytes) +
          static_cast<int>(is_preferred ? offset : kPreferredWorkerCount) * kPreferenceStepCost;
      if (cost < best_cost) {
        best = &worker;
        best_cost = cost;
      }
    }
  };
  if (!assignment.ranks().empty()) {
    visit_workers(std::hash<std::string>{}(assignment.ranks(0).data_address()),
                  std::min(kPreferredWorkerCount, workers_.size()), true);
  }
  visit_workers(random_(), workers_.size(), false);
  return best;
}

std::size_t WorkerPool::get_available_count() const {
  return std::ranges::count_if(
      workers_, [](const auto& worker) { return worker->get_available_pool_bytes() > 0; });
}

std::size_t WorkerPool::get_max_pool_bytes() const {
  std::size_t pool_bytes = 0;
  for (const auto& worker : workers_) {
    pool_bytes = std::max(pool_bytes, worker->get_available_pool_bytes());
  }
  return pool_bytes;
}

}  // namespace kvhandoff::serving
