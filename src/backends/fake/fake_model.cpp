#include "backends/fake/fake_model.h"

#if defined(__x86_64__)
// Redirects the XXH3 functions to the widest vector implementation that the CPU supports.
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <memory>

#ifdef __has_feature
#if __has_feature(thread_sanitizer) && !defined(__SANITIZE_THREAD__)
#define __SANITIZE_THREAD__  // NOLINT(bugprone-reserved-identifier): as GCC defines it.
#endif
#endif

// ThreadSanitizer's runtime is not initialized yet when the dynamic loader selects a clone.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)
#define KVHANDOFF_VECTOR_CLONES __attribute__((target_clones("avx512f", "avx2", "default")))
#else
#define KVHANDOFF_VECTOR_CLONES
#endif

namespace kvhandoff::model {
namespace {

static_assert(std::endian::native == std::endian::little,
              "the model hashes and stores integers in their native representation");

using Word = std::uint32_t;

template <typename Integer>
std::uint64_t hash_integers(std::span<const Integer> integers, std::uint64_t seed) {
  return XXH3_64bits_withSeed(integers.data(), integers.size_bytes(), seed);
}

std::uint64_t hash_index(std::uint64_t index, std::uint64_t seed) {
  return XXH3_64bits_withSeed(&index, sizeof(index), seed);
}

// The words are 32 bits wide because AVX2 and NEON have no 64-bit vector multiplication.
inline Word compute_word(std::uint64_t seed, Word word_index) {
  Word word = static_cast<Word>(seed) + word_index * 0x9E3779B1U;
  word = (word ^ (word >> 16)) * 0x85EBCA6BU;
  word ^= static_cast<Word>(seed >> 32);
  word = (word ^ (word >> 13)) * 0xC2B2AE35U;
  return word ^ (word >> 16);
}

inline void store_words(std::uint64_t seed, Word word_index, std::byte* output,
                        std::size_t word_count) {
  for (std::size_t index = 0; index < word_count; ++index, ++word_index) {
    const Word word = compute_word(seed, word_index);
    std::memcpy(output + index * sizeof(Word), &word, sizeof(Word));
  }
}

/// Prefetches past the end too, where the caller's next write probably goes. That never faults.
KVHANDOFF_VECTOR_CLONES void write_words(std::uint64_t seed, Word word_index, std::byte* output,
                                         std::size_t word_count) {
  constexpr std::size_t kCacheLineBytes = 64;
  constexpr std::size_t kBatchBytes = 4 * kCacheLineBytes;
  constexpr Word kBatchWordCount = kBatchBytes / sizeof(Word);
  constexpr std::size_t kPrefetchDistanceBytes = std::size_t{8} << 10;
  for (; word_count >= kBatchWordCount; word_count -= kBatchWordCount) {
    for (std::size_t offset = 0; offset < kBatchBytes; offset += kCacheLineBytes) {
      __builtin_prefetch(output + kPrefetchDistanceBytes + offset, /*rw=*/0, /*locality=*/2);
    }
    store_words(seed, word_index, output, kBatchWordCount);
    word_index += kBatchWordCount;
    output += kBatchBytes;
  }
  store_words(seed, word_index, output, word_count);
}

void write_bytes(std::uint64_t seed, std::size_t offset, MutableBytes output) {
  for (std::byte& byte : output) {
    const Word word = compute_word(seed, static_cast<Word>(offset / sizeof(Word)));
    byte = static_cast<std::byte>(word >> (8 * (offset % sizeof(Word))));
    ++offset;
  }
}

/// Calls `visit(offset, bytes)` for consecutive parts of a block, which stay in the L1 cache.
template <typename Visitor>
void visit_block(const KvGenerator& generator, std::size_t block_index, std::size_t byte_count,
                 Visitor visit) {
  std::array<std::byte, std::size_t{16} << 10> buffer;
  for (std::size_t offset = 0; offset < byte_count; offset += buffer.size()) {
    const MutableBytes part(buffer.data(), std::min(buffer.size(), byte_count - offset));
    generator.write_block(block_index, offset, part);
    visit(offset, part);
  }
}

}  // namespace

std::string ModelOptions::get_fingerprint() const {
  return fmt::format("{} kv_bytes_per_token={} block_bytes={}", name, kv_bytes_per_token,
                     block_bytes);
}

std::chrono::duration<double> ModelOptions::get_token_time() const {
  // Writing the state takes time even where `prefill_us_per_token` is 0.
  constexpr double kWrittenBytesPerMicrosecond = 4000;
  const double write_us = static_cast<double>(kv_bytes_per_token) / kWrittenBytesPerMicrosecond;
  return std::chrono::duration<double, std::micro>(std::max(prefill_us_per_token, write_us));
}

BlockLayout ModelOptions::get_layout(std::size_t token_count) const {
  return {.block_bytes = block_bytes, .total_bytes = token_count * kv_bytes_per_token};
}

Duration ModelOptions::get_prefill_time(std::size_t byte_count) const {
  const double token_count =
      static_cast<double>(byte_count) / static_cast<double>(kv_bytes_per_token);
  return std::chrono::round<Duration>(
      std::chrono::duration<double, std::micro>(token_count * prefill_us_per_token));
}

Duration ModelOptions::get_decode_step_time() const {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::micro>(decode_step_us));
}

