#pragma once

#include <map>

#include "agent/protocol.h"
#include "backends/fake/copy_engine.h"
#include "backends/fake/roles.h"
#include "backends/fake/state_parts.h"
#include "kvhandoff/rank_group.pb.h"
#include "library/net/lifetime.h"
#include "library/net/periodic_timer.h"

namespace kvhandoff::model {

/// Loads one rank's part of each history into the pool, and reads it into the prefix cache.
class HistoryReceiver {
 public:
  /// It never runs inline. Each load ends with one `loaded` report, when its blocks are free.
  using ReportHandler = std::function<void(const proto::RankReport&)>;

  HistoryReceiver(Runtime& runtime, BlockPool& pool, const EngineOptions& options,
                  ReportHandler on_report);

  /// Fails with `SkipReason::kNotTransferable` if the pool lacks blocks.
  void start_load(agent::RequestId request_id, const StatePart& part, KvGenerator generator);
  /// Ignores an unknown `request_id`, and a load whose blocks have all been verified.
  void cancel_load(agent::RequestId request_id, FallbackReason reason);
  void cancel_loads();

 private:
  void report_progress();
  void read_blocks(agent::RequestId request_id, Stripe stripe, KvGenerator generator,
                   BlockList blocks);
  void report_failure(agent::RequestId request_id, const agent::FallbackCause& failure);

  Runtime& runtime_;
  BlockPool& pool_;
  ReportHandler on_report_;
  FleetWatcher fleet_watcher_;
  Loader loader_;
  std::map<agent::RequestId, LoadId> loads_;
  net::PeriodicTimer progress_timer_;
  CopyEngine copy_engine_;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::model
