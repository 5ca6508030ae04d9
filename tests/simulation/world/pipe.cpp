#include "simulation/world/pipe.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "simulation/world/network.h"
#include "simulation/world/page_detach.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// A throttled node sends this many segments a second, unless they would be empty.
constexpr std::uint64_t kThrottledSegmentsPerSecond = 100;

}  // namespace

Pipe::Pipe(Network& network, Node& sender, Node& receiver, Traffic traffic, Task on_arrival,
           std::function<bool()> is_port_blocked)
    : network_(network),
      sender_(sender),
      receiver_(receiver),
      traffic_(traffic),
      capacity_(traffic == Traffic::kData ? network.get_options().data_buffer_bytes
                                          : network.get_options().control_buffer_bytes),
      on_arrival_(std::move(on_arrival)),
      is_port_blocked_(std::move(is_port_blocked)),
      delivery_timer_(network.get_scheduler()) {}

Pipe::~Pipe() {
  unsubscribe_from_detach(*this);
}

std::byte* Pipe::get_buffer_address(std::uint64_t offset) {
  return buffer_.data() + (offset - buffer_offset_);
}

std::size_t Pipe::write_bytes(std::span<const ConstBytes> buffers, WriteMode mode,
                              TimePoint send_time) {
  std::size_t total_bytes = 0;
  for (const ConstBytes buffer : buffers) total_bytes += buffer.size();
  const std::size_t accepted_bytes =
      network_.draw_segment_size(std::min(total_bytes, capacity_ - (write_offset_ - read_offset_)));
  if (accepted_bytes == 0) return 0;

  std::size_t remaining_bytes = accepted_bytes;
  for (const ConstBytes buffer : buffers) {
    const ConstBytes part = buffer.first(std::min(buffer.size(), remaining_bytes));
    if (!part.empty()) append_bytes(part, mode);
    remaining_bytes -= part.size();
  }
  if (traffic_ == Traffic::kControl) {
    ++sender_.control_writes.sent_count;
    sender_.control_writes.sent_bytes += accepted_bytes;
    ++receiver_.control_writes.received_count;
  }
  queue_arrival(send_time, accepted_bytes);
  return accepted_bytes;
}

void Pipe::append_bytes(ConstBytes bytes, WriteMode mode) {
  const std::uint64_t offset = write_offset_;
  write_offset_ += bytes.size();
  if (is_discarded_) return;
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  if (mode != WriteMode::kCopyPayload && mode != WriteMode::kBorrowPayload) return;

  Payload& payload = payloads_.emplace_back(Payload{offset, bytes.size()});
  if (sender_.data_conditions.is_corrupting) {
    *get_buffer_address(offset + network_.get_random().draw_index(bytes.size())) ^= std::byte{1};
  } else if (mode == WriteMode::kBorrowPayload) {
    payload.borrowed_address = bytes.data();
    if (!network_.get_options().is_one_sided) subscribe_to_detach(*this);
  }
}

void Pipe::finish_stream(TimePoint send_time) {
  if (is_finished_) return;
  is_finished_ = true;
  queue_arrival(send_time);
}

void Pipe::queue_arrival(TimePoint send_time, std::size_t write_bytes) {
  if (std::exchange(loses_next_write_, false)) {
    send_time += network_.get_options().retransmission_delay;
  }
  const LinkConditions& link = sender_.link_conditions;
  if (link.queue_bytes_per_second > 0) {
    send_time = sender_.queue_end_time = std::max(send_time, sender_.queue_end_time) +
                                         Duration(1s) * write_bytes / link.queue_bytes_per_second;
  }
  if (link.max_send_delay > Duration::zero()) {
    send_time += network_.get_random().draw_duration(link.min_send_delay, link.max_send_delay);
  }
  // Delivery takes `arrivals_` in order, so a retransmitted segment delays those behind it.
  const Duration delay = network_.draw_delay(sender_, receiver_);
  arrivals_.push_back(
      {send_time + delay, write_offset_, write_bytes, delay > network_.get_options().max_delay});
  if (arrivals_.size() == 1) schedule_delivery(arrivals_.front().time);
}

void Pipe::retry_delivery() {
  // TCP probes a closed window, which is how a blocked sender finds that its peer has restarted.
  if (arrivals_.empty() && !has_space()) queue_arrival(network_.get_scheduler().get_time());
  if (arrivals_.empty() || (delivery_timer_.is_pending() && !is_throttled_)) return;
  schedule_delivery(network_.get_scheduler().get_time() + network_.draw_recovery_delay());
}

void Pipe::schedule_delivery(TimePoint time) {
  delivery_timer_.start(time - network_.get_scheduler().get_time(), [this] { deliver_bytes(); });
}

bool Pipe::exceeds_mtu(const Arrival& arrival) const {
  return std::ranges::any_of(std::array{&sender_, &receiver_}, [&](const Node* node) {
    const std::size_t max_bytes = node->link_conditions.max_write_bytes;
    return max_bytes > 0 && arrival.write_bytes > max_bytes;
  });
}

