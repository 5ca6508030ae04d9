#include "serving/contention_limit.h"

#include <algorithm>

namespace kvhandoff::serving {
namespace {

using Seconds = std::chrono::duration<double>;

/// On saturated CPUs, compute gets about 40% of the time, and the I/O threads take the rest.
constexpr double kContentionCost = 2.5;
/// A connection between a worker and a rank is pinged while a load waits on it. About this many
/// such connections take a whole CPU from compute.
constexpr double kWaitingConnectionsPerCpu = 300;
/// A deep queue reaches pool pages that were never touched, and their faults cost CPU time.
constexpr std::size_t kFirstTouchNanosecondsPerByte = 2;

std::size_t get_device_count(const DeviceClaim& claim) {
  return std::max<std::size_t>(claim.rank_count, 1);
}

}  // namespace

// Here and below, the other gateways are assumed to carry the same load as this one.
DeviceClaim ContentionLimit::create_claim(TimePoint now, std::size_t rank_count,
                                          Duration prefill_time, std::size_t state_bytes,
                                          TimePoint first_token_deadline) const {
  DeviceClaim claim{rank_count,
                    prefill_time + Duration(state_bytes * kFirstTouchNanosecondsPerByte),
                    first_token_deadline};
  if (!machine_) return claim;
  const bool is_local = rank_count == 0;
  const Seconds queued_time = (is_local ? worker_usage_ : rank_usage_).cpu_time;
  const std::size_t device_count =
      std::max<std::size_t>(is_local ? machine_->worker_count : machine_->rank_count, 1);
  Seconds nominal_time = queued_time * machine_->gateway_count / device_count +
                         Seconds(claim.cpu_time) / get_device_count(claim);
  // A handoff can fail at its last byte, and local prefill then starts over.
  if (!is_local) nominal_time += prefill_time;
  claim.max_slowdown = (first_token_deadline - now) / nominal_time;
  return claim;
}

bool ContentionLimit::can_add_claim(TimePoint now, const DeviceClaim& claim) const {
  if (!machine_ || max_slowdowns_.empty()) return true;
  const std::size_t busy_rank_count =
      rank_usage_.device_count * machine_->gateway_count + claim.rank_count;
  const std::size_t busy_worker_count =
      worker_usage_.device_count * machine_->gateway_count + (claim.rank_count == 0 ? 1 : 0);
  const std::size_t busy_count = std::min(busy_rank_count, machine_->rank_count) +
                                 std::min(busy_worker_count, machine_->worker_count);
  if (busy_count <= machine_->cpu_count) return true;

  const auto cpu_count = static_cast<double>(machine_->cpu_count);
  const std::size_t connection_count =
      std::min(busy_rank_count, machine_->rank_count * machine_->worker_count);
  const double compute_share =
      1 - static_cast<double>(connection_count) / (kWaitingConnectionsPerCpu * cpu_count);
  if (compute_share <= 0) return false;

  const Seconds total_time =
      (rank_usage_.cpu_time + worker_usage_.cpu_time) * machine_->gateway_count + claim.cpu_time;
  const Seconds drain_time = kContentionCost * total_time / (compute_share * cpu_count);
  const double slowdown =
      (1 + kContentionCost * (static_cast<double>(busy_count) / cpu_count - 1)) / compute_share;
  return drain_time <= std::min(claim.first_token_deadline, *deadlines_.begin()) - now ||
         slowdown <= std::min(claim.max_slowdown, *max_slowdowns_.begin());
}

void ContentionLimit::add_claim(const DeviceClaim& claim) {
  Usage& usage = claim.rank_count == 0 ? worker_usage_ : rank_usage_;
  usage.device_count += get_device_count(claim);
  usage.cpu_time += claim.cpu_time;
  max_slowdowns_.insert(claim.max_slowdown);
  deadlines_.insert(claim.first_token_deadline);
}

void ContentionLimit::remove_claim(const DeviceClaim& claim) {
  Usage& usage = claim.rank_count == 0 ? worker_usage_ : rank_usage_;
  usage.device_count -= get_device_count(claim);
  usage.cpu_time -= claim.cpu_time;
  max_slowdowns_.erase(max_slowdowns_.find(claim.max_slowdown));
  deadlines_.erase(deadlines_.find(claim.first_token_deadline));
}

}  // namespace kvhandoff::serving
