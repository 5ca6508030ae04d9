#include <fmt/format.h>

#include <map>

#include "simulation/cluster/check.h"
#include "simulation/cluster/payload_observer.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// A started prefill publishes its first bytes within this time.
constexpr Duration kPublishInterval = 100ms;

/// Follows each load from its start until its request has the state, falls back or is cancelled.
/// Progress is the payload that the network saw the worker read for that load from that rank, not
/// what the loader reports. A paused worker cannot act, so every time is on the worker's running
/// clock.
class StallCheck final : public Check {
 public:
  explicit StallCheck(const CheckContext& context) : context_(context) {}

  void observe_start(const Member& member) override {
    if (member.kind != RoleKind::kWorker && member.kind != RoleKind::kRank) return;
    member.process->observe_data_connections([this, loader = member.process](const Node& source) {
      return std::make_unique<PayloadObserver>(
          std::bind_front(&StallCheck::record_payload, this, loader, &source));
    });
  }

  void observe_event(const Member& member, const Event& event) override {
    // A worker whose thread has seconds of work queued cannot check its loads in time.
    if (!event.attempt || context_.fleet.get_topology().worker_cpu_slowdown > 1) return;
    const Key key = create_key(event.request_id, *event.attempt, member.process);
    if (event.longest_stall) {
      check_reported_stall(member, event, *event.longest_stall, load_start_times_[key]);
    }
    if (is_history_event(event)) return observe_history_event(key, member, event);
    // `admit` is written when the ranks have answered, and has the time at which they were asked.
    if (event.name == "admit") {
      const Duration wait = member.process->get_time() - event.time;
      check_reported_stall(member, event, wait, context_.world.get_time() - wait);
    } else if (event.name == "offer") {
      handoffs_[key].stripes[&member.process->get_node()].rank = member.process;
      handoffs_[key].offered_bytes += event.byte_count.value();
    } else if (event.name == "prefill_start") {
      handoffs_[key].stripes[&member.process->get_node()].is_computing = true;
    } else if (event.name == "prefill_end") {
      handoffs_[key].stripes[&member.process->get_node()].is_computed = true;
    } else if (event.name == "transfer_start") {
      Handoff& handoff = handoffs_[key];
      handoff.worker = member.process;
      handoff.start_time = handoff.get_time();
      handoff.loaded_bytes = event.byte_count.value();
      load_start_times_[key] = context_.world.get_time();
    } else if (event.name == "transfer_end" ||
               (event.name == "abandon" && event.reason == "cancelled") ||
               event.name == "fallback" || event.name == "decode_end") {
      // A worker's second attempts have higher numbers than the attempt that it admitted.
      for (auto entry = handoffs_.lower_bound(key);
           entry != handoffs_.end() && entry->first.request_id == event.request_id;) {
        if (entry->second.worker != member.process ||
            (event.name == "abandon" && entry->first != key)) {
          ++entry;
          continue;
        }
        check_handoff(entry->first, entry->second);
        entry = handoffs_.erase(entry);
      }
    }
  }

  void observe_stop(const Member& member) override {
    std::erase_if(handoffs_,
                  [&](const auto& entry) { return entry.second.worker == member.process; });
  }

  void check_timeouts() override {
    for (auto& [key, handoff] : handoffs_) check_handoff(key, handoff);
  }

 private:
  struct Key {
    std::string request_id;
    std::uint32_t attempt = 0;
    /// Each rank has a load of its own for a history. Empty for a handoff.
    std::string loader_name;

    auto operator<=>(const Key&) const = default;
  };
  /// One rank's share of a handoff.
  struct Stripe {
    const Process* rank = nullptr;
    bool is_computing = false;
    bool is_computed = false;
    /// The load's first byte is published.
    bool has_started = false;
    bool is_complete = false;
    /// Since when payload is due. Waiting in the queue of a working rank is no stall.
    std::optional<TimePoint> due_time;
  };
  struct Handoff {
    [[nodiscard]] TimePoint get_time() const { return worker->get_executor().get_running_time(); }

    /// Null until the load starts.
    Process* worker = nullptr;
    TimePoint start_time;
    /// A worker skips the offered blocks that it has cached.
    std::size_t offered_bytes = 0;
    std::size_t loaded_bytes = 0;
    std::map<const Node*, Stripe> stripes;
  };

