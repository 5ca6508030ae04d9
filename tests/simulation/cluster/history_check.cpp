#include <fmt/format.h>

#include <map>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

class HistoryCheck final : public Check {
 public:
  explicit HistoryCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (context_.fault_extent == FaultExtent::kNone) check_fault_free_event(member, event);
    if (!event.attempt) return;
    if (is_history_event(event)) return observe_history_event(member, event);
    const auto load =
        loads_.find({event.request_id, *event.attempt + agent::kHistoryAttemptOffset});
    if (load == loads_.end()) return;
    if (event.name == "compute_start" && load->second.has_open_transfer()) {
      report_violation("a prompt is computed during its load", member, event);
    }
    if (event.name == "compute_end") check_computed_tokens(load->second, member, event);
  }

 private:
  struct Load {
    [[nodiscard]] bool has_open_transfer() const {
      return std::ranges::any_of(open_loaders, &Process::is_alive);
    }

    std::vector<const Process*> open_loaders;
    std::size_t verified_bytes = 0;
    bool is_abandoned = false;
    /// 0 unless the agent has accepted the load.
    std::size_t loaded_tokens = 0;
  };

  void observe_history_event(const Member& member, const Event& event) {
    Load& load = loads_[{event.request_id, event.attempt.value()}];
    if (event.name == "transfer_start") load.open_loaders.push_back(member.process);
    if (event.name == "transfer_end" || event.name == "abandon") {
      std::erase(load.open_loaders, member.process);
      load.is_abandoned |= event.name == "abandon";
      if (!load.is_abandoned) load.verified_bytes += event.byte_count.value();
    }
    if (event.name != "history_load_end" || event.reason != "loaded") return;
    load.loaded_tokens = event.token_count.value();
    const model::ModelOptions& model = context_.fleet.get_topology().model;
    // The fake engine rounds both ends down to whole blocks.
    const bool is_complete =
        load.verified_bytes + model.block_bytes > load.loaded_tokens * model.kv_bytes_per_token;
    if (load.is_abandoned || !load.open_loaders.empty() || !is_complete) {
      report_violation("a history is used without all its verified blocks", member, event);
    }
  }

  void check_computed_tokens(const Load& load, const Member& member, const Event& event) const {
    const Client* client = context_.find_client(event.request_id);
    if (client == nullptr || load.loaded_tokens == 0) return;
    const model::ModelOptions& model = context_.fleet.get_topology().model;
    // A resumed stream's prompt includes its earlier output.
    const std::size_t max_tokens = client->get_prompt_token_count() +
                                   client->get_request().max_tokens +
                                   model.block_bytes / model.kv_bytes_per_token;
    if (load.loaded_tokens + event.token_count.value_or(0) > max_tokens) {
      report_violation("a loaded history is computed again", member, event);
    }
  }

  /// Without a fault, each of these shows that an instance has waited for another one's memory, or
  /// has taken a wait for a plan or a history for a stall.
  void check_fault_free_event(const Member& member, const Event& event) const {
    if (event.name == "engine_stall" || event.reason == "stalled" || event.reason == "timeout") {
      report_violation(fmt::format("{} {} without a fault", event.name, event.reason), member,
                       event);
    }
  }

  void report_violation(std::string_view problem, const Member& member, const Event& event) const {
    context_.on_violation(fmt::format("history: {}: request {}, attempt {}, on {}", problem,
                                      event.request_id, event.attempt.value_or(0), member.name));
  }

  const CheckContext context_;
  std::map<std::pair<std::string, std::uint32_t>, Load> loads_;
};

}  // namespace

std::unique_ptr<Check> create_history_check(const CheckContext& context) {
  return std::make_unique<HistoryCheck>(context);
}

}  // namespace kvhandoff::simulation
