// A source buffer is never reused while a consumer might still read it, and no byte of an abandoned
// attempt is used.
#include <algorithm>
#include <array>
#include <utility>

#include "tools/check/rules.h"

namespace kvhandoff::check {
namespace {

constexpr std::array<std::string_view, 6> kProofs = {"unread",  "acknowledged", "copied",
                                                     "revoked", "detached",     "consumer_closed"};
/// How long a source may take to notice that a consumer closed its connection.
constexpr double kCloseDelayMs = 500;

/// Whether the consumer held its connection open at the release, because it could not run.
bool was_consumer_paused(const Evidence& evidence, const EventRecord& release,
                         const EventRecord& start) {
  const Interval before_release = get_possible_interval(release).widen(kCloseDelayMs, 0);
  const EventRecord* load_end = evidence.index.get_attempt(release).find_load_end();
  if (load_end != nullptr && get_possible_interval(*load_end).begin_ms < before_release.end_ms) {
    return false;
  }
  // A kill closes the connection, and a fault on the source delays its notice of an earlier close.
  const bool has_other_cause =
      evidence.faults.has_node_fault(release.node, before_release) ||
      evidence.faults.has_fault(before_release, [&](const TimedFault& fault) {
        return fault.action != "pause" && evidence.faults.affects_node(fault, start.node);
      });
  return !has_other_cause && evidence.faults.has_fault(before_release, [&](const auto& fault) {
    const std::optional<Interval> active = fault.certain;
    return fault.action == "pause" && evidence.faults.is_inside(start.node, fault.target) &&
           active && active->contains(before_release);
  });
}

/// A consumer with a prefix hit loads only some of the parts that the rank of `release` offers.
bool were_all_offers_loaded(const EventList& events, const EventRecord& release) {
  const auto load_count = std::ranges::count_if(
      events.select_events("transfer_end"),
      [&](const EventRecord* end) { return !end->rank || end->rank == release.rank; });
  return load_count > 0 && load_count >= std::ssize(events.select_events("offer", release.node));
}

bool is_skipped_stripe(const Evidence& evidence, const EventList& events) {
  const auto unread_count =
      std::ranges::count(events.select_events("release"), "unread", &EventRecord::reason);
  return std::cmp_less_equal(unread_count, count_skipped_stripes(evidence, events));
}

/// Returns what contradicts the proof that `release` names, or nothing.
std::optional<std::string> refute_proof(const Evidence& evidence, const EventRecord& release) {
  const EventList& events = evidence.index.get_attempt(release);
  const std::string_view proof = release.reason;
  if (std::ranges::find(kProofs, proof) == kProofs.end()) return "that is no proof";
  if ((proof == "unread" || proof == "acknowledged") && release.bytes.value_or(0) > 0) {
    return fmt::format("{} bytes were sent and not acknowledged", *release.bytes);
  }
  if (proof == "unread" && were_all_offers_loaded(events, release) &&
      !is_skipped_stripe(evidence, events)) {
    return "the consumer loaded every block";
  }
  const EventRecord* start = events.find_event("transfer_start");
  if (proof == "consumer_closed" && start != nullptr && release.bytes.value_or(0) > 0 &&
      was_consumer_paused(evidence, release, *start)) {
    return fmt::format("{} was paused with its load open", start->node);
  }
  return std::nullopt;
}

void check_release(const Evidence& evidence, const EventRecord& release, Findings& findings) {
  if (const std::optional<std::string> objection = refute_proof(evidence, release)) {
    findings.add_violation("release_without_proof", release,
                           fmt::format("released as `{}`, but {}", release.reason, *objection));
  }
  const EventList& events = evidence.index.get_attempt(release);
  const std::vector<const EventRecord*> releases = events.select_events("release", release.node);
  const std::size_t offer_count = events.select_events("offer", release.node).size();
  if (&release == releases.back() && releases.size() > std::max<std::size_t>(offer_count, 1)) {
    findings.add_violation("released_twice", release, "one offer has several release events");
  }
}

/// Without injected corruption, a mismatch means that the source overwrote a block while it was
/// read, or that bytes went to the wrong load.
void check_mismatch(const Evidence& evidence, const EventRecord& abandon, Findings& findings) {
  const EventRecord* start = evidence.index.get_attempt(abandon).find_event("transfer_start");
  if (start == nullptr) return;
  const Interval load{get_possible_interval(*start).begin_ms,
                      get_possible_interval(abandon).end_ms};
  const auto corrupts_load = [&](const TimedFault& fault) {
    return fault.action == "corrupt_data" && (evidence.faults.affects_node(fault, start->pod) ||
                                              evidence.faults.affects_node(fault, start->node));
  };
  findings.add_violation_unless(
      evidence.faults.has_fault(load, corrupts_load) ? "requests whose data a fault corrupted" : "",
      "unexplained_checksum_mismatch", abandon,
      fmt::format("a block from {} failed its checksum without a corrupt_data fault", start->pod));
}

/// `use` is a `first_token` from a transfer, and `node` its node; or it is a `history_load_end`
/// that has loaded, and `node` is empty, because each rank of the instance loads a part.
void check_used_state(const Evidence& evidence, const EventRecord& use, std::string_view node,
                      Findings& findings) {
  const std::string_view user = node.empty() ? "prefill" : "decode";
  const EventList& events = evidence.index.get_attempt(use);
  if (const EventRecord* abandon = events.find_event("abandon", node)) {
    return findings.add_violation(
        "abandoned_state_used", use,
        fmt::format("{} used a transfer that was abandoned (reason {})", user, abandon->reason));
  }
  const auto ends = events.select_events("transfer_end", node);
  const auto is_late = [&](const EventRecord* end) {
    return end->node == use.node
               ? end->time_ms > use.time_ms
               : get_possible_interval(*end).begin_ms > get_possible_interval(use).end_ms;
  };
  const bool lacks_end =
      ends.empty() || ends.size() < events.select_events("transfer_start", node).size();
  // Another rank can be killed before it has written its events.
  const bool may_have_lost_end =
      node.empty() && lacks_end &&
      evidence.faults.was_terminated(use.node,
                                     get_possible_interval(use).widen(0, kPromiseBoundMs));
  if ((lacks_end && !may_have_lost_end) || std::ranges::any_of(ends, is_late)) {
    findings.add_violation("unverified_state_used", use,
                           fmt::format("{} used a transfer before its transfer_end event", user));
  } else if (may_have_lost_end) {
    findings.add_exemption(kLostEvent, use.request_id);
  }
}

}  // namespace

Coverage check_buffer_safety(const Evidence& evidence, Findings& findings) {
  const RequestIndex& index = evidence.index;
  std::size_t unacknowledged_count = 0;
  for (const EventRecord* release : index.select_unambiguous_events("release")) {
    check_release(evidence, *release, findings);
    if (release->bytes.value_or(0) > 0) ++unacknowledged_count;
  }
  for (const EventRecord* abandon : index.select_unambiguous_events("abandon")) {
    if (abandon->reason == "checksum_mismatch") check_mismatch(evidence, *abandon, findings);
  }
  for (const EventRecord* first_token : index.select_unambiguous_events("first_token")) {
    if (first_token->reason == "transfer")
      check_used_state(evidence, *first_token, first_token->node, findings);
  }
  for (const EventRecord* end : index.select_unambiguous_events("history_load_end")) {
    if (end->reason == "loaded") check_used_state(evidence, *end, /*node=*/{}, findings);
  }
  std::uint64_t late_byte_count = 0;
  for (const EventRecord* late : index.get_events("late_bytes")) {
    if (late->time_ms >= 0) late_byte_count += late->bytes.value_or(0);
  }
  return {.is_exercised = unacknowledged_count > 0 || late_byte_count > 0,
          .summary = fmt::format("{} releases, {} with bytes in flight, {} late bytes discarded",
                                 index.get_events("release").size(), unacknowledged_count,
                                 late_byte_count)};
}

}  // namespace kvhandoff::check
