#include "tools/cluster/fault_link.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace kvhandoff::cluster {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(5);
/// A late poll grants no more than this much of the throttled rate, which bounds a burst.
constexpr Duration kMaxAccrualTime = std::chrono::milliseconds(10);
/// Bounds the descriptors of a fault that never ends. Beyond it, the oldest close gets through.
constexpr std::size_t kMaxDeferredCloseCount = 2048;
constexpr std::size_t kMaxCorruptedWriteBytes = std::size_t{256} << 10;
/// The largest write that passes `drop_large_packets`: one jumbo frame.
constexpr std::size_t kMaxPacketBytes = 9000;

bool is_partitioned(const FaultRule& rule, std::uint32_t node_index,
                    std::optional<std::uint32_t> peer_index) {
  const auto has_peer = [&](const NodeRange& range) {
    return peer_index && range.contains(*peer_index);
  };
  if (rule.peer == NodeRange{}) return rule.target.contains(node_index) != has_peer(rule.target);
  return (rule.target.contains(node_index) && has_peer(rule.peer)) ||
         (rule.peer.contains(node_index) && has_peer(rule.target));
}

std::size_t count_bytes(std::span<const ConstBytes> buffers) {
  return std::transform_reduce(buffers.begin(), buffers.end(), std::size_t{0}, std::plus(),
                               [](ConstBytes buffer) { return buffer.size(); });
}

std::vector<ConstBytes> take_prefix(std::span<const ConstBytes> buffers, std::size_t byte_count) {
  std::vector<ConstBytes> prefix;
  for (const ConstBytes buffer : buffers) {
    const std::size_t size = std::min(buffer.size(), byte_count);
    if (size > 0) prefix.push_back(buffer.first(size));
    byte_count -= size;
  }
  return prefix;
}

/// Inverts the first byte of each buffer, so even a partial write carries a wrong byte.
std::vector<std::byte> copy_with_corruption(std::span<const ConstBytes> buffers) {
  std::vector<std::byte> copy;
  for (const ConstBytes buffer : take_prefix(buffers, kMaxCorruptedWriteBytes)) {
    *copy.insert(copy.end(), buffer.begin(), buffer.end()) ^= std::byte{0xff};
  }
  return copy;
}

/// The task may destroy the link that owns `task`.
void run_task(Task& task) {
  if (const Task current = std::exchange(task, nullptr)) current();
}

}  // namespace

FaultScheduler::FaultScheduler(Runtime& runtime, FaultTable table, std::uint32_t node_index)
    : runtime_(runtime), table_(std::move(table)), node_index_(node_index) {}

LinkEffects FaultScheduler::get_effects(Traffic traffic, std::optional<std::uint32_t> peer_index) {
  table_.refresh_snapshot(snapshot_);
  LinkEffects effects;
  for (const FaultRule& rule : snapshot_.rules) {
    if (rule.action == FaultAction::kPartition) {
      effects.is_held |= is_partitioned(rule, node_index_, peer_index);
    } else if (rule.action == FaultAction::kDelayLookups) {
      effects.is_lookup_held |= rule.target.contains(node_index_);
    } else if (traffic == Traffic::kData && rule.target.contains(node_index_)) {
      effects.is_held |= rule.action == FaultAction::kFreezeData;
      effects.is_corrupted |= rule.action == FaultAction::kCorruptData;
      effects.drops_large_packets |= rule.action == FaultAction::kDropLargePackets;
      if (rule.action == FaultAction::kThrottleData &&
          (effects.bytes_per_second == 0 || rule.bytes_per_second < effects.bytes_per_second)) {
        effects.bytes_per_second = rule.bytes_per_second;
      }
    }
  }
  return effects;
}

void FaultScheduler::add_blocked_link(std::weak_ptr<FaultLink> link) {
  blocked_links_.push_back(std::move(link));
  schedule_poll();
}

void FaultScheduler::defer_close(std::shared_ptr<FaultLink> link) {
  if (closing_links_.size() == kMaxDeferredCloseCount) closing_links_.pop_front();
  closing_links_.push_back(std::move(link));
  schedule_poll();
}

void FaultScheduler::schedule_poll() {
  if (std::exchange(is_poll_scheduled_, true)) return;
  if (!poll_timer_) poll_timer_ = runtime_.create_timer();
  poll_timer_->start(kPollInterval, [this] { poll_links(); });
}

void FaultScheduler::poll_links() {
  is_poll_scheduled_ = false;
  std::erase_if(closing_links_, [](const auto& link) { return !link->get_effects().is_held; });
  if (!closing_links_.empty()) schedule_poll();

  std::vector<std::shared_ptr<FaultLink>> links;
  for (const auto& reference : std::exchange(blocked_links_, {})) {
    if (auto link = reference.lock()) links.push_back(std::move(link));
  }
  distribute_allowance(links);
  for (const auto& link : links) link->resume();
}

