#include "library/transfer/rdma_sender.h"

namespace kvhandoff::transfer {

RdmaSender::RdmaSender(rdma::Context* context, net::Channel& channel,
                       const proto::RdmaMessage& offer, Task on_release, FenceHandler on_fence)
    : channel_(channel),
      link_id_(offer.link_id()),
      on_release_(std::move(on_release)),
      on_fence_(std::move(on_fence)) {
  if (context == nullptr) {
    send_refusal("transport is tcp");
    return;
  }
  rdma::Link::Callbacks callbacks{.on_address =
                                      [this](const proto::RdmaAddress& address) {
                                        proto::SourceMessage message = create_message();
                                        *message.mutable_rdma()->mutable_address() = address;
                                        channel_.send(message);
                                      },
                                  .on_tested = [] {},
                                  .on_completion =
                                      [this](std::size_t byte_count) {
                                        completed_bytes_ += byte_count;
                                        advance_chunks();
                                      },
                                  .on_failure = std::bind_front(&RdmaSender::fail_link, this)};
  link_ = std::make_unique<rdma::Link>(*context, std::move(callbacks));
  link_->open_sender(offer.address());
}

proto::SourceMessage RdmaSender::create_message() const {
  proto::SourceMessage message;
  message.mutable_rdma()->set_link_id(link_id_);
  return message;
}

void RdmaSender::send_refusal(const std::string& detail) {
  proto::SourceMessage message = create_message();
  message.mutable_rdma()->set_close(detail);
  channel_.send(message);
}

bool RdmaSender::handle_message(const proto::RdmaMessage& message) {
  // The consumer may have sent the message before it learned of the failure.
  if (!link_) return true;
  is_ready_ |= message.is_ready();
  for (const bool is_skipped : message.credits().is_skipped()) {
    if (credited_count_ == chunks_.size()) return false;
    chunks_[credited_count_++].is_skipped = is_skipped;
  }
  advance_chunks();
  return true;
}

void RdmaSender::advance_chunks() {
  for (; posted_count_ < credited_count_; ++posted_count_) {
    const Chunk& chunk = chunks_[posted_count_];
    if (!chunk.is_skipped && !link_->post_chunk(chunk.buffers, *chunk.registration)) break;
  }
  for (; posted_count_ > 0; --posted_count_, --credited_count_) {
    const std::size_t byte_count = chunks_.front().is_skipped ? 0 : chunks_.front().byte_count;
    if (completed_bytes_ < byte_count) break;
    completed_bytes_ -= byte_count;
    chunks_.pop_front();
  }
  on_release_();
}

void RdmaSender::end_link() {
  on_fence_(std::move(link_));
  chunks_.clear();
}

void RdmaSender::fail_link(const std::string& detail) {
  end_link();
  send_refusal(detail);
  on_release_();
}

}  // namespace kvhandoff::transfer
