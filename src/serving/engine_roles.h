// The options and factories of the roles that run the model: prefill ranks and decode workers.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/loader.h"
#include "kvhandoff/source.h"
#include "serving/engine.h"
#include "serving/roles.h"
#include "serving/timeouts.h"

namespace kvhandoff::serving {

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

struct DecodeWorkerOptions {
  FleetOptions fleet;
  /// Unique in the fleet, such as "decode/3".
  std::string name;
  Address rpc_address;
  std::string advertised_host;
  Duration silence_timeout = LoaderOptions{}.silence_timeout;
  /// Whether a request whose pod has failed may use another pod instead of local prefill.
  bool allows_second_attempts = true;
  /// What the first write to each byte of the pool costs on this machine.
  std::chrono::duration<double> first_touch_time_per_byte = kMaxFirstTouchTimePerByte;
  std::size_t max_stream_count = 4096;
  /// Passed to `LoaderOptions`.
  std::vector<Runtime*> receive_runtimes;
};

// `pool` has the model's block size and outlives the role. Build it before the role and off the
// runtime's thread, because prefaulting takes seconds.
[[nodiscard]] std::unique_ptr<Role> create_prefill_rank(Runtime& runtime,
                                                        std::unique_ptr<Engine> engine,
                                                        BlockPool& pool,
                                                        PrefillRankOptions options);
[[nodiscard]] std::unique_ptr<Role> create_decode_worker(Runtime& runtime,
                                                         std::unique_ptr<Engine> engine,
                                                         BlockPool& pool,
                                                         DecodeWorkerOptions options);

}  // namespace kvhandoff::serving
