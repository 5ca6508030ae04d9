#include "tools/explain/reasons.h"

#include <map>

#include "serving/causes.h"
#include "serving/phases.h"

namespace kvhandoff::explain {
namespace {

using Descriptions = std::map<std::string_view, std::string_view>;

const Descriptions& get_fallback_descriptions() {
  static const Descriptions kDescriptions = {
      {"pod_dead", "a majority of the trackers declared the source dead"},
      {"pod_quarantined", "a majority of the trackers quarantined the source"},
      {"pod_suspected", "this instance saw the source fail, and no probe has passed since"},
      {"no_lease", "no majority of the trackers has granted a lease on the source"},
      {"connection_failed", "the connection to the source was refused or reset"},
      {"silent", "the source sent nothing for silence_timeout_ms"},
      {"stalled", "the source answers, but its engine or its data path makes no progress"},
      {"consumer_stalled", "the loading instance itself paused, so the source may be healthy"},
      {"slow", "the handoff lost time, and an alternative ends sooner"},
      {"checksum_mismatch", "a block differs from what the source published"},
      {"offer_unavailable", "the source withdrew the offer, or never made it"},
      {"timeout", "the load's timeout passed"},
      {"deadline", "further waiting would leave no time for local prefill"},
      {"fingerprint_mismatch", "the source runs another model or cache layout"},
      {"content_mismatch", "the two instances derived different prompts from the request"},
      {"prefill_refused", "the prefill instance did not take the request"},
      {"no_pod", "no prefill instance was available"},
      {"not_transferable", "the engine cannot load this request's state"},
      {"no_history", "the history did not arrive, and computing the suffix here ends sooner"},
      {"short_prefill", "computing the uncached tokens here ends sooner than a handoff"}};
  return kDescriptions;
}

const Descriptions& get_refusal_descriptions() {
  static const Descriptions kDescriptions = {
      {"memory", "its KV cache or staging memory is full"},
      {"streams", "it runs as many streams as it can"},
      {"adapters", "it runs as many other LoRA adapters as it can"},
      {"accepted_requests", "moved requests wait for room, and go first"},
      {"deadline", "local prefill would miss a deadline if a prefill host were lost"},
      {"queue", "local prefill would wait longer than max_queue_wait_ms"}};
  return kDescriptions;
}

const Descriptions& get_hedge_descriptions() {
  static const Descriptions kDescriptions = {
      {"silent", "the instance does not answer"},
      {"stalled", "the instance answers, but its engine makes no progress"},
      {"slow", "the attempt is late, and another instance may end sooner"},
      {"backlogged", "a handoff would end much sooner than the attempt's local prefill"},
      {"queued", "the attempt waits for room"},
      {"draining", "the instance may exit before the response ends"},
      {"retiring", "the instance drains, so the stream leaves it"}};
  return kDescriptions;
}

/// Each element of `tables` has a `name` and a `description`.
Descriptions collect_descriptions(const auto&... tables) {
  Descriptions descriptions;
  const auto add_table = [&](const auto& table) {
    for (const auto& [name, description] : table) descriptions.emplace(name, description);
  };
  (add_table(tables), ...);
  return descriptions;
}

const Descriptions* find_descriptions(std::string_view event) {
  static const Descriptions kCauses = collect_descriptions(
      serving::causes::kRefusals, serving::causes::kRejections, serving::causes::kFailures);
  static const Descriptions kPhases = collect_descriptions(serving::kPhases);
  if (event == "finish") return &kCauses;
  if (event == "first_output") return &kPhases;
  if (event == "refuse" || event == "enqueue") return &get_refusal_descriptions();
  if (event == "fallback" || event == "rescue" || event == "history_load_end") {
    return &get_fallback_descriptions();
  }
  return event == "hedge" ? &get_hedge_descriptions() : nullptr;
}

}  // namespace

std::string_view describe_reason(std::string_view event, std::string_view reason) {
  const Descriptions* descriptions = find_descriptions(event);
  if (descriptions == nullptr) return {};
  const auto entry = descriptions->find(reason);
  return entry == descriptions->end() ? std::string_view() : entry->second;
}

}  // namespace kvhandoff::explain
