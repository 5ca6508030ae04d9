#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

struct Transition {
  std::string_view event;
  /// The event that must have come before, on the same process and for the same attempt.
  std::string_view predecessor;
  bool ends_predecessor = false;
};

constexpr std::array kOpeningEvents{"request",        "admit",        "offer",
                                    "transfer_start", "history_load", "history_offer"};
constexpr std::array kTransitions{
    Transition{"finish", "request", true},
    Transition{"decode_end", "admit", true},
    Transition{"release", "offer", true},
    Transition{"transfer_end", "transfer_start", true},
    Transition{"abandon", "transfer_start", true},
    Transition{"history_load_end", "history_load", true},
    Transition{"history_offer_end", "history_offer", true},
    Transition{"dispatch", "request"},
    Transition{"fallback", "admit"},
    Transition{"first_token", "admit"},
};

class LifecycleCheck final : public Check {
 public:
  explicit LifecycleCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (event.request_id.empty()) return;
    // A gateway's events follow a request across its attempts.
    const std::uint32_t attempt = member.kind == RoleKind::kGateway ? 0 : event.attempt.value_or(0);
    History& history = histories_[{member.process, event.request_id, attempt}];
    const auto report = [&](std::string_view problem) {
      context_.on_violation(fmt::format("lifecycle: {} {}: request {}, attempt {}, on {}",
                                        event.name, problem, event.request_id, attempt,
                                        member.name));
    };
    if (std::ranges::count(kOpeningEvents, event.name) > 0) {
      // A history has an offer for each rank that loads it.
      const std::size_t max_count = event.name == "offer" && is_history_event(event)
                                        ? context_.fleet.get_topology().ranks_per_pod
                                        : 1;
      if (history.seen_events.count(event.name) >= max_count) report("came twice");
      if (member.has_other_model) report("came from a node with another model");
      history.open_events.insert(event.name);
    }
    for (const Transition& transition : kTransitions) {
      if (transition.event != event.name) continue;
      // A second attempt has a number of its own, and continues the admission of the first.
      const bool continues_admission = !transition.ends_predecessor &&
                                       history.seen_events.contains("second_attempt") &&
                                       has_open_admission(member, event.request_id);
      if (!history.open_events.contains(transition.predecessor) && !continues_admission) {
        report("has no open predecessor");
      }
      if (transition.ends_predecessor) history.open_events.extract(transition.predecessor);
    }
    if (event.name == "second_attempt" && !has_open_admission(member, event.request_id)) {
      report("has no open predecessor");
    }
    if (event.name == "first_token") {
      const bool used_transfer = event.reason == "transfer";
      if (used_transfer && !history.seen_events.contains("transfer_end")) report("lacks its load");
      if (history.seen_events.contains("fallback") == used_transfer) report("names the wrong path");
    }
    history.seen_events.insert(event.name);
  }

  [[nodiscard]] std::string find_unfinished_work() const override {
    for (const auto& [key, history] : histories_) {
      const auto& [process, request_id, attempt] = key;
      if (!process->is_alive() || history.open_events.empty()) continue;
      return fmt::format("{} never ended: request {}, attempt {}, on {}",
                         *history.open_events.begin(), request_id, attempt,
                         process->get_node().name);
    }
    return "";
  }

 private:
  struct History {
    std::multiset<std::string_view> seen_events;
    std::multiset<std::string_view> open_events;
  };

  [[nodiscard]] bool has_open_admission(const Member& worker, const std::string& request_id) const {
    return std::any_of(
        histories_.lower_bound({worker.process, request_id, 0}),
        histories_.upper_bound({worker.process, request_id, UINT32_MAX}),
        [](const auto& entry) { return entry.second.open_events.contains("admit"); });
  }

  const CheckContext context_;
  std::map<std::tuple<const Process*, std::string, std::uint32_t>, History> histories_;
};

}  // namespace

std::unique_ptr<Check> create_lifecycle_check(const CheckContext& context) {
  return std::make_unique<LifecycleCheck>(context);
}

}  // namespace kvhandoff::simulation