double ModelOptions::get_prefill_share() const {
  return 1 - std::chrono::duration<double>(get_decode_step_time()) / kDecodeStepInterval;
}

KvGenerator::KvGenerator(const ModelOptions& options, std::span<const Token> prompt) {
  const std::array<std::uint64_t, 2> shape{options.kv_bytes_per_token, options.block_bytes};
  const std::uint64_t name_hash =
      options.name == kModelName ? 0 : XXH3_64bits(options.name.data(), options.name.size());
  std::uint64_t prefix_hash = hash_integers<std::uint64_t>(shape, name_hash);
  const std::size_t total_bytes = options.get_layout(prompt.size()).total_bytes;
  std::size_t begin_token = 0;
  for (std::size_t offset = 0; offset < total_bytes; offset += options.block_bytes) {
    const std::size_t last_byte = std::min(offset + options.block_bytes, total_bytes) - 1;
    const std::size_t end_token = last_byte / options.kv_bytes_per_token + 1;
    prefix_hash = hash_integers(prompt.subspan(begin_token, end_token - begin_token), prefix_hash);
    block_seeds_.push_back(hash_index(block_seeds_.size(), prefix_hash));
    begin_token = end_token;
  }
}

void KvGenerator::write_block(std::size_t block_index, std::size_t offset, MutableBytes output,
                              Digest deviation) const {
  const std::uint64_t seed = block_seeds_.at(block_index) ^ deviation;
  const std::size_t head_bytes =
      std::min(output.size(), (sizeof(Word) - offset % sizeof(Word)) % sizeof(Word));
  const std::size_t word_count = (output.size() - head_bytes) / sizeof(Word);
  const std::size_t tail_offset = head_bytes + word_count * sizeof(Word);
  write_bytes(seed, offset, output.first(head_bytes));
  write_words(seed, static_cast<Word>((offset + head_bytes) / sizeof(Word)),
              output.data() + head_bytes, word_count);
  write_bytes(seed, offset + tail_offset, output.subspan(tail_offset));
}

Digest KvGenerator::compute_digest(std::size_t block_index, std::size_t byte_count) const {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       &XXH3_freeState);
  if (!state) throw std::bad_alloc();
  XXH3_64bits_reset(state.get());
  visit_block(*this, block_index, byte_count, [&](std::size_t /*offset*/, ConstBytes part) {
    XXH3_64bits_update(state.get(), part.data(), part.size());
  });
  return XXH3_64bits_digest(state.get());
}

Digest KvGenerator::compute_deviation(std::size_t block_index, ConstBytes block) const {
  bool is_equal = true;
  visit_block(*this, block_index, block.size(), [&](std::size_t offset, ConstBytes part) {
    is_equal &= std::memcmp(part.data(), &block[offset], part.size()) == 0;
  });
  return is_equal ? 0 : hash_index(block_index, compute_block_digest(block));
}

Digest compute_block_digest(ConstBytes block) {
  return XXH3_64bits(block.data(), block.size());
}

std::string compute_content_digest(std::span<const Token> prompt) {
  const XXH128_hash_t hash = XXH3_128bits(prompt.data(), prompt.size_bytes());
  return fmt::format("{:016x}{:016x}", hash.high64, hash.low64);
}

Decoder::Decoder(std::span<const Digest> block_digests)
    : state_digest_(hash_integers(block_digests, 0)) {}

Token Decoder::get_token(std::uint32_t token_index) const {
  return static_cast<Token>(hash_index(token_index, state_digest_) % kVocabularySize);
}

Decoder compute_reference(const ModelOptions& options, std::span<const Token> prompt) {
  const KvGenerator generator(options, prompt);
  const std::size_t total_bytes = options.get_layout(prompt.size()).total_bytes;
  std::vector<std::byte> buffer(std::min(options.block_bytes, total_bytes));
  std::vector<Digest> digests;
  for (std::size_t offset = 0; offset < total_bytes; offset += options.block_bytes) {
    const MutableBytes block(buffer.data(), std::min(buffer.size(), total_bytes - offset));
    generator.write_block(digests.size(), 0, block);
    digests.push_back(compute_block_digest(block));
  }
  return Decoder(digests);
}

}  // namespace kvhandoff::model