  static Key create_key(const std::string& request_id, std::uint32_t attempt,
                        const Process* loader) {
    return {request_id, attempt,
            attempt > agent::kHistoryAttemptOffset ? loader->get_node().name : ""};
  }

  /// A history waits in no queue, so its payload is due from the start. It has one stripe.
  void observe_history_event(const Key& key, const Member& member, const Event& event) {
    if (event.name == "transfer_start") {
      Handoff& handoff = handoffs_[key];
      handoff.worker = member.process;
      handoff.start_time = handoff.get_time();
      handoff.stripes[nullptr] = {
          .rank = member.process, .has_started = true, .due_time = handoff.start_time};
      load_start_times_[key] = context_.world.get_time();
    } else if (event.name == "transfer_end" || event.name == "abandon") {
      if (auto entry = handoffs_.extract(key)) check_handoff(key, entry.mapped());
    }
  }

  void record_payload(const Process* loader, const Node* source, const std::string& request_id,
                      std::uint32_t attempt, bool is_complete) {
    const auto entry = handoffs_.find(create_key(request_id, attempt, loader));
    if (entry == handoffs_.end() || entry->second.worker == nullptr) return;
    check_handoff(entry->first, entry->second);
    Stripe& stripe = entry->second.stripes[entry->first.loader_name.empty() ? source : nullptr];
    stripe.due_time = entry->second.get_time();
    stripe.has_started = true;
    stripe.is_complete = is_complete;
  }

  /// Whether the rank cannot compute, or cannot tell the worker that it does.
  [[nodiscard]] bool is_blocked(const Process& rank, const Process& worker) const {
    const Node& node = rank.get_node();
    return !rank.is_alive() || rank.is_paused() || node.host_conditions.is_compute_hung ||
           !context_.world.get_network().can_deliver(node, worker.get_node(), Traffic::kData);
  }

  /// The rank of a partial handoff first computes blocks that the worker skips. Consecutive blocks
  /// belong to different ranks, so a stripe can be skipped only if the load has too few for all.
  [[nodiscard]] bool is_payload_due(const Handoff& handoff, const Stripe& stripe) const {
    if (stripe.has_started) return true;
    if (handoff.loaded_bytes >= handoff.offered_bytes) return stripe.is_computing;
    const Topology& topology = context_.fleet.get_topology();
    const std::size_t stripe_count = topology.is_striped ? topology.ranks_per_pod : 1;
    return stripe.is_computed &&
           handoff.loaded_bytes > (stripe_count - 1) * topology.model.block_bytes;
  }

  void check_handoff(const Key& key, Handoff& handoff) const {
    if (handoff.worker == nullptr) return;
    const TimePoint now = handoff.get_time();
    Duration stall = 0s;
    for (auto& [node, stripe] : handoff.stripes) {
      if (stripe.is_complete || stripe.rank == nullptr) continue;
      if (is_payload_due(handoff, stripe)) {
        stripe.due_time = stripe.due_time.value_or(now + kPublishInterval);
      } else if (is_blocked(*stripe.rank, *handoff.worker)) {
        stripe.due_time = stripe.due_time.value_or(now);
      } else {
        stripe.due_time.reset();
        continue;
      }
      stall = std::max(stall, now - std::max(*stripe.due_time, handoff.start_time));
    }
    if (stall <= kPromisedBound) return;
    context_.on_violation(fmt::format("stall: no payload for {} ms: request {}, attempt {}, on {}",
                                      stall / 1ms, key.request_id, key.attempt,
                                      handoff.worker->get_node().name));
  }

  /// Covers what the network cannot show: the wait for tickets, and the figures that `check` reads.
  /// The stall began after `start_time`. A paused worker cannot act, so its pauses do not count.
  void check_reported_stall(const Member& worker, const Event& event, Duration stall,
                            TimePoint start_time) const {
    if (stall - context_.faults.get_pause_time(worker, start_time) <= kPromisedBound) return;
    context_.on_violation(fmt::format("stall: {} reports {} ms without progress: request {}",
                                      worker.name, stall / 1ms, event.request_id));
  }

  const CheckContext context_;
  std::map<Key, Handoff> handoffs_;
  std::map<Key, TimePoint> load_start_times_;
};

}  // namespace

std::unique_ptr<Check> create_stall_check(const CheckContext& context) {
  return std::make_unique<StallCheck>(context);
}

}  // namespace kvhandoff::simulation
