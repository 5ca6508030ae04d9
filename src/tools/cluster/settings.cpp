#include "tools/cluster/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/json.hpp>
#include <stdexcept>
#include <utility>
#include <vector>

#include "kvhandoff/loader.h"
#include "kvhandoff/ticket.h"
#include "library/net/units.h"

namespace kvhandoff::cluster {
namespace {

namespace json = boost::json;

constexpr std::uint64_t kMaxPoolBytes = std::uint64_t{1} << 40;
constexpr std::uint64_t kMaxCacheTokens = std::uint64_t{1} << 40;
constexpr std::uint64_t kMaxTimeoutMs = 3'600'000;

template <typename T>
struct RemoveOptional {
  using Type = T;
};
template <typename T>
struct RemoveOptional<std::optional<T>> {
  using Type = T;
};

template <typename Member>
SettingDefinition define_number(std::string_view name, Member Settings::*member, std::uint64_t min,
                                std::uint64_t max, std::string_view description) {
  using Number = typename RemoveOptional<Member>::Type;
  constexpr bool kIsInteger = std::is_integral_v<Number>;
  return {
      .name = name,
      .description = description,
      .value_name = kIsInteger ? "N" : "X",
      .assign =
          [=](Settings& settings, const json::value& value) {
            json::error_code error;
            const auto number = value.to_number<Number>(error);
            if (error || number < static_cast<Number>(min) || number > static_cast<Number>(max)) {
              throw std::invalid_argument(fmt::format(
                  "{} from {} to {}", kIsInteger ? "an integer" : "a number", min, max));
            }
            settings.*member = number;
          },
      .get_value =
          [=](const Settings& settings) {
            const std::optional<Number> number = settings.*member;
            return number ? json::value(*number) : json::value();
          }};
}

template <typename Enum>
SettingDefinition define_choice(std::string_view name, Enum Settings::*member,
                                const std::vector<std::pair<std::string, Enum>>& choices,
                                std::string_view description) {
  std::string value_name;
  for (const auto& choice : choices) value_name += (value_name.empty() ? "" : "|") + choice.first;
  return {.name = name,
          .description = description,
          .value_name = value_name,
          .is_text = true,
          .assign =
              [=](Settings& settings, const json::value& value) {
                const auto match = std::find_if(choices.begin(), choices.end(), [&](auto& choice) {
                  return value == json::value(choice.first);
                });
                if (match == choices.end()) throw std::invalid_argument("one of " + value_name);
                settings.*member = match->second;
              },
          .get_value =
              [=](const Settings& settings) {
                const auto match = std::find_if(choices.begin(), choices.end(), [&](auto& choice) {
                  return choice.second == settings.*member;
                });
                return match == choices.end() ? json::value() : json::value(match->first);
              }};
}

SettingDefinition define_text(std::string_view name, std::string Settings::*member,
                              std::string value_name, std::string_view description) {
  return {.name = name,
          .description = description,
          .value_name = std::move(value_name),
          .is_text = true,
          .assign =
              [=](Settings& settings, const json::value& value) {
                if (!value.is_string() || value.get_string().empty()) {
                  throw std::invalid_argument("a non-empty string");
                }
                settings.*member = json::value_to<std::string>(value);
              },
          .get_value =
              [=](const Settings& settings) {
                const std::string& text = settings.*member;
                return text.empty() ? json::value() : json::value(text);
              }};
}

SettingDefinition define_host(std::string_view name, std::string Settings::*member,
                              std::string_view description) {
  SettingDefinition definition = define_text(name, member, "HOST", description);
  definition.assign = [=](Settings& settings, const json::value& value) {
    try {
      settings.*member = Address::parse_host(json::value_to<std::string>(value));
    } catch (const std::exception&) {
      throw std::invalid_argument("a host name or an IP address without a port");
    }
  };
  return definition;
}

std::vector<SettingDefinition> create_definitions() {
  using S = Settings;
  return {
      define_number("pods", &S::pods, 0, 4096, "Prefill pods"),
      define_number("ranks_per_pod", &S::ranks_per_pod, 1, kMaxRankCount, "Ranks in each pod"),
      define_number("pods_per_host", &S::pods_per_host, 1, 4096, "Pods that share a host label"),
      define_number("decode_workers", &S::decode_workers, 1, 4096, "Decode workers"),
      define_number("gateways", &S::gateways, 1, 256, "Gateways"),
      define_number("trackers", &S::trackers, 1, 15, "Trackers; a majority must be alive"),
      define_text("models", &S::models, "NAME,...",
                  "Fake models, which `up` assigns to its pods and decode workers in turn"),
      define_number("kv_bytes_per_token", &S::kv_bytes_per_token, 1, std::uint64_t{16} << 20,
                    "Bytes of KV state for each prompt token"),
      define_number("block_bytes", &S::block_bytes, 1, kMaxBlockBytes, "Size of a KV block"),
      define_number("prefill_us_per_token", &S::prefill_us_per_token, 0, 1'000'000,
                    "Device time of prefill; default 110 x kv_bytes_per_token / 131072"),
      define_number("decode_step_us", &S::decode_step_us, 0, model::kMaxDecodeStepUs,
                    "Device time of a decode step; default 20000 x kv_bytes_per_token / 131072"),
      define_choice("device", &S::device, {{"cpu", Device::kCpu}, {"timed", Device::kTimed}},
                    "A fake device burns CPU time, or waits for its work's duration"),
      define_number("prefill_step_tokens", &S::prefill_step_tokens, 1, model::kMaxPromptTokens,
                    "The most tokens in one prefill step; default 2048 on a timed device"),
      define_number("decode_cache_tokens", &S::decode_cache_tokens, 2, kMaxCacheTokens,
                    "Prompt and output tokens that a decode worker's open responses may hold"),
      define_number("prefix_cache_tokens", &S::prefix_cache_tokens, 0, kMaxCacheTokens,
                    "Recent prompt tokens that cost an engine no prefill time again"),
      define_choice<bool>(
          "history_transfer", &S::history_transfer, {{"on", true}, {"off", false}},
          "Prefill instances load prefixes from the prefix caches of other engines"),
      define_choice(
          "engine_protocol", &S::engine_protocol,
          {{"multiplexed", agent::ApiProtocol::kMultiplexed}, {"http", agent::ApiProtocol::kHttp}},
          "Carries the engines' API: one connection for each gateway, or for each request"),
      define_choice("sharding", &S::sharding,
                    {{"single", Sharding::kSingle}, {"striped", Sharding::kStriped}},
                    "Each rank is a prefill instance, or each pod is a tensor-parallel one"),
      define_choice("transport", &S::transport,
                    {{"tcp", Transport::kTcp}, {"rdma", Transport::kRdma}}, "Carries KV blocks"),
      define_text(
          "rdma_device", &S::rdma_device, "NAME",
          "NAME[:PORT[:GID_INDEX]], or a list with one for each rank; default: the nearest"),
      define_number("rdma_traffic_class", &S::rdma_traffic_class, 0, 255,
                    "Traffic class of RoCE packets"),
      define_choice("liveness", &S::liveness,
                    {{"domain", Liveness::kDomain}, {"connection", Liveness::kConnection}},
                    "`connection` is the baseline: a 30 s timeout and no stall detection"),
      define_choice("failure_domain", &S::failure_domain,
                    {{"pod", FailureScope::kPod}, {"host", FailureScope::kHost}},
                    "The unit of a verdict"),
      define_host("listen_host", &S::listen_host,
                  "The address to bind; `up` applies it to the gateways' API only"),
      define_number("port", &S::port, 0, 65535, "The first gateway's port; 0 picks a free one"),
      define_number("pool_bytes", &S::pool_bytes, 1, kMaxPoolBytes,
                    "Block pool of each rank and decode worker; default: a share of memory"),
      define_number("decode_pool_bytes", &S::decode_pool_bytes, 1, kMaxPoolBytes,
                    "Overrides pool_bytes for decode workers"),
      define_number("prefault_bytes", &S::prefault_bytes, 0, kMaxPoolBytes,
                    "How much of each pool to touch at start-up; default: its working set"),
      define_number("silence_timeout_ms", &S::silence_timeout_ms,
                    net::to_milliseconds(kMinSilenceTimeout),
                    net::to_milliseconds(LoaderOptions{}.stall_timeout),
                    "A load falls back when its data connection is silent for this long"),
      define_number("heartbeat_timeout_ms", &S::heartbeat_timeout_ms, 200, kMaxTimeoutMs,
                    "A pod is quarantined when a rank is silent for this long"),
      define_number("max_queue_wait_ms", &S::max_queue_wait_ms, 1, kMaxTimeoutMs,
                    "The longest wait for a rank that a gateway accepts under sustained load"),
      define_number("max_failed_attempts", &S::max_failed_attempts, 2, 10,
                    "How many instances of both roles may crash or stall with one request"),
      define_number("drain_timeout_ms", &S::drain_timeout_ms, 0, kMaxTimeoutMs,
                    "A node exits this long after SIGTERM even if it still has requests; "
                    "default: 30 minutes for a gateway, and otherwise 30 s"),
      define_number("shutdown_delay_ms", &S::shutdown_delay_ms, 0, kMaxTimeoutMs,
                    "After SIGTERM a gateway reports not ready, but takes requests for this long"),
      define_number("receive_threads", &S::receive_threads, 0, 64,
                    "Additional threads that receive blocks in each decode worker"),
      define_number("gateway_threads", &S::gateway_threads, 1, 64,
                    "The threads of a gateway that relay streams; by default it follows the CPUs"),
      define_number("max_streams", &S::max_streams, 1, 1'000'000,
                    "The most open requests of one decode worker"),
      define_text("secret_file", &S::secret_file, "FILE",
                  "Holds the secret that authenticates nodes; default: $KVHANDOFF_SECRET"),
      define_text("api_key_file", &S::api_key_file, "FILE",
                  "Holds the API keys, one on each line; default: $KVHANDOFF_API_KEY"),
  };
}

const SettingDefinition& get_definition(std::string_view key) {
  std::vector<std::string_view> names;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (definition.name == key) return definition;
    names.push_back(definition.name);
  }
  throw std::invalid_argument(fmt::format("unknown key {}; the settings are {}",
                                          json::serialize(key), fmt::join(names, ", ")));
}

void validate_pool_size(std::string_view key, std::optional<std::uint64_t> pool_bytes,
                        std::uint64_t block_bytes) {
  if (!pool_bytes) return;
  if (*pool_bytes < block_bytes || *pool_bytes / block_bytes > kMaxBlockCount) {
    throw std::invalid_argument(fmt::format("{} ({}) must hold 1 to {} blocks of block_bytes ({})",
                                            key, *pool_bytes, kMaxBlockCount, block_bytes));
  }
}

/// The device time that one token adds to a step of a prefill instance.
std::chrono::duration<double> get_instance_token_time(const Settings& settings,
                                                      const model::ModelOptions& model) {
  return model.get_token_time() /
         (settings.sharding == Sharding::kStriped ? settings.ranks_per_pod : 1);
}

/// A timed device has the token budget of a vLLM step, unless slow tokens would make that step much
/// longer than on a GPU.
std::size_t get_default_step_tokens(Device device, const model::ModelOptions& model) {
  constexpr double kTokenBudget = 2048;
  constexpr Duration kMaxStepTime = std::chrono::milliseconds(250);
  if (device == Device::kCpu) return 0;
  return static_cast<std::size_t>(
      std::clamp(kMaxStepTime / model.get_token_time(), 1.0, kTokenBudget));
}

}  // namespace

