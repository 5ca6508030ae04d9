#include "library/rdma/queue_pair.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <stdexcept>

#include "library/assertion.h"
#include "library/rdma/memory.h"

namespace kvhandoff::rdma {
namespace {

/// Work requests for payload. A default window of 8 MiB fits with blocks of 4 KiB.
constexpr std::size_t kQueueDepth = 128;
constexpr std::uint32_t kMaxSegmentCount = 16;
/// With this many segments in a request, the 256 blocks of the largest chunk fit in the queue.
constexpr std::uint32_t kMinSegmentCount = 4;
constexpr std::uint32_t kSequenceNumberMask = (1U << 24) - 1;
constexpr std::uint64_t kTestMessageId = 0;
/// 4.096 us * 2^14 = 67 ms, so the device repeats a lost packet before the consumer gives up the
/// link. Failure detection does not depend on the device's retries.
constexpr std::uint8_t kRetransmissionTimeoutExponent = 14;
constexpr std::uint8_t kMaxRetryCount = 7;
/// 0.64 ms. Credits prevent the condition for which a sender waits this long.
constexpr std::uint8_t kReceiverNotReadyDelayCode = 12;
constexpr std::uint8_t kHopLimit = 64;

}  // namespace

QueuePair::QueuePair(const Port& port, Direction direction, std::uint32_t first_sequence_number)
    : port_(port),
      verbs_(port.device->get_verbs()),
      direction_(direction),
      reservation_(port.device->reserve_queue_pair(port.options.max_queue_pair_count)),
      channel_(create_handle(verbs_.create_comp_channel(port.device->get_context()),
                             verbs_.destroy_comp_channel, "ibv_create_comp_channel")),
      completion_queue_(create_handle(
          verbs_.create_cq(port.device->get_context(), kQueueDepth + 1, nullptr, channel_.get(),
                           static_cast<int>(first_sequence_number %
                                            port.device->get_context()->num_comp_vectors)),
          verbs_.destroy_cq, "ibv_create_cq")) {
  const Device& device = *port.device;
  const std::uint8_t port_number = port.name.port_number.value();
  const ibv_port_attr port_attributes = device.query_port(port_number);
  if (port_attributes.state != IBV_PORT_ACTIVE) {
    throw std::runtime_error(
        fmt::format("port {} of {} is down", port_number, port.name.device_name));
  }
  const ibv_gid_entry gid = select_gid(device.query_gids(), port.name);
  gid_index_ = gid.gid_index;
  is_roce_ = port_attributes.link_layer == IBV_LINK_LAYER_ETHERNET;
  check_result(::fcntl(channel_->fd, F_SETFL, O_NONBLOCK) == 0 ? 0 : errno, "fcntl");

  const auto segment_count =
      std::min<std::uint32_t>(device.get_attributes().max_sge, kMaxSegmentCount);
  // The opposite direction carries only the test message.
  ibv_qp_init_attr attributes{.send_cq = completion_queue_.get(),
                              .recv_cq = completion_queue_.get(),
                              .cap = direction == Direction::kSend
                                         ? ibv_qp_cap{kQueueDepth, 1, segment_count, 1, 0}
                                         : ibv_qp_cap{1, kQueueDepth, 1, segment_count, 0},
                              .qp_type = IBV_QPT_RC};
  queue_pair_ = create_handle(verbs_.create_qp(device.get_protection_domain(), &attributes),
                              verbs_.destroy_qp, "ibv_create_qp");
  // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): the mask omits path_mtu.
  modify_state({.qp_state = IBV_QPS_INIT, .qp_access_flags = 0, .port_num = port_number},
               IBV_QP_PKEY_INDEX | IBV_QP_PORT | IBV_QP_ACCESS_FLAGS);
  if (direction == Direction::kSend) post_request(Direction::kReceive, kTestMessageId, {}, true);

  address_.set_gid(gid.gid.raw, sizeof(gid.gid.raw));
  address_.set_lid(port_attributes.lid);
  address_.set_queue_pair_number(queue_pair_->qp_num);
  address_.set_first_sequence_number(first_sequence_number & kSequenceNumberMask);
  address_.set_mtu(port_attributes.active_mtu);
  address_.set_max_segment_count(segment_count);
}

void QueuePair::connect_peer(const proto::RdmaAddress& peer) {
  max_segment_count_ = std::min(address_.max_segment_count(), peer.max_segment_count());
  ibv_ah_attr path{.grh = {.sgid_index = gid_index_,
                           .hop_limit = kHopLimit,
                           .traffic_class = port_.options.traffic_class},
                   .dlid = static_cast<std::uint16_t>(peer.lid()),
                   .port_num = port_.name.port_number.value()};
  if (peer.gid().size() != sizeof(path.grh.dgid) || peer.mtu() < IBV_MTU_256 ||
      max_segment_count_ < kMinSegmentCount) {
    throw std::runtime_error(fmt::format(
        "the peer has a GID of {} bytes and MTU code {}, and max_sge is {}; expected 16 bytes, a "
        "positive code and at least {}",
        peer.gid().size(), peer.mtu(), max_segment_count_, kMinSegmentCount));
  }
  std::memcpy(&path.grh.dgid, peer.gid().data(), sizeof(path.grh.dgid));
  // Within one InfiniBand subnet, whose prefix is the first half of a GID, the LID is the address.
  path.is_global = is_roce_ || peer.gid().compare(0, 8, address_.gid(), 0, 8) != 0;
  modify_state({.qp_state = IBV_QPS_RTR,
                .path_mtu = static_cast<ibv_mtu>(std::min(address_.mtu(), peer.mtu())),
                .rq_psn = peer.first_sequence_number() & kSequenceNumberMask,
                .dest_qp_num = peer.queue_pair_number(),
                .ah_attr = path,
                .min_rnr_timer = kReceiverNotReadyDelayCode},
               IBV_QP_AV | IBV_QP_PATH_MTU | IBV_QP_DEST_QPN | IBV_QP_RQ_PSN |
                   IBV_QP_MAX_DEST_RD_ATOMIC | IBV_QP_MIN_RNR_TIMER);
  // NOLINTNEXTLINE(bugprone-invalid-enum-default-initialization): the mask omits path_mtu.
  modify_state({.qp_state = IBV_QPS_RTS,
                .sq_psn = address_.first_sequence_number(),
                .timeout = kRetransmissionTimeoutExponent,
                .retry_cnt = kMaxRetryCount,
                .rnr_retry = kMaxRetryCount},
               IBV_QP_TIMEOUT | IBV_QP_RETRY_CNT | IBV_QP_RNR_RETRY | IBV_QP_SQ_PSN |
                   IBV_QP_MAX_QP_RD_ATOMIC);
  if (direction_ == Direction::kReceive) post_request(Direction::kSend, kTestMessageId, {}, true);
}

void QueuePair::modify_state(ibv_qp_attr attributes, int mask) {
  check_result(verbs_.modify_qp(queue_pair_.get(), &attributes, IBV_QP_STATE | mask),
               "ibv_modify_qp");
}

bool QueuePair::post_chunk(std::span<const ConstBytes> buffers, const Registration& registration) {
  // Both ends have buffers of the same sizes, so this yields the same messages at both.
  std::vector<ibv_sge> segments;
  std::vector<Message> messages;
  for (ConstBytes buffer : buffers) {
    const std::uint32_t local_key = registration.get_local_key(buffer);
    while (!buffer.empty()) {
      if (messages.empty() || messages.back().segment_count == max_segment_count_ ||
          messages.back().byte_count == kMaxMessageBytes) {
        messages.emplace_back();
      }
      Message& message = messages.back();
      const std::size_t byte_count = std::min(buffer.size(), kMaxMessageBytes - message.byte_count);
      segments.push_back({reinterpret_cast<std::uintptr_t>(buffer.data()),
                          static_cast<std::uint32_t>(byte_count), local_key});
      ++message.segment_count;
      message.byte_count += byte_count;
      buffer = buffer.subspan(byte_count);
    }
  }
  if (messages.size() > kQueueDepth) {
    throw std::runtime_error(fmt::format("a chunk needs {} work requests; the limit is {}",
                                         messages.size(), kQueueDepth));
  }
  if (posted_sizes_.size() + messages.size() > kQueueDepth) return false;
  std::span<ibv_sge> remaining_segments(segments);
  for (const Message& message : messages) {
    posted_sizes_.push_back(message.byte_count);
    post_request(direction_, completed_count_ + posted_sizes_.size(),
                 remaining_segments.first(message.segment_count), &message == &messages.back());
    remaining_segments = remaining_segments.subspan(message.segment_count);
  }
  return true;
}

void QueuePair::post_request(Direction direction, std::uint64_t request_id,
                             std::span<ibv_sge> segments, bool is_signaled) {
  const auto segment_count = static_cast<int>(segments.size());
  if (direction == Direction::kReceive) {
    ibv_recv_wr request{.wr_id = request_id, .sg_list = segments.data(), .num_sge = segment_count};
    ibv_recv_wr* failed_request = nullptr;
    return check_result(ibv_post_recv(queue_pair_.get(), &request, &failed_request),
                        "ibv_post_recv");
  }
  ibv_send_wr request{.wr_id = request_id,
                      .sg_list = segments.data(),
                      .num_sge = segment_count,
                      .opcode = IBV_WR_SEND,
                      .send_flags = is_signaled ? unsigned{IBV_SEND_SIGNALED} : 0};
  ibv_send_wr* failed_request = nullptr;
  check_result(ibv_post_send(queue_pair_.get(), &request, &failed_request), "ibv_post_send");
}

QueuePair::Completions QueuePair::poll_completions() {
  ibv_cq* event_queue = nullptr;
  void* event_context = nullptr;
  if (verbs_.get_cq_event(channel_.get(), &event_queue, &event_context) == 0) {
    verbs_.ack_cq_events(event_queue, 1);
  } else if (errno != EAGAIN && errno != EINTR) {
    check_result(errno, "ibv_get_cq_event");
  }
  // A completion after this request causes an event, and the poll below finds every earlier one.
  check_result(ibv_req_notify_cq(completion_queue_.get(), /*solicited_only=*/0),
               "ibv_req_notify_cq");
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init)
  std::array<ibv_wc, kQueueDepth + 1> entries;
  const int entry_count = ibv_poll_cq(completion_queue_.get(), entries.size(), entries.data());
  check_result(entry_count < 0 ? EIO : 0, "ibv_poll_cq");
  Completions completions;
  for (const ibv_wc& entry : std::span(entries).first(entry_count)) {
    handle_completion(entry, completions);
  }
  return completions;
}

