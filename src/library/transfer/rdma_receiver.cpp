#include "library/transfer/rdma_receiver.h"

#include <fmt/format.h>

#include <algorithm>

#include "library/net/random.h"
#include "library/net/units.h"
#include "library/timeouts.h"

namespace kvhandoff::transfer {

RdmaReceiver::RdmaReceiver(rdma::Context& context, rdma::FenceQueue& fences, net::Channel& channel,
                           const Address& address, Duration progress_timeout, Callbacks callbacks)
    : context_(context),
      fences_(fences),
      runtime_(context.get_runtime()),
      channel_(channel),
      address_(address),
      progress_timeout_(progress_timeout),
      callbacks_(std::move(callbacks)),
      peer_(context.get_peers().get_peer(address, runtime_.get_time())),
      setup_timer_(runtime_.create_timer()),
      advance_timer_(runtime_.create_timer()) {}

RdmaReceiver::~RdmaReceiver() {
  if (is_ready()) --peer_->link_count;
}

proto::ConsumerMessage RdmaReceiver::create_message() const {
  proto::ConsumerMessage message;
  message.mutable_rdma()->set_link_id(link_id_);
  return message;
}

void RdmaReceiver::open_link() {
  if (state_ != State::kClosed || !channel_.is_open() || runtime_.get_time() < peer_->retry_time) {
    return;
  }
  state_ = State::kOpening;
  ++link_id_;
  link_ = std::make_unique<rdma::Link>(
      context_, rdma::Link::Callbacks{
                    .on_address = std::bind_front(&RdmaReceiver::send_offer, this),
                    .on_tested = [this] { handle_test_result(); },
                    .on_completion = std::bind_front(&RdmaReceiver::handle_completion, this),
                    .on_failure =
                        [this](const std::string& detail) {
                          fail_link(is_ready() ? "link_error" : "setup_failed", detail);
                        }});
  link_->open_receiver();
  setup_timer_->start(timeouts::kRdmaSetupTimeout, [this] {
    fail_link("setup_failed",
              fmt::format("{} within {} ms",
                          state_ == State::kTesting ? "the test message did not pass"
                                                    : "the source did not accept the link",
                          net::to_milliseconds(timeouts::kRdmaSetupTimeout)));
  });
}

void RdmaReceiver::send_offer(const proto::RdmaAddress& address) {
  state_ = State::kOffered;
  proto::ConsumerMessage message = create_message();
  *message.mutable_rdma()->mutable_address() = address;
  channel_.send(message);
}

void RdmaReceiver::handle_message(const proto::RdmaMessage& message) {
  if (!link_ || message.link_id() != link_id_) return;
  if (message.has_close()) {
    fail_link(is_ready() ? "link_error" : "setup_failed", "at the source: " + message.close());
  } else if (message.has_address() && state_ == State::kOffered) {
    state_ = State::kTesting;
    link_->connect_sender(message.address());
  }
}

void RdmaReceiver::handle_test_result() {
  state_ = State::kReady;
  setup_timer_->cancel();
  proto::ConsumerMessage message = create_message();
  message.mutable_rdma()->set_is_ready(true);
  channel_.send(message);
  ++peer_->link_count;
  peer_->detail.clear();
  context_.emit_event({.name = "rdma_connect",
                       .time = runtime_.get_time(),
                       .detail = context_.get_port_name(),
                       .peer = address_.to_string()});
}

void RdmaReceiver::add_chunk(Chunk chunk) {
  if (chunks_.empty()) restart_progress_timeout();
  chunks_.push_back(std::move(chunk));
  // The announcements of one read from the socket share a message of credits.
  advance_timer_->start({}, [this] { advance_chunks(); });
}

void RdmaReceiver::handle_completion(std::size_t byte_count) {
  completed_bytes_ += byte_count;
  peer_->rdma_bytes += byte_count;
  restart_progress_timeout();
  advance_chunks();
}

void RdmaReceiver::advance_chunks() {
  // The device receives the next chunks while this thread verifies the complete ones.
  grant_credits();
  bool has_ended_chunk = false;
  while (end_first_chunk()) has_ended_chunk = true;
  if (has_ended_chunk) callbacks_.send_acknowledge();
}

void RdmaReceiver::grant_credits() {
  proto::ConsumerMessage message = create_message();
  for (; credited_count_ < chunks_.size(); ++credited_count_) {
    const Chunk& chunk = chunks_[credited_count_];
    if (!chunk.buffers.empty() && !link_->post_chunk(chunk.buffers, *chunk.registration)) break;
    message.mutable_rdma()->mutable_credits()->add_is_skipped(chunk.buffers.empty());
  }
  if (message.rdma().has_credits()) channel_.send(message);
}

bool RdmaReceiver::end_first_chunk() {
  if (credited_count_ == 0 || is_fencing()) return false;
  const std::size_t expected_bytes =
      chunks_.front().buffers.empty() ? 0 : chunks_.front().byte_count;
  const std::size_t arrived_bytes = std::min(completed_bytes_, expected_bytes);
  if (arrived_bytes > reported_bytes_) {
    callbacks_.on_progress(chunks_.front().read_id,
                           arrived_bytes - std::exchange(reported_bytes_, arrived_bytes));
  }
  if (arrived_bytes < expected_bytes) return false;
  const Chunk chunk = std::move(chunks_.front());
  chunks_.pop_front();
  --credited_count_;
  completed_bytes_ -= std::exchange(reported_bytes_, 0);
  callbacks_.on_chunk(chunk);
  return true;
}

rdma::FenceId RdmaReceiver::end_read(std::uint64_t read_id) {
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    Chunk& chunk = chunks_[index];
    if (chunk.read_id != read_id || chunk.buffers.empty()) continue;
    // Verbs cannot cancel one posted receive. After a failed post, a chunk without a credit can
    // have posted receives too.
    if (is_fencing() || index < credited_count_ || link_->has_failed()) {
      close_link();
      return fence_id_;
    }
    chunk.buffers.clear();
    advance_timer_->start({}, [this] { advance_chunks(); });
  }
  return 0;
}