std::uint64_t Settings::get_rank_count() const {
  return std::uint64_t{pods} * ranks_per_pod;
}

std::uint32_t Settings::get_host_count() const {
  return (pods + pods_per_host - 1) / pods_per_host;
}

std::vector<std::string_view> Settings::list_model_names() const {
  if (models.empty()) return {model::kModelName};
  std::vector<boost::iterator_range<std::string::const_iterator>> ranges;
  boost::split(ranges, models, [](char character) { return character == ','; });
  std::vector<std::string_view> names;
  names.reserve(ranges.size());
  for (const auto& range : ranges) names.emplace_back(range.begin(), range.end());
  return names;
}

model::ModelOptions Settings::get_model_options() const {
  const model::ModelOptions full_size;
  const double scale =
      static_cast<double>(kv_bytes_per_token) / static_cast<double>(full_size.kv_bytes_per_token);
  model::ModelOptions model{
      .kv_bytes_per_token = kv_bytes_per_token,
      .block_bytes = block_bytes,
      .prefill_us_per_token = prefill_us_per_token.value_or(full_size.prefill_us_per_token * scale),
      .decode_step_us = decode_step_us.value_or(
          std::min<double>(model::kFullSizeDecodeStepUs * scale, model::kMaxDecodeStepUs)),
      .name = list_model_names().front()};
  model.prefill_step_tokens = prefill_step_tokens.value_or(get_default_step_tokens(device, model));
  return model;
}

