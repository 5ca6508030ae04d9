#include "library/transfer/receive_connection.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/assertion.h"
#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::transfer {
namespace {

constexpr std::string_view kEngineStalled = "the source's engine has work and reports no progress";
constexpr std::size_t kDiscardBufferBytes = std::size_t{64} << 10;
/// With room for a whole window, the source's thread transmits the packets. Otherwise this thread
/// does, as its acknowledgements make room. The former has the lower latency, the latter the lower
/// CPU time. See journal/data-path-socket-buffers.md.
constexpr std::size_t kParallelReceiveBufferBytes = std::size_t{16} << 20;

proto::ConsumerMessage create_read_message(ReadId read_id, const ReadRequest& request,
                                           const ReceiveOptions& options, bool accepts_rdma) {
  proto::ConsumerMessage message;
  if (request.is_probe) {
    message.mutable_probe()->set_read_id(read_id);
    message.mutable_probe()->set_is_large(request.destination.get_layout().total_bytes ==
                                          kLargeProbeBytes);
    message.mutable_probe()->set_requires_progress(options.probes_require_progress);
    message.mutable_probe()->set_instance_id(request.instance_id);
    return message;
  }
  proto::ConsumerMessage::Read& read = *message.mutable_read();
  read.set_read_id(read_id);
  read.set_request_id(request.identity.request_id);
  read.set_attempt(request.identity.attempt);
  read.set_capability(request.identity.capability.data(), request.identity.capability.size());
  read.set_block_bytes(request.destination.get_layout().block_bytes);
  read.set_total_bytes(request.destination.get_layout().total_bytes);
  read.set_fingerprint(options.fingerprint);
  read.set_content_digest(request.content_digest);
  read.set_first_block_index(request.destination.get_begin_offset() / read.block_bytes());
  read.set_may_precede_offer(request.may_precede_offer);
  read.set_instance_id(request.instance_id);
  read.set_accepts_rdma(accepts_rdma);
  read.mutable_column_order()->Add(request.column_order.begin(), request.column_order.end());
  return message;
}

}  // namespace

ReceiveConnection::ReceiveConnection(Runtime& runtime, const Address& address,
                                     const ReceiveOptions& options, rdma::FenceQueue& fences,
                                     Task on_close)
    : MessageChannel(runtime, runtime.connect(address, Traffic::kData), net::Side::kClient,
                     options.secret),
      address_(address),
      options_(options),
      fences_(fences),
      on_close_(std::move(on_close)),
      open_time_(runtime.get_time()),
      last_resume_time_(TimePoint::min()),
      monitor_(options.silence_timeout),
      silence_timer_(runtime, timeouts::kReadCheckInterval,
                     [this](Duration /*silence*/) { check_progress(); }),
      idle_timer_(runtime.create_timer()) {
  const Duration timeout = options.silence_timeout;
  silence_timer_.set_timeouts({timeout / 3, timeout / 2, timeout});
}

void ReceiveConnection::start_read(ReadId read_id, ReadRequest request) {
  KVHANDOFF_ASSERT(read_id > last_read_id_);
  last_read_id_ = read_id;
  const TimePoint now = get_runtime().get_time();
  rdma::Context* const context = get_runtime().get_rdma_context();
  const rdma::Registration* const registration =
      context != nullptr ? context->find_registration(request.destination.get_blocks()) : nullptr;
  send(create_read_message(read_id, request, options_, registration != nullptr));
  if (registration != nullptr) {
    if (!rdma_receiver_) create_rdma_receiver(*context);
    rdma_receiver_->open_link();
  }
  const BlockChecksummer checksummer(request.identity, request.destination);
  reads_.emplace(read_id, Read{.request = std::move(request),
                               .checksummer = checksummer,
                               .start_time = now,
                               .stall_clock = StallClock(now),
                               .published_bytes = checksummer.get_offset(),
                               .checked_offset = checksummer.get_offset(),
                               .registration = registration});
  if (reads_.size() == 1) {
    idle_timer_->cancel();
    silence_timer_.start();
    silence_timer_.record_input();
    monitor_.start_waiting(silence_timer_.get_observed_time());
    last_acknowledge_time_ = last_activity_time_ = now;
  }
}

void ReceiveConnection::abandon_read(ReadId read_id, FallbackReason reason) {
  end_read(read_id, {.failure = reason});
}

