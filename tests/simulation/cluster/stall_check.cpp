#include <fmt/format.h>

#include <map>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// A started prefill publishes its first bytes within this time.
constexpr Duration kPublishInterval = 100ms;

/// Follows each handoff from its admission. Progress is what the network saw the worker read, not
/// what the loader reports.
class StallCheck final : public Check {
 public:
  explicit StallCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (!event.attempt) return;
    const Key key(event.request_id, *event.attempt);
    if (event.name == "dispatch" && !event.domain.pod.empty()) {
      Members ranks = context_.fleet.find_members(event.domain.pod);
      handoffs_[key].ranks = event.rank ? Members{ranks.at(*event.rank)} : ranks;
    }
    if (event.longest_stall) check_reported_stall(member, event, *event.longest_stall);

    const auto handoff = handoffs_.find(key);
    if (handoff == handoffs_.end()) return;
    const TimePoint now = context_.world.get_time();
    if (event.name == "admit") {
      handoff->second.worker = &member;
      handoff->second.admit_time = event.time - member.process->get_clock_offset();
    } else if (event.name == "prefill_start") {
      handoff->second.due_times.emplace(&member, now + kPublishInterval);
    } else if (event.name == "transfer_end" || event.name == "fallback" ||
               event.name == "decode_end" || event.name == "refuse") {
      handoffs_.erase(handoff);
    }
  }

  void observe_stop(const Member& member) override {
    std::erase_if(handoffs_, [&](const auto& entry) { return entry.second.worker == &member; });
  }

  void check_timeouts() override {
    for (auto& [key, handoff] : handoffs_) {
      if (handoff.worker == nullptr) continue;
      const Duration stall = measure_stall(handoff);
      if (stall <= kPromisedBound) continue;
      context_.on_violation(
          fmt::format("stall: no payload for {} ms: request {}, attempt {}, on {}", stall / 1ms,
                      key.first, key.second, handoff.worker->name));
    }
  }

 private:
  using Key = std::pair<std::string, std::uint32_t>;
  struct Handoff {
    Members ranks;
    const Member* worker = nullptr;
    TimePoint admit_time;
    /// When the first payload of each rank that has started to compute is due.
    std::map<const Member*, TimePoint> due_times;
    /// Since when each other rank is down. Waiting in the queue of a working rank is no stall.
    std::map<const Member*, TimePoint> down_times;
  };

  Duration measure_stall(Handoff& handoff) const {
    const TimePoint now = context_.world.get_time();
    TimePoint since =
        std::max(handoff.admit_time, context_.faults.get_resume_time(*handoff.worker));
    const auto& payload_times = handoff.worker->process->get_node().last_payload_times;
    for (const Member* rank : handoff.ranks) {
      const Node& node = rank->process->get_node();
      const bool is_down =
          !rank->is_alive() || rank->process->is_paused() || node.data_conditions.is_frozen;
      const auto due_time = handoff.due_times.find(rank);
      if (due_time != handoff.due_times.end()) {
        since = std::max(since, due_time->second);
      } else {
        if (!is_down) handoff.down_times.erase(rank);
        since =
            std::max(since, is_down ? handoff.down_times.emplace(rank, now).first->second : now);
      }
      if (const auto time = payload_times.find(&node); time != payload_times.end()) {
        since = std::max(since, time->second);
      }
    }
    return now - since;
  }

  void check_reported_stall(const Member& worker, const Event& event, Duration stall) const {
    if (stall <= kPromisedBound) return;
    // A paused worker cannot act, and its timers fire when it resumes.
    if (context_.faults.get_resume_time(worker) != TimePoint()) return;
    context_.on_violation(fmt::format("stall: {} reports {} ms without progress: request {}",
                                      worker.name, stall / 1ms, event.request_id));
  }

  const CheckContext context_;
  std::map<Key, Handoff> handoffs_;
};

}  // namespace

std::unique_ptr<Check> create_stall_check(const CheckContext& context) {
  return std::make_unique<StallCheck>(context);
}

}  // namespace kvhandoff::simulation
