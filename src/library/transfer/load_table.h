#pragma once

#include <map>
#include <memory>
#include <vector>

#include "kvhandoff/loader.h"
#include "library/transfer/receiver_group.h"
#include "library/transfer/suspicion_list.h"

namespace kvhandoff::transfer {

/// A loader's loads: whether one may start, its reads on the receive threads, and its one ending.
/// It runs on the loader's runtime, and exchanges only posted tasks with the receivers.
class LoadTable {
 public:
  LoadTable(Runtime& runtime, LoaderOptions options);

  /// Thread-safe.
  void wait_for_declines() const { receivers_.wait_for_declines(); }
  /// Stops all I/O, then ends every load.
  void shut_down();

  // These implement the functions of `Loader` that have the same names.
  LoadId start_load(const Ticket& ticket, BlockList destination, const LoadOptions& options,
                    LoadCallback on_done);
  void cancel_load(LoadId load_id, FallbackReason reason);
  [[nodiscard]] std::optional<LoadProgress> get_progress(LoadId load_id) const;
  void set_recompute_time(LoadId load_id, std::optional<Duration> recompute_time);
  [[nodiscard]] OfferHold hold_offer(const Ticket& ticket) { return receivers_.hold_offer(ticket); }
  void release_offer(const Ticket& ticket);
  [[nodiscard]] std::optional<FallbackReason> check_domain(
      const FailureDomain& domain, std::optional<Incarnation> incarnation = std::nullopt);
  [[nodiscard]] std::optional<FallbackReason> check_ticket(const Ticket& ticket);
  void report_failure(const FailureDomain& domain, const Address& data_address,
                      FallbackReason reason, const std::string& detail = {},
                      std::optional<std::uint32_t> rank = std::nullopt);

 private:
  struct Load {
    Ticket ticket;
    BlockList destination;
    LoadCallback on_done;
    Task on_silence;
    ColumnOrder column_order;
    std::function<void(std::size_t)> on_columns;
    /// The lowest one of the ticket, or else the pod's at the start. 0 if neither is known.
    Incarnation incarnation = 0;
    std::unique_ptr<Timer> timer;
    /// Stripe `i` has the read id `first_read_id + i`. Zero if the load was refused.
    ReadId first_read_id = 0;
    std::size_t pending_read_count = 0;
    /// One for each read.
    std::vector<std::shared_ptr<SharedProgress>> progress;
    /// The trackers' verdict against the load's incarnation, which then explains a failure.
    std::optional<FallbackReason> verdict;
    std::optional<FallbackReason> failure;
    std::string detail;
    TimePoint last_progress;
    Duration longest_stall{};
  };

  using ReadUpdate = std::function<void(ReceiveConnection&, ReadId)>;

  [[nodiscard]] ReceiveOptions create_receive_options();
  [[nodiscard]] Incarnation get_incarnation(const Ticket& ticket) const;
  /// Sets `failure` and `detail` of a load that must not start.
  void check_load(Load& load, const LoadOptions& options);
  void start_read(LoadId load_id, Load& load, std::size_t stripe_index, const LoadOptions& options);
  void handle_silence(LoadId load_id);
  void handle_columns(LoadId load_id, std::size_t column_count);
  void handle_read_outcome(LoadId load_id, std::size_t stripe_index, const ReadOutcome& outcome);
  /// Applies the present status of each pod that has a load or is suspected.
  void check_pods();
  void handle_pod_status(const PodStatus& status);
  /// This consumer has seen the failure too, so the loads under the verdict end now.
  void confirm_verdict(const std::string& pod);
  void finish_load(LoadId load_id);
  void update_reads(const Load& load, const ReadUpdate& update);
  [[nodiscard]] Event create_event(std::string_view name, const Load& load) const;

  Runtime& runtime_;
  LoaderOptions options_;
  SuspicionList suspicions_;
  ReceiverGroup receivers_;
  std::map<LoadId, Load> loads_;
  LoadId last_load_id_ = 0;
  ReadId next_read_id_ = 1;
  bool is_shutting_down_ = false;
  /// The pod that was reported last, and when. The loads of one connection are late together.
  std::pair<std::string, TimePoint> last_report_;
  FleetWatcher::Subscription subscription_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::transfer