void ReceiveConnection::abandon_read_if_unresponsive(ReadId read_id, FallbackReason reason) {
  if (const auto entry = reads_.find(read_id); entry != reads_.end())
    entry->second.verdict = reason;
}

void ReceiveConnection::require_payload(ReadId read_id) {
  if (const auto entry = reads_.find(read_id); entry != reads_.end()) {
    entry->second.requires_payload = true;
  }
}

void ReceiveConnection::set_recompute_time(ReadId read_id, std::optional<Duration> recompute_time) {
  if (const auto entry = reads_.find(read_id); entry != reads_.end()) {
    entry->second.request.recompute_time = recompute_time;
  }
}

void ReceiveConnection::send_notice(const proto::ConsumerMessage& message) {
  const bool needs_confirmation = message.has_decline() && is_open();
  if (needs_confirmation) unconfirmed_declines_.push_back(message);
  is_decline_pending_ |= message.has_decline();
  send(message);
  if (!reads_.empty()) return;
  if (needs_confirmation) send_acknowledge(/*requests_pong=*/true);
  start_idle_timer();
}

bool ReceiveConnection::poll_pending_decline() {
  if (is_decline_pending_ && is_open()) send_acknowledge(/*requests_pong=*/true);
  return is_decline_pending_;
}

void ReceiveConnection::end_read(ReadId read_id, ReadOutcome outcome) {
  const auto entry = reads_.extract(read_id);
  if (entry.empty()) return;
  if (outcome.failure && !outcome.is_evidence && !entry.mapped().request.is_probe) {
    if (std::optional<std::string> detail = find_own_fault(*outcome.failure)) {
      outcome.failure = FallbackReason::kConsumerStalled;
      outcome.detail = std::move(*detail);
    }
  }
  rdma::FenceId fence_id = 0;
  if (outcome.failure) {
    proto::ConsumerMessage message;
    message.mutable_cancel()->set_read_id(read_id);
    queue(message);
    // The cancellation precedes the end of the link, so the source does not resend this read.
    if (rdma_receiver_) fence_id = rdma_receiver_->end_read(read_id);
    // The source needs the deferred acknowledgements to release the read's blocks.
    send_acknowledge(false);
  }
  const Read& read = entry.mapped();
  if (read.request.progress && !outcome.failure) {
    const std::size_t byte_count =
        read.checksummer.get_offset() - read.request.destination.get_begin_offset();
    read.request.progress->set_value({.received_bytes = byte_count, .published_bytes = byte_count});
  }
  // Otherwise the next check would wake this thread only to do the same.
  if (reads_.empty() && !outcome.failure) start_idle_timer();
  outcome.stall_clock = read.stall_clock;
  fences_.run_after_fence(fence_id, std::bind_front(read.request.on_done, std::move(outcome)));
}

std::optional<std::string> ReceiveConnection::find_own_fault(FallbackReason failure) const {
  if (is_fencing() && (failure == FallbackReason::kStalled || failure == FallbackReason::kSlow)) {
    return "the consumer's RDMA device was slow to destroy a queue pair";
  }
  // During a pause, the full socket stops the source, which then withdraws the read or disconnects.
  if (was_recently_paused(get_runtime().get_time()) &&
      (failure == FallbackReason::kStalled || failure == FallbackReason::kOfferUnavailable ||
       failure == FallbackReason::kConnectionFailed)) {
    return fmt::format("the consumer did not run for {} ms",
                       net::to_milliseconds(last_pause_time_));
  }
  return std::nullopt;
}

void ReceiveConnection::handle_open() {
  if (rdma_receiver_) rdma_receiver_->open_link();
}

void ReceiveConnection::handle_input() {
  unconfirmed_declines_.clear();
  silence_timer_.record_input();
  // The input may end every read before the overdue timer runs.
  if (!reads_.empty()) record_activity(get_runtime().get_time());
}

void ReceiveConnection::handle_message(const proto::SourceMessage& message) {
  if (message.has_revocation_token()) get_stream().permit_revocation(message.revocation_token());
  if (message.has_unavailable()) handle_unavailable(message.unavailable());
  if (message.has_pong()) handle_pong(message.pong());
  if (message.has_rdma() && rdma_receiver_) rdma_receiver_->handle_message(message.rdma());
  if (message.has_chunk() && message.chunk().rdma_bytes() > 0) handle_rdma_chunk(message.chunk());
}

