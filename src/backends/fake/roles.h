// The two roles that run the fake model. Each serves the OpenAI API as vLLM does, and embeds the
// agent that makes its decisions.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "backends/fake/compute_device.h"
#include "backends/fake/fake_model.h"
#include "kvhandoff/agent/decode_agent.h"
#include "kvhandoff/default_timeouts.h"
#include "serving/role.h"

namespace kvhandoff::model {

/// How often an engine tells its agent how far its loads are.
inline constexpr Duration kLoadReportInterval = std::chrono::milliseconds(25);

struct EngineOptions {
  ModelOptions model;
  std::vector<Address> trackers;
  std::string secret;
  FailureScope failure_scope = FailureScope::kPod;
  /// For the agent. The API listens on `api_port` of the same host. Port 0 picks a free one.
  Address agent_address;
  std::uint16_t api_port = 0;
  agent::ApiProtocol api_protocol = agent::ApiProtocol::kMultiplexed;
  /// Empty means the host of `agent_address`.
  std::string advertised_host{};
  /// How many recent prompt tokens cost no device time again.
  std::size_t prefix_cache_tokens = 0;
  /// Whether prefill instances load cached prefixes from other instances.
  bool allows_history_transfer = true;
  Duration silence_timeout = defaults::kSilenceTimeout;
  EventSink on_event = ignore_event;
  /// If set, it changes what the agent is told, so that a test can model another engine.
  std::function<void(agent::AgentOptions&)> edit_agent_options{};

  [[nodiscard]] bool transfers_history() const {
    return allows_history_transfer && prefix_cache_tokens > 0;
  }
};

struct PrefillRankOptions {
  EngineOptions engine;
  FailureDomain domain;
  std::uint32_t rank = 0;
  std::uint32_t rank_count = 1;
  Address data_address;
  /// If set, the pod's ranks are one tensor-parallel instance. Rank 0 serves the API and runs the
  /// agent, and listens here for the other ranks, which have neither.
  std::optional<Address> group_address{};
};

struct DecodeWorkerOptions {
  EngineOptions engine;
  /// Unique in the fleet, such as "decode/3".
  std::string name;
  /// For the loads of histories, on the host of `engine.agent_address`. 0 picks a free one.
  std::uint16_t data_port = 0;
  std::size_t max_stream_count = 4096;
  /// For the prompt and output tokens of all open responses.
  std::size_t decode_cache_tokens = std::size_t{1} << 30;
  /// What the first write to each byte of the pool costs on this machine.
  std::chrono::duration<double> first_touch_time_per_byte{};
  /// Passed to `LoaderOptions`.
  std::vector<Runtime*> receive_runtimes{};
  /// These three let a test model another engine, as `EngineOptions::edit_agent_options` does.
  Duration initial_step_interval = kDecodeStepInterval;
  bool samples_speed = true;
  std::function<void(agent::DecodeArrival&)> edit_arrival{};
};

struct Devices {
  std::unique_ptr<ComputeDevice> device;
  /// They share the read of each complete state, which takes a GPU almost no time and one CPU long.
  /// Without them, `device` reads.
  std::vector<std::unique_ptr<ComputeDevice>> readers{};
};

// `pool` has the model's block size and outlives the role. Build it before the role and off the
// runtime's thread, because prefaulting takes seconds.
[[nodiscard]] std::unique_ptr<serving::Role> create_prefill_rank(Runtime& runtime, Devices devices,
                                                                 BlockPool& pool,
                                                                 PrefillRankOptions options);
[[nodiscard]] std::unique_ptr<serving::Role> create_decode_worker(Runtime& runtime, Devices devices,
                                                                  BlockPool& pool,
                                                                  DecodeWorkerOptions options);

}  // namespace kvhandoff::model
