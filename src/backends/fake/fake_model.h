// The deterministic model that docs/fake-model.md specifies. Everything here is thread-safe.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "kvhandoff/blocks.h"
#include "kvhandoff/types.h"

namespace kvhandoff::model {

using Token = std::uint32_t;
using Digest = std::uint64_t;

inline constexpr std::string_view kModelName = "fake-model";
inline constexpr Token kVocabularySize = 128'000;
inline constexpr std::size_t kMaxPromptTokens = 1'048'576;
/// The longest prompt for which default pools and generated traffic are sized.
inline constexpr std::size_t kDefaultContextTokens = 131'072;
inline constexpr Duration kDecodeStepInterval = std::chrono::milliseconds(50);
/// The default `decode_step_us` of a cluster with the default `kv_bytes_per_token`.
inline constexpr std::uint32_t kFullSizeDecodeStepUs = 20'000;
/// Leaves a fifth of the device to local prefill.
inline constexpr std::uint32_t kMaxDecodeStepUs = 40'000;
/// Writing or reading this much state takes a CPU less than a millisecond, so the I/O thread may do
/// it and save the two wake-ups of a kernel.
inline constexpr std::size_t kMaxInlineStateBytes = std::size_t{4} << 20;

struct ModelOptions {
  std::size_t kv_bytes_per_token = 131'072;
  /// Need not be a multiple of `kv_bytes_per_token`.
  std::size_t block_bytes = std::size_t{2} << 20;
  double prefill_us_per_token = 110;
  /// The device time of one decode step.
  double decode_step_us = 0;
  /// The most tokens that one prefill step computes. With 0, a step takes a few milliseconds.
  std::size_t prefill_step_tokens = 0;
  /// Each name has its own state and output. The text must outlive these options.
  std::string_view name = kModelName;

  /// Equal on two nodes only if they compute the same state and the same output.
  [[nodiscard]] std::string get_fingerprint() const;
  /// The prefill time of one token on an idle device. It is positive.
  [[nodiscard]] std::chrono::duration<double> get_token_time() const;
  [[nodiscard]] BlockLayout get_layout(std::size_t token_count) const;
  /// The number of blocks that lie wholly within the first `token_count` tokens.
  [[nodiscard]] std::size_t count_whole_blocks(std::size_t token_count) const {
    return token_count * kv_bytes_per_token / block_bytes;
  }
  /// The number of tokens that lie wholly within the first `block_count` blocks.
  [[nodiscard]] std::size_t count_whole_tokens(std::size_t block_count) const {
    return block_count * block_bytes / kv_bytes_per_token;
  }
  /// The CPU time that computing `byte_count` bytes of state costs.
  [[nodiscard]] Duration get_prefill_time(std::size_t byte_count) const;
  [[nodiscard]] Duration get_decode_step_time() const;
  /// The share of a device that decode steps leave to prefill.
  [[nodiscard]] double get_prefill_share() const;
};

/// Computes any part of one prompt's KV state.
class KvGenerator {
 public:
  KvGenerator(const ModelOptions& options, std::span<const Token> prompt);

  /// Writes the bytes of block `block_index` from `offset` on. Any offset and size within the block
  /// are allowed. A `deviation` other than 0 stands for wrong bytes in an earlier block.
  void write_block(std::size_t block_index, std::size_t offset, MutableBytes output,
                   Digest deviation = 0) const;
  /// The digest of the first `byte_count` bytes of that block. It needs no memory for them.
  [[nodiscard]] Digest compute_digest(std::size_t block_index, std::size_t byte_count) const;
  /// 0 if `block` has the bytes of block `block_index`, and otherwise a hash of `block`.
  [[nodiscard]] Digest compute_deviation(std::size_t block_index, ConstBytes block) const;

 private:
  std::vector<std::uint64_t> block_seeds_;
};

[[nodiscard]] Digest compute_block_digest(ConstBytes block);
/// The `Ticket::content_digest` of the state of `prompt`.
[[nodiscard]] std::string compute_content_digest(std::span<const Token> prompt);

/// Produces the output tokens from the digests of all blocks, in order.
class Decoder {
 public:
  explicit Decoder(std::span<const Digest> block_digests);

  [[nodiscard]] Token get_token(std::uint32_t token_index) const;

 private:
  Digest state_digest_;
};

/// Runs prefill in this thread, one block at a time and without the artificial CPU cost.
[[nodiscard]] Decoder compute_reference(const ModelOptions& options, std::span<const Token> prompt);

}  // namespace kvhandoff::model
