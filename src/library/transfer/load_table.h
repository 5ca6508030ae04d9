#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kvhandoff/loader.h"
#include "library/transfer/receiver.h"
#include "library/transfer/suspicion_list.h"

namespace kvhandoff::transfer {

/// A loader's loads: whether one may start, its reads on the receive threads, and its one ending.
/// It runs on the loader's runtime, and exchanges only posted tasks with the receivers.
class LoadTable {
 public:
  LoadTable(Runtime& runtime, LoaderOptions options);

  /// Stops all I/O, then ends every load.
  void shut_down();

  // These implement the functions of `Loader` that have the same names.
  LoadId start_load(const Ticket& ticket, BlockList destination, const LoadOptions& options,
                    LoadCallback on_done);
  void cancel_load(LoadId load_id, FallbackReason reason);
  void announce_first_block(LoadId load_id, std::size_t stripe_index);
  [[nodiscard]] std::optional<FallbackReason> check_domain(const FailureDomain& domain,
                                                           std::optional<Incarnation> incarnation);
  void report_failure(const FailureDomain& domain, const Address& data_address,
                      FallbackReason reason, const std::string& detail);

 private:
  struct Shard {
    Runtime* runtime;
    /// Used and destroyed on the thread of `runtime`.
    std::shared_ptr<Receiver> receiver;
  };

  struct Load {
    Ticket ticket;
    BlockList destination;
    LoadCallback on_done;
    std::unique_ptr<Timer> timer;
    /// Stripe `i` has the read id `first_read_id + i`. Zero if the load was refused.
    ReadId first_read_id = 0;
    std::size_t pending_read_count = 0;
    std::optional<FallbackReason> failure;
    std::string detail;
    std::optional<TimePoint> last_progress;
    Duration longest_stall{};
  };

  using ReadUpdate = std::function<void(ReceiveConnection&, ReadId)>;

  void start_read(LoadId load_id, const Load& load, std::size_t stripe_index,
                  std::optional<Duration> recompute_time);
  void handle_read_outcome(LoadId load_id, std::size_t stripe_index, const ReadOutcome& outcome);
  void handle_pod_status(const PodStatus& status);
  void finish_load(LoadId load_id);
  void update_read(const Load& load, std::size_t stripe_index, ReadUpdate update);
  void update_reads(const Load& load, const ReadUpdate& update);
  void post_to_receiver(const Load& load, std::size_t stripe_index,
                        std::function<void(Receiver&, const Address&)> task);
  [[nodiscard]] Event create_event(std::string_view name, const Load& load) const;

  Runtime& runtime_;
  LoaderOptions options_;
  SuspicionList suspicions_;
  std::vector<Shard> shards_;
  std::map<LoadId, Load> loads_;
  LoadId last_load_id_ = 0;
  ReadId next_read_id_ = 1;
  FleetWatcher::Subscription subscription_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::transfer
