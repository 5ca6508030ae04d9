#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "kvhandoff/loader.h"
#include "kvhandoff/serving.pb.h"
#include "library/net/lifetime.h"
#include "serving/prefill_client.h"

namespace kvhandoff::serving {

/// One attempt to get a request's state from its assigned ranks: it starts their jobs, collects
/// their tickets and loads the blocks. Destroying it abandons the attempt, and the blocks return to
/// their pool once no I/O targets them.
class Handoff {
 public:
  struct Services {
    PrefillClient& prefill_client;
    Loader& loader;
    FleetWatcher& fleet_watcher;
  };

  /// `fallback_reason` is empty if `blocks` hold the verified state. It may destroy the handoff.
  using Callback = std::function<void(std::string_view fallback_reason, BlockList blocks)>;
  /// Runs when every rank has answered, with the longest of their estimates. It returns false if it
  /// has destroyed the handoff.
  using TicketCallback = std::function<bool(Duration completion_time)>;

  /// Throws std::invalid_argument if the assignment of `dispatch` has a malformed address.
  /// `on_done` runs at most once, and never in the constructor.
  Handoff(Services services, const proto::Dispatch& dispatch, BlockList destination,
          const LoadOptions& load_options, TicketCallback on_tickets, Callback on_done);
  ~Handoff();

  /// Ends the attempt, now or once the loader has returned the blocks. It may run `on_done`.
  void abandon(std::string_view fallback_reason);
  /// Whether the loader has taken over, and applies the trackers' verdicts itself.
  [[nodiscard]] bool is_loading() const { return load_id_.has_value(); }
  /// Whether a rank has reported that it is stalled, and no job has started since.
  [[nodiscard]] bool has_stalled_rank() const { return has_stalled_rank_; }

 private:
  struct Stripe {
    Address service_address;
    Address data_address;
    PrefillClient::JobId job_id = 0;
    bool has_first_block = false;
  };

  void handle_reply(std::size_t stripe_index, const proto::PrefillReply& reply);
  void handle_rpc_failure(std::size_t stripe_index, FallbackReason reason);
  /// Throws std::invalid_argument unless the tickets describe exactly this attempt.
  void start_load();
  void finish(std::string_view fallback_reason, BlockList blocks);
  void end_jobs(bool cancels_work);

  Services services_;
  /// What the merged ticket must say, apart from its stripes.
  Ticket expected_ticket_;
  BlockList destination_;
  LoadOptions load_options_;
  TicketCallback on_tickets_;
  Callback on_done_;
  Duration completion_time_{};
  std::vector<Stripe> stripes_;
  std::vector<Ticket> tickets_;
  std::optional<LoadId> load_id_;
  std::string_view abandon_reason_;
  bool has_stalled_rank_ = false;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::serving