void QueuePair::handle_completion(const ibv_wc& completion, Completions& completions) {
  if (completion.status != IBV_WC_SUCCESS) {
    throw std::runtime_error(
        fmt::format("a work request failed: {}", verbs_.wc_status_str(completion.status)));
  }
  if (completion.wr_id == kTestMessageId) {
    completions.has_test_message = true;
    return;
  }
  KVHANDOFF_ASSERT(completion.wr_id <= completed_count_ + posted_sizes_.size());
  if (direction_ == Direction::kReceive &&
      (completion.wr_id != completed_count_ + 1 || completion.byte_len != posted_sizes_.front())) {
    throw std::runtime_error(fmt::format("message {} has {} bytes, expected message {} with {}",
                                         completion.wr_id, completion.byte_len,
                                         completed_count_ + 1, posted_sizes_.front()));
  }
  // The completion of a send implies that of the unsignaled sends before it.
  for (; completed_count_ < completion.wr_id; ++completed_count_) {
    completions.payload_bytes += posted_sizes_.front();
    posted_sizes_.pop_front();
  }
}

void QueuePair::stop_access() {
  if (!has_posted_buffers()) return;
  // The error state is no fence: a packet can still be in progress. See journal/rdma-transport.md.
  const int error_number = verbs_.destroy_qp(queue_pair_.release());
  // EIO means that the kernel has removed the device, which destroys its queue pairs. After any
  // other error, only the exit of the process stops the device.
  KVHANDOFF_ASSERT(error_number == 0 || error_number == EIO);
}

}  // namespace kvhandoff::rdma
