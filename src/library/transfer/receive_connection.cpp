#include "library/transfer/receive_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/net/units.h"

namespace kvhandoff::transfer {
namespace {

using std::chrono::milliseconds;

constexpr Duration kCheckInterval = milliseconds(25);
/// Renews the consumer's lease at the source even while a chunk trickles in.
constexpr Duration kMaxAcknowledgeInterval = milliseconds(200);
constexpr Duration kMaxProbeTime = std::chrono::seconds(2);
constexpr std::size_t kDiscardBufferBytes = std::size_t{64} << 10;
/// With room for a whole window, the source's thread transmits the packets. Otherwise this thread
/// does, as its acknowledgements make room. The former has the lower latency, the latter the lower
/// CPU time. See journal/data-path-socket-buffers.md.
constexpr std::size_t kParallelReceiveBufferBytes = std::size_t{16} << 20;

proto::ConsumerMessage create_read_message(ReadId read_id, const ReadRequest& request) {
  proto::ConsumerMessage message;
  if (request.is_probe) {
    message.mutable_probe()->set_read_id(read_id);
    return message;
  }
  proto::ConsumerMessage::Read& read = *message.mutable_read();
  read.set_read_id(read_id);
  read.set_request_id(request.identity.request_id);
  read.set_attempt(request.identity.attempt);
  read.set_capability(request.identity.capability.data(), request.identity.capability.size());
  read.set_block_bytes(request.destination.get_layout().block_bytes);
  read.set_total_bytes(request.destination.get_layout().total_bytes);
  return message;
}

}  // namespace

ReceiveConnection::ReceiveConnection(Runtime& runtime, const Address& address,
                                     const ReceiveOptions& options, Task on_close)
    : MessageChannel(runtime, runtime.connect(address, Traffic::kData), net::Side::kClient,
                     options.secret),
      address_(address),
      options_(options),
      on_close_(std::move(on_close)),
      clock_(kCheckInterval),
      monitor_(options.silence_timeout),
      check_timer_(runtime.create_timer()) {}

void ReceiveConnection::start_read(ReadId read_id, ReadRequest request) {
  const TimePoint now = get_runtime().get_time();
  send(create_read_message(read_id, request));
  const BlockChecksummer checksummer(request.identity, request.destination);
  reads_.emplace(read_id, Read{std::move(request), checksummer, now});
  if (reads_.size() == 1) {
    monitor_.start_waiting(clock_.advance(now));
    last_acknowledge_time_ = now;
    schedule_check();
  }
}

void ReceiveConnection::abandon_read(ReadId read_id, FallbackReason reason) {
  end_read(read_id, {.failure = reason});
}

void ReceiveConnection::abandon_read_without_payload(ReadId read_id, FallbackReason reason) {
  const auto entry = reads_.find(read_id);
  if (entry != reads_.end() && entry->second.published_bytes == 0) abandon_read(read_id, reason);
}

void ReceiveConnection::start_stall_clock(ReadId read_id) {
  const auto entry = reads_.find(read_id);
  if (entry != reads_.end()) entry->second.stall_clock.start(get_runtime().get_time());
}

void ReceiveConnection::end_read(ReadId read_id, ReadOutcome outcome) {
  const auto entry = reads_.extract(read_id);
  if (entry.empty()) return;
  if (outcome.failure) {
    proto::ConsumerMessage message;
    message.mutable_cancel()->set_read_id(read_id);
    queue(message);
    // The source needs the deferred acknowledgements to release the read's blocks.
    send_acknowledge(false);
  }
  outcome.stall_clock = entry.mapped().stall_clock;
  entry.mapped().request.on_done(outcome);
}

void ReceiveConnection::handle_input() {
  monitor_.record_input(clock_.advance(get_runtime().get_time()));
}

void ReceiveConnection::handle_message(const proto::SourceMessage& message) {
  if (message.has_unavailable()) {
    abandon_read(message.unavailable().read_id(), FallbackReason::kOfferUnavailable);
  }
}

void ReceiveConnection::handle_message_with_payload(const proto::SourceMessage& message,
                                                    std::size_t payload_bytes) {
  if (!message.has_chunk()) return reject("payload follows a message that is not a chunk");
  const proto::SourceMessage::Chunk& chunk = message.chunk();
  chunk_read_id_ = chunk.read_id();
  chunk_remaining_bytes_ = payload_bytes;
  chunk_defers_acknowledge_ = chunk.defers_acknowledge();
  expected_checksums_.assign(chunk.checksums().begin(), chunk.checksums().end());
  computed_checksums_.clear();

  // Read ids are never reused, so a chunk of an abandoned read cannot match a later one.
  const auto entry = reads_.find(chunk_read_id_);
  if (entry == reads_.end()) return;
  Read& read = entry->second;
  const std::size_t offset = read.checksummer.get_offset();
  const std::size_t total_bytes = read.request.destination.get_layout().total_bytes;
  if (chunk.offset() != offset || chunk.published_bytes() > total_bytes ||
      offset + payload_bytes > chunk.published_bytes()) {
    return reject(fmt::format(
        "a chunk has {} bytes at offset {} with {} published, expected offset {} of {} bytes",
        payload_bytes, chunk.offset(), chunk.published_bytes(), offset, total_bytes));
  }
  if (offset == 0 && options_.receives_stripes_in_parallel &&
      read.request.destination.get_stripe_count() > 1) {
    reserve_receive_buffer(kParallelReceiveBufferBytes);
  }
  read.published_bytes = chunk.published_bytes();
  read.stall_clock.start(get_runtime().get_time());
}

void ReceiveConnection::get_payload_buffers(std::size_t max_bytes,
                                            std::vector<MutableBytes>& buffers) {
  const auto entry = reads_.find(chunk_read_id_);
  if (entry == reads_.end()) {
    discard_buffer_.resize(kDiscardBufferBytes);
    buffers.emplace_back(discard_buffer_.data(), std::min(max_bytes, kDiscardBufferBytes));
    return;
  }
  const BlockStripe& destination = entry->second.request.destination;
  const std::size_t begin = entry->second.checksummer.get_offset();
  destination.visit_range(begin, destination.limit_range_end(begin, begin + max_bytes),
                          [&](MutableBytes bytes) { buffers.push_back(bytes); });
}

void ReceiveConnection::handle_payload(std::size_t byte_count) {
  monitor_.record_payload(byte_count, get_awaited_payload_bytes());
  received_payload_bytes_ += byte_count;
  chunk_remaining_bytes_ -= byte_count;
  if (const auto entry = reads_.find(chunk_read_id_); entry != reads_.end()) {
    verify_payload(entry->second, byte_count);
  } else {
    chunk_late_bytes_ += byte_count;
  }
  if (chunk_remaining_bytes_ > 0) return;
  if (chunk_late_bytes_ > 0) options_.on_late_bytes(address_, std::exchange(chunk_late_bytes_, 0));
  if (!chunk_defers_acknowledge_ || !reads_.contains(chunk_read_id_)) send_acknowledge(false);
}

void ReceiveConnection::verify_payload(Read& read, std::size_t byte_count) {
  const TimePoint now = get_runtime().get_time();
  const std::size_t end = read.checksummer.get_offset() + byte_count;
  read.checksummer.advance_to(end, computed_checksums_);
  if (chunk_remaining_bytes_ == 0 && computed_checksums_ != expected_checksums_) {
    return end_read(chunk_read_id_,
                    {.failure = FallbackReason::kChecksumMismatch, .is_evidence = true});
  }
  // After a pause of this process, the socket can be read before the overdue timer runs.
  if (is_stalled(read, now)) return abandon_read(chunk_read_id_, FallbackReason::kStalled);
  read.stall_clock.record_progress(now);
  if (end == read.request.destination.get_layout().total_bytes) end_read(chunk_read_id_, {});
}

void ReceiveConnection::send_acknowledge(bool requests_pong) {
  proto::ConsumerMessage message;
  message.mutable_acknowledge()->set_payload_bytes(received_payload_bytes_);
  message.mutable_acknowledge()->set_requests_pong(requests_pong);
  send(message);
  last_acknowledge_time_ = get_runtime().get_time();
}

void ReceiveConnection::schedule_check() {
  if (reads_.empty()) {
    check_timer_->start(options_.idle_timeout, [this] { close({}); });
  } else {
    check_timer_->start(kCheckInterval, [this] { check_progress(); });
  }
}

void ReceiveConnection::check_progress() {
  schedule_check();
  if (reads_.empty()) return;
  const TimePoint now = get_runtime().get_time();
  const bool was_running = clock_.get_gap(now) < options_.silence_timeout;
  const bool has_backlog = std::ranges::any_of(reads_, [](const auto& entry) {
    return entry.second.checksummer.get_offset() < entry.second.published_bytes;
  });
  const LinkMonitor::Assessment link = monitor_.assess(clock_.advance(now), has_backlog);
  if (link.needs_ping || now - last_acknowledge_time_ >= kMaxAcknowledgeInterval) {
    send_acknowledge(link.needs_ping);
  }
  if (!options_.detects_stalls) return;
  if (link.is_silent) {
    close_failure_ = FallbackReason::kSilent;
    return close({.description = fmt::format("nothing arrived for {} ms",
                                             net::to_milliseconds(options_.silence_timeout))});
  }
  if (link.has_become_late) reads_.begin()->second.request.on_late();
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const auto& [read_id, read] = *entry++;
    if (const auto failure = assess_read(read, now, link.saturated_rate)) {
      // With a backlog and no silence, payload is arriving for other reads, so the path works.
      end_read(read_id, {.failure = failure,
                         .is_evidence = was_running && (!has_backlog || read.request.is_probe)});
    }
  }
}

std::optional<FallbackReason> ReceiveConnection::assess_read(
    const Read& read, TimePoint now, std::optional<double> saturated_rate) const {
  if (is_stalled(read, now)) return FallbackReason::kStalled;
  if (read.request.is_probe && now - read.start_time >= kMaxProbeTime) {
    return FallbackReason::kTimeout;
  }
  const std::size_t remaining_bytes =
      read.request.destination.get_layout().total_bytes - read.checksummer.get_offset();
  if (saturated_rate && read.request.recompute_time && read.stall_clock.get_last_progress() &&
      is_transfer_slower(remaining_bytes, *saturated_rate, *read.request.recompute_time)) {
    return FallbackReason::kSlow;
  }
  return std::nullopt;
}

bool ReceiveConnection::is_stalled(const Read& read, TimePoint now) const {
  return options_.detects_stalls &&
         read.stall_clock.get_longest_stall(now) >= options_.stall_timeout;
}

void ReceiveConnection::handle_close(const net::CloseReason& reason) {
  while (!reads_.empty()) {
    end_read(reads_.begin()->first,
             {.failure = close_failure_, .is_evidence = true, .detail = reason.description});
  }
  const Task on_close = on_close_;
  on_close();
}

}  // namespace kvhandoff::transfer
