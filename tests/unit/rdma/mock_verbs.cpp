#include "unit/rdma/mock_verbs.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

// The structs of libibverbs start as zeros, which some of their enumerations do not name.
// NOLINTBEGIN(bugprone-invalid-enum-default-initialization)
namespace kvhandoff::rdma {
namespace {

struct Request {
  std::uint64_t id;
  std::vector<ibv_sge> segments;
  bool is_signaled = true;
};

struct CompletionQueue : ibv_cq {
  std::deque<ibv_wc> entries;
  bool is_armed = false;
  int unacknowledged_event_count = 0;
};

struct Channel : ibv_comp_channel {
  CompletionQueue* queue = nullptr;
};

struct MockQueuePair : ibv_qp {
  ibv_qp_cap limits{};
  ibv_qp_attr attributes{};
  std::deque<Request> sends;
  /// The first sends, which the peer has received and has not acknowledged.
  std::size_t delivered_count = 0;
  std::deque<Request> receives;
  /// A request keeps its slot until a completion of it, or of a later send, is polled.
  std::deque<std::uint64_t> send_slots;
  std::size_t receive_slot_count = 0;
};

struct State {
  explicit State(MockFabric& owner) : fabric(owner) {}

  MockFabric& fabric;
  std::mutex mutex;
  std::map<std::uint32_t, MockQueuePair> queue_pairs;
  std::map<std::uint32_t, ibv_mr> regions;
  std::uint32_t last_handle = 0;
  std::atomic<int> context_count = 0;
  /// When the fabric can deliver its next message.
  std::chrono::steady_clock::time_point idle_time;
  std::jthread thread;
};

std::optional<State> state;

void add_completion(MockQueuePair& queue_pair, const Request& request, ibv_wc_opcode opcode,
                    ibv_wc_status status, std::uint32_t byte_count = 0) {
  auto& queue = static_cast<CompletionQueue&>(*queue_pair.send_cq);
  EXPECT_LT(std::ssize(queue.entries), queue.cqe) << "the completion queue overflows";
  queue.entries.push_back({.wr_id = request.id,
                           .status = status,
                           .opcode = opcode,
                           .byte_len = byte_count,
                           .qp_num = queue_pair.qp_num});
  if (std::exchange(queue.is_armed, false)) ::eventfd_write(queue.channel->fd, 1);
}

void flush_requests(MockQueuePair& queue_pair) {
  for (const Request& request : std::exchange(queue_pair.sends, {})) {
    add_completion(queue_pair, request, IBV_WC_SEND, IBV_WC_WR_FLUSH_ERR);
  }
  for (const Request& request : std::exchange(queue_pair.receives, {})) {
    add_completion(queue_pair, request, IBV_WC_RECV, IBV_WC_WR_FLUSH_ERR);
  }
  queue_pair.delivered_count = 0;
}

/// Returns no bytes unless a region of the queue pair's protection domain contains `segment`.
std::span<char> translate_segment(const ibv_qp& queue_pair, const ibv_sge& segment) {
  const auto region = state->regions.find(segment.lkey);
  if (region != state->regions.end() && region->second.pd == queue_pair.pd) {
    const std::size_t offset = segment.addr - reinterpret_cast<std::uintptr_t>(region->second.addr);
    if (offset < region->second.length && segment.length <= region->second.length - offset) {
      return {static_cast<char*>(region->second.addr) + offset, segment.length};
    }
  }
  ADD_FAILURE() << "a posted segment lies in no region";
  return {};
}

void deliver_message(MockQueuePair& sender) {
  const auto entry = state->queue_pairs.find(sender.attributes.dest_qp_num);
  if (entry == state->queue_pairs.end() || entry->second.state != IBV_QPS_RTS) return;
  MockQueuePair& receiver = entry->second;
  EXPECT_EQ(receiver.attributes.dest_qp_num, sender.qp_num);
  EXPECT_EQ(receiver.attributes.rq_psn, sender.attributes.sq_psn);
  ASSERT_FALSE(receiver.receives.empty()) << "a send has no credit";
  std::vector<char> message;
  for (const ibv_sge& segment : sender.sends[sender.delivered_count++].segments) {
    const std::span<char> bytes = translate_segment(sender, segment);
    message.insert(message.end(), bytes.begin(), bytes.end());
  }
  const std::chrono::duration<double> wire_time(static_cast<double>(message.size()) /
                                                state->fabric.bytes_per_second);
  state->idle_time = std::chrono::steady_clock::now() +
                     std::chrono::duration_cast<std::chrono::nanoseconds>(wire_time);
  if (state->fabric.corrupts_payload && !message.empty())
    message[0] = static_cast<char>(~message[0]);
  std::size_t offset = 0;
  for (const ibv_sge& segment : receiver.receives.front().segments) {
    const std::span<char> bytes = translate_segment(receiver, segment);
    const std::size_t byte_count = std::min(bytes.size(), message.size() - offset);
    std::copy_n(message.data() + offset, byte_count, bytes.data());
    offset += byte_count;
  }
  EXPECT_EQ(offset, message.size()) << "a send exceeds its receive";
  add_completion(receiver, receiver.receives.front(), IBV_WC_RECV, IBV_WC_SUCCESS, offset);
  receiver.receives.pop_front();
}

void move_messages() {
  const std::scoped_lock lock(state->mutex);
  if (state->fabric.drops_packets || std::chrono::steady_clock::now() < state->idle_time) return;
  for (auto& [number, sender] : state->queue_pairs) {
    if (sender.delivered_count < sender.sends.size()) deliver_message(sender);
    for (; sender.delivered_count > 0 && !state->fabric.drops_acknowledgements;
         --sender.delivered_count) {
      if (sender.sends.front().is_signaled) {
        add_completion(sender, sender.sends.front(), IBV_WC_SEND, IBV_WC_SUCCESS);
      }
      sender.sends.pop_front();
    }
  }
}

int post_send(ibv_qp* handle, ibv_send_wr* request, ibv_send_wr** /*failed_request*/) {
  const std::scoped_lock lock(state->mutex);
  auto& queue_pair = static_cast<MockQueuePair&>(*handle);
  EXPECT_EQ(request->opcode, IBV_WR_SEND);
  EXPECT_GE(queue_pair.state, IBV_QPS_RTS);
  EXPECT_LE(request->num_sge, queue_pair.limits.max_send_sge);
  EXPECT_LT(queue_pair.send_slots.size(), queue_pair.limits.max_send_wr);
  queue_pair.send_slots.push_back(request->wr_id);
  queue_pair.sends.push_back({request->wr_id,
                              {request->sg_list, request->sg_list + request->num_sge},
                              (request->send_flags & IBV_SEND_SIGNALED) != 0});
  if (queue_pair.state == IBV_QPS_ERR) flush_requests(queue_pair);
  return 0;
}

int post_receive(ibv_qp* handle, ibv_recv_wr* request, ibv_recv_wr** /*failed_request*/) {
  const std::scoped_lock lock(state->mutex);
  auto& queue_pair = static_cast<MockQueuePair&>(*handle);
  EXPECT_NE(queue_pair.state, IBV_QPS_RESET);
  EXPECT_LE(request->num_sge, queue_pair.limits.max_recv_sge);
  EXPECT_LT(queue_pair.receive_slot_count++, queue_pair.limits.max_recv_wr);
  queue_pair.receives.push_back(
      {request->wr_id, {request->sg_list, request->sg_list + request->num_sge}});
  if (queue_pair.state == IBV_QPS_ERR) flush_requests(queue_pair);
  return 0;
}

int poll_queue(ibv_cq* handle, int max_count, ibv_wc* results) {
  const std::scoped_lock lock(state->mutex);
  std::deque<ibv_wc>& entries = static_cast<CompletionQueue*>(handle)->entries;
  int count = 0;
  for (; count < max_count && !entries.empty(); entries.pop_front()) {
    const ibv_wc& entry = results[count++] = entries.front();
    MockQueuePair& queue_pair = state->queue_pairs.at(entry.qp_num);
    if (entry.opcode == IBV_WC_RECV) {
      --queue_pair.receive_slot_count;
    } else {
      std::erase_if(queue_pair.send_slots, [&](std::uint64_t id) { return id <= entry.wr_id; });
    }
  }
  return count;
}

int request_notification(ibv_cq* handle, int /*solicited_only*/) {
  const std::scoped_lock lock(state->mutex);
  static_cast<CompletionQueue*>(handle)->is_armed = true;
  return 0;
}

int modify_queue_pair(ibv_qp* handle, ibv_qp_attr* attributes, int /*mask*/) {
  const std::scoped_lock lock(state->mutex);
  auto& queue_pair = static_cast<MockQueuePair&>(*handle);
  if (attributes->qp_state != queue_pair.state + 1) return EINVAL;
  EXPECT_EQ(attributes->qp_access_flags, 0U);
  queue_pair.state = attributes->qp_state;
  if (queue_pair.state == IBV_QPS_RTR) queue_pair.attributes = *attributes;
  queue_pair.attributes.sq_psn = attributes->sq_psn;
  return 0;
}

ibv_mr* register_region(ibv_pd* domain, void* address, std::size_t byte_count,
                        std::uint64_t /*iova*/, unsigned access) {
  const std::scoped_lock lock(state->mutex);
  EXPECT_EQ(access & ~IBV_ACCESS_RELAXED_ORDERING, IBV_ACCESS_LOCAL_WRITE);
  if (byte_count > state->fabric.max_region_bytes) {
    errno = ENOMEM;
    return nullptr;
  }
  const std::uint32_t key = ++state->last_handle;
  return &(
      state->regions[key] = {.pd = domain, .addr = address, .length = byte_count, .lkey = key});
}

int deregister_region(ibv_mr* region) {
  const std::scoped_lock lock(state->mutex);
  for (const auto& [number, queue_pair] : state->queue_pairs) {
    for (const auto* requests : {&queue_pair.sends, &queue_pair.receives}) {
      for (const Request& request : *requests) {
        EXPECT_EQ(std::ranges::count(request.segments, region->lkey, &ibv_sge::lkey), 0)
            << "a region is deregistered under a posted request";
      }
    }
  }
  state->regions.erase(std::uint32_t{region->lkey});
  return 0;
}

void add_device_functions(Verbs& verbs) {
  verbs.get_device_list = [](int* /*count*/) {
    static std::array devices{ibv_device{.transport_type = IBV_TRANSPORT_IB, .name = {"mock0"}},
                              ibv_device{.transport_type = IBV_TRANSPORT_IB, .name = {"mock1"}}};
    static std::array<ibv_device*, 3> list{&devices[0], &devices[1], nullptr};
    return list.data();
  };
  verbs.free_device_list = [](ibv_device** /*list*/) {};
  verbs.open_device = [](ibv_device* device) {
    ++state->context_count;
    auto* context = new ibv_context{.device = device, .num_comp_vectors = 2};
    context->ops.post_send = post_send;
    context->ops.post_recv = post_receive;
    context->ops.poll_cq = poll_queue;
    context->ops.req_notify_cq = request_notification;
    return context;
  };
  verbs.close_device = [](ibv_context* context) {
    --state->context_count;
    delete context;
    return 0;
  };
  verbs.query_device = [](ibv_context* /*context*/, ibv_device_attr* attributes) {
    *attributes = {.max_sge = state->fabric.max_segment_count, .phys_port_cnt = 1};
    return 0;
  };
  verbs.query_port = [](ibv_context*, std::uint8_t, _compat_ibv_port_attr* attributes) {
    *reinterpret_cast<ibv_port_attr*>(attributes) = {
        .state = IBV_PORT_ACTIVE, .active_mtu = IBV_MTU_4096, .gid_tbl_len = 1};
    return 0;
  };
  verbs.query_gid_table = [](ibv_context*, ibv_gid_entry* entries, std::size_t, std::uint32_t,
                             std::size_t) {
    *entries = {.port_num = 1};
    return ssize_t{1};
  };
  verbs.alloc_pd = [](ibv_context* context) { return new ibv_pd{.context = context}; };
  verbs.dealloc_pd = [](ibv_pd* domain) {
    delete domain;
    return 0;
  };
  verbs.reg_mr_iova2 = register_region;
  verbs.dereg_mr = deregister_region;
  verbs.wc_status_str = [](ibv_wc_status /*status*/) { return "flushed"; };
}

void add_queue_functions(Verbs& verbs) {
  verbs.create_comp_channel = [](ibv_context* context) -> ibv_comp_channel* {
    return new Channel{{.context = context, .fd = ::eventfd(0, EFD_SEMAPHORE | EFD_CLOEXEC)}};
  };
  verbs.destroy_comp_channel = [](ibv_comp_channel* channel) {
    EXPECT_EQ(static_cast<Channel*>(channel)->queue, nullptr);
    EXPECT_EQ(::close(channel->fd), 0);
    delete static_cast<Channel*>(channel);
    return 0;
  };
  verbs.create_cq = [](ibv_context* context, int size, void*, ibv_comp_channel* channel,
                       int vector) -> ibv_cq* {
    EXPECT_LT(vector, context->num_comp_vectors);
    return static_cast<Channel*>(channel)->queue =
               new CompletionQueue{{.context = context, .channel = channel, .cqe = size}};
  };
  verbs.destroy_cq = [](ibv_cq* queue) {
    EXPECT_EQ(static_cast<CompletionQueue*>(queue)->unacknowledged_event_count, 0);
    delete std::exchange(static_cast<Channel*>(queue->channel)->queue, nullptr);
    return 0;
  };
  verbs.get_cq_event = [](ibv_comp_channel* channel, ibv_cq** queue, void** /*context*/) {
    eventfd_t event_count = 0;
    if (::eventfd_read(channel->fd, &event_count) != 0) return -1;
    *queue = static_cast<Channel*>(channel)->queue;
    ++static_cast<CompletionQueue*>(*queue)->unacknowledged_event_count;
    return 0;
  };
  verbs.ack_cq_events = [](ibv_cq* queue, unsigned count) {
    static_cast<CompletionQueue*>(queue)->unacknowledged_event_count -= static_cast<int>(count);
  };
  verbs.create_qp = [](ibv_pd* domain, ibv_qp_init_attr* attributes) -> ibv_qp* {
    const std::scoped_lock lock(state->mutex);
    EXPECT_LE(std::max(attributes->cap.max_send_sge, attributes->cap.max_recv_sge),
              state->fabric.max_segment_count);
    const std::uint32_t number = ++state->last_handle;
    return &(state->queue_pairs[number] = {{.context = domain->context,
                                            .pd = domain,
                                            .send_cq = attributes->send_cq,
                                            .qp_num = number},
                                           attributes->cap});
  };
  verbs.modify_qp = modify_queue_pair;
  verbs.destroy_qp = [](ibv_qp* queue_pair) {
    const std::scoped_lock lock(state->mutex);
    state->queue_pairs.erase(std::uint32_t{queue_pair->qp_num});
    return 0;
  };
}

}  // namespace

MockFabric::MockFabric() {
  state.emplace(*this);
  state->thread = std::jthread([](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      move_messages();
      std::this_thread::sleep_for(std::chrono::microseconds(50));
    }
  });
}