FailureScope Settings::get_failure_scope() const {
  return liveness == Liveness::kConnection ? FailureScope::kConnection : failure_domain;
}

void Settings::validate() const {
  // Members may have been assigned directly, so check their ranges as well.
  Settings copy;
  apply_settings(copy, to_json(*this));
  if (port != 0 && port + gateways - 1 > UINT16_MAX) {
    throw std::invalid_argument(
        fmt::format("port ({}) leaves no consecutive ports for {} gateways", port, gateways));
  }
  if (model::kDefaultContextTokens * kv_bytes_per_token > kMaxBlockCount * block_bytes) {
    throw std::invalid_argument(fmt::format(
        "block_bytes ({}) is too small for kv_bytes_per_token ({}): {} tokens would have "
        "more than {} blocks",
        block_bytes, kv_bytes_per_token, model::kDefaultContextTokens, kMaxBlockCount));
  }
  if (prefill_step_tokens &&
      *prefill_step_tokens * get_instance_token_time(*this, get_model_options()) >=
          defaults::kStallTimeout) {
    throw std::invalid_argument(fmt::format(
        "prefill_step_tokens ({}) is too large for prefill_us_per_token ({}): a step must be "
        "shorter than the stall timeout of {} ms",
        *prefill_step_tokens, get_model_options().prefill_us_per_token,
        net::to_milliseconds(defaults::kStallTimeout)));
  }
  for (const std::string_view name : list_model_names()) {
    constexpr std::size_t kMaxNameBytes = 64;
    if (name.empty() || name.size() > kMaxNameBytes ||
        !std::ranges::all_of(name, boost::is_alnum() || boost::is_any_of("-_./"))) {
      throw std::invalid_argument(fmt::format(
          "each name in models ({:?}) must have 1 to {} letters, digits or characters of -_./",
          models, kMaxNameBytes));
    }
  }
  validate_pool_size("pool_bytes", pool_bytes, block_bytes);
  validate_pool_size("decode_pool_bytes", decode_pool_bytes, block_bytes);
}

