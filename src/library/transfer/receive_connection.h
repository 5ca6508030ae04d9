#pragma once

#include <functional>
#include <map>
#include <optional>

#include "kvhandoff/loader.h"
#include "kvhandoff/transfer.pb.h"
#include "library/net/channel.h"
#include "library/net/observed_clock.h"
#include "library/transfer/block_checksummer.h"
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

/// One stripe of a load, or a probe.
struct ReadRequest {
  OfferIdentity identity;
  /// Valid until `on_done` runs or the connection is destroyed.
  BlockStripe destination;
  std::optional<Duration> recompute_time;
  bool is_probe = false;
  /// These two must not call the connection. `on_done` runs once; no I/O targets the destination
  /// afterwards. `on_late` warns that the connection is halfway to its silence timeout.
  std::function<void(const ReadOutcome&)> on_done;
  Task on_late = [] {};
};

struct ReceiveOptions {
  std::string secret;
  bool detects_stalls = true;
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
  /// `on_close` runs after every read has ended, and may destroy the connection.
  ReceiveConnection(Runtime& runtime, const Address& address, const ReceiveOptions& options,
                    Task on_close);

  /// `read_id` exceeds every earlier one. The other functions ignore a read that has ended.
  void start_read(ReadId read_id, ReadRequest request);
  void abandon_read(ReadId read_id, FallbackReason reason);
  void abandon_read_without_payload(ReadId read_id, FallbackReason reason);
  void start_stall_clock(ReadId read_id);

 private:
  struct Read {
    ReadRequest request;
    BlockChecksummer checksummer;
    TimePoint start_time;
    StallClock stall_clock;
    std::size_t published_bytes = 0;
  };

  void handle_input() override;
  void handle_message(const proto::SourceMessage& message) override;
  void handle_message_with_payload(const proto::SourceMessage& message,
                                   std::size_t payload_bytes) override;
  void get_payload_buffers(std::size_t max_bytes, std::vector<MutableBytes>& buffers) override;
  void handle_payload(std::size_t byte_count) override;
  void handle_close(const net::CloseReason& reason) override;

  void verify_payload(Read& read, std::size_t byte_count);
  void end_read(ReadId read_id, ReadOutcome outcome);
  void send_acknowledge(bool requests_pong);
  void schedule_check();
  void check_progress();
  [[nodiscard]] std::optional<FallbackReason> assess_read(
      const Read& read, TimePoint now, std::optional<double> saturated_rate) const;
  [[nodiscard]] bool is_stalled(const Read& read, TimePoint now) const;

  Address address_;
  const ReceiveOptions& options_;
  Task on_close_;
  std::map<ReadId, Read> reads_;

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
  net::ObservedClock clock_;
  LinkMonitor monitor_;
  FallbackReason close_failure_ = FallbackReason::kConnectionFailed;
  std::unique_ptr<Timer> check_timer_;
};

}  // namespace kvhandoff::transfer