void RdmaReceiver::close_link() {
  if (!link_) return;
  if (std::exchange(state_, State::kFencing) == State::kReady) --peer_->link_count;
  setup_timer_->cancel();
  advance_timer_->cancel();
  fence_id_ = fences_.start_fence(std::move(link_));
  // The device could otherwise overwrite resent bytes after their verification.
  fences_.run_after_fence(fence_id_, lifetime_.guard([this] { finish_close(); }));
}

void RdmaReceiver::finish_close() {
  state_ = State::kClosed;
  chunks_.clear();
  credited_count_ = completed_bytes_ = reported_bytes_ = 0;
  callbacks_.on_close();
  // The source resends whatever is not acknowledged when it reads the second message.
  callbacks_.send_acknowledge();
  proto::ConsumerMessage message = create_message();
  message.mutable_rdma()->set_close("");
  channel_.send(message);
}

void RdmaReceiver::fail_link(std::string_view reason, const std::string& detail) {
  close_link();
  const TimePoint now = runtime_.get_time();
  if (!peer_->record_failure(now, detail, net::generate_random<std::uint64_t>(runtime_))) return;
  context_.emit_event({.name = "rdma_failover",
                       .time = now,
                       .reason = reason,
                       .detail = detail,
                       .peer = address_.to_string()});
}

void RdmaReceiver::restart_progress_timeout() {
  last_progress_time_ = runtime_.get_time();
  time_without_progress_ = {};
  checks_since_pong_.reset();
}

void RdmaReceiver::record_pong(TimePoint ping_time) {
  if (ping_time >= last_progress_time_ && !checks_since_pong_) checks_since_pong_ = 0;
}

bool RdmaReceiver::check_progress(Duration elapsed_time) {
  if (chunks_.empty() || is_fencing()) return false;
  time_without_progress_ += std::min(elapsed_time, runtime_.get_time() - last_progress_time_);
  if (!checks_since_pong_) return time_without_progress_ >= timeouts::kReadCheckInterval;
  // A source that has just resumed from a pause may answer before its payload arrives, so it gets
  // one whole interval between two checks.
  if (++*checks_since_pong_ >= 2 && time_without_progress_ >= progress_timeout_) {
    fail_link("no_progress", fmt::format("the source answers, but no payload arrived for {} ms",
                                         net::to_milliseconds(progress_timeout_)));
  }
  return false;
}

}  // namespace kvhandoff::transfer
