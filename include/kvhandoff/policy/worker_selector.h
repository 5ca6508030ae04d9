// The choice of the decode worker for each request.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/types.h"

namespace kvhandoff::policy {

/// What one request needs of a decode worker.
struct WorkerDemand {
  /// The host that prefills the request, or empty for local prefill.
  std::string host;
  /// Requests with equal keys prefer the same few workers, on every router. A hash of the rank's
  /// address lets most handoffs find their connections open.
  std::optional<std::uint64_t> affinity_key;
  /// On an idle device.
  Duration prefill_time{};
  std::size_t state_bytes = 0;
};

struct WorkerChoice {
  std::string worker;
  /// For local prefill on that worker.
  Forecast local_prefill;
};

/// Selects the worker on which the loss of a request's prefill host would queue the least local
/// prefill. So each host's fallback work is spread over the workers, and the load is balanced.
///
/// It does no I/O and reads no clock. One thread at a time uses it. A selection compares a
/// bounded sample of the usable workers.
class WorkerSelector {
 public:
  using AssignmentId = std::uint64_t;

  explicit WorkerSelector(std::uint64_t seed);
  ~WorkerSelector();

  /// Adds or updates `worker`. `capacity_bytes` is its memory for the state of requests that have
  /// no first token yet. With 0, it gets no request.
  void update_worker(const std::string& worker, std::size_t capacity_bytes);
  /// Optional. `prefill_queue` is the local prefill that `worker` has queued for all routers, and
  /// `slowdown` is its measured prefill time over that of an idle device.
  void update_load(TimePoint now, const std::string& worker, Duration prefill_queue,
                   double slowdown);
  /// Its open assignments must still be released.
  void remove_worker(const std::string& worker);

  /// Returns nothing if no worker outside `excluded_workers` could ever hold the state. It reserves
  /// nothing.
  [[nodiscard]] std::optional<WorkerChoice> select_worker(
      TimePoint now, const WorkerDemand& demand,
      std::span<const std::string> excluded_workers = {});
  /// Counts a request on `worker` until `release_assignment`. This function and the next three
  /// throw std::invalid_argument if `worker` is unknown or `assignment_id` is not open.
  [[nodiscard]] AssignmentId add_assignment(const std::string& worker, const WorkerDemand& demand);
  /// The worker prefills the request itself.
  void record_fallback(AssignmentId assignment_id);
  /// From now on the request counts only as a stream.
  void record_first_token(AssignmentId assignment_id);
  void release_assignment(AssignmentId assignment_id);

  /// The workers whose `capacity_bytes` is not 0.
  [[nodiscard]] std::size_t get_usable_count() const;
  [[nodiscard]] std::size_t get_max_capacity_bytes() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvhandoff::policy
