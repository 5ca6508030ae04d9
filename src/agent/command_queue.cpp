#include "agent/command_queue.h"

#include <utility>

#include "agent/timeouts.h"
#include "library/net/units.h"

namespace kvhandoff::agent {
namespace {

using enum Command::Kind;

bool is_about_history_offer(const Command& command) {
  return command.kind == kOfferHistory || command.kind == kCancelOffer;
}

}  // namespace

void CommandQueue::replace_command(Command command, FallbackReason cancel_reason) {
  const RequestId request_id = command.request_id;
  Request& request = requests_[request_id];
  // The engine need not run a command that it has not taken yet.
  if (request.load_state == LoadState::kClosed || request.batch_index == batch_index_) {
    return restart_request(request_id, request, std::move(command));
  }
  abandon_load(request_id);
  if (!std::exchange(request.deferred_command, std::move(command))) {
    add_command({.request_id = request_id, .kind = kCancelLoad, .reason = cancel_reason});
  }
}

void CommandQueue::restart_request(RequestId request_id, Request& request,
                                   std::optional<Command> command) {
  std::erase_if(commands_, [&](const Command& queued) {
    return queued.request_id == request_id && queued.kind != kOfferHandoff &&
           !is_about_history_offer(queued);
  });
  request = {};
  if (!command) return;
  if (command->kind == kLoad) request.load_state = LoadState::kCurrent;
  request.batch_index = batch_index_;
  add_command(std::move(*command));
}

void CommandQueue::add_command(Command command) {
  commands_.push_back(std::move(command));
  may_have_commands_ = true;
  on_command_();
}

bool CommandQueue::try_withdraw_offer(OfferId offer_id) {
  return std::erase_if(commands_, [&](const Command& command) {
           return command.kind == kOfferHistory && command.offer_id == offer_id;
         }) > 0;
}

void CommandQueue::remove_request(RequestId request_id) {
  std::erase_if(commands_, [&](const Command& command) {
    return command.request_id == request_id && !is_about_history_offer(command);
  });
  requests_.erase(request_id);
}

std::vector<Command> CommandQueue::take_commands() {
  may_have_commands_ = false;
  ++batch_index_;
  return std::exchange(commands_, {});
}

void CommandQueue::abandon_load(RequestId request_id) {
  if (!has_current_load(request_id)) return;
  Request& request = requests_.at(request_id);
  request.load_state = LoadState::kAbandoned;
  request.progress.reset();
}

void CommandQueue::close_load(RequestId request_id) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end() || entry->second.load_state == LoadState::kClosed) return;
  restart_request(request_id, entry->second, std::move(entry->second.deferred_command));
}

void CommandQueue::record_progress(RequestId request_id, const LoadProgress& progress,
                                   TimePoint now) {
  if (!has_current_load(request_id)) return;
  std::optional<Progress>& latest = requests_.at(request_id).progress;
  if (latest && now < latest->direct_report_expiry) {
    latest->loop_time = now;
  } else {
    latest = {progress, now, now};
  }
}

void CommandQueue::record_progress_between_steps(RequestId request_id, const LoadProgress& progress,
                                                 TimePoint now) {
  if (!has_current_load(request_id)) return;
  std::optional<Progress>& latest = requests_.at(request_id).progress;
  latest = {progress, now, latest ? latest->loop_time : now, now + timeouts::kLoadReportTimeout};
}

bool CommandQueue::is_taken(RequestId request_id) const {
  const auto entry = requests_.find(request_id);
  return entry == requests_.end() ||
         (!entry->second.deferred_command && entry->second.batch_index != batch_index_);
}

bool CommandQueue::has_current_load(RequestId request_id) const {
  const auto entry = requests_.find(request_id);
  return entry != requests_.end() && entry->second.load_state == LoadState::kCurrent;
}

const CommandQueue::Progress* CommandQueue::find_progress(RequestId request_id) const {
  const auto entry = requests_.find(request_id);
  return entry != requests_.end() && entry->second.progress ? &*entry->second.progress : nullptr;
}

void write_progress(const CommandQueue::Progress& progress, TimePoint now,
                    proto::Report::Loading& report) {
  const LoadProgress& value = progress.value;
  report.set_received_share(static_cast<float>(value.received_bytes) /
                            static_cast<float>(std::max<std::size_t>(value.total_bytes, 1)));
  report.set_remaining_us(net::to_microseconds(value.remaining_time.value_or(Duration{})));
  report.set_silence_us(net::to_microseconds(value.silence));
  report.set_age_us(net::to_microseconds(now - progress.time));
}

}  // namespace kvhandoff::agent
