#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "library/net/channel.h"
#include "library/rdma/context.h"
#include "library/rdma/fence_queue.h"
#include "library/rdma/link.h"

namespace kvhandoff::transfer {

/// The consumer's end of a data connection's RDMA link. It negotiates the link, posts each
/// announced chunk's destination before it grants the credit, and detects a link that has stopped.
/// proto/kvhandoff/transfer.proto describes the exchange.
class RdmaReceiver {
 public:
  struct Chunk {
    std::uint64_t read_id = 0;
    std::size_t byte_count = 0;
    std::vector<std::uint32_t> checksums{};
    /// Empty if the read has ended. The source then skips the chunk.
    std::vector<ConstBytes> buffers{};
    const rdma::Registration* registration = nullptr;
  };

  /// None may destroy the receiver, and only `on_chunk` may call it.
  struct Callbacks {
    /// The device has written `byte_count` further bytes of a read.
    std::function<void(std::uint64_t read_id, std::size_t byte_count)> on_progress;
    /// A chunk is complete or skipped. Chunks end in the order of `add_chunk`.
    std::function<void(const Chunk&)> on_chunk;
    /// Sends an acknowledgement of every chunk that `on_chunk` has received.
    Task send_acknowledge;
    /// The link is fenced. The source announces its incomplete chunks again.
    Task on_close;
  };

  /// The link fails after `progress_timeout` without payload, if the source answers meanwhile.
  RdmaReceiver(rdma::Context& context, rdma::FenceQueue& fences, net::Channel& channel,
               const Address& address, Duration progress_timeout, Callbacks callbacks);
  ~RdmaReceiver();

  /// Starts a negotiation, unless there is a link or the peer's backoff lasts.
  void open_link();
  void handle_message(const proto::RdmaMessage& message);
  /// Whether the source may announce chunks for `link_id`. Those of an earlier link are void.
  [[nodiscard]] bool is_link_ready(std::uint64_t link_id) const {
    return is_ready() && link_id == link_id_;
  }
  [[nodiscard]] bool is_ready() const { return state_ == State::kReady; }
  [[nodiscard]] std::size_t get_chunk_count() const { return chunks_.size(); }
  /// Requires `is_ready`.
  void add_chunk(Chunk chunk);
  /// After the returned fence, the device does not write to the read's destination.
  [[nodiscard]] rdma::FenceId end_read(std::uint64_t read_id);
  /// Meanwhile no payload can arrive, which is no fault of the source.
  [[nodiscard]] bool is_fencing() const { return state_ == State::kFencing; }

  /// Call it at intervals while the connection has reads. Returns whether a ping is needed to tell
  /// a failed link from a failed source.
  [[nodiscard]] bool check_progress(Duration elapsed_time);
  void record_pong(TimePoint ping_time);
  void record_tcp_payload(std::size_t byte_count) { peer_->tcp_bytes += byte_count; }

 private:
  enum class State { kClosed, kOpening, kOffered, kTesting, kReady, kFencing };

  [[nodiscard]] proto::ConsumerMessage create_message() const;
  void send_offer(const proto::RdmaAddress& address);
  void handle_test_result();
  void handle_completion(std::size_t byte_count);
  /// Ends the chunks that are complete, posts further ones, and tells the source of both.
  void advance_chunks();
  void grant_credits();
  /// Returns false if there is no chunk, or the first is incomplete.
  bool end_first_chunk();
  void restart_progress_timeout();
  /// Fences the link. If it had incomplete chunks, the source then sends them over TCP.
  void close_link();
  void finish_close();
  void fail_link(std::string_view reason, const std::string& detail);

  rdma::Context& context_;
  rdma::FenceQueue& fences_;
  Runtime& runtime_;
  net::Channel& channel_;
  const Address address_;
  const Duration progress_timeout_;
  const Callbacks callbacks_;
  const std::shared_ptr<rdma::Peer> peer_;
  State state_ = State::kClosed;
  std::uint64_t link_id_ = 0;

  /// The first `credited_count_` are posted or skipped.
  std::deque<Chunk> chunks_;
  std::size_t credited_count_ = 0;
  /// The bytes that have arrived and belong to no ended chunk, and those of them that `on_progress`
  /// has reported.
  std::size_t completed_bytes_ = 0;
  std::size_t reported_bytes_ = 0;

  TimePoint last_progress_time_;
  /// The observed time since then. It excludes pauses of this process.
  Duration time_without_progress_{};
  /// The checks since the source answered a ping that is newer than `last_progress_time_`.
  std::optional<int> checks_since_pong_;

  const std::unique_ptr<Timer> setup_timer_;
  const std::unique_ptr<Timer> advance_timer_;
  std::unique_ptr<rdma::Link> link_;
  /// That of the latest link.
  rdma::FenceId fence_id_ = 0;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::transfer
