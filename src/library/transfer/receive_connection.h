#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "kvhandoff/loader.h"
#include "kvhandoff/transfer.pb.h"
#include "library/net/channel.h"
#include "library/net/silence_timer.h"
#include "library/transfer/block_checksummer.h"
#include "library/transfer/rdma_receiver.h"
#include "library/transfer/stall_detector.h"

namespace kvhandoff::transfer {

using ReadId = std::uint64_t;

struct ReadOutcome {
  /// Empty if every block was verified.
  std::optional<FallbackReason> failure;
  /// Whether the failure says that the source's data path is broken.
  bool is_evidence = false;
  std::string detail;
  StallClock stall_clock;
};

/// The progress of one read, which its connection writes and another thread reads.
class SharedProgress {
 public:
  void set_value(const LoadProgress& value) {
    const std::scoped_lock lock(mutex_);
    value_ = value;
  }
  [[nodiscard]] LoadProgress get_value() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }

 private:
  mutable std::mutex mutex_;
  LoadProgress value_;
};

/// One stripe of a load, or a probe.
struct ReadRequest {
  OfferIdentity identity;
  /// Valid until `on_done` runs or the receiver is destroyed.
  BlockStripe destination;
  std::optional<Duration> recompute_time;
  bool is_probe = false;
  std::string content_digest{};
  bool may_precede_offer = false;
  std::uint64_t instance_id = 0;
  /// May be null.
  std::shared_ptr<SharedProgress> progress{};
  /// It is valid for as long as `destination`.
  std::span<const std::uint32_t> column_order{};
  /// These three must not call the connection. `on_done` runs once; no I/O targets the destination
  /// afterwards. `on_late` warns that the connection is halfway to its silence timeout.
  std::function<void(const ReadOutcome&)> on_done;
  Task on_late = [] {};
  /// As in `LoadOptions`.
  std::function<void(std::size_t column_count)> on_columns{};
};

struct ReceiveOptions {
  std::string secret;
  std::string fingerprint{};
  bool detects_stalls = true;
  /// Whether a probe fails while the source's engine is stalled.
  bool probes_require_progress = false;
  bool receives_stripes_in_parallel = false;
  Duration silence_timeout = LoaderOptions{}.silence_timeout;
  Duration stall_timeout = LoaderOptions{}.stall_timeout;
  Duration idle_timeout = LoaderOptions{}.idle_timeout;
  /// Payload arrived for a read that had ended, and was discarded.
  std::function<void(const Address&, std::size_t byte_count)> on_late_bytes = [](auto&&...) {};
};

/// The consumer's end of a data connection. It writes payload straight to each read's destination,
/// verifies it there, and ends reads that make no progress.
class ReceiveConnection final : public net::MessageChannel<proto::SourceMessage> {
 public:
  /// `on_close` runs after every read has ended, and may destroy the connection. The `on_done` of a
  /// read may then still wait in `fences`.
  ReceiveConnection(Runtime& runtime, const Address& address, const ReceiveOptions& options,
                    rdma::FenceQueue& fences, Task on_close);

  /// `read_id` exceeds every earlier one. The other functions ignore a read that has ended.
  void start_read(ReadId read_id, ReadRequest request);
  void abandon_read(ReadId read_id, FallbackReason reason);
  /// Applies a verdict: the read ends as soon as the connection is unresponsive, which is well
  /// before the silence timeout. A source that answers shows that the verdict does not concern it.
  void abandon_read_if_unresponsive(ReadId read_id, FallbackReason reason);
  /// From now on, only payload is progress for the read.
  void require_payload(ReadId read_id);
  void set_recompute_time(ReadId read_id, std::optional<Duration> recompute_time);
  /// Sends a `Hold` or `Decline`.
  void send_notice(const proto::ConsumerMessage& message);
  /// Whether no pong has followed the last `Decline`, in which case it asks for one.
  [[nodiscard]] bool poll_pending_decline();
  /// Returns the `Decline`s that were sent after the handshake, and that no input has followed.
  [[nodiscard]] std::vector<proto::ConsumerMessage> take_unconfirmed_declines() {
    return std::exchange(unconfirmed_declines_, {});
  }

 private:
  struct Read {
    ReadRequest request;
    BlockChecksummer checksummer;
    TimePoint start_time;
    StallClock stall_clock;
    std::size_t published_bytes = 0;
    /// The offset at the previous check.
    std::size_t checked_offset = 0;
    /// A pong said that the read has published bytes, and no chunk has followed yet.
    bool is_ready = false;
    /// Until then, a pong that reports a working engine counts as progress.
    bool requires_payload = false;
    std::size_t verified_column_count = 0;
    /// Set by `abandon_read_if_unresponsive`.
    std::optional<FallbackReason> verdict{};
    SlowReadDetector slow_detector{};
    /// Null if the destination cannot receive from the RDMA link.
    const rdma::Registration* registration = nullptr;
    /// The bytes beyond the checksummer's offset that are announced on that link.
    std::size_t announced_bytes = 0;

