// What a gateway pays to know where histories are. The arguments are the number of conversations
// and the bytes of each.
#include <benchmark/benchmark.h>

#include <chrono>
#include <random>

#include "gateway/openai/prefix_hasher.h"
#include "kvhandoff/policy/instance_selector.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kInstanceCount = 512;

/// It has messages of 1,200 bytes, or fewer and longer ones if those would be over 100.
json::object create_chat(std::size_t byte_count) {
  const std::size_t message_bytes = std::max<std::size_t>(1200, byte_count / 100);
  json::array messages;
  for (std::size_t index = 0; index < (byte_count / message_bytes | 1U); ++index) {
    messages.push_back({{"role", index % 2 == 0 ? "user" : "assistant"},
                        {"content", std::string(message_bytes, 'x')}});
  }
  return {{"messages", messages}};
}

/// Conversations that share no key, with as many keys as `create_chat` gives.
class Fleet {
 public:
  explicit Fleet(benchmark::State& state)
      : conversation_count_(state.range(0)), shape_(hash_prefixes(create_chat(state.range(1)))) {
    for (policy::InstanceId id = 0; id < kInstanceCount; ++id) {
      const std::string name = std::to_string(id);
      selector.update_instance(id, {{name, name}, policy::Availability::kAvailable, {}, SIZE_MAX});
    }
    Clock::duration max_time{};
    for (std::uint64_t index = 0; index < conversation_count_; ++index) {
      const std::vector<std::uint64_t> keys = get_keys(shape_.prefill_keys, index);
      const Clock::time_point start = Clock::now();
      selector.add_prefixes(index % kInstanceCount, keys, 0);
      max_time = std::max(max_time, Clock::now() - start);
    }
    state.counters["longest_add_us"] = std::chrono::duration<double, std::micro>(max_time).count();
    state.counters["recorded_keys"] = static_cast<double>(shape_.prefill_keys.size());
    state.counters["looked_up_keys"] = static_cast<double>(shape_.keys.size());
  }

  std::uint64_t draw_conversation() { return random_() % conversation_count_; }
  [[nodiscard]] policy::PromptPrefixes get_prefixes(std::uint64_t index) const {
    return {get_keys(shape_.keys, index), shape_.shares};
  }

  policy::InstanceSelector selector{policy::InstanceRole::kPrefill, 1};

 private:
  static std::vector<std::uint64_t> get_keys(std::vector<std::uint64_t> keys, std::uint64_t index) {
    for (std::uint64_t& key : keys) key ^= index * 0xd6e8feb86659fd93;
    return keys;
  }

  std::uint64_t conversation_count_;
  PromptKeys shape_;
  std::mt19937_64 random_{1};
};

void measure_prefix_hashing(benchmark::State& state) {
  const json::object chat = create_chat(state.range(0));
  for ([[maybe_unused]] const auto iteration : state) benchmark::DoNotOptimize(hash_prefixes(chat));
}

void measure_prefix_selection(benchmark::State& state) {
  Fleet fleet(state);
  for ([[maybe_unused]] const auto iteration : state) {
    const std::uint64_t index = fleet.draw_conversation();
    const policy::PromptPrefixes prefixes = fleet.get_prefixes(index);
    const auto choice = fleet.selector.select_instance({}, {1000, &prefixes});
    if (!choice || choice->instance_id != index % kInstanceCount) {
      return state.SkipWithError("a conversation was not found");
    }
  }
}

/// Another gateway's turn adds two keys and removes two.
void measure_relayed_turn(benchmark::State& state) {
  Fleet fleet(state);
  std::vector<std::array<std::uint64_t, 2>> last_keys(state.range(0));
  std::mt19937_64 random(2);
  for ([[maybe_unused]] const auto iteration : state) {
    const std::uint64_t index = fleet.draw_conversation();
    const std::array<std::uint64_t, 2> keys{random(), random()};
    fleet.selector.add_prefixes(index % kInstanceCount, keys, 0);
    fleet.selector.remove_prefixes(index % kInstanceCount, std::exchange(last_keys[index], keys));
  }
}

BENCHMARK(measure_prefix_hashing)->Arg(10'000)->Arg(280'000)->Arg(2'000'000);
BENCHMARK(measure_prefix_selection)->ArgsProduct({{3000, 300'000}, {10'000, 280'000}});
BENCHMARK(measure_relayed_turn)->Args({300'000, 280'000});

}  // namespace
}  // namespace kvhandoff::gateway