void ReceiveConnection::handle_unavailable(const proto::SourceMessage::Unavailable& unavailable) {
  using Unavailable = proto::SourceMessage::Unavailable;
  ReadOutcome outcome{.failure = FallbackReason::kOfferUnavailable};
  if (unavailable.cause() == Unavailable::FINGERPRINT_MISMATCH) {
    outcome.failure = FallbackReason::kFingerprintMismatch;
    outcome.detail = "the source does not have the fingerprint that its ticket names";
  } else if (unavailable.cause() == Unavailable::CONTENT_MISMATCH) {
    outcome.failure = FallbackReason::kContentMismatch;
    outcome.detail = "the offer does not have the content_digest that its ticket names";
  } else if (unavailable.cause() == Unavailable::ENGINE_STALLED) {
    outcome.failure = FallbackReason::kStalled;
    outcome.detail = kEngineStalled;
  }
  end_read(unavailable.read_id(), std::move(outcome));
}

void ReceiveConnection::handle_pong(const proto::SourceMessage::Pong& pong) {
  is_decline_pending_ = false;
  for (const ReadId read_id : pong.ready_read_ids()) {
    if (const auto entry = reads_.find(read_id); entry != reads_.end()) {
      entry->second.is_ready = entry->second.requires_payload = true;
    }
  }
  for (const ReadId read_id : pong.started_read_ids()) require_payload(read_id);
  // The pong may have queued behind payload, so it is only as recent as its ping.
  const TimePoint ping_time =
      std::min(open_time_ + net::from_microseconds(pong.ping_time_us()), get_runtime().get_time());
  if (rdma_receiver_) rdma_receiver_->record_pong(ping_time);
  unanswered_ping_time_ = last_ping_time_ - ping_time < std::chrono::milliseconds(1)
                              ? TimePoint::max()
                              : std::min(ping_time + timeouts::kPingInterval, last_ping_time_);
  for (auto entry = reads_.begin(); entry != reads_.end() && entry->first <= pong.last_read_id();) {
    auto& [read_id, read] = *entry++;
    if (read.has_backlog() || read.request.is_probe) continue;
    if (!pong.is_engine_stalled()) {
      if (!read.requires_payload) read.stall_clock.record_progress(ping_time);
    } else if (options_.detects_stalls) {
      end_read(read_id, {.failure = FallbackReason::kStalled,
                         .is_evidence = true,
                         .detail = std::string(kEngineStalled)});
    }
  }
}

void ReceiveConnection::handle_message_with_payload(const proto::SourceMessage& message,
                                                    std::size_t payload_bytes) {
  if (!message.has_chunk()) return reject("payload follows a message that is not a chunk");
  const proto::SourceMessage::Chunk& chunk = message.chunk();
  if (rdma_receiver_ && rdma_receiver_->get_chunk_count() > 0) {
    return reject("payload over TCP overtakes a chunk of the RDMA link");
  }
  if (!accept_chunk(chunk, payload_bytes)) return;
  chunk_read_id_ = chunk.read_id();
  chunk_remaining_bytes_ = payload_bytes;
  chunk_defers_acknowledge_ = chunk.defers_acknowledge();
  expected_checksums_.assign(chunk.checksums().begin(), chunk.checksums().end());
  computed_checksums_.clear();
}

bool ReceiveConnection::accept_chunk(const proto::SourceMessage::Chunk& chunk,
                                     std::size_t byte_count) {
  // Such a read could start while the payload arrives, and would then get it without these checks.
  if (chunk.read_id() > last_read_id_) {
    reject(fmt::format("a chunk has read_id {}, but the last read is {}", chunk.read_id(),
                       last_read_id_));
    return false;
  }
  // Read ids are never reused, so a chunk of an abandoned read cannot match a later one.
  const auto entry = reads_.find(chunk.read_id());
  if (entry == reads_.end()) return true;
  Read& read = entry->second;
  const std::size_t offset = read.checksummer.get_offset() + read.announced_bytes;
  const std::size_t total_bytes = read.request.destination.get_layout().total_bytes;
  if (chunk.offset() != offset || chunk.published_bytes() > total_bytes ||
      offset + byte_count > chunk.published_bytes()) {
    reject(fmt::format(
        "a chunk has {} bytes at offset {} with {} published, expected offset {} of {} bytes",
        byte_count, chunk.offset(), chunk.published_bytes(), offset, total_bytes));
    return false;
  }
  if (!accept_order(read, chunk)) {
    reject(fmt::format("a chunk has is_by_column {}, unlike its read", chunk.is_by_column()));
    return false;
  }
  if (offset == read.request.destination.get_begin_offset() &&
      options_.receives_stripes_in_parallel && read.request.destination.get_stripe_count() > 1) {
    get_stream().reserve_receive_buffer(kParallelReceiveBufferBytes);
  }
  read.published_bytes = chunk.published_bytes();
  read.is_ready = false;
  read.requires_payload = true;
  return true;
}

