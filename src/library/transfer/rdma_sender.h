#pragma once

#include <deque>
#include <memory>

#include "library/net/channel.h"
#include "library/rdma/context.h"
#include "library/rdma/link.h"

namespace kvhandoff::transfer {

/// The source's end of one RDMA link, from the consumer's offer until the consumer closes the link.
/// It sends each announced chunk when its credit arrives.
/// proto/kvhandoff/transfer.proto describes the exchange.
class RdmaSender {
 public:
  struct Chunk {
    std::vector<ConstBytes> buffers;
    const rdma::Registration* registration = nullptr;
    std::size_t byte_count = 0;
    /// The connection's payload count after this chunk.
    std::uint64_t payload_end = 0;
    bool is_skipped = false;
  };

  using FenceHandler = std::function<void(std::unique_ptr<rdma::Link>)>;

  /// Answers `offer`, with a refusal if `context` is null. `on_release` runs when the result of
  /// `is_in_use` may have changed. `on_fence` takes the link when it ends, and then has to protect
  /// the buffers itself. Neither destroys the sender.
  RdmaSender(rdma::Context* context, net::Channel& channel, const proto::RdmaMessage& offer,
             Task on_release, FenceHandler on_fence);

  [[nodiscard]] std::uint64_t get_link_id() const { return link_id_; }
  /// Whether the link accepts chunks.
  [[nodiscard]] bool is_ready() const { return link_ && is_ready_; }
  /// Handles `is_ready` and `credits`. Returns false if the message breaks the protocol.
  [[nodiscard]] bool handle_message(const proto::RdmaMessage& message);
  /// Requires `is_ready`. The buffers stay valid while `is_in_use`.
  void add_chunk(Chunk chunk) { chunks_.push_back(std::move(chunk)); }
  /// Whether the device may still read a chunk that ends at or before `payload_end`. It can after
  /// the consumer has received the chunk, to repeat a packet whose acknowledgement was lost.
  [[nodiscard]] bool is_in_use(std::uint64_t payload_end) const {
    return !chunks_.empty() && chunks_.front().payload_end <= payload_end;
  }
  void end_link();
  /// Ends the link, and asks the consumer to close it.
  void fail_link(const std::string& detail);

 private:
  [[nodiscard]] proto::SourceMessage create_message() const;
  void send_refusal(const std::string& detail);
  void advance_chunks();

  net::Channel& channel_;
  const std::uint64_t link_id_;
  const Task on_release_;
  const FenceHandler on_fence_;
  bool is_ready_ = false;
  /// The first `credited_count_` have a credit, and the first `posted_count_` are posted or
  /// skipped.
  std::deque<Chunk> chunks_;
  std::size_t credited_count_ = 0;
  std::size_t posted_count_ = 0;
  /// The completed bytes of `chunks_`.
  std::size_t completed_bytes_ = 0;
  /// Null after a failure.
  std::unique_ptr<rdma::Link> link_;
};

}  // namespace kvhandoff::transfer
