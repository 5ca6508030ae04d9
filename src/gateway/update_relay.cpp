#include "gateway/update_relay.h"

#include "agent/timeouts.h"
#include "gateway/instance.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// A larger batch does not wait for the tick. Many of them fit into one message of an agent.
constexpr std::size_t kMaxBatchBytes = std::size_t{32} << 10;
/// Batches end at this fraction of the rate at which they begin. They merge some updates.
constexpr std::size_t kHysteresisDivisor = 4;

}  // namespace

void UpdateRelay::add_instance(Instance& instance) {
  if (const std::uint64_t id = instance.get_hello().agent_id())
    instances_by_agent_id_[id] = &instance;
}

void UpdateRelay::remove_instance(const Instance& instance) {
  const auto entry = instances_by_agent_id_.find(instance.get_hello().agent_id());
  if (entry != instances_by_agent_id_.end() && entry->second == &instance) {
    instances_by_agent_id_.erase(entry);
  }
}

void UpdateRelay::handle_message(const Instance& sender, const proto::AgentMessage& message,
                                 TimePoint now) {
  if (message.has_update_to_relay()) add_update(sender, message.update_to_relay(), now);
  if (message.reports().empty() && message.update_batches().empty() && !message.answers_poll() &&
      !message.has_hello() && !message.has_update_to_relay()) {
    ++update_count_;
  }
  for (const std::string& bytes : message.update_batches()) {
    if (!received_batch_.ParseFromString(bytes)) continue;
    update_count_ += received_batch_.updates_size();
    for (const proto::InstanceUpdate& update : received_batch_.updates()) {
      const auto entry = instances_by_agent_id_.find(update.agent_id());
      if (entry != instances_by_agent_id_.end()) entry->second->apply_update(update);
    }
  }
}

void UpdateRelay::add_update(const Instance& sender, const proto::InstanceUpdate& update,
                             TimePoint now) {
  Batch& batch = batches_[sender.get_hello().fingerprint()];
  // Gateways compete for short queues. A prefix matters only after a whole response.
  const bool has_queue = update.load().wait_us() > 0 || sender.get_hello().is_prefill();
  batch.send_time =
      std::min(batch.send_time, has_queue ? now : now + timeouts::kMaxPrefixBatchDelay);
  auto& updates = *batch.message.mutable_updates();
  const auto earlier =
      std::ranges::find(updates, update.agent_id(), &proto::InstanceUpdate::agent_id);
  if (earlier == updates.end()) {
    *updates.Add() = update;
    batch.load_times.push_back(now);
  } else {
    earlier->clear_load();
    earlier->MergeFrom(update);
    batch.load_times[earlier - updates.begin()] = now;
  }
  batch.byte_count += update.ByteSizeLong();
  if (batch.byte_count > kMaxBatchBytes) send_batch(std::exchange(batch, {}), now);
}

void UpdateRelay::handle_tick(TimePoint now) {
  for (auto entry = batches_.begin(); entry != batches_.end();) {
    const auto current = entry++;
    if (current->second.send_time <= now || current->second.load_times.empty())
      send_batch(std::move(batches_.extract(current).mapped()), now);
  }
  counted_time_ += timeouts::kGatewayTickInterval;
  if (counted_time_ < std::chrono::seconds(1)) return;
  accepts_batches_ = std::exchange(update_count_, 0) >=
                     max_direct_rate_ / (accepts_batches_ ? kHysteresisDivisor : 1);
  counted_time_ = {};
}

void UpdateRelay::send_batch(Batch batch, TimePoint now) {
  // The agent of the last update has just been running.
  Instance* relay = nullptr;
  auto load_time = batch.load_times.begin();
  for (proto::InstanceUpdate& update : *batch.message.mutable_updates()) {
    proto::AgentMessage::Load& load = *update.mutable_load();
    const std::uint64_t age_us = net::to_microseconds(now - *load_time++);
    load.set_wait_us(load.wait_us() - std::min(load.wait_us(), age_us));
    load.set_urgent_wait_us(load.urgent_wait_us() - std::min(load.urgent_wait_us(), age_us));
    const auto entry = instances_by_agent_id_.find(update.agent_id());
    if (entry != instances_by_agent_id_.end() && (relay == nullptr || !load.is_lossy())) {
      relay = entry->second;
    }
  }
  if (relay != nullptr) relay->get_output().add_update_batches(batch.message.SerializeAsString());
}

}  // namespace kvhandoff::gateway
