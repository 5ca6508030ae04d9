#pragma once

#include <deque>
#include <optional>
#include <set>

#include "backends/fake/rank_worker.h"
#include "library/net/server.h"

namespace kvhandoff::model {

/// The ranks of one prefill instance, as its scheduler drives them. Member 0 is in this process. In
/// a tensor-parallel instance, each other member connects to `PrefillRankOptions::group_address`.
class RankGroup {
 public:
  /// No call is inline.
  class Observer {
   public:
    virtual ~Observer() = default;
    /// `is_complete` has become true.
    virtual void handle_group_complete() = 0;
    /// The member has cancelled its unfinished requests, and may never report the others.
    virtual void handle_member_loss(std::size_t member_index) = 0;
    /// Any report on an offer or a load.
    virtual void handle_transfer_report(std::size_t member_index,
                                        const proto::RankReport& report) = 0;
  };

  /// `options` outlives the group.
  RankGroup(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
            const PrefillRankOptions& options, const Address& agent_address, Observer& observer);
  ~RankGroup();

  [[nodiscard]] std::size_t get_member_count() const { return members_.size(); }
  /// Whether every member is connected.
  [[nodiscard]] bool is_complete() const;
  /// Requires `is_complete`. They never change.
  [[nodiscard]] std::vector<SourceEndpoint> get_endpoints() const;
  [[nodiscard]] RankWorker& get_local_worker() { return worker_; }
  [[nodiscard]] const RankWorker& get_local_worker() const { return worker_; }

  /// Drops the command if that member is not connected.
  void send_command(std::size_t member_index, const proto::RankCommand& command);
  void broadcast_command(const proto::RankCommand& command);
  /// Gives the members `parts` in turn, each in one copy of `start`. Returns those that got any.
  /// `parts` is not empty.
  std::set<std::size_t> start_transfer(agent::RequestId request_id,
                                       const proto::RankCommand::Start& start,
                                       std::span<const StatePart> parts,
                                       std::span<const Token> prompt);
  void cancel_transfers(agent::RequestId request_id);
  [[nodiscard]] bool has_queued_steps() const { return !steps_.empty(); }
  /// Sends a step to all members. As with a collective operation, it ends when the slowest has.
  void submit_step(proto::RankCommand command, Task on_done);

 private:
  class Connection;

  struct Member {
    std::optional<SourceEndpoint> endpoint;
    Connection* connection = nullptr;
    std::uint64_t finished_step_index = 0;
  };

  void add_member(Connection& connection, const proto::RankReport::Hello& hello);
  void remove_member(std::size_t member_index);
  void handle_report(std::size_t member_index, const proto::RankReport& report);
  void finish_steps();

  Runtime& runtime_;
  const PrefillRankOptions& options_;
  Observer& observer_;
  RankWorker worker_;
  std::vector<Member> members_;
  std::uint64_t last_step_index_ = 0;
  /// The `on_done` of each unfinished step.
  std::deque<Task> steps_;
  std::unique_ptr<net::Server<Connection>> server_;
};

/// A rank of a tensor-parallel instance other than rank 0.
[[nodiscard]] std::unique_ptr<serving::Role> create_group_member(
    Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
    PrefillRankOptions options);

}  // namespace kvhandoff::model