void Pipe::deliver_bytes() {
  if (!network_.can_deliver(sender_, receiver_, traffic_) || is_port_blocked_() ||
      exceeds_mtu(arrivals_.front())) {
    return;
  }
  const TimePoint now = network_.get_scheduler().get_time();
  std::uint64_t due_offset = arrived_offset_;
  for (const Arrival& arrival : arrivals_) {
    if (arrival.time > now || exceeds_mtu(arrival)) break;
    due_offset = arrival.end_offset;
  }
  TimePoint next_time = now;
  if (due_offset > arrived_offset_) last_arrival_time_ = now;
  arrived_offset_ += limit_delivery(due_offset - arrived_offset_, next_time);
  while (!arrivals_.empty() && arrivals_.front().time <= now &&
         arrivals_.front().end_offset <= arrived_offset_) {
    ++arrival_count_;
    if (arrivals_.front().was_lost) ++loss_count_;
    arrivals_.pop_front();
  }
  if (arrivals_.empty()) {
    has_ended_ = is_finished_;
  } else {
    schedule_delivery(std::max(next_time, arrivals_.front().time));
  }
  on_arrival_();
}

std::size_t Pipe::limit_delivery(std::size_t due_bytes, TimePoint& next_time) {
  const std::uint64_t data_rate = sender_.data_conditions.bytes_per_second;
  const std::uint64_t rate = traffic_ == Traffic::kData && data_rate > 0
                                 ? data_rate
                                 : sender_.link_conditions.bytes_per_second;
  is_throttled_ = rate > 0 && !is_discarded_;
  if (!is_throttled_) {
    const std::size_t byte_count = network_.draw_segment_size(due_bytes);
    if (byte_count < due_bytes) next_time += network_.get_options().min_delay;
    return byte_count;
  }
  // Each segment reserves the next free interval, so the node's connections take turns.
  const std::size_t byte_count = std::min(due_bytes, rate / kThrottledSegmentsPerSecond + 1);
  TimePoint& next_send_time = rate == data_rate && traffic_ == Traffic::kData
                                  ? sender_.next_data_send_time
                                  : sender_.next_send_time;
  next_send_time = std::max(next_send_time, next_time) + Duration(1s) * byte_count / rate;
  next_time = next_send_time;
  return byte_count;
}

std::size_t Pipe::read_bytes(std::span<const MutableBytes> buffers) {
  if (is_discarded_) return 0;
  const std::uint64_t begin_offset = read_offset_;
  for (const MutableBytes buffer : buffers) {
    const std::size_t size = std::min(buffer.size(), arrived_offset_ - read_offset_);
    if (size == 0) continue;
    if (!payloads_.empty() && payloads_.front().offset < read_offset_ + size) {
      receiver_.last_payload_times[&sender_] = network_.get_scheduler().get_time();
      consume_payloads(read_offset_ + size);
    }
    std::memcpy(buffer.data(), get_buffer_address(read_offset_), size);
    read_offset_ += size;
  }
  if (const std::size_t read_size = read_offset_ - buffer_offset_; 2 * read_size > buffer_.size()) {
    buffer_.erase(buffer_.begin(), buffer_.begin() + static_cast<std::ptrdiff_t>(read_size));
    buffer_offset_ = read_offset_;
  }
  return read_offset_ - begin_offset;
}

void Pipe::consume_payloads(std::uint64_t end_offset) {
  while (!payloads_.empty() && payloads_.front().offset < end_offset) {
    Payload& payload = payloads_.front();
    const std::size_t size = std::min(payload.size, end_offset - payload.offset);
    read_borrowed_bytes({payload.offset, size, payload.borrowed_address});
    if (payload.borrowed_address != nullptr) payload.borrowed_address += size;
    payload.offset += size;
    payload.size -= size;
    if (payload.size == 0) payloads_.pop_front();
  }
  if (payloads_.empty()) unsubscribe_from_detach(*this);
}

void Pipe::read_borrowed_bytes(const Payload& payload) {
  std::byte* const copy = get_buffer_address(payload.offset);
  if (payload.borrowed_address == nullptr ||
      std::memcmp(copy, payload.borrowed_address, payload.size) == 0) {
    return;
  }
  std::memcpy(copy, payload.borrowed_address, payload.size);
  network_.report_reuse(fmt::format("{} changed {} borrowed bytes that {} could still read",
                                    sender_.name, payload.size, receiver_.name));
}

void Pipe::discard_bytes() {
  // Up to now the receiver could have read them, so reuse counts even though it never did.
  consume_payloads(write_offset_);
  is_discarded_ = true;
  buffer_ = {};
}

void Pipe::detach_pages(ConstBytes pages) {
  const std::byte* const pages_end = pages.data() + pages.size();
  std::deque<Payload> parts;
  for (const Payload& payload : payloads_) {
    const std::byte* const begin = payload.borrowed_address;
    if (begin == nullptr) {
      parts.push_back(payload);
      continue;
    }
    const std::byte* const end = begin + payload.size;
    const auto add_part = [&](const std::byte* part_begin, const std::byte* part_end) {
      return &parts.emplace_back(Payload{payload.offset + (part_begin - begin),
                                         static_cast<std::size_t>(part_end - part_begin),
                                         part_begin});
    };
    const std::byte* const detached_begin = std::clamp(pages.data(), begin, end);
    const std::byte* const detached_end = std::clamp(pages_end, begin, end);
    if (begin < detached_begin) add_part(begin, detached_begin);
    if (detached_begin < detached_end) {
      Payload* const detached = add_part(detached_begin, detached_end);
      read_borrowed_bytes(*detached);
      detached->borrowed_address = nullptr;
    }
    if (detached_end < end) add_part(detached_end, end);
  }
  payloads_ = std::move(parts);
}

void Pipe::detach_all_pages() {
  for (Payload& payload : payloads_) {
    read_borrowed_bytes(payload);
    payload.borrowed_address = nullptr;
  }
}

}  // namespace kvhandoff::simulation
