#include "backends/fake/group_histories.h"

#include <numeric>

namespace kvhandoff::model {
namespace {

using Start = proto::RankCommand::Start;

LoadProgress decode_progress(const proto::RankReport::Loading& loading) {
  LoadProgress progress{loading.received_bytes(), loading.published_bytes(), loading.total_bytes(),
                        Duration(loading.silence_ns())};
  if (loading.has_remaining_ns()) progress.remaining_time = Duration(loading.remaining_ns());
  return progress;
}

}  // namespace

void GroupHistories::start_offer(const agent::Command& command, std::span<const Token> prompt,
                                 Digest deviation) {
  const std::vector<StatePart> parts =
      try_create_parts(model_, command.handoff, prompt, command.loader_rank_count);
  if (parts.empty() || !group_.is_complete()) return agent_.finish_offer(command.offer_id, false);
  Start start;
  start.set_kind(Start::HISTORY_OFFER);
  start.set_deviation(deviation);
  offers_[command.offer_id].pending_members =
      group_.start_transfer(command.offer_id, start, parts, prompt);
}

void GroupHistories::cancel_offer(agent::OfferId offer_id) {
  if (offers_.contains(offer_id)) group_.cancel_transfers(offer_id);
}

void GroupHistories::start_load(const agent::Command& command, std::span<const Token> prompt) {
  const std::vector<StatePart> parts =
      try_create_parts(model_, command.handoff, prompt, group_.get_member_count());
  if (parts.empty()) return agent_.decline_load(command.request_id);
  GroupLoad& load = loads_[command.request_id] = {command.handoff, {}};
  for (const StatePart& part : parts) {
    load.progress.push_back({.total_bytes = part.ticket.layout.total_bytes});
  }
  Start start;
  start.set_kind(Start::HISTORY_LOAD);
  load.pending_members = group_.start_transfer(command.request_id, start, parts, prompt);
}

void GroupHistories::cancel_load(agent::RequestId request_id, const agent::FallbackCause& cause) {
  const auto entry = loads_.find(request_id);
  if (entry == loads_.end() || entry->second.failure) return;
  entry->second.failure = cause;
  proto::RankCommand command;
  command.set_request_id(request_id);
  command.set_cancel_load(agent::encode_cause(cause));
  for (const std::size_t index : entry->second.pending_members) group_.send_command(index, command);
}

void GroupHistories::handle_report(std::size_t member_index, const proto::RankReport& report) {
  const agent::RequestId request_id = report.request_id();
  if (report.has_history_released()) {
    return finish_member_offer(request_id, member_index, report.history_released().is_delivered());
  }
  const auto entry = loads_.find(request_id);
  if (entry == loads_.end() || !entry->second.pending_members.contains(member_index)) return;
  if (report.has_loaded()) return finish_member_load(request_id, member_index, report.loaded());
  std::vector<LoadProgress>& progress = entry->second.progress;
  progress[member_index] = decode_progress(report.loading());
  agent_.report_load(request_id, std::accumulate(progress.begin(), progress.end(), LoadProgress()));
}

void GroupHistories::handle_member_loss(std::size_t member_index) {
  for (auto next = offers_.begin(); next != offers_.end();) {
    finish_member_offer((next++)->first, member_index, /*is_delivered=*/false);
  }
}

void GroupHistories::finish_member_offer(agent::OfferId offer_id, std::size_t member_index,
                                         bool is_delivered) {
  const auto entry = offers_.find(offer_id);
  if (entry == offers_.end() || entry->second.pending_members.erase(member_index) == 0) return;
  GroupOffer& offer = entry->second;
  if (!is_delivered && std::exchange(offer.is_delivered, false)) group_.cancel_transfers(offer_id);
  if (!offer.pending_members.empty()) return;
  agent_.finish_offer(offer_id, offers_.extract(entry).mapped().is_delivered);
}

void GroupHistories::finish_member_load(agent::RequestId request_id, std::size_t member_index,
                                        const proto::RankReport::Loaded& loaded) {
  GroupLoad& load = loads_.at(request_id);
  load.pending_members.erase(member_index);
  load.deviation += loaded.deviation();
  const std::size_t total_bytes = load.progress[member_index].total_bytes;
  load.progress[member_index] = {total_bytes, total_bytes, total_bytes};
  if (loaded.has_failure()) cancel_load(request_id, agent::decode_cause(loaded.failure()));
  if (!load.pending_members.empty()) return;

  const GroupLoad result = std::move(loads_.extract(request_id).mapped());
  if (!result.failure) {
    if (agent_.finish_load(request_id, std::nullopt)) {
      on_loaded_(request_id, result.history, result.deviation);
    }
  } else if (const auto* reason = std::get_if<FallbackReason>(&*result.failure)) {
    agent_.finish_load(request_id, *reason);
  } else {
    agent_.decline_load(request_id);
  }
}

}  // namespace kvhandoff::model
