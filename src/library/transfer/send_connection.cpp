#include "library/transfer/send_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "library/timeouts.h"
#include "library/transfer/pool_storage.h"

namespace kvhandoff::transfer {
namespace {

constexpr std::size_t kMinChunkBytes = std::size_t{4} << 10;
constexpr std::size_t kInitialChunkBytes = std::size_t{64} << 10;
constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20;
constexpr std::ptrdiff_t kMaxCandidateCount = 64;
constexpr std::size_t kMaxReadCount = 16'384;

}  // namespace

SendConnection::SendConnection(Runtime& runtime, std::unique_ptr<Stream> stream,
                               const SourceOptions& options, const ProgressMonitor& progress,
                               ProofWaiter& proof_waiter, ProbeBlocks probe_blocks,
                               Callbacks callbacks)
    : MessageChannel(runtime, std::move(stream), net::Side::kServer, options.secret),
      options_(options),
      progress_(progress),
      proof_waiter_(proof_waiter),
      probe_blocks_(std::move(probe_blocks)),
      callbacks_(std::move(callbacks)),
      max_chunk_bytes_(kInitialChunkBytes),
      silence_timer_(runtime, timeouts::kConsumerCheckInterval,
                     std::bind_front(&SendConnection::check_consumer, this)),
      idle_timer_(runtime.create_timer()) {}

void SendConnection::handle_open() {
  schedule_check();
}

void SendConnection::handle_input() {
  silence_timer_.record_input();
}

void SendConnection::handle_message(const proto::ConsumerMessage& message) {
  if (message.has_acknowledge()) return handle_acknowledge(message.acknowledge());
  if (message.has_rdma()) return handle_rdma_message(message.rdma());
  if (message.has_cancel()) {
    const auto entry = sends_.find(message.cancel().read_id());
    if (entry != sends_.end()) entry->second.state.is_abandoned = true;
    stop_send(message.cancel().read_id());
  }
  // A connection that only holds offers, or whose reads precede their offers, is not idle.
  if (sends_.empty()) schedule_check();
  if (!message.has_read() && !message.has_probe()) return callbacks_.on_request(*this, message);

  const std::uint64_t read_id =
      message.has_read() ? message.read().read_id() : message.probe().read_id();
  if (read_id <= last_read_id_) {
    return reject(fmt::format("read_id {} does not follow {}", read_id, last_read_id_));
  }
  last_read_id_ = read_id;
  if (sends_.size() >= kMaxReadCount) return send_unavailable(read_id);
  if (message.has_read()) return callbacks_.on_request(*this, message);
  const std::uint64_t instance_id = message.probe().instance_id();
  if (instance_id != 0 && instance_id != probe_blocks_.instance_id)
    return send_unavailable(read_id);
  if (message.probe().requires_progress() && progress_.is_stalled()) {
    return send_unavailable(read_id, proto::SourceMessage::Unavailable::ENGINE_STALLED);
  }
  const auto& blocks = message.probe().is_large() ? probe_blocks_.large : probe_blocks_.small;
  start_send(read_id, blocks, ReadOrder(*blocks), [](const SendState& /*state*/) {});
}

void SendConnection::handle_acknowledge(const proto::ConsumerMessage::Acknowledge& acknowledge) {
  std::uint64_t payload_bytes = acknowledge.payload_bytes();
  // The last byte counts only when the write has ended, because until then it can read the blocks.
  if (is_write_running() && payload_bytes == sent_payload_bytes_) {
    has_early_acknowledge_ = true;
    --payload_bytes;
  }
  const std::uint64_t max_payload_bytes = sent_payload_bytes_ - (has_pending_payload() ? 1 : 0);
  if (payload_bytes < acknowledged_payload_bytes_ || payload_bytes > max_payload_bytes) {
    return reject(fmt::format("the consumer acknowledged {} bytes, expected {} to {}",
                              payload_bytes, acknowledged_payload_bytes_, max_payload_bytes));
  }
  // If the socket's buffer holds a whole window, only the wait for the window shows a slow link.
  if (is_window_full() && !has_pending_payload()) adapt_chunk_size();
  acknowledged_payload_bytes_ = payload_bytes;
  release_chunks();
  if (acknowledge.requests_pong()) send_pong(acknowledge.ping_time_us());
  if (sends_.empty() && acknowledge.requests_pong()) schedule_check();
  send_chunks();
}

void SendConnection::release_chunks() {
  while (!unacknowledged_chunks_.empty() &&
         unacknowledged_chunks_.front().payload_end <= acknowledged_payload_bytes_) {
    const UnacknowledgedChunk chunk = unacknowledged_chunks_.front();
    if (rdma_sender_ && rdma_sender_->is_in_use(chunk.payload_end)) {
      if (!completion_wait_time_) completion_wait_time_ = silence_timer_.get_observed_time();
      return;
    }
    completion_wait_time_.reset();
    unacknowledged_chunks_.pop_front();
    Send& send = sends_.at(chunk.read_id);
    send.state.acknowledged_bytes += chunk.byte_count;
    send.on_progress(send.state.acknowledged_bytes);
    if (send.is_stopped || send.state.acknowledged_bytes == send.blocks->get_layout().total_bytes) {
      stop_send(chunk.read_id);
    }
  }
}

void SendConnection::handle_rdma_message(const proto::RdmaMessage& message) {
  if (message.has_address() && !rdma_sender_) {
    rdma_sender_.emplace(
        get_runtime().get_rdma_context(), *this, message,
        [this] {
          release_chunks();
          send_chunks();
        },
        std::bind_front(&SendConnection::start_fence, this));
    return;
  }
  // The consumer also closes a link whose setup has failed before it could send the address.
  if (message.has_close()) return close_rdma_link();
  if (!rdma_sender_ || message.link_id() != rdma_sender_->get_link_id() ||
      !rdma_sender_->handle_message(message)) {
    reject(fmt::format("a message for RDMA link_id {} is out of order", message.link_id()));
  }
}

void SendConnection::start_fence(std::unique_ptr<rdma::Link> link) {
  rdma::FenceQueue& fences = proof_waiter_.get_fences();
  const rdma::FenceId fence_id = fences.start_fence(std::move(link));
  if (!fences.is_pending(fence_id)) return;
  // A resend only reads the blocks, so only the two calls that can free them wait.
  for (auto& [read_id, send] : sends_) {
    if (!send.state.has_used_rdma) continue;
    send.on_progress = [&fences, fence_id, inner = send.on_progress](std::size_t byte_count) {
      fences.run_after_fence(fence_id, std::bind_front(inner, byte_count));
    };
    send.on_state = [&fences, fence_id, inner = send.on_state](const SendState& state) {
      if (fences.is_pending(fence_id)) {
        SendState provisional_state = state;
        provisional_state.awaits_fence = true;
        inner(provisional_state);
      }
      fences.run_after_fence(fence_id, std::bind_front(inner, state));
    };
  }
}

void SendConnection::end_rdma_sender() {
  if (rdma_sender_) rdma_sender_->end_link();
  rdma_sender_.reset();
  release_chunks();
}

void SendConnection::close_rdma_link() {
  end_rdma_sender();
  // A chunk over TCP follows one of the link only after its acknowledgement, so the link's
  // unacknowledged chunks are the last ones.
  std::set<std::uint64_t> read_ids;
  while (!unacknowledged_chunks_.empty() && unacknowledged_chunks_.back().uses_rdma) {
    const UnacknowledgedChunk chunk = unacknowledged_chunks_.back();
    unacknowledged_chunks_.pop_back();
    sends_.at(chunk.read_id).state.sent_bytes -= chunk.byte_count;
    sent_payload_bytes_ -= chunk.byte_count;
    read_ids.insert(chunk.read_id);
  }
  if (acknowledged_payload_bytes_ > sent_payload_bytes_) {
    return reject("the consumer acknowledged a part of a chunk of the RDMA link");
  }
  rdma_payload_end_ = 0;
  acknowledge_request_bytes_ = std::min(acknowledge_request_bytes_, sent_payload_bytes_);
  for (const std::uint64_t read_id : read_ids) {
    sends_.at(read_id).is_stopped ? stop_send(read_id) : resume_send(read_id);
  }
  send_chunks();
}

void SendConnection::start_send(std::uint64_t read_id,
                                std::shared_ptr<const PublishedBlocks> blocks, ReadOrder order,
                                SendStateHandler on_state, ProgressHandler on_progress,
                                bool accepts_rdma) {
  const std::size_t begin_offset = order.get_begin_offset();
  sends_.emplace(read_id,
                 Send{.blocks = std::move(blocks),
                      .order = order,
                      .on_state = std::move(on_state),
                      .on_progress = std::move(on_progress),
                      .state = {.sent_bytes = begin_offset, .acknowledged_bytes = begin_offset},
                      .accepts_rdma = accepts_rdma});
  if (sends_.size() == 1) schedule_check();
  resume_send(read_id);
}

void SendConnection::resume_send(std::uint64_t read_id) {
  const auto entry = sends_.find(read_id);
  if (entry == sends_.end() || std::exchange(entry->second.is_queued, true)) return;
  send_queue_.push_back({read_id, get_runtime().get_time()});
  send_chunks();
}

void SendConnection::withdraw_send(std::uint64_t read_id) {
  const auto entry = sends_.find(read_id);
  if (entry == sends_.end() || entry->second.is_stopped) return;
  send_unavailable(read_id);
  stop_send(read_id);
}

void SendConnection::stop_send(std::uint64_t read_id) {
  const auto entry = sends_.find(read_id);
  if (entry == sends_.end()) return;
  entry->second.is_stopped = true;
  const SendState state = entry->second.state;
  const SendStateHandler on_state = entry->second.on_state;
  if (find_release_proof(state)) sends_.erase(entry);
  on_state(state);
}

void SendConnection::send_unavailable(std::uint64_t read_id,
                                      proto::SourceMessage::Unavailable::Cause cause) {
  proto::SourceMessage message;
  message.mutable_unavailable()->set_read_id(read_id);
  message.mutable_unavailable()->set_cause(cause);
  send(message);
}

void SendConnection::send_pong(std::uint64_t ping_time_us) {
  proto::SourceMessage message;
  proto::SourceMessage::Pong& pong = *message.mutable_pong();
  pong.set_ping_time_us(ping_time_us);
  pong.set_last_read_id(last_read_id_);
  for (const auto& [read_id, send] : sends_) {
    if (send.state.sent_bytes < send.order.get_published_bytes()) {
      pong.add_ready_read_ids(read_id);
    }
    if (send.state.acknowledged_bytes < send.state.sent_bytes) pong.add_started_read_ids(read_id);
  }
  pong.set_is_engine_stalled(progress_.is_work_overdue());
  send(message);
}

void SendConnection::send_chunks() {
  while (is_open() && !send_queue_.empty() && !has_pending_payload() && !is_window_full()) {
    const std::uint64_t read_id = dequeue_next_read();
    const auto entry = sends_.find(read_id);
    if (entry == sends_.end()) continue;
    Send& send = entry->second;
    send.is_queued = !send.is_stopped && send.order.poll_bytes_beyond(send.state.sent_bytes);
    if (!send.is_queued) continue;
    const rdma::Registration* registration = find_registration(send);
    // Payload over TCP must not overtake that of the link. The acknowledgement resumes the loop.
    if (registration == nullptr && acknowledged_payload_bytes_ < rdma_payload_end_) {
      send_queue_.push_front({read_id, get_runtime().get_time() - timeouts::kMaxPreemptionTime});
      break;
    }
    send_queue_.push_back({read_id, get_runtime().get_time()});
    send_chunk(read_id, send, registration);
    if (!has_pending_payload()) adapt_chunk_size();
  }
  // The announcements of the link's chunks share a system call.
  if (rdma_sender_) flush();
}

const rdma::Registration* SendConnection::find_registration(const Send& send) const {
  if (!send.accepts_rdma || !rdma_sender_ || !rdma_sender_->is_ready() ||
      get_stream().intercepts_payload()) {
    return nullptr;
  }
  return get_runtime().get_rdma_context()->find_registration(send.blocks->get_blocks());
}

bool SendConnection::is_window_full() const {
  return sent_payload_bytes_ - acknowledged_payload_bytes_ >= options_.window_bytes ||
         (acknowledged_payload_bytes_ < rdma_payload_end_ &&
          unacknowledged_chunks_.size() >= rdma::kMaxChunkCount);
}

std::uint64_t SendConnection::dequeue_next_read() {
  const auto count_unsent_bytes = [this](const QueuedRead& read) -> std::size_t {
    const auto entry = sends_.find(read.read_id);
    if (entry == sends_.end()) return 0;
    return entry->second.blocks->get_layout().total_bytes - entry->second.state.sent_bytes;
  };
  auto next = send_queue_.begin();
  if (get_runtime().get_time() - next->queue_time < timeouts::kMaxPreemptionTime) {
    const auto end = next + std::min(std::ssize(send_queue_), kMaxCandidateCount);
    next = std::ranges::min_element(next, end, {}, count_unsent_bytes);
  }
  const std::uint64_t read_id = next->read_id;
  send_queue_.erase(next);
  return read_id;
}

void SendConnection::send_chunk(std::uint64_t read_id, Send& send,
                                const rdma::Registration* registration) {
  const BlockStripe stripe = send.order.get_stripe();
  const std::size_t published_bytes = send.order.get_published_bytes();
  const std::size_t begin = send.state.sent_bytes;
  const std::size_t end =
      stripe.limit_range_end(begin, std::min(published_bytes, begin + max_chunk_bytes_));

  proto::SourceMessage message;
  proto::SourceMessage::Chunk& chunk = *message.mutable_chunk();
  chunk.set_read_id(read_id);
  chunk.set_offset(begin);
  chunk.set_published_bytes(published_bytes);
  chunk.set_is_by_column(stripe.is_by_column());
  const std::size_t end_position = stripe.count_complete_blocks(end);
  for (std::size_t position = stripe.count_complete_blocks(begin); position < end_position;
       ++position) {
    chunk.add_checksums(send.blocks->get_checksum(stripe.get_block_index(position)));
  }
  std::vector<ConstBytes> payload;
  stripe.visit_range(begin, end, [&](ConstBytes bytes) { payload.push_back(bytes); });

  send.state.sent_bytes = end;
  last_chunk_bytes_ = end - begin;
  last_chunk_time_ = get_runtime().get_time();
  sent_payload_bytes_ += last_chunk_bytes_;
  unacknowledged_chunks_.push_back(
      {read_id, last_chunk_bytes_, sent_payload_bytes_, registration != nullptr});
  if (registration != nullptr) {
    send.state.has_used_rdma = true;
    rdma_payload_end_ = acknowledge_request_bytes_ = sent_payload_bytes_;
    rdma_sender_->add_chunk({std::move(payload), registration, end - begin, sent_payload_bytes_});
    chunk.set_rdma_bytes(last_chunk_bytes_);
    chunk.set_rdma_link_id(rdma_sender_->get_link_id());
    return queue(message);
  }
  // Each acknowledgement wakes this thread, so it asks for two in a window.
  // A read by column ends with a later chunk, or with a failure that the consumer acknowledges.
  const bool has_later_chunk =
      end < (stripe.is_by_column() ? stripe.get_layout().total_bytes : published_bytes);
  chunk.set_defers_acknowledge(has_later_chunk && sent_payload_bytes_ - acknowledge_request_bytes_ <
                                                      options_.window_bytes / 2);
  if (!chunk.defers_acknowledge()) acknowledge_request_bytes_ = sent_payload_bytes_;
  send_with_payload(message, std::move(payload), select_write_mode(send));
}

WriteMode SendConnection::select_write_mode(Send& send) {
  if (send.blocks == probe_blocks_.small || send.blocks == probe_blocks_.large) {
    return WriteMode::kCopyPayload;
  }
  SendState& state = send.state;
  const BlockList& blocks = send.blocks->get_blocks();
  // Memory is sent by reference only if this side can take it back without the consumer's help.
  // A pool can stop being detachable in the middle of a read, which then stays borrowed.
  state.is_detachable = !is_one_sided() && PooledBlocks::is_detachable(blocks);
  state.is_borrowed = state.is_borrowed || state.is_detachable;
  if (state.is_borrowed) return WriteMode::kBorrowPayload;

  if (!std::exchange(is_revocation_prepared_, true)) {
    proto::SourceMessage message;
    message.set_revocation_token(get_stream().prepare_revocation());
    if (!message.revocation_token().empty()) queue(message);
  }
  if (!get_stream().can_revoke_payload()) return WriteMode::kCopyPayload;
  if (!send.blocks->is_process_private()) {
    callbacks_.on_shared_memory_copy();
    return WriteMode::kCopyPayload;
  }
  state.is_revocable = true;
  return WriteMode::kRevocablePayload;
}

void SendConnection::handle_payload_written() {
  if (std::exchange(has_early_acknowledge_, false)) {
    acknowledged_payload_bytes_ = sent_payload_bytes_;
    release_chunks();
  }
  adapt_chunk_size();
  send_chunks();
}

void SendConnection::adapt_chunk_size() {
  const Duration write_time = get_runtime().get_time() - last_chunk_time_;
  const std::size_t chunk_bytes = write_time > timeouts::kTargetChunkTime
                                      ? last_chunk_bytes_ * timeouts::kTargetChunkTime / write_time
                                      : std::max(max_chunk_bytes_, 2 * last_chunk_bytes_);
  max_chunk_bytes_ = std::clamp(chunk_bytes, kMinChunkBytes, kMaxChunkBytes);
}

void SendConnection::schedule_check() {
  if (sends_.empty()) {
    silence_timer_.stop();
    idle_timer_->start(timeouts::kSourceIdleTimeout, [this] { shut_down(); });
  } else {
    idle_timer_->cancel();
    silence_timer_.start();
  }
}

void SendConnection::check_rdma_completions() {
  if (completion_wait_time_ && silence_timer_.get_observed_time() - *completion_wait_time_ >=
                                   options_.consumer_timeout / 2) {
    rdma_sender_->fail_link("the consumer has received a chunk whose send does not complete");
  }
}

void SendConnection::check_consumer(Duration silence) {
  check_rdma_completions();
  if (sends_.empty()) return schedule_check();
  if (silence < options_.consumer_timeout) return;

  // The timeout cancels the reads but frees nothing. Closing is right only if that yields a proof
  // for every read; otherwise the connection stays open to receive an acknowledgement.
  std::vector<std::uint64_t> read_ids;
  bool can_close = true;
  for (const auto& [read_id, send] : sends_) {
    read_ids.push_back(read_id);
    SendState closed_state = send.state;
    closed_state.is_connection_closed = closed_state.is_revoked = true;
    can_close = can_close && find_release_proof(closed_state);
  }
  if (can_close) return shut_down();
  for (const std::uint64_t read_id : read_ids) withdraw_send(read_id);
  silence_timer_.record_input();
}

void SendConnection::shut_down() {
  close({.cause = net::CloseCause::kLocal});
}

void SendConnection::handle_stream_release(std::unique_ptr<Stream> stream) {
  released_stream_ = std::move(stream);
}

void SendConnection::handle_close(const net::CloseReason& reason) {
  end_rdma_sender();
  std::vector<ProofWaiter::Read> reads;
  for (auto& [read_id, send] : std::exchange(sends_, {})) {
    send.state.is_connection_closed = true;
    reads.push_back({send.state, std::move(send.on_state)});
  }
  proof_waiter_.add_stream(std::move(released_stream_), std::move(reads));
  const auto on_close = callbacks_.on_close;
  on_close(reason);
}

}  // namespace kvhandoff::transfer
