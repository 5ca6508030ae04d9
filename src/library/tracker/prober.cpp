#include "library/tracker/prober.h"

namespace kvhandoff::tracker {
namespace {

constexpr std::size_t kMaxHedgesPerProbe = 2;
/// Enough for every rank of a host with 8 pods of 8. When more probes than that are late at once,
/// lost packets are not the cause, and more connections would only add load.
constexpr std::size_t kMaxOpenHedgeCount = 128;

}  // namespace

Prober::Prober(Runtime& runtime, const TrackerOptions& options)
    : runtime_(runtime),
      receive_options_{.secret = options.secret,
                       .silence_timeout = options.probe_timeout,
                       .idle_timeout = 2 * options.idle_probe_interval},
      hedge_interval_(options.probe_timeout / (kMaxHedgesPerProbe + 1)),
      receiver_(runtime, receive_options_) {}

void Prober::start_probe(TimePoint now, const TrackerActions::Probe& probe, ResultHandler on_done) {
  const std::size_t byte_count =
      probe.is_large ? transfer::kLargeProbeBytes : transfer::kSmallProbeBytes;
  if (probe.can_cause_vote) {
    hedged_probes_[probe.probe_id] = {.address = probe.target.data_address,
                                      .byte_count = byte_count,
                                      .next_hedge_time = now + hedge_interval_};
  }
  receiver_.start_probe(
      probe.probe_id, probe.target.data_address, byte_count,
      [this, probe_id = probe.probe_id, on_done = std::move(on_done)](
          const transfer::ReadOutcome& outcome) { on_done(finish_probe(probe_id, outcome)); },
      probe.target.process_id);
}

void Prober::start_due_hedges(TimePoint now) {
  for (auto& [probe_id, probe] : hedged_probes_) {
    if (open_hedge_count_ == kMaxOpenHedgeCount) return;
    if (now < probe.next_hedge_time || probe.has_passed_hedge ||
        probe.hedges.size() == kMaxHedgesPerProbe) {
      continue;
    }
    probe.next_hedge_time += hedge_interval_;
    ++open_hedge_count_;
    probe.hedges.emplace_back(runtime_, receive_options_)
        .start_probe(probe_id, probe.address, probe.byte_count,
                     [&has_passed = probe.has_passed_hedge](const transfer::ReadOutcome& outcome) {
                       if (!outcome.failure) has_passed = true;
                     });
  }
}

ProbeResult Prober::finish_probe(ProbeId probe_id, const transfer::ReadOutcome& outcome) {
  ProbeResult result;
  if (const auto entry = hedged_probes_.extract(probe_id)) {
    open_hedge_count_ -= entry.mapped().hedges.size();
    // Lost packets explain silence, but not wrong bytes or a refusal.
    result.is_inconclusive =
        entry.mapped().has_passed_hedge && outcome.failure == FallbackReason::kSilent;
  }
  result.is_connection_broken = outcome.failure == FallbackReason::kConnectionFailed;
  result.is_silent = outcome.failure == FallbackReason::kSilent;
  if (outcome.failure) {
    result.failure = outcome.detail.empty() ? to_string(*outcome.failure) : outcome.detail;
  }
  return result;
}

}  // namespace kvhandoff::tracker
