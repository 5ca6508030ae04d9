#pragma once

#include <map>
#include <memory>
#include <string>

#include "kvhandoff/loader.h"
#include "library/transfer/receiver.h"

namespace kvhandoff::transfer {

/// The failure domains that this consumer has seen fail. A domain leaves the list when a probe of
/// the rank that failed passes; a heartbeat never removes it.
class SuspicionList {
 public:
  SuspicionList(Runtime& runtime, const LoaderOptions& options, ReceiveOptions probe_options);

  void suspect_domain(const FailureDomain& domain, const Address& data_address,
                      FallbackReason reason, const std::string& detail);
  /// A query also keeps the probes of a suspected domain running.
  [[nodiscard]] bool is_suspected(const FailureDomain& domain);
  /// The trackers declared the pod dead. It may return at another address, and they probe it then.
  void forget_pod(const FailureDomain& domain);

 private:
  struct Suspicion {
    FailureDomain domain;
    Address data_address;
    std::unique_ptr<Timer> probe_timer;
    Duration probe_delay{};
    ReadId probe_id = 0;
    TimePoint last_query_time;
  };

  [[nodiscard]] const std::string& get_key(const FailureDomain& domain) const;
  void schedule_probe(Suspicion& suspicion);
  void handle_probe(const FailureDomain& domain, ReadId probe_id, const ReadOutcome& outcome);
  void remove_suspicion(const FailureDomain& domain);

  Runtime& runtime_;
  const LoaderOptions& options_;
  Receiver prober_;
  ReadId last_probe_id_ = 0;
  std::map<std::string, Suspicion> suspicions_;
};

}  // namespace kvhandoff::transfer
