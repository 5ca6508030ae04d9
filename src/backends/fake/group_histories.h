#pragma once

#include <map>
#include <set>

#include "agent/protocol.h"
#include "backends/fake/rank_group.h"
#include "kvhandoff/agent/prefill_agent.h"

namespace kvhandoff::model {

/// Divides a prefill instance's offers and loads of histories among its ranks, and combines their
/// reports for the agent.
class GroupHistories {
 public:
  /// Every rank has its part of `history`, and the agent has accepted it.
  using LoadHandler = std::function<void(agent::RequestId request_id, const agent::Handoff& history,
                                         Digest deviation)>;

  GroupHistories(const ModelOptions& model, RankGroup& group, agent::PrefillAgent& agent,
                 LoadHandler on_loaded)
      : model_(model), group_(group), agent_(agent), on_loaded_(std::move(on_loaded)) {}

  /// `deviation` is that of the request's prefix hit.
  void start_offer(const agent::Command& command, std::span<const Token> prompt, Digest deviation);
  void cancel_offer(agent::OfferId offer_id);
  [[nodiscard]] bool has_offers() const { return !offers_.empty(); }

  void start_load(const agent::Command& command, std::span<const Token> prompt);
  void cancel_load(agent::RequestId request_id, const agent::FallbackCause& cause);
  /// Ignores the further reports on the load of a cancelled request.
  void remove_load(agent::RequestId request_id) { loads_.erase(request_id); }

  /// Takes the reports `history_released`, `loading` and `loaded`.
  void handle_report(std::size_t member_index, const proto::RankReport& report);
  /// Ends that member's offers. The instance cancels the requests that load.
  void handle_member_loss(std::size_t member_index);

 private:
  struct GroupOffer {
    /// The members that have not released their parts.
    std::set<std::size_t> pending_members;
    bool is_delivered = true;
  };

  struct GroupLoad {
    agent::Handoff history;
    /// By member.
    std::vector<LoadProgress> progress;
    /// The members that have not freed their blocks.
    std::set<std::size_t> pending_members{};
    std::optional<agent::FallbackCause> failure{};
    Digest deviation = 0;
  };

  void finish_member_offer(agent::OfferId offer_id, std::size_t member_index, bool is_delivered);
  void finish_member_load(agent::RequestId request_id, std::size_t member_index,
                          const proto::RankReport::Loaded& loaded);

  const ModelOptions& model_;
  RankGroup& group_;
  agent::PrefillAgent& agent_;
  LoadHandler on_loaded_;
  std::map<agent::OfferId, GroupOffer> offers_;
  std::map<agent::RequestId, GroupLoad> loads_;
};

}  // namespace kvhandoff::model
