#include "tools/bench/scenario.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "backends/fake/completion_request.h"
#include "tools/bench/json_fields.h"
#include "tools/bench/traffic.h"

namespace kvhandoff::bench {
namespace {

constexpr Range kRateRange{0, 1e6};
constexpr double kDefaultDurationMs = 10'000;
/// Traffic continues this long after the last fault, so that the record shows the recovery.
constexpr double kRecoveryMarginMs = 4000;
/// How far conversations may fall behind their planned times before their last turns are dropped.
constexpr double kDefaultMaxOverrunMs = 30'000;
/// Default pools hold any prompt of this size.
constexpr double kMaxDefaultPromptBytes = 1 << 30;

/// A rate at which the cluster uses about a third of its CPUs, and the decode workers can prefill
/// everything locally.
double compute_default_rate(const TrafficOptions& traffic, const cluster::Settings& settings,
                            std::size_t cpu_count) {
  constexpr double kUtilization = 0.35;
  constexpr double kHandoffBytesPerCpuSecond = 1e9;
  constexpr double kCpuSecondsPerOutputToken = 50e-6;
  constexpr double kCpuSecondsPerRequest = 2e-3;
  const model::ModelOptions model = settings.get_model_options();
  const double state_seconds =
      traffic.input_length.mean *
      (model.prefill_us_per_token / 1e6 +
       static_cast<double>(model.kv_bytes_per_token) / kHandoffBytesPerCpuSecond);
  const double idle_seconds = settings.device == cluster::Device::kTimed
                                  ? traffic.input_length.mean * model.prefill_us_per_token / 1e6
                                  : 0;
  const double request_seconds = state_seconds - idle_seconds + kCpuSecondsPerRequest +
                                 traffic.output_length.mean * kCpuSecondsPerOutputToken;
  const double device_count = settings.pods == 0 ? settings.decode_workers
                                                 : std::min(settings.pods * settings.ranks_per_pod,
                                                            settings.decode_workers);
  return kUtilization *
         std::min(static_cast<double>(cpu_count) / request_seconds, device_count / state_seconds);
}

struct LengthLimits {
  /// The longest that a gateway accepts.
  double supported_maximum;
  /// The default maximum is `default_factor` times the mean, but no more than `default_limit`.
  double default_factor;
  double default_limit = supported_maximum;
};

/// Reads `mean_NAME`, `max_NAME` and `NAME_sigma`.
void read_distribution(JsonFields& fields, std::string_view name, const LengthLimits& limits,
                       LengthDistribution& distribution) {
  const Range length_range{1, limits.supported_maximum};
  const std::string mean_key = fmt::format("mean_{}", name);
  const auto mean = fields.find_number(mean_key, length_range);
  const auto maximum = fields.find_integer(fmt::format("max_{}", name), length_range);
  if (mean && maximum && *mean > static_cast<double>(*maximum)) {
    fields.throw_error(mean_key, fmt::format("is {}, above max_{} of {}", *mean, name, *maximum));
  }
  if (maximum) distribution.mean = std::min(distribution.mean, static_cast<double>(*maximum) / 2);
  distribution.mean = mean.value_or(distribution.mean);
  const double default_maximum =
      std::max(distribution.mean, std::min({limits.default_factor * distribution.mean,
                                            limits.default_limit, length_range.maximum}));
  distribution.maximum = static_cast<std::uint32_t>(maximum.value_or(std::ceil(default_maximum)));
  distribution.sigma =
      fields.find_number(fmt::format("{}_sigma", name), {0, 4}).value_or(distribution.sigma);
}

TrafficBursts read_bursts(JsonFields& fields) {
  TrafficBursts bursts;
  bursts.interval_ms =
      fields.find_number("interval_ms", kPositiveTimeRangeMs).value_or(bursts.interval_ms);
  bursts.duration_ms =
      fields.find_number("duration_ms", {0, bursts.interval_ms}).value_or(bursts.duration_ms);
  bursts.factor = fields.find_number("factor", {1, 1000}).value_or(bursts.factor);
  fields.reject_unread_fields();
  return bursts;
}

ConversationOptions read_conversations(JsonFields& fields) {
  constexpr double kMaxTurnCount = 10'000;
  constexpr double kMaxThinkMs = 86'400e3;
  ConversationOptions options;
  const auto read_field = [&](std::string_view name, double maximum, LengthDistribution& target) {
    read_distribution(fields, name, {.supported_maximum = maximum, .default_factor = 16}, target);
  };
  read_field("turn_count", kMaxTurnCount, options.turn_count);
  read_field("message_length", model::kMaxPromptTokens, options.message_length);
  read_field("think_ms", kMaxThinkMs, options.think_ms);
  read_field("system_prompt_length", model::kMaxPromptTokens, options.system_prompt_length);
  options.activity_sigma =
      fields.find_number("activity_sigma", {0, 4}).value_or(options.activity_sigma);
  options.system_prompt_count =
      fields.find_integer("system_prompt_count", {0, 1e6}).value_or(options.system_prompt_count);
  options.max_prompt_length = fields.find_integer("max_prompt_length", {2, model::kMaxPromptTokens})
                                  .value_or(options.max_prompt_length);
  options.preload_ms = fields.find_number("preload_ms", kTimeRangeMs).value_or(0);
  fields.reject_unread_fields();
  return options;
}

/// Without `phases`, the traffic is one phase with the same keys.
std::vector<TrafficPhase> read_phases(JsonFields& fields, const TrafficPhase& default_phase) {
  const double rate = fields.find_number("requests_per_second", kRateRange)
                          .value_or(default_phase.requests_per_second);
  const auto duration_ms = fields.find_number("duration_ms", kPositiveTimeRangeMs);
  std::vector<TrafficPhase> phases;
  for (JsonFields& phase : fields.find_objects("phases")) {
    phases.push_back({phase.get_number("duration_ms", kPositiveTimeRangeMs),
                      phase.find_number("requests_per_second", kRateRange).value_or(rate)});
    phase.reject_unread_fields();
  }
  if (phases.empty()) return {{duration_ms.value_or(default_phase.duration_ms), rate}};
  if (duration_ms) fields.throw_error("duration_ms", "cannot be combined with phases");
  return phases;
}

double get_default_duration_ms(const FaultPlan& faults, double start_ms) {
  double duration_ms = kDefaultDurationMs;
  for (const auto& [at_ms, fault] : faults) {
    const auto length_ms = fault.duration.value_or(std::chrono::milliseconds(0)).count();
    duration_ms = std::max(duration_ms,
                           at_ms - start_ms + static_cast<double>(length_ms) + kRecoveryMarginMs);
  }
  return duration_ms;
}

TrafficOptions read_traffic(JsonFields& fields, const Scenario& scenario,
                            const ScenarioInputs& inputs) {
  TrafficOptions traffic;
  traffic.seed = inputs.seed.value_or(fields.find_integer("seed", kSeedRange).value_or(1));
  const auto kv_bytes_per_token = static_cast<double>(scenario.settings.kv_bytes_per_token);
  read_distribution(fields, "input_length",
                    {.supported_maximum = model::kMaxPromptTokens,
                     .default_factor = 16,
                     .default_limit = std::min<double>(kMaxDefaultPromptBytes / kv_bytes_per_token,
                                                       model::kDefaultContextTokens)},
                    traffic.input_length);
  read_distribution(fields, "output_length",
                    {.supported_maximum = model::kMaxOutputTokens, .default_factor = 3},
                    traffic.output_length);
  TrafficPhase default_phase{get_default_duration_ms(scenario.faults, 0),
                             compute_default_rate(traffic, scenario.settings, inputs.cpu_count)};
  if (auto conversations = fields.find_object("conversations")) {
    for (const char* key : {"conversation_count", "cancel_fraction"}) {
      if (fields.find_value(key) != nullptr) {
        fields.throw_error(key, "cannot be combined with conversations");
      }
    }
    const ConversationOptions& options =
        traffic.conversations.emplace(read_conversations(*conversations));
    default_phase = {get_default_duration_ms(scenario.faults, options.preload_ms),
                     default_phase.requests_per_second / options.turn_count.mean};
  }
  traffic.phases = read_phases(fields, default_phase);
  for (TrafficPhase& phase : traffic.phases) phase.requests_per_second *= inputs.rate_scale;
  if (auto bursts = fields.find_object("bursts")) traffic.bursts = read_bursts(*bursts);
  traffic.conversation_count =
      fields.find_integer("conversation_count", {1, 1e6}).value_or(traffic.conversation_count);
  traffic.timeout_ms = fields.find_number("timeout_ms", kPositiveTimeRangeMs);
  traffic.first_token_timeout_ms =
      fields.find_number("first_token_timeout_ms", kPositiveTimeRangeMs)
          .value_or(traffic.first_token_timeout_ms);
  traffic.cancel_fraction = fields.find_number("cancel_fraction", {0, 1}).value_or(0);
  return traffic;
}

void add_traffic(JsonFields& root, ScenarioInputs& inputs, Scenario& scenario) {
  const boost::json::value defaults{{"bursts", boost::json::object()}};
  JsonFields fields = root.find_object("traffic").value_or(JsonFields(defaults, "traffic."));
  const TrafficOptions traffic = read_traffic(fields, scenario, inputs);
  const bool has_preload = traffic.conversations && !inputs.trace;
  scenario.warmup_ms = fields.find_number("warmup_ms", kTimeRangeMs)
                           .value_or(has_preload ? traffic.conversations->preload_ms : 0);
  const double max_overrun_ms =
      fields.find_number("max_overrun_ms", kTimeRangeMs).value_or(kDefaultMaxOverrunMs);
  fields.reject_unread_fields();
  if (inputs.trace) {
    scenario.trace = *std::move(inputs.trace);
    scenario.traffic_end_ms = scenario.trace.back().timestamp_ms;
  } else {
    scenario.trace = generate_trace(traffic, scenario.settings.get_model_options());
    scenario.traffic_end_ms = traffic.get_end_ms();
    scenario.cutoff_ms = scenario.traffic_end_ms + max_overrun_ms;
  }
  if (scenario.warmup_ms > scenario.traffic_end_ms) {
    fields.throw_error("warmup_ms", fmt::format("is {}, but the traffic ends at {} ms",
                                                scenario.warmup_ms, scenario.traffic_end_ms));
  }
}

cluster::Settings read_settings(JsonFields& root, const ScenarioInputs& inputs) {
  for (const char* key : {"description", "traffic", "faults", "random_faults"})
    root.find_value(key);
  // A free port lets several runs share a machine.
  cluster::Settings settings{.port = 0};
  cluster::apply_settings(settings, root.get_unread_fields());
  for (std::string* path : {&settings.secret_file, &settings.api_key_file}) {
    if (!path->empty()) *path = inputs.directory / *path;
  }
  if (inputs.override_settings) settings = inputs.override_settings(settings);
  settings.validate();
  if (!settings.models.empty()) {
    throw std::invalid_argument(
        "a scenario cannot set models: its requests are for the default model");
  }
  return settings;
}

}  // namespace

Scenario build_scenario(const boost::json::value& document, ScenarioInputs inputs) {
  JsonFields root(document, "");
  Scenario scenario{.settings = read_settings(root, inputs)};
  scenario.faults = read_faults(root, scenario.settings);
  add_traffic(root, inputs, scenario);
  if (auto options = root.find_object("random_faults")) {
    const FaultPlan drawn = draw_random_faults(*options, scenario.settings,
                                               scenario.traffic_end_ms - kRecoveryMarginMs);
    scenario.faults.insert(scenario.faults.end(), drawn.begin(), drawn.end());
  }
  std::stable_sort(scenario.faults.begin(), scenario.faults.end(),
                   [](const auto& left, const auto& right) { return left.at_ms < right.at_ms; });
  return scenario;
}

}  // namespace kvhandoff::bench
