#pragma once

#include <atomic>
#include <unordered_map>

#include "kvhandoff/agent.pb.h"
#include "kvhandoff/agent/agent.h"

namespace kvhandoff::agent {

/// The commands that an engine has yet to take, and the loads that it has yet to finish. It keeps a
/// request's next command back until no I/O targets its blocks. It does no I/O and reads no clock.
class CommandQueue {
 public:
  /// The engine's latest statement on a load.
  struct Progress {
    LoadProgress value;
    TimePoint time;
    /// When the engine's loop last reported the load.
    TimePoint loop_time;
    /// Until then, `value` comes from `record_progress_between_steps` alone.
    TimePoint direct_report_expiry{};

    [[nodiscard]] bool is_complete() const { return value.received_bytes >= value.total_bytes; }
  };

  /// `on_command` runs whenever the engine has a new command to take.
  explicit CommandQueue(Task on_command) : on_command_(std::move(on_command)) {}

  /// Takes a `kLoad`, `kPrefill` or `kAbort`, which replaces the request's previous one. If the
  /// engine has taken a load, that is cancelled with `cancel_reason` first.
  void replace_command(Command command, FallbackReason cancel_reason);
  /// Takes a command that replaces none, such as one about offers.
  void add_command(Command command);
  /// Returns false unless it has removed the `kOfferHistory` of `offer_id`.
  [[nodiscard]] bool try_withdraw_offer(OfferId offer_id);
  /// Withdraws the request's commands, except those about histories that it offers.
  void remove_request(RequestId request_id);
  [[nodiscard]] std::vector<Command> take_commands();

  /// The open load's state will not be used, even if it is complete.
  void abandon_load(RequestId request_id);
  /// The engine has ended the open load, if there is one. This releases the deferred command.
  void close_load(RequestId request_id);
  void record_progress(RequestId request_id, const LoadProgress& progress, TimePoint now);
  void record_progress_between_steps(RequestId request_id, const LoadProgress& progress,
                                     TimePoint now);

  /// Any thread may call it.
  [[nodiscard]] bool may_have_commands() const { return may_have_commands_; }
  /// Whether the engine has taken the request's latest `replace_command`.
  [[nodiscard]] bool is_taken(RequestId request_id) const;
  /// Whether the request has an open load whose state it is to use.
  [[nodiscard]] bool has_current_load(RequestId request_id) const;
  /// Null unless the engine has reported that load.
  [[nodiscard]] const Progress* find_progress(RequestId request_id) const;

 private:
  enum class LoadState { kClosed, kCurrent, kAbandoned };

  struct Request {
    LoadState load_state = LoadState::kClosed;
    /// The value of `batch_index_` when its latest command was queued.
    std::optional<std::uint64_t> batch_index{};
    std::optional<Command> deferred_command{};
    std::optional<Progress> progress{};
  };

  /// Withdraws the request's commands that are about no offer, and queues `command` if there is
  /// one.
  void restart_request(RequestId request_id, Request& request, std::optional<Command> command);

  const Task on_command_;
  std::unordered_map<RequestId, Request> requests_;
  std::vector<Command> commands_;
  std::atomic<bool> may_have_commands_ = false;
  /// Counts the calls of `take_commands`.
  std::uint64_t batch_index_ = 0;
};

/// Leaves `report.attempt` to the caller.
void write_progress(const CommandQueue::Progress& progress, TimePoint now,
                    proto::Report::Loading& report);

}  // namespace kvhandoff::agent
