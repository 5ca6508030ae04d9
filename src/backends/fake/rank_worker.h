#pragma once

#include <deque>
#include <map>

#include "backends/fake/history_receiver.h"
#include "backends/fake/history_sender.h"
#include "backends/fake/roles.h"
#include "backends/fake/state_kernels.h"
#include "kvhandoff/rank_group.pb.h"
#include "kvhandoff/source.h"
#include "library/net/lifetime.h"

namespace kvhandoff::model {

/// One rank's device, memory and `Source`. It runs the commands of its instance's scheduler, and
/// offers each state while it is still being computed. It also offers and loads histories.
class RankWorker {
 public:
  using ReportHandler = HistoryReceiver::ReportHandler;

  /// `options` outlives the worker. `on_report` never runs inline.
  RankWorker(Runtime& runtime, std::unique_ptr<ComputeDevice> device, BlockPool& pool,
             const PrefillRankOptions& options, std::string service_address,
             ReportHandler on_report);

  /// Throws std::invalid_argument if `command` is malformed.
  void run_command(const proto::RankCommand& command);
  /// As `run_command` with `start`, whose own `prompt` it ignores.
  void start_transfer(agent::RequestId request_id, const proto::RankCommand::Start& start,
                      std::span<const Token> prompt);
  /// Returns false if the request lacks blocks. Its steps, and all later ones, then wait.
  [[nodiscard]] bool try_allocate(agent::RequestId request_id);
  void cancel_jobs();

  [[nodiscard]] Source& get_source() { return source_; }
  [[nodiscard]] const Source& get_source() const { return source_; }
  [[nodiscard]] std::vector<serving::Gauge> get_gauges() const;

 private:
  /// The kernels share it, so a cancelled job keeps its blocks until its steps have run.
  struct Output {
    StateWriter writer;
    Offer offer;
  };

  /// It lasts until its offer is released.
  struct Job {
    Ticket ticket;
    /// Null once the job is cancelled or its last step has started.
    std::shared_ptr<Output> output;
    bool has_blocks = false;
  };

  void add_job(agent::RequestId request_id, StateWriter writer, const Ticket& ticket);
  void cancel_job(agent::RequestId request_id);
  void submit_steps();
  void submit_step(agent::RequestId request_id, const proto::RankCommand::Step& step);
  void report_step_start() const;
  void emit_event(std::string_view name, const Ticket& ticket) const;

  Runtime& runtime_;
  BlockPool& pool_;
  const PrefillRankOptions& options_;
  ReportHandler on_report_;
  Source source_;
  HistorySender history_sender_;
  /// Empty unless the engine transfers histories.
  std::optional<HistoryReceiver> history_receiver_;
  std::unique_ptr<ComputeDevice> device_;
  std::map<agent::RequestId, Job> jobs_;
  /// The tokens of the next job that have arrived before its start.
  std::vector<Token> prompt_parts_;
  std::deque<proto::RankCommand> waiting_steps_;
  /// One entry for each step on the device. It is null unless the step writes the first of its
  /// job's bytes.
  std::deque<std::shared_ptr<Output>> queued_steps_;
  std::unique_ptr<Timer> allocation_timer_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::model
