#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "kvhandoff/blocks.h"
#include "library/transfer/block_checksummer.h"

namespace kvhandoff::transfer {

/// The bytes and checksums of one offer. The producer's thread appends to it without a lock, and
/// the runtime's thread reads only what lies below `get_published_bytes()`.
class PublishedBlocks {
 public:
  PublishedBlocks(OfferIdentity identity, BlockLayout layout, ColumnOrder column_order = {})
      : identity_(std::move(identity)), layout_(layout), column_order_(std::move(column_order)) {}

  /// These three throw std::invalid_argument as `Offer` describes.
  void attach(BlockList blocks);
  void compute_checksums(std::size_t byte_count);
  /// Publishes in steps and runs `on_step` after each, so that sending overlaps the checksum pass.
  void publish(
      std::size_t byte_count, const Task& on_step = [] {});
  /// Whether the sender has run out of bytes since the last call, and so has to be woken.
  [[nodiscard]] bool take_wakeup_request() { return is_wakeup_requested_.exchange(false); }
  /// Returns whether bytes beyond `offset` are published. If not, it requests a wake-up.
  [[nodiscard]] bool poll_bytes_beyond(std::size_t offset) const;
  /// Returns the blocks that lie wholly within the first `byte_count` bytes, which are published,
  /// to their pool. Ignores caller-owned memory.
  void recycle_blocks(std::size_t byte_count);

  [[nodiscard]] const BlockLayout& get_layout() const { return layout_; }
  [[nodiscard]] const ColumnOrder& get_column_order() const { return column_order_; }
  [[nodiscard]] std::size_t get_published_bytes() const { return published_bytes_; }
  [[nodiscard]] const BlockList& get_blocks() const { return blocks_; }
  /// `attach` looks it up, so that the lookup does not delay heartbeats.
  [[nodiscard]] bool is_process_private() const { return is_process_private_; }
  /// Only once the producer is done.
  [[nodiscard]] BlockList& get_mutable_blocks() { return blocks_; }
  [[nodiscard]] std::uint32_t get_checksum(std::size_t block_index) const {
    return checksums_[block_index];
  }

 private:
  void check_byte_count(std::size_t byte_count) const;

  OfferIdentity identity_;
  BlockLayout layout_;
  ColumnOrder column_order_;
  BlockList blocks_;
  bool is_process_private_ = false;
  std::optional<BlockChecksummer> checksummer_;
  /// Sized by `attach`, so that it never moves while the other thread reads it.
  std::vector<std::uint32_t> checksums_;
  std::vector<std::uint32_t> new_checksums_;
  std::atomic<std::size_t> published_bytes_ = 0;
  mutable std::atomic<bool> is_wakeup_requested_ = false;
};

/// The order in which one read receives published blocks. Its offsets count bytes in that order.
class ReadOrder {
 public:
  /// `blocks` outlives this object. The read is by column if it names the offer's `column_order`
  /// and skips whole rows.
  explicit ReadOrder(const PublishedBlocks& blocks, std::size_t first_block_index = 0,
                     std::span<const std::uint32_t> column_order = {});

  [[nodiscard]] std::size_t get_begin_offset() const {
    return first_block_index_ * blocks_->get_layout().block_bytes;
  }
  /// Requires that the offer has its blocks.
  [[nodiscard]] BlockStripe get_stripe() const;
  [[nodiscard]] std::size_t get_published_bytes() const;
  /// As `PublishedBlocks::poll_bytes_beyond`.
  [[nodiscard]] bool poll_bytes_beyond(std::size_t offset) const;

 private:
  /// The bytes of one column of the offer, and those of them that this read receives.
  [[nodiscard]] std::pair<std::size_t, std::size_t> get_column_sizes() const;

  const PublishedBlocks* blocks_;
  std::size_t first_block_index_;
  bool is_by_column_;
};

}  // namespace kvhandoff::transfer