bool ReceiveConnection::accept_order(Read& read, const proto::SourceMessage::Chunk& chunk) {
  BlockStripe& destination = read.request.destination;
  if (chunk.is_by_column() && !read.request.column_order.empty() &&
      read.published_bytes == destination.get_begin_offset()) {
    destination.set_column_order(read.request.column_order,
                                 read.published_bytes / destination.get_layout().block_bytes);
    read.checksummer = BlockChecksummer(read.request.identity, destination);
  }
  return chunk.is_by_column() == destination.is_by_column();
}

void ReceiveConnection::report_columns(Read& read) {
  const BlockStripe& destination = read.request.destination;
  if (!destination.is_by_column() || !read.request.on_columns) return;
  const std::size_t count = destination.count_complete_columns(read.checksummer.get_offset());
  if (std::exchange(read.verified_column_count, count) < count) read.request.on_columns(count);
}

void ReceiveConnection::create_rdma_receiver(rdma::Context& context) {
  rdma_receiver_.emplace(
      context, fences_, *this, address_, options_.silence_timeout / 3,
      RdmaReceiver::Callbacks{
          .on_progress = std::bind_front(&ReceiveConnection::record_rdma_progress, this),
          .on_chunk = std::bind_front(&ReceiveConnection::verify_rdma_chunk, this),
          .send_acknowledge = [this] { send_acknowledge(false); },
          .on_close =
              [this] {
                for (auto& [read_id, read] : reads_) read.announced_bytes = 0;
              }});
}

void ReceiveConnection::handle_rdma_chunk(const proto::SourceMessage::Chunk& chunk) {
  // The source withdraws the chunks that it announced before it learned of a link's end.
  if (!rdma_receiver_ || !rdma_receiver_->is_link_ready(chunk.rdma_link_id())) return;
  if (rdma_receiver_->get_chunk_count() >= rdma::kMaxChunkCount) {
    return reject(fmt::format("the RDMA link has more than {} chunks", rdma::kMaxChunkCount));
  }
  if (!accept_chunk(chunk, chunk.rdma_bytes())) return;
  RdmaReceiver::Chunk pending_chunk{
      chunk.read_id(), chunk.rdma_bytes(), {chunk.checksums().begin(), chunk.checksums().end()}};
  if (const auto entry = reads_.find(chunk.read_id()); entry != reads_.end()) {
    Read& read = entry->second;
    const BlockStripe& destination = read.request.destination;
    const std::size_t end = chunk.offset() + chunk.rdma_bytes();
    if (read.registration == nullptr || destination.limit_range_end(chunk.offset(), end) != end) {
      return reject("a chunk of the RDMA link has too many blocks, or its read does not accept it");
    }
    destination.visit_range(chunk.offset(), end,
                            [&](ConstBytes bytes) { pending_chunk.buffers.push_back(bytes); });
    pending_chunk.registration = read.registration;
    read.announced_bytes += chunk.rdma_bytes();
  }
  rdma_receiver_->add_chunk(std::move(pending_chunk));
}

void ReceiveConnection::record_rdma_progress(ReadId read_id, std::size_t byte_count) {
  handle_input();
  monitor_.record_payload(byte_count, rdma::kMaxMessageBytes);
  // The clock keeps its longest stall, so a late completion does not revive a stalled read.
  reads_.at(read_id).stall_clock.record_progress(get_runtime().get_time());
}