void FaultScheduler::distribute_allowance(std::vector<std::shared_ptr<FaultLink>>& links) {
  const TimePoint now = runtime_.get_time();
  const std::chrono::duration<double> elapsed =
      std::min<Duration>(now - std::exchange(last_poll_time_, now), kMaxAccrualTime);
  const auto waiting_count = static_cast<std::size_t>(std::count_if(
      links.begin(), links.end(), [](auto& link) { return link->needs_allowance(); }));
  if (waiting_count == 0) return;

  const std::uint64_t bytes_per_second = get_effects(Traffic::kData, std::nullopt).bytes_per_second;
  unallocated_bytes_ += static_cast<double>(bytes_per_second) * elapsed.count();
  const std::size_t share =
      std::max<std::size_t>(static_cast<std::size_t>(unallocated_bytes_) / waiting_count, 1);
  for (const auto& link : links) {
    if (!link->needs_allowance() || unallocated_bytes_ < static_cast<double>(share)) continue;
    link->grant_allowance(share);
    unallocated_bytes_ -= static_cast<double>(share);
  }
  // Links that got nothing are queued first for the next poll.
  std::stable_partition(links.begin(), links.end(),
                        [](const auto& link) { return link->needs_allowance(); });
}

FaultLink::FaultLink(FaultScheduler& scheduler, Traffic traffic, const Address& address)
    : scheduler_(scheduler),
      traffic_(traffic),
      address_(address),
      peer_index_(scheduler.get_table().find_port_owner(address.port)) {
  prepare_io();
}

FaultLink::FaultLink(FaultScheduler& scheduler, Traffic traffic,
                     std::unique_ptr<Stream> accepted_stream)
    : scheduler_(scheduler), traffic_(traffic), inner_(std::move(accepted_stream)) {}

LinkEffects FaultLink::get_effects() const {
  LinkEffects effects = scheduler_.get_effects(traffic_, peer_index_);
  if (effects.is_lookup_held && !inner_ && scheduler_.get_table().find_port_alias(address_.port)) {
    effects.is_held = true;
  }
  effects.is_held |= has_dropped_packet_ && effects.drops_large_packets;
  return effects;
}

LinkEffects FaultLink::prepare_io() {
  const LinkEffects effects = get_effects();
  if (!inner_ && !effects.is_held) inner_ = scheduler_.get_runtime().connect(address_, traffic_);
  if (effects.bytes_per_second == 0) allowance_bytes_ = 0;
  return effects;
}

bool FaultLink::is_blocked(const Wait& wait, const LinkEffects& effects) const {
  return effects.is_held ||
         (&wait == &write_wait_ && effects.bytes_per_second != 0 && allowance_bytes_ == 0);
}

IoResult FaultLink::read_some(std::span<const MutableBytes> buffers) {
  read_wait_.is_blocked_by_fault = is_blocked(read_wait_, prepare_io());
  return read_wait_.is_blocked_by_fault ? IoResult{} : inner_->read_some(buffers);
}

IoResult FaultLink::write_some(std::span<const ConstBytes> buffers, WriteMode mode) {
  LinkEffects effects = prepare_io();
  if (effects.drops_large_packets && count_bytes(buffers) > kMaxPacketBytes) {
    effects.is_held = has_dropped_packet_ = true;
  }
  write_wait_.is_blocked_by_fault = is_blocked(write_wait_, effects);
  if (write_wait_.is_blocked_by_fault) return {};
  if (effects.bytes_per_second == 0) return write_altered(buffers, mode, effects);

  // A throttled header must not wait in the kernel for a payload that has no allowance yet.
  if (mode == WriteMode::kMessageBeforePayload) mode = WriteMode::kMessage;
  const IoResult result = write_altered(take_prefix(buffers, allowance_bytes_), mode, effects);
  allowance_bytes_ -= result.byte_count;
  return result;
}

IoResult FaultLink::write_altered(std::span<const ConstBytes> buffers, WriteMode mode,
                                  const LinkEffects& effects) {
  const bool is_payload = mode == WriteMode::kCopyPayload || mode == WriteMode::kBorrowPayload;
  if (!effects.is_corrupted || !is_payload) return inner_->write_some(buffers, mode);
  const std::vector<std::byte> copy = copy_with_corruption(buffers);
  const ConstBytes buffer(copy);
  return inner_->write_some({&buffer, 1}, WriteMode::kCopyPayload);
}

void FaultLink::start_wait(Wait& wait, Task task) {
  wait.task = std::move(task);
  wait.is_blocked_by_fault |= is_blocked(wait, prepare_io());
  if (wait.is_blocked_by_fault) {
    request_poll();
  } else if (&wait == &read_wait_) {
    inner_->wait_readable([&wait] { run_task(wait.task); });
  } else {
    inner_->wait_writable([&wait] { run_task(wait.task); });
  }
}

void FaultLink::request_poll() {
  if (!std::exchange(is_poll_requested_, true)) scheduler_.add_blocked_link(weak_from_this());
}

bool FaultLink::needs_allowance() const {
  const LinkEffects effects = get_effects();
  return write_wait_.task && !effects.is_held && is_blocked(write_wait_, effects);
}

void FaultLink::resume() {
  is_poll_requested_ = false;
  for (Wait* wait : {&read_wait_, &write_wait_}) {
    if (!wait->task || !wait->is_blocked_by_fault) continue;
    wait->is_blocked_by_fault = is_blocked(*wait, get_effects());
    if (wait->is_blocked_by_fault) {
      request_poll();
    } else {
      run_task(wait->task);
    }
  }
}

void FaultLink::close() {
  read_wait_ = {};
  write_wait_ = {};
  if (inner_ && get_effects().is_held) {
    scheduler_.defer_close(shared_from_this());
  } else {
    inner_.reset();
  }
}

}  // namespace kvhandoff::cluster
