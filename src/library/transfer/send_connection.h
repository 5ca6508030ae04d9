#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "kvhandoff/source.h"
#include "kvhandoff/transfer.pb.h"
#include "library/net/channel.h"
#include "library/net/silence_timer.h"
#include "library/transfer/offer_lifecycle.h"
#include "library/transfer/progress_monitor.h"
#include "library/transfer/proof_waiter.h"
#include "library/transfer/published_blocks.h"
#include "library/transfer/rdma_sender.h"

namespace kvhandoff::transfer {

struct ProbeBlocks {
  std::shared_ptr<const PublishedBlocks> small;
  std::shared_ptr<const PublishedBlocks> large;
  /// A probe that names another instance gets neither block.
  std::uint64_t instance_id = 0;
};

/// The source's end of a data connection. It interleaves the published bytes of its reads within
/// one window, and tracks which of them the consumer has acknowledged.
class SendConnection final : public net::MessageChannel<proto::ConsumerMessage> {
 public:
  /// Runs when the consumer has acknowledged more of a read. It must not call the connection.
  using ProgressHandler = std::function<void(std::size_t acknowledged_bytes)>;

  struct Callbacks {
    /// Receives each `Read`, `Cancel`, `Hold` and `Decline`. It answers a `Read` with `start_send`
    /// or `send_unavailable`, at once or later.
    std::function<void(SendConnection&, const proto::ConsumerMessage&)> on_request;
    /// A chunk is copied only because its memory lies in a shared mapping.
    Task on_shared_memory_copy;
    /// May destroy the connection.
    std::function<void(const net::CloseReason&)> on_close;
  };

  SendConnection(Runtime& runtime, std::unique_ptr<Stream> stream, const SourceOptions& options,
                 const ProgressMonitor& progress, ProofWaiter& proof_waiter,
                 ProbeBlocks probe_blocks, Callbacks callbacks);

  /// The bytes before the begin offset of `order` count as sent and acknowledged.
  void start_send(
      std::uint64_t read_id, std::shared_ptr<const PublishedBlocks> blocks, ReadOrder order,
      SendStateHandler on_state, ProgressHandler on_progress = [](std::size_t) {},
      bool accepts_rdma = false);
  void send_unavailable(std::uint64_t read_id, proto::SourceMessage::Unavailable::Cause cause =
                                                   proto::SourceMessage::Unavailable::NO_OFFER);
  /// More bytes were published.
  void resume_send(std::uint64_t read_id);
  /// Sends nothing further for the read, and tells the consumer so.
  void withdraw_send(std::uint64_t read_id);
  /// Closes the connection, whatever the consumer may still read.
  void shut_down();

 private:
  struct Send {
    std::shared_ptr<const PublishedBlocks> blocks;
    ReadOrder order;
    SendStateHandler on_state;
    ProgressHandler on_progress;
    SendState state;
    bool accepts_rdma = false;
    bool is_queued = false;
    bool is_stopped = false;
  };

  struct QueuedRead {
    std::uint64_t read_id;
    TimePoint queue_time;
  };

  struct UnacknowledgedChunk {
    std::uint64_t read_id;
    std::size_t byte_count;
    /// The connection's payload count after this chunk.
    std::uint64_t payload_end;
    bool uses_rdma;
  };

  void handle_open() override;
  void handle_input() override;
  void handle_message(const proto::ConsumerMessage& message) override;
  void handle_payload_written() override;
  void handle_stream_release(std::unique_ptr<Stream> stream) override;
  void handle_close(const net::CloseReason& reason) override;
  void handle_acknowledge(const proto::ConsumerMessage::Acknowledge& acknowledge);
  void handle_rdma_message(const proto::RdmaMessage& message);
  /// Ends the chunks that the consumer has acknowledged and that the RDMA device no longer reads.
  void release_chunks();
  /// No block that the link has carried is freed until the device has stopped reading.
  void start_fence(std::unique_ptr<rdma::Link> link);
  void end_rdma_sender();
  /// Ends the link, and queues the bytes of its unacknowledged chunks again.
  void close_rdma_link();

  void send_pong(std::uint64_t ping_time_us = 0);
  void send_chunks();
  [[nodiscard]] bool is_window_full() const;
  std::uint64_t dequeue_next_read();
  /// Null if the next chunk of `send` uses TCP.
  [[nodiscard]] const rdma::Registration* find_registration(const Send& send) const;
  void send_chunk(std::uint64_t read_id, Send& send, const rdma::Registration* registration);
  /// Records in `send.state` what its release will need.
  WriteMode select_write_mode(Send& send);
  void adapt_chunk_size();
  void stop_send(std::uint64_t read_id);
  void schedule_check();
  void check_rdma_completions();
  void check_consumer(Duration silence);

  const SourceOptions& options_;
  const ProgressMonitor& progress_;
  ProofWaiter& proof_waiter_;
  ProbeBlocks probe_blocks_;
  Callbacks callbacks_;
  std::map<std::uint64_t, Send> sends_;
  /// The reads that may have unsent bytes, the longest-waiting first.
  std::deque<QueuedRead> send_queue_;
  std::deque<UnacknowledgedChunk> unacknowledged_chunks_;
  std::uint64_t last_read_id_ = 0;
  std::uint64_t sent_payload_bytes_ = 0;
  std::uint64_t acknowledged_payload_bytes_ = 0;
  /// The consumer has acknowledged the pending payload while another thread was still writing it.
  bool has_early_acknowledge_ = false;
  /// The payload count after the last chunk that the consumer has to acknowledge.
  std::uint64_t acknowledge_request_bytes_ = 0;
  std::size_t max_chunk_bytes_;
  std::size_t last_chunk_bytes_ = 0;
  TimePoint last_chunk_time_;
  net::SilenceTimer silence_timer_;
  std::unique_ptr<Timer> idle_timer_;
  bool is_revocation_prepared_ = false;
  /// Set only while the channel closes.
  std::unique_ptr<Stream> released_stream_;
  /// The payload count after the last chunk of the RDMA link.
  std::uint64_t rdma_payload_end_ = 0;
  /// The observed time since which the first chunk is acknowledged, but has no send completion.
  std::optional<TimePoint> completion_wait_time_;
  /// It is destroyed before `sends_`, whose blocks the device reads.
  std::optional<RdmaSender> rdma_sender_;
};

}  // namespace kvhandoff::transfer
