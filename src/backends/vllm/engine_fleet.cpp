#include "backends/vllm/engine_fleet.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>

#include "library/net/random.h"

namespace kvhandoff::vllm {
namespace {

std::optional<Address> parse_api_address(const std::string& name, const std::string& text) {
  try {
    return Address::parse(text);
  } catch (const std::invalid_argument&) {
    spdlog::warn("engine_ignored peer={:?} detail={:?}", name,
                 fmt::format("its api_address is {:?}, and must be HOST:PORT", text));
    return std::nullopt;
  }
}

bool has_identity(const Engine& engine, const Address& address, const std::string& fingerprint) {
  return engine.get_api_address() == address && engine.get_fingerprint() == fingerprint;
}

/// An unknown verdict is no fault: the trackers may be what has failed.
std::string_view get_reported_fault(const PodStatus& status) {
  if (status.verdict == Verdict::kQuarantined) return "pod_quarantined";
  if (std::ranges::any_of(status.ranks, &RankStatus::is_stalled)) return "prefill_stalled";
  return std::ranges::any_of(status.ranks, &RankStatus::is_overdue) ? "silent" : "";
}

}  // namespace

EngineFleet::EngineFleet(Runtime& runtime, FleetWatcherOptions options)
    : runtime_(runtime),
      rank_selector_(net::generate_random<std::uint64_t>(runtime), options.on_event),
      worker_selector_(net::generate_random<std::uint64_t>(runtime)),
      watcher_(runtime, std::move(options)),
      subscription_(watcher_.subscribe(
          {.on_pod = [this](const PodStatus& status) { handle_pod(status); },
           .on_consumer = [this](const ConsumerInfo& consumer,
                                 bool is_listed) { handle_consumer(consumer, is_listed); }})) {}

std::shared_ptr<PrefillEngine> EngineFleet::get_prefill_engine(const std::string& pod) const {
  return prefill_engines_.at(pod);
}

std::shared_ptr<DecodeEngine> EngineFleet::get_decode_engine(const std::string& name) const {
  return decode_engines_.at(name);
}

void EngineFleet::handle_pod(const PodStatus& status) {
  const std::string& pod = status.domain.pod;
  std::shared_ptr<PrefillEngine>& engine = prefill_engines_[pod];
  // A dead pod may be starting again, so it gets a new monitor when it returns.
  if (engine && status.verdict == Verdict::kDead) engine->set_reported_fault("pod_dead");
  if (status.verdict == Verdict::kDead || status.ranks.empty()) {
    engine.reset();
  } else if (status.verdict == Verdict::kHealthy) {
    const auto address = parse_api_address(pod, status.ranks.front().service_address);
    if (!address) {
      engine.reset();
    } else if (!engine || !has_identity(*engine, *address, status.fingerprint)) {
      engine = std::make_shared<PrefillEngine>(runtime_, pod, status.fingerprint, *address,
                                               [this, pod] { update_rank_selector(pod); });
    }
  }
  if (!engine) {
    prefill_engines_.erase(pod);
    rank_selector_.update_pod(runtime_.get_time(), {.domain = status.domain});
    return;
  }
  engine->status = status;
  engine->set_reported_fault(get_reported_fault(status));
  update_rank_selector(pod);
}

void EngineFleet::update_rank_selector(const std::string& pod) {
  const auto entry = prefill_engines_.find(pod);
  if (entry == prefill_engines_.end()) return;
  PodStatus status = entry->second->status;
  const bool is_usable =
      entry->second->is_available() && std::ranges::all_of(status.ranks, &RankStatus::connected);
  status.ranks = {RankStatus{.connected = is_usable}};
  rank_selector_.update_pod(runtime_.get_time(), status);
}

void EngineFleet::handle_consumer(const ConsumerInfo& consumer, bool is_listed) {
  const std::string& name = consumer.name;
  const auto address = parse_api_address(name, consumer.service_address);
  if (!address) return;
  const auto entry = decode_engines_.find(name);
  if (is_listed) {
    std::shared_ptr<DecodeEngine> engine =
        entry != decode_engines_.end() ? entry->second : unlisted_decode_engines_[name].lock();
    if (!engine || !has_identity(*engine, *address, consumer.fingerprint)) {
      engine = std::make_shared<DecodeEngine>(runtime_, name, consumer.fingerprint, *address,
                                              [this, name] { update_worker_selector(name); });
    }
    engine->set_reported_fault("");
    decode_engines_[name] = std::move(engine);
  } else if (entry != decode_engines_.end() &&
             has_identity(*entry->second, *address, consumer.fingerprint)) {
    entry->second->set_reported_fault("unlisted");
    unlisted_decode_engines_[name] = entry->second;
    decode_engines_.erase(entry);
  }
  std::erase_if(unlisted_decode_engines_, [](const auto& pair) { return pair.second.expired(); });
  update_worker_selector(name);
}

// The gateway does not know the size of the state, and vLLM queues what its cache cannot hold yet.
// So an available instance has no capacity limit.
void EngineFleet::update_worker_selector(const std::string& name) {
  const auto entry = decode_engines_.find(name);
  if (entry == decode_engines_.end()) {
    worker_selector_.remove_worker(name);
  } else {
    worker_selector_.update_worker(
        name, entry->second->is_available() ? std::numeric_limits<std::size_t>::max() : 0);
  }
}

}  // namespace kvhandoff::vllm