std::span<const SettingDefinition> get_setting_definitions() {
  static const std::vector<SettingDefinition> definitions = create_definitions();
  return definitions;
}

void apply_setting(Settings& settings, std::string_view key, const json::value& value) {
  const SettingDefinition& definition = get_definition(key);
  try {
    definition.assign(settings, value);
  } catch (const std::invalid_argument& error) {
    throw std::invalid_argument(
        fmt::format("{} must be {}, not {}", key, error.what(), json::serialize(value)));
  }
}

void apply_setting_text(Settings& settings, std::string_view key, std::string_view text) {
  json::error_code error;
  const json::value number = json::parse(text, error);
  const bool is_number = !get_definition(key).is_text && !error;
  apply_setting(settings, key, is_number ? number : json::value(text));
}

void apply_stored_setting(Settings& settings, std::string_view key, const json::value& value) {
  // Files of releases up to 0.3.0 can name `admission`, which selects nothing, and the UCX
  // transport, which TCP replaces.
  if (key == "admission") return;
  const bool is_ucx = key == "transport" && value == json::value("ucx");
  apply_setting(settings, key, is_ucx ? json::value("tcp") : value);
}

void apply_settings(Settings& settings, const json::object& values) {
  for (const auto& entry : values) apply_stored_setting(settings, entry.key(), entry.value());
}

json::object to_json(const Settings& settings) {
  json::object values;
  for (const SettingDefinition& definition : get_setting_definitions()) {
    json::value value = definition.get_value(settings);
    if (!value.is_null()) values[definition.name] = std::move(value);
  }
  return values;
}

}  // namespace kvhandoff::cluster
