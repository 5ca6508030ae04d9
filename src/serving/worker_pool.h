#pragma once

#include <functional>
#include <map>
#include <memory>
#include <random>
#include <set>
#include <vector>

#include "kvhandoff/serving.pb.h"
#include "library/net/periodic_timer.h"
#include "library/net/persistent_client.h"
#include "serving/roles.h"

namespace kvhandoff::serving {

class WorkerPool;

/// A gateway's connection to one decode worker, and what the gateway has placed on that worker.
class WorkerClient final : public net::PersistentClient<proto::WorkerMessage> {
 public:
  WorkerClient(WorkerPool& pool, ConsumerInfo info, const Address& address);

  [[nodiscard]] const ConsumerInfo& get_info() const { return info_; }
  [[nodiscard]] const std::set<std::uint64_t>& get_stream_ids() const { return stream_ids_; }
  void add_stream(std::uint64_t stream_id);
  void remove_stream(std::uint64_t stream_id) { stream_ids_.erase(stream_id); }
  /// Counts prefill that the worker must do if `host` fails, or in any case if `host` is empty, and
  /// the pool bytes that the request holds meanwhile.
  void add_exposure(const std::string& host, Duration prefill_time, std::size_t state_bytes);
  void remove_exposure(const std::string& host, Duration prefill_time, std::size_t state_bytes);
  /// The prefill of this gateway's requests that the worker would have queued if `host` failed now.
  [[nodiscard]] Duration get_exposure(const std::string& host) const;

 private:
  friend class WorkerPool;

  void handle_connect() override {}
  void handle_message(const proto::WorkerMessage& message) override;
  void handle_disconnect(const std::string& description) override;

  /// The size of the worker's pool, or 0 if the worker takes no requests.
  [[nodiscard]] std::size_t get_available_pool_bytes() const {
    return status_ && !status_->is_draining() ? status_->pool_bytes() : 0;
  }
  /// Lower is better for a request that depends on `host`.
  [[nodiscard]] Duration get_placement_cost(const std::string& host, std::size_t state_bytes) const;

  WorkerPool& pool_;
  ConsumerInfo info_;
  bool is_listed_ = true;
  /// Empty unless the worker is connected.
  std::optional<proto::WorkerMessage::Status> status_;
  std::set<std::uint64_t> stream_ids_;
  std::map<std::string, Duration> exposures_;
  Duration total_exposure_{};
  std::size_t reserved_bytes_ = 0;
};

/// The decode workers that a gateway knows. It learns of them from the trackers, but judges them by
/// its own connections, so it keeps serving while the trackers are down.
class WorkerPool {
 public:
  struct Callbacks {
    std::function<void(const proto::WorkerMessage&)> on_message;
    /// Must remove every stream of the worker.
    std::function<void(WorkerClient&, const std::string& description)> on_lost;
  };

  WorkerPool(Runtime& runtime, const FleetOptions& options, Callbacks callbacks);

  void update_listing(const ConsumerInfo& info, bool is_listed);
  /// Picks a worker that is not in `excluded` and whose pool holds `state_bytes`, preferring one
  /// that a failure of the assigned host would burden least. Returns null if there is none.
  [[nodiscard]] WorkerClient* select_worker(const proto::Dispatch::Assignment& assignment,
                                            std::size_t state_bytes,
                                            const std::set<ConsumerInfo>& excluded);
  [[nodiscard]] std::size_t get_available_count() const;
  /// The largest pool among the available workers.
  [[nodiscard]] std::size_t get_max_pool_bytes() const;

 private:
  friend class WorkerClient;

  void poll_workers();

  Runtime& runtime_;
  const FleetOptions& options_;
  Callbacks callbacks_;
  std::minstd_rand random_;
  /// Sorted by `ConsumerInfo`.
  std::vector<std::unique_ptr<WorkerClient>> workers_;
  net::PeriodicTimer poll_timer_;
};

}  // namespace kvhandoff::serving
