#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "kvhandoff/loader.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::transfer {

/// Whether a failure at `data_address` says anything about the pod as it is now: the trackers have
/// not declared it dead, and one of its ranks still has that address.
[[nodiscard]] bool is_evidence_current(const PodStatus& status, const Address& data_address);

/// The failure domains that this consumer has seen fail. The evidence concerns the process at one
/// address, so a domain leaves the list when a probe of that address passes, or when that process
/// has been replaced. A heartbeat never removes it.
class SuspicionList {
 public:
  SuspicionList(Runtime& runtime, const LoaderOptions& options, ReceiveOptions probe_options);

  void suspect_domain(const FailureDomain& domain, const Address& data_address,
                      std::optional<std::uint32_t> rank, FallbackReason reason,
                      const std::string& detail);
  /// A query also keeps the probes of a suspected domain running.
  [[nodiscard]] bool is_suspected(const FailureDomain& domain);
  [[nodiscard]] std::set<std::string> list_pods() const;
  /// These two end a suspicion if they show that the pod has restarted or moved.
  void observe_status(const PodStatus& status);
  void observe_ticket(const Ticket& ticket);
  /// Probes `address` once, whether or not its domain is suspected.
  void probe_address(const Address& address, std::function<void(const ReadOutcome&)> on_done) {
    prober_.start_probe(++last_probe_id_, address, kSmallProbeBytes, std::move(on_done));
  }

 private:
  struct Suspicion {
    FailureDomain domain;
    Address data_address;
    std::optional<std::uint32_t> rank;
    std::unique_ptr<Timer> probe_timer;
    Duration probe_delay{};
    ReadId probe_id = 0;
    TimePoint last_query_time;
    /// When the address last showed that a source runs there, or else when it failed.
    TimePoint last_answer_time;
    /// The wall time of the failure, in the unit of incarnations.
    Incarnation start_wall_time = 0;
  };

  [[nodiscard]] const std::string& get_key(const FailureDomain& domain) const;
  void schedule_probe(Suspicion& suspicion);
  void handle_probe(const FailureDomain& domain, ReadId probe_id, const ReadOutcome& outcome);
  [[nodiscard]] bool has_expired(const Suspicion& suspicion, FallbackReason probe_failure) const;
  void remove_suspicion(const FailureDomain& domain);

  Runtime& runtime_;
  const LoaderOptions& options_;
  Receiver prober_;
  ReadId last_probe_id_ = 0;
  std::map<std::string, Suspicion> suspicions_;
};

}  // namespace kvhandoff::transfer