void ReceiveConnection::verify_rdma_chunk(const RdmaReceiver::Chunk& chunk) {
  received_payload_bytes_ += chunk.byte_count;
  if (chunk.buffers.empty()) return;
  chunk_read_id_ = chunk.read_id;
  expected_checksums_ = chunk.checksums;
  computed_checksums_.clear();
  Read& read = reads_.at(chunk.read_id);
  read.announced_bytes -= chunk.byte_count;
  verify_payload(read, chunk.byte_count, get_runtime().get_time());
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
  if (rdma_receiver_) rdma_receiver_->record_tcp_payload(byte_count);
  if (const auto entry = reads_.find(chunk_read_id_); entry != reads_.end()) {
    const bool is_delayed = get_input_offset() <= delayed_input_end_;
    verify_payload(entry->second, byte_count,
                   is_delayed ? delayed_input_time_ : get_runtime().get_time());
  } else {
    chunk_late_bytes_ += byte_count;
  }
  if (chunk_remaining_bytes_ > 0) return;
  if (chunk_late_bytes_ > 0) options_.on_late_bytes(address_, std::exchange(chunk_late_bytes_, 0));
  if (!chunk_defers_acknowledge_ || !reads_.contains(chunk_read_id_)) send_acknowledge(false);
}

void ReceiveConnection::verify_payload(Read& read, std::size_t byte_count, TimePoint arrival_time) {
  const std::size_t end = read.checksummer.get_offset() + byte_count;
  read.checksummer.advance_to(end, computed_checksums_);
  if (chunk_remaining_bytes_ == 0 && computed_checksums_ != expected_checksums_) {
    return end_read(chunk_read_id_,
                    {.failure = FallbackReason::kChecksumMismatch, .is_evidence = true});
  }
  // After a pause of this process, the socket can be read before the overdue timer runs.
  if (is_stalled(read, arrival_time)) return abandon_read(chunk_read_id_, FallbackReason::kStalled);
  read.stall_clock.record_progress(arrival_time);
  if (read.get_remaining_bytes() == 0) return end_read(chunk_read_id_, {});
  // The checksums of a chunk are compared only at its end.
  if (chunk_remaining_bytes_ == 0) report_columns(read);
}

void ReceiveConnection::send_acknowledge(bool requests_pong) {
  proto::ConsumerMessage message;
  message.mutable_acknowledge()->set_payload_bytes(received_payload_bytes_);
  message.mutable_acknowledge()->set_requests_pong(requests_pong);
  last_acknowledge_time_ = get_runtime().get_time();
  if (requests_pong) {
    message.mutable_acknowledge()->set_ping_time_us(
        net::to_microseconds(last_acknowledge_time_ - open_time_));
    last_ping_time_ = last_acknowledge_time_;
    unanswered_ping_time_ = std::min(unanswered_ping_time_, last_ping_time_);
  }
  send(message);
}

void ReceiveConnection::start_idle_timer() {
  silence_timer_.stop();
  const Duration min_timeout = rdma_receiver_ ? timeouts::kMinRdmaIdleTimeout : Duration{};
  idle_timer_->start(std::max(options_.idle_timeout, min_timeout), [this] { close({}); });
}

void ReceiveConnection::check_progress() {
  if (!reads_.empty()) record_activity(get_runtime().get_time());
  // Bytes that have waited for this thread are progress, so they are read before any judgement.
  if (!read_input_until(delayed_input_end_)) return;
  const Duration input_silence = silence_timer_.get_silence();
  if (reads_.empty()) {
    // A broken connection would stay open if each of its reads were cancelled before the timeout.
    const bool is_unresponsive =
        options_.detects_stalls && input_silence >= options_.silence_timeout / 2;
    return is_unresponsive ? close({}) : start_idle_timer();
  }
  const TimePoint now = get_runtime().get_time();
  record_activity(now);
  Backlog backlog;
  for (const auto& [read_id, read] : reads_) {
    if (!read.has_backlog()) continue;
    ++backlog.read_count;
    backlog.remaining_bytes += read.get_remaining_bytes();
  }
  const bool has_backlog = backlog.read_count > 0;
  const LinkMonitor::Assessment link =
      monitor_.assess(silence_timer_.get_observed_time(), input_silence,
                      has_backlog && !is_fencing(), backlog.read_count < reads_.size());
  bool needs_ping = link.needs_ping;
  if (rdma_receiver_) {
    needs_ping |= rdma_receiver_->check_progress(link.elapsed_time);
    rdma_receiver_->open_link();
  }
  if (needs_ping || now - last_acknowledge_time_ >= timeouts::kMaxAcknowledgeInterval) {
    send_acknowledge(needs_ping);
  }
  for (auto& [read_id, read] : reads_) sample_read(read, link, backlog);
  if (!options_.detects_stalls) return;
  if (link.silence >= options_.silence_timeout) {
    close_failure_ = FallbackReason::kSilent;
    return close({.description = fmt::format("nothing arrived for {} ms",
                                             net::to_milliseconds(options_.silence_timeout))});
  }
  const bool was_running = !was_recently_paused(now);
  for (auto entry = reads_.begin(); entry != reads_.end();) {
    const auto& [read_id, read] = *entry++;
    if (link.has_become_late) read.request.on_late();
    if (const auto failure = assess_read(read, now, link.silence)) {
      // With a backlog and no silence, payload is arriving for other reads, so the path works.
      const bool is_path_failure = failure == FallbackReason::kStalled && !has_backlog;
      end_read(read_id, {.failure = failure,
                         .is_evidence = was_running && (is_path_failure || read.request.is_probe)});
    }
  }
}

