// The options and factories of the roles that serve requests.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backends/fake/fake_model.h"
#include "kvhandoff/blocks.h"
#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "serving/compute_device.h"
#include "serving/contention_limit.h"
#include "serving/generation.h"
#include "serving/role.h"

namespace kvhandoff::serving {

/// The same on every node of a cluster, except for `on_event`.
struct FleetOptions {
  model::ModelOptions model;
  std::vector<Address> trackers;
  std::string secret;
  FailureScope failure_scope = FailureScope::kPod;
  EventSink on_event = ignore_event;
};

struct PrefillRankOptions {
  FleetOptions fleet;
  FailureDomain domain;
  std::uint32_t rank = 0;
  std::uint32_t rank_count = 1;
  Address rpc_address;
  Address data_address;
  /// Empty means the host of the listen addresses.
  std::string advertised_host;
};

enum class AdmissionPolicy {
  /// Admits a request only if the loss of any one host leaves time to prefill locally.
  kDomainLoss,
  /// Admits while the pool has blocks. It accepts larger bursts, but a pod failure can then fail
  /// accepted requests, so it is off by default. Turn it on only if clients retry cheaply.
  /// See journal/admission.md.
  kQueueLimit,
};

struct DecodeWorkerOptions {
  FleetOptions fleet;
  /// Unique in the fleet, such as "decode/3".
  std::string name;
  Address rpc_address;
  std::string advertised_host;
  Duration silence_timeout = LoaderOptions{}.silence_timeout;
  AdmissionPolicy admission_policy = AdmissionPolicy::kDomainLoss;
  std::size_t max_stream_count = 4096;
  /// Passed to `LoaderOptions`.
  std::vector<Runtime*> receive_runtimes;
};

struct DispatcherOptions {
  FleetOptions fleet;
  /// Spread each handoff over all ranks of a pod instead of using one rank.
  bool is_striped = false;
  /// The longest wait for a rank that the gateway accepts under sustained load.
  Duration max_queue_wait = std::chrono::seconds(1);
  /// Set if the whole cluster runs on one machine.
  std::optional<SharedMachine> shared_machine;
};

/// The gateway without its HTTP side: placement, admission retries and exactly-once delivery.
class Dispatcher : public Role, public Generator {
 public:
  /// The fleet as this gateway sees it.
  [[nodiscard]] virtual std::vector<PodStatus> get_pods() const = 0;
  [[nodiscard]] virtual std::size_t get_connected_worker_count() const = 0;
};

// `pool` has the model's block size and outlives the role. Build it before the role and off the
// runtime's thread, because prefaulting takes seconds.
[[nodiscard]] std::unique_ptr<Role> create_prefill_rank(Runtime& runtime,
                                                        std::unique_ptr<ComputeDevice> device,
                                                        BlockPool& pool,
                                                        PrefillRankOptions options);
[[nodiscard]] std::unique_ptr<Role> create_decode_worker(Runtime& runtime,
                                                         std::unique_ptr<ComputeDevice> device,
                                                         BlockPool& pool,
                                                         DecodeWorkerOptions options);
[[nodiscard]] std::unique_ptr<Dispatcher> create_dispatcher(Runtime& runtime,
                                                            DispatcherOptions options);

}  // namespace kvhandoff::serving