    [[nodiscard]] bool has_backlog() const {
      return is_ready || checksummer.get_offset() < published_bytes;
    }
    [[nodiscard]] std::size_t get_remaining_bytes() const {
      return request.destination.get_layout().total_bytes - checksummer.get_offset();
    }
  };

  /// The reads that have a backlog, and so share the link.
  struct Backlog {
    std::size_t read_count = 0;
    std::size_t remaining_bytes = 0;
  };

  void handle_open() override;
  void handle_input() override;
  void handle_message(const proto::SourceMessage& message) override;
  void handle_message_with_payload(const proto::SourceMessage& message,
                                   std::size_t payload_bytes) override;
  void get_payload_buffers(std::size_t max_bytes, std::vector<MutableBytes>& buffers) override;
  void handle_payload(std::size_t byte_count) override;
  void handle_close(const net::CloseReason& reason) override;

  void handle_unavailable(const proto::SourceMessage::Unavailable& unavailable);
  void handle_pong(const proto::SourceMessage::Pong& pong);
  /// Checks an announced chunk, and records it for its read. Returns false if it has closed the
  /// connection.
  [[nodiscard]] bool accept_chunk(const proto::SourceMessage::Chunk& chunk, std::size_t byte_count);
  /// The first chunk of a read selects its order. Returns false if `chunk` has another one.
  [[nodiscard]] static bool accept_order(Read& read, const proto::SourceMessage::Chunk& chunk);
  static void report_columns(Read& read);
  void create_rdma_receiver(rdma::Context& context);
  void handle_rdma_chunk(const proto::SourceMessage::Chunk& chunk);
  void record_rdma_progress(ReadId read_id, std::size_t byte_count);
  void verify_rdma_chunk(const RdmaReceiver::Chunk& chunk);
  void verify_payload(Read& read, std::size_t byte_count, TimePoint arrival_time);
  void end_read(ReadId read_id, ReadOutcome outcome);
  /// Describes the condition of this consumer that explains `failure`, if there is one.
  [[nodiscard]] std::optional<std::string> find_own_fault(FallbackReason failure) const;
  void send_acknowledge(bool requests_pong);
  void start_idle_timer();
  void check_progress();
  /// While there are reads, a gap of `silence_timeout` between two calls is a pause of this thread.
  /// After a gap that delays a check, it also records the input that has waited meanwhile.
  void record_activity(TimePoint now);
  /// Whether such a pause ended within the last `stall_timeout`.
  [[nodiscard]] bool was_recently_paused(TimePoint now) const;
  void sample_read(Read& read, const LinkMonitor::Assessment& link, const Backlog& backlog) const;
  [[nodiscard]] std::optional<FallbackReason> assess_read(const Read& read, TimePoint now,
                                                          Duration silence) const;
  [[nodiscard]] bool is_fencing() const { return rdma_receiver_ && rdma_receiver_->is_fencing(); }
  [[nodiscard]] bool is_stalled(const Read& read, TimePoint now) const;

  Address address_;
  const ReceiveOptions& options_;
  rdma::FenceQueue& fences_;
  Task on_close_;
  TimePoint open_time_;
  TimePoint last_ping_time_;
  /// That of the oldest ping without a pong.
  TimePoint unanswered_ping_time_ = TimePoint::max();
  std::map<ReadId, Read> reads_;
  ReadId last_read_id_ = 0;
  std::vector<proto::ConsumerMessage> unconfirmed_declines_;
  bool is_decline_pending_ = false;

  /// The chunk whose payload is arriving. If its read has ended, the payload is discarded.
  ReadId chunk_read_id_ = 0;
  std::size_t chunk_remaining_bytes_ = 0;
  std::size_t chunk_late_bytes_ = 0;
  bool chunk_defers_acknowledge_ = false;
  std::vector<std::uint32_t> expected_checksums_;
  std::vector<std::uint32_t> computed_checksums_;
  std::vector<std::byte> discard_buffer_;

  std::uint64_t received_payload_bytes_ = 0;
  TimePoint last_acknowledge_time_;
  TimePoint last_activity_time_;
  /// When this thread last resumed after a long pause, which is no evidence against the source.
  TimePoint last_resume_time_;
  Duration last_pause_time_{};
  /// The input up to this offset waited for this thread, and had arrived by that time.
  std::uint64_t delayed_input_end_ = 0;
  TimePoint delayed_input_time_;
  LinkMonitor monitor_;
  FallbackReason close_failure_ = FallbackReason::kConnectionFailed;
  net::SilenceTimer silence_timer_;
  std::unique_ptr<Timer> idle_timer_;
  /// Exists from the first read with a registered destination on.
  std::optional<RdmaReceiver> rdma_receiver_;
};

}  // namespace kvhandoff::transfer
