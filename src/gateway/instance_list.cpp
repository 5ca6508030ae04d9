#include "gateway/instance_list.h"

#include <algorithm>

namespace kvhandoff::gateway {
namespace {

constexpr std::size_t kReferencePromptTokens = 1000;

/// A unit of work is less than a token, because steps and attention also count.
Duration estimate_reference_prefill_time(const Instance& instance) {
  const proto::AgentMessage::Hello& hello = instance.get_hello();
  const policy::WorkModel model{hello.step_work(), hello.attention_tokens(), hello.step_tokens()};
  return policy::estimate_time(model.step_work + model.count_work(0, kReferencePromptTokens),
                               policy::UnitTime(instance.get_load().unit_seconds()));
}

const char* describe_state(const InstancePool& pool, const Instance& instance) {
  if (instance.get_load().is_draining()) return "draining";
  if (instance.get_load().is_stalled() || instance.get_listing().is_stalled) return "stalled";
  if (instance.get_availability() != policy::Availability::kAvailable) return "unavailable";
  if (pool.get_selector().is_limited(instance.get_listing().domain)) return "degraded";
  return instance.get_load().is_full() ? "full" : "available";
}

}  // namespace

void list_instances(const InstancePool& pool, const char* role, const std::string& model_name,
                    std::vector<serving::InstanceStatus>& statuses) {
  for (const Instance* instance : pool.find_instances(
           [](const Instance& each) { return each.get_listing().is_listed || each.is_usable(); })) {
    const proto::AgentMessage::Load& load = instance->get_load();
    const std::uint64_t cache_tokens = instance->get_hello().max_cache_tokens();
    const std::uint64_t used_tokens = cache_tokens - std::min(cache_tokens, load.free_tokens());
    const std::uint64_t running_count =
        load.stream_count() - std::min(load.stream_count(), load.pending_count());
    statuses.push_back(
        {.role = role,
         .model = model_name,
         .name = instance->get_listing().domain.pod,
         .api_address = instance->get_hello().api_address(),
         .state = describe_state(pool, *instance),
         .queue_ms = load.wait_us() / 1000,
         .prefill_ms = static_cast<std::uint64_t>(std::chrono::round<std::chrono::milliseconds>(
                                                      estimate_reference_prefill_time(*instance))
                                                      .count()),
         .running_count = running_count,
         .pending_count = load.pending_count(),
         .step_ms = load.step_interval_us() / 1000,
         .cache_percent = 100 * used_tokens / std::max(cache_tokens, 1UL)});
  }
}

Duration estimate_typical_prefill_time(const InstancePool& pool) {
  std::vector<Duration> times;
  for (const Instance* instance : pool.find_instances([](const Instance& each) {
         return each.is_usable() && each.get_load().unit_seconds() > 0;
       })) {
    times.push_back(estimate_reference_prefill_time(*instance));
  }
  if (times.empty()) return {};
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  return *median;
}

}  // namespace kvhandoff::gateway
