// How the changes of an agent's load and prefixes reach the gateways that did not cause them.
#include "agent/agent_core.h"
#include "agent/timeouts.h"

namespace kvhandoff::agent {
namespace {

/// So many changes cause an update even if none of them is urgent.
constexpr std::size_t kMaxUnrelayedChangeCount = 64;
/// Further batches are dropped, as after a pause of this process, so that the message fits a frame.
constexpr int kMaxMessageBatchCount = 16;

}  // namespace

// Most turns continue a conversation that all gateways know to be here. Their changes wait for the
// next message to each gateway, so a gateway gets no message for them.
void AgentCore::update_directory(const Connection& sender, const proto::CachedPrefix& prompt) {
  const PrefixDirectory::Update update = prefix_directory_.add_prompt(prompt, get_time());
  send_prefix_changes(update.changes, update.is_urgent, &sender);
  for (const std::uint64_t key : prompt.removed_keys()) {
    send_prefix_changes(prefix_directory_.cancel_prompt(key), /*is_urgent=*/true, nullptr);
  }
}

void AgentCore::send_prefix_changes(const PrefixDirectory::Changes& changes, bool is_urgent,
                                    const Connection* informed) {
  if (changes.empty()) return;
  bool has_batch_receivers = false;
  for (const auto& [index, connection] : server_.get_connections()) {
    if (!connection->is_open()) continue;
    std::ranges::copy(changes, std::back_inserter(connection->prefix_changes));
    connection->needs_update |= is_urgent && connection.get() != informed;
    has_batch_receivers |= connection->accepts_batches.value_or(false);
  }
  std::ranges::copy(changes, std::back_inserter(unrelayed_changes_));
  if (!has_batch_receivers) unrelayed_changes_.clear();
  if (is_urgent || unrelayed_changes_.size() > kMaxUnrelayedChangeCount) schedule_flush();
}

void AgentCore::handle_batch_fields(Connection& sender, const proto::GatewayMessage& message) {
  if (!message.has_accepts_batches()) return;
  sender.accepts_batches = message.accepts_batches();
  sender.input_time = get_time();
  PrefixDirectory::Changes& changes = sender.prefix_changes;
  while (!changes.empty() && changes.front()->sequence() != 0 &&
         changes.front()->sequence() <= message.prefix_sequence()) {
    changes.pop_front();
  }
  if (message.update_batches().empty()) return;
  for (const auto& [index, other] : server_.get_connections()) {
    if (other.get() == &sender || !other->accepts_batches.value_or(false)) continue;
    auto& batches = *get_output(*other).mutable_update_batches();
    for (const std::string& batch : message.update_batches()) {
      if (batches.size() < kMaxMessageBatchCount) *batches.Add() = batch;
    }
  }
}

AgentCore::Connection* AgentCore::select_relaying_gateway() const {
  Connection* latest = nullptr;
  for (const auto& [index, connection] : server_.get_connections()) {
    if (!connection->accepts_batches.has_value()) continue;
    // A request that has just arrived also shows that its gateway runs.
    if (connection->output &&
        std::ranges::any_of(connection->output->reports(), &proto::Report::has_arrived)) {
      connection->input_time = get_time();
    }
    if (latest == nullptr || connection->input_time > latest->input_time) latest = connection.get();
  }
  return latest != nullptr &&
                 get_time() - latest->input_time <= timeouts::kMaxRelayingGatewaySilence
             ? latest
             : nullptr;
}

void AgentCore::distribute_update(const proto::AgentMessage::Load& load, bool is_direct) {
  Connection* const relaying = is_direct ? nullptr : select_relaying_gateway();
  bool needs_batch = unrelayed_changes_.size() > kMaxUnrelayedChangeCount;
  for (const auto& [index, connection] : server_.get_connections()) {
    if (!std::exchange(connection->needs_update, false) || connection->output) continue;
    if (relaying != nullptr && connection.get() != relaying &&
        connection->accepts_batches.value_or(false)) {
      needs_batch = true;
    } else {
      connection->output.emplace();
    }
  }
  if (!needs_batch) return;
  if (relaying != nullptr) {
    if (!relaying->output) relaying->output.emplace();
    proto::InstanceUpdate& update = *relaying->output->mutable_update_to_relay();
    update.set_agent_id(agent_id_);
    *update.mutable_load() = load;
    move_prefix_changes(unrelayed_changes_, *update.mutable_cached_prefixes());
  }
  // A gateway that finds a gap in the sequence polls for the rest.
  unrelayed_changes_.clear();
}

}  // namespace kvhandoff::agent
