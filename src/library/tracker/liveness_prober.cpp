#include "library/tracker/liveness_prober.h"

#include "library/timeouts.h"

namespace kvhandoff::tracker {
namespace {

/// Enough for every rank of a host with 8 pods of 8. When more ranks than that are silent at once,
/// lost packets are not the cause, and more connections would only add load.
constexpr std::size_t kMaxHedgeCount = 192;

}  // namespace

LivenessProber::LivenessProber(Runtime& runtime, const TrackerOptions& options)
    : runtime_(runtime),
      receive_options_{.secret = options.secret, .silence_timeout = timeouts::kRankLossTimeout} {}

void LivenessProber::request_probe(const RankProcess& process, Task on_passed) {
  const auto entry = probes_.try_emplace({process.data_address, process.process_id}).first;
  auto& [receivers, request_count] = entry->second;
  if (!receivers.empty()) {
    // The interval doubles with each open probe.
    const bool is_due = ++request_count >= std::size_t{1} << (receivers.size() - 1);
    if (!is_due || hedge_count_ == kMaxHedgeCount) return;
    ++hedge_count_;
  }
  request_count = 0;
  const auto receiver = receivers.emplace(receivers.end(), runtime_, receive_options_);
  receiver->start_probe(
      /*read_id=*/1, process.data_address, transfer::kSmallProbeBytes,
      [this, entry, receiver,
       on_passed = std::move(on_passed)](const transfer::ReadOutcome& outcome) {
        entry->second.receivers.erase(receiver);
        if (entry->second.receivers.empty()) {
          probes_.erase(entry);
        } else {
          --hedge_count_;
        }
        if (!outcome.failure) on_passed();
      },
      process.process_id);
}

}  // namespace kvhandoff::tracker
