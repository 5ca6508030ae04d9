// The real cost of the fake model for one default handoff, which is larger than the CPU caches, and
// for the prompt of one turn.
#include <benchmark/benchmark.h>

#include <random>

#include "backends/fake/completion_request.h"
#include "backends/fake/fake_model.h"
#include "backends/fake/prefix_cache.h"
#include "backends/fake/tokenizer.h"

namespace kvhandoff::model {
namespace {

constexpr std::size_t kTokenCount = 2400;

template <typename BlockFunction>
void measure_blocks(benchmark::State& state, BlockFunction process_block) {
  const BlockLayout layout = ModelOptions{}.get_layout(kTokenCount);
  BlockPool pool({.capacity_bytes = layout.total_bytes, .prefault_bytes = layout.total_bytes});
  const BlockList blocks = pool.allocate(layout.total_bytes).value();
  while (state.KeepRunning()) {
    for (std::size_t index = 0; index < layout.get_block_count(); ++index) {
      process_block(index, blocks.get_block(index));
    }
  }
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(layout.total_bytes));
}

void write_kv_blocks(benchmark::State& state) {
  const KvGenerator generator({}, std::vector<Token>(kTokenCount, 1));
  measure_blocks(state, [&](std::size_t index, MutableBytes block) {
    generator.write_block(index, 0, block);
  });
}

void digest_kv_blocks(benchmark::State& state) {
  measure_blocks(state, [](std::size_t /*index*/, MutableBytes block) {
    benchmark::DoNotOptimize(compute_block_digest(block));
  });
}

/// The arguments are the number of words, and their least and greatest length.
void tokenize_text(benchmark::State& state) {
  std::mt19937 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::uniform_int_distribution<std::int64_t> word_bytes(state.range(1), state.range(2));
  std::string text;
  for (std::int64_t index = 0; index < state.range(0); ++index) {
    text.append(word_bytes(random), static_cast<char>('a' + random() % 26)) += ' ';
  }
  std::vector<Token> tokens;
  while (state.KeepRunning()) {
    tokens.clear();
    append_text_tokens(text, tokens);
  }
  state.SetBytesProcessed(state.iterations() * std::ssize(text));
}

/// The argument is the number of messages, each of which has 1,400 tokens.
void parse_chat(benchmark::State& state) {
  std::string content;
  for (int index = 0; index < 1400; ++index) content += " abc";
  std::string body = R"({"messages":[)";
  for (std::int64_t index = 0; index < state.range(0); ++index) {
    body.append(R"({"role":"user","content":")").append(content) += R"("},)";
  }
  body.back() = ']';
  body += '}';
  while (state.KeepRunning()) benchmark::DoNotOptimize(parse_completion_request(body));
  state.SetBytesProcessed(state.iterations() * std::ssize(body));
}

/// What an instance does with its prefix cache for a prompt that it has cached.
void look_up_prompt(benchmark::State& state) {
  const std::vector<Token> prompt(state.range(0), 1);
  PrefixCache cache(kMaxPromptTokens, {.kv_bytes_per_token = 2, .block_bytes = 4096});
  while (state.KeepRunning()) {
    const PageKeys keys = cache.compute_keys(prompt);
    benchmark::DoNotOptimize(cache.find_tags(keys, cache.count_cached_tokens(keys)));
    cache.add_prefix(keys);
  }
}

BENCHMARK(tokenize_text)->Args({10, 1, 9})->Args({70'000, 3, 3})->Args({70'000, 1, 9});
BENCHMARK(parse_chat)->Arg(1)->Arg(50)->Arg(500);
BENCHMARK(look_up_prompt)->Arg(100)->Arg(70'000);
BENCHMARK(write_kv_blocks)->Unit(benchmark::kMillisecond);
BENCHMARK(digest_kv_blocks)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace kvhandoff::model
