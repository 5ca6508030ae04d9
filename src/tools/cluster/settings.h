// The settings of a cluster. One table defines the flags, the TOML keys and the scenario keys.
#pragma once

#include <boost/json/object.hpp>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "backends/fake/fake_model.h"
#include "kvhandoff/agent/agent.h"
#include "kvhandoff/event_loop.h"

namespace kvhandoff::cluster {

enum class Device { kCpu, kTimed };
enum class Sharding { kSingle, kStriped };
enum class Liveness { kDomain, kConnection };

/// Each member has the name of its key; `get_setting_definitions` describes them. An empty optional
/// is derived from the other settings and the machine.
struct Settings {
  std::uint32_t pods = 2;
  std::uint32_t ranks_per_pod = 2;
  std::uint32_t pods_per_host = 1;
  std::uint32_t decode_workers = 2;
  std::uint32_t gateways = 1;
  std::uint32_t trackers = 3;
  std::string models;
  std::uint64_t kv_bytes_per_token = 131'072;
  std::uint64_t block_bytes = std::uint64_t{2} << 20;
  std::optional<double> prefill_us_per_token;
  std::optional<double> decode_step_us;
  Device device = Device::kCpu;
  std::optional<std::uint32_t> prefill_step_tokens;
  std::optional<std::uint64_t> decode_cache_tokens;
  std::uint64_t prefix_cache_tokens = 0;
  bool history_transfer = true;
  agent::ApiProtocol engine_protocol = agent::ApiProtocol::kMultiplexed;
  Sharding sharding = Sharding::kSingle;
  Transport transport = Transport::kTcp;
  std::string rdma_device;
  std::optional<std::uint32_t> rdma_traffic_class;
  Liveness liveness = Liveness::kDomain;
  FailureScope failure_domain = FailureScope::kPod;
  std::string listen_host = "127.0.0.1";
  std::uint16_t port = 8000;
  std::optional<std::uint64_t> pool_bytes;
  std::optional<std::uint64_t> decode_pool_bytes;
  std::optional<std::uint64_t> prefault_bytes;
  std::optional<std::uint32_t> silence_timeout_ms;
  std::optional<std::uint32_t> heartbeat_timeout_ms;
  std::optional<std::uint32_t> max_queue_wait_ms;
  std::uint32_t max_failed_attempts = 3;
  std::optional<std::uint32_t> drain_timeout_ms;
  std::uint32_t shutdown_delay_ms = 5000;
  std::optional<std::uint32_t> receive_threads;
  std::optional<std::uint32_t> gateway_threads;
  std::optional<std::uint32_t> max_streams;
  std::string secret_file;
  std::string api_key_file;

  /// The drain timeout of every role but the gateway.
  [[nodiscard]] Duration get_drain_timeout() const {
    return std::chrono::milliseconds(drain_timeout_ms.value_or(30'000));
  }
  /// No other node can take over a gateway's streams, so its default covers long answers.
  [[nodiscard]] Duration get_gateway_drain_timeout() const {
    return std::chrono::milliseconds(drain_timeout_ms.value_or(1'800'000));
  }
  [[nodiscard]] std::uint32_t get_host_count() const;
  [[nodiscard]] std::uint64_t get_rank_count() const;
  /// The elements of `models`, or the default name. They refer to these settings.
  [[nodiscard]] std::vector<std::string_view> list_model_names() const;
  /// For the first of those names.
  [[nodiscard]] model::ModelOptions get_model_options() const;
  /// `kConnection` under `--liveness connection`, and otherwise `failure_domain`.
  [[nodiscard]] FailureScope get_failure_scope() const;
  /// Checks the settings against each other. Throws std::invalid_argument naming the keys.
  void validate() const;
  bool operator==(const Settings&) const = default;
};

struct SettingDefinition {
  /// The key, with underscores.
  std::string_view name;
  std::string_view description;
  /// What a value looks like in help text, such as "N" or "pod|host".
  std::string value_name;
  /// Whether the value is a JSON string rather than a number.
  bool is_text = false;
  /// Throws std::invalid_argument that says what was expected, without naming the key.
  std::function<void(Settings&, const boost::json::value&)> assign;
  /// Null if the setting is derived.
  std::function<boost::json::value(const Settings&)> get_value;
};

[[nodiscard]] std::span<const SettingDefinition> get_setting_definitions();

// Each of these throws std::invalid_argument that names an unknown key or a bad value. None calls
// `Settings::validate`, because a later source may still override a value.

void apply_setting(Settings& settings, std::string_view key, const boost::json::value& value);
/// Takes the value as it is written on a command line.
void apply_setting_text(Settings& settings, std::string_view key, std::string_view text);
/// Takes a value from a file, and migrates it if only an earlier release could have written it.
void apply_stored_setting(Settings& settings, std::string_view key,
                          const boost::json::value& value);
void apply_settings(Settings& settings, const boost::json::object& values);
/// Reads a TOML file. Relative paths in it are relative to that file.
void apply_settings_file(Settings& settings, const std::filesystem::path& path);

/// The inverse of `apply_settings`. Derived settings are left out.
[[nodiscard]] boost::json::object to_json(const Settings& settings);
/// The inverse of `apply_settings_file`.
[[nodiscard]] std::string to_toml(const Settings& settings);

}  // namespace kvhandoff::cluster