void ReceiveConnection::record_activity(TimePoint now) {
  const Duration gap = now - std::exchange(last_activity_time_, now);
  if (gap >= options_.silence_timeout) {
    last_resume_time_ = now;
    last_pause_time_ = gap;
  }
  if (gap < 2 * timeouts::kReadCheckInterval || !is_open()) return;
  const UnreadInput input = get_stream().get_unread_input();
  delayed_input_end_ = get_input_offset() + input.byte_count;
  delayed_input_time_ = get_runtime().get_time() - input.age;
}

bool ReceiveConnection::was_recently_paused(TimePoint now) const {
  return last_resume_time_ >= now - options_.stall_timeout;
}

void ReceiveConnection::sample_read(Read& read, const LinkMonitor::Assessment& link,
                                    const Backlog& backlog) const {
  const std::size_t begin = read.request.destination.get_begin_offset();
  const std::size_t offset = read.checksummer.get_offset();
  const std::size_t remaining_bytes = read.get_remaining_bytes();
  const double gained_share =
      static_cast<double>(offset - std::exchange(read.checked_offset, offset)) /
      static_cast<double>(offset + remaining_bytes - begin);
  // The source interleaves its reads, so each other one sends at most as much as this one.
  const std::size_t shared_bytes =
      std::min(backlog.remaining_bytes, remaining_bytes * backlog.read_count);
  read.slow_detector.add_sample(
      link, {.awaits_link = read.has_backlog() || !is_open(),
             .gained_time = std::chrono::duration_cast<Duration>(
                 gained_share * read.request.recompute_time.value_or(Duration::zero())),
             .remaining_bytes = std::max(remaining_bytes, shared_bytes)});
  if (!read.request.progress) return;
  // An announcement can queue behind the payload of other reads, as a pong does.
  const TimePoint now = get_runtime().get_time();
  const Duration ping_age =
      read.has_backlog() ? Duration{} : now - std::min(unanswered_ping_time_, now);
  read.request.progress->set_value({.received_bytes = offset - begin,
                                    .published_bytes = read.published_bytes - begin,
                                    .silence = std::max(link.silence, ping_age),
                                    .remaining_time = read.requires_payload
                                                          ? read.slow_detector.get_remaining_time()
                                                          : std::nullopt});
}

std::optional<FallbackReason> ReceiveConnection::assess_read(const Read& read, TimePoint now,
                                                             Duration silence) const {
  if (is_stalled(read, now)) return FallbackReason::kStalled;
  if (read.verdict && silence >= options_.silence_timeout / 3) return read.verdict;
  if (read.request.is_probe && now - read.start_time >= timeouts::kMaxProbeTime) {
    return FallbackReason::kTimeout;
  }
  if (read.requires_payload && read.request.recompute_time &&
      read.slow_detector.is_slower(*read.request.recompute_time, silence,
                                   options_.silence_timeout)) {
    return FallbackReason::kSlow;
  }
  return std::nullopt;
}

bool ReceiveConnection::is_stalled(const Read& read, TimePoint now) const {
  return options_.detects_stalls &&
         read.stall_clock.get_longest_stall(now) >= options_.stall_timeout;
}

void ReceiveConnection::handle_close(const net::CloseReason& reason) {
  const TimePoint now = get_runtime().get_time();
  record_activity(now);
  // A healthy source disconnects a paused consumer. If the source has failed, the next load shows
  // that on a new connection.
  const bool is_evidence = close_failure_ == FallbackReason::kSilent || !was_recently_paused(now);
  while (!reads_.empty()) {
    end_read(reads_.begin()->first,
             {.failure = close_failure_, .is_evidence = is_evidence, .detail = reason.description});
  }
  const Task on_close = on_close_;
  on_close();
}

}  // namespace kvhandoff::transfer
