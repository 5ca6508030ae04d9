// The options and factories of the roles that serve requests.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/loader.h"
#include "kvhandoff/policy/admission_controller.h"
#include "kvhandoff/source.h"
#include "serving/generation.h"
#include "serving/model_profile.h"
#include "serving/role.h"

namespace kvhandoff::serving {

/// The same on every node of a cluster, except for `on_event`.
struct FleetOptions {
  ModelProfile model;
  std::vector<Address> trackers;
  std::string secret;
  FailureScope failure_scope = FailureScope::kPod;
  EventSink on_event = ignore_event;
};

struct DispatcherOptions {
  FleetOptions fleet;
  /// Spread each handoff over all ranks of a pod instead of using one rank.
  bool is_striped = false;
  policy::AdmissionOptions admission;
  /// As `LoaderOptions::silence_timeout`. A higher value also gives silent decode workers longer.
  Duration silence_timeout{};
};

/// The gateway without its HTTP side: placement, admission retries and exactly-once delivery.
class Dispatcher : public Role, public Generator {
 public:
  /// The fleet as this gateway sees it.
  [[nodiscard]] virtual std::vector<PodStatus> get_pods() const = 0;
  [[nodiscard]] virtual std::vector<FailureDomain> get_degraded_domains() const = 0;
  [[nodiscard]] virtual std::size_t get_connected_worker_count() const = 0;
};

[[nodiscard]] std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime,
                                                            DispatcherOptions options);

}  // namespace kvhandoff::serving