MockFabric::~MockFabric() {
  state->thread = {};
  EXPECT_EQ(count_queue_pairs(), 0);
  EXPECT_EQ(count_regions(), 0);
  EXPECT_EQ(state->context_count, 0);
  state.reset();
}

const Verbs& MockFabric::get_verbs() {
  static const Verbs kVerbs = [] {
    Verbs verbs{};
    add_device_functions(verbs);
    add_queue_functions(verbs);
    return verbs;
  }();
  return kVerbs;
}

std::size_t MockFabric::count_queue_pairs() const {
  const std::scoped_lock lock(state->mutex);
  return state->queue_pairs.size();
}

std::size_t MockFabric::count_regions() const {
  const std::scoped_lock lock(state->mutex);
  return state->regions.size();
}

void MockFabric::fail_queue_pairs() {
  const std::scoped_lock lock(state->mutex);
  for (auto& [number, queue_pair] : state->queue_pairs) {
    queue_pair.state = IBV_QPS_ERR;
    flush_requests(queue_pair);
  }
}

void MockFabric::pause_device_during(const std::function<void()>& task) const {
  const std::scoped_lock lock(state->mutex);
  task();
}

}  // namespace kvhandoff::rdma
// NOLINTEND(bugprone-invalid-enum-default-initialization)
