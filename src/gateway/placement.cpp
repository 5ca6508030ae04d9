#include "gateway/placement.h"

#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// A prompt counts as cached from this share on. Its suffix may take as long as this many steps.
constexpr double kMinCachedShare = 0.5;
constexpr int kMaxSuffixSteps = 4;
constexpr std::size_t kMaxPrefillCrashCount = 2;

}  // namespace

std::optional<policy::Choice> Placement::select_prefill(const http::Request* router_request) const {
  if (prefill_crash_count >= kMaxPrefillCrashCount) return std::nullopt;
  policy::Demand prefill_demand = demand;
  prefill_demand.keeps_order = keeps_order();
  if (!demand.is_urgent) prefill_demand.max_wait = max_prefill_wait;
  prefill_demand.accepts = [&](policy::InstanceId instance_id) {
    const Instance& instance = context_.prefill_pool.get_instance(instance_id);
    const std::string& own_fingerprint = instance.get_hello().fingerprint();
    return has_model(instance) &&
           (router_request == nullptr || instance.is_target(*router_request)) &&
           std::ranges::count(excluded_prefill_ids, instance_id) == 0 &&
           std::ranges::count(excluded_hosts, instance.get_listing().domain.host) == 0 &&
           (fingerprint ? own_fingerprint == fingerprint
                        : context_.decode_pool.has_fingerprint(own_fingerprint));
  };
  return context_.prefill_pool.get_selector().select_instance(context_.runtime.get_time(),
                                                              prefill_demand);
}

std::optional<policy::Choice> Placement::select_preferred_prefill(
    const http::Request& router_request) const {
  const std::optional<policy::Choice> choice = select_prefill(&router_request);
  const InstancePool& pool = context_.prefill_pool;
  const bool is_healthy =
      choice &&
      std::ranges::count(pool.get_selector().get_degraded_domains(),
                         pool.get_instance(choice->instance_id).get_listing().domain) == 0;
  return is_healthy ? choice : select_prefill();
}

std::optional<policy::Choice> Placement::select_decode(const Instance* prefill,
                                                       bool accepts_full) const {
  const TimePoint now = context_.runtime.get_time();
  std::vector<policy::InstanceId> avoided_ids;
  if (prefill != nullptr) {
    avoided_ids = context_.failed_links.find_decode_ids(now, prefill->get_listing().domain.pod);
  }
  avoided_ids.insert(avoided_ids.end(), avoided_decode_ids_.begin(), avoided_decode_ids_.end());
  policy::Demand decode_demand = create_decode_demand(prefill);
  std::optional<policy::InstanceId> required_id;
  decode_demand.accepts = [&](policy::InstanceId instance_id) {
    if (required_id && instance_id != required_id) return false;
    const auto reservation = room_reservations.find(instance_id);
    if (reservation != room_reservations.end() && !reservation->second) return false;
    const Instance& instance = context_.decode_pool.get_instance(instance_id);
    const std::string& own_fingerprint = instance.get_hello().fingerprint();
    // Its arrival there would end the reservations, and a stalled instance computes nothing.
    if (instance.get_load().is_stalled() && has_room_reservation()) return false;
    // A draining instance exits at its timeout, so a refusal is better than a new stream on it.
    if (instance.get_load().is_draining() && !demand.is_urgent && has_available_decode()) {
      return false;
    }
    return has_model(instance) && (accepts_full || required_id || !instance.get_load().is_full()) &&
           std::ranges::count(excluded_decode_ids, instance_id) == 0 &&
           std::ranges::count(avoided_ids, instance_id) == 0 &&
           (!fingerprint || own_fingerprint == fingerprint) &&
           (prefill == nullptr || own_fingerprint == prefill->get_hello().fingerprint());
  };
  InstancePool& pool = context_.decode_pool;
  for (const auto& [instance_id, has_room] : room_reservations) {
    if (!has_room || !is_decode_available(instance_id)) continue;
    required_id = instance_id;
    if (auto choice = pool.get_selector().select_instance(now, decode_demand)) return choice;
    required_id.reset();
  }
  const std::optional<policy::Choice> choice =
      pool.get_selector().select_instance(now, decode_demand);
  if (std::exchange(avoided_ids, {}).empty()) return choice;
  // An avoided instance is better than one that is full, a last resort or degraded.
  if (choice && choice->has_room) {
    const Instance& instance = pool.get_instance(choice->instance_id);
    if (instance.get_availability() == policy::Availability::kAvailable &&
        !pool.get_selector().is_limited(instance.get_listing().domain)) {
      return choice;
    }
  }
  return pool.get_selector().select_instance(now, decode_demand);
}

bool Placement::has_timely_decode(const Instance& current, TimePoint deadline) const {
  Placement others = *this;
  others.excluded_decode_ids.push_back(current.get_id());
  const std::optional<policy::Choice> choice = others.select_decode(nullptr);
  // Its agent will add a margin of at least a quarter.
  return choice && choice->has_room &&
         context_.decode_pool.get_instance(choice->instance_id).get_availability() ==
             policy::Availability::kAvailable &&
         context_.runtime.get_time() + choice->get_total_time() * 3 / 2 <= deadline;
}

bool Placement::is_decode_available(policy::InstanceId instance_id) const {
  const Instance* instance = context_.decode_pool.find_instance(instance_id);
  return instance != nullptr && instance->get_availability() == policy::Availability::kAvailable;
}

bool Placement::has_room_reservation() const {
  return std::ranges::any_of(
      room_reservations, [this](const auto& entry) { return is_decode_available(entry.first); });
}

void Placement::record_decode_refusal(policy::InstanceId instance_id, bool reserves_room) {
  if (reserves_room) room_reservations[instance_id] = false;
  excluded_decode_ids.push_back(instance_id);
}

void Placement::renew_room_reservations(const std::string& request_id) {
  for (auto& [instance_id, has_room] : room_reservations) {
    if (context_.decode_pool.find_instance(instance_id) == nullptr) continue;
    Instance& instance = context_.decode_pool.get_instance(instance_id);
    if (!instance.is_usable()) continue;
    instance.get_output().add_waiting_request_ids(request_id);
    if (!instance.take_room_notice(request_id)) continue;
    has_room = true;
    std::erase(excluded_decode_ids, instance_id);
  }
}

void Placement::avoid_deployment(const Instance& failed) {
  const proto::AgentMessage::Hello& hello = failed.get_hello();
  const auto is_sibling = [&](const Instance& other) {
    return &other != &failed &&
           (other.get_hello().api_address() == hello.api_address() ||
            (!hello.step_group().empty() && other.get_hello().step_group() == hello.step_group()));
  };
  for (const Instance* sibling : context_.decode_pool.find_instances(is_sibling)) {
    avoided_decode_ids_.push_back(sibling->get_id());
  }
}

bool Placement::has_available_decode() const {
  const auto is_available = [&](const Instance& instance) {
    return instance.get_availability() == policy::Availability::kAvailable && has_model(instance);
  };
  return !context_.decode_pool.find_instances(is_available).empty();
}

// Any other name is a base model, or one that the engine resolves or rejects.
bool Placement::has_model(const Instance& instance) const {
  return !context_.decode_pool.has_adapter(model_) || instance.get_adapters().contains(model_);
}

policy::Demand Placement::create_decode_demand(const Instance* prefill) const {
  policy::Demand decode_demand = demand;
  if (prefill != nullptr) {
    decode_demand.prefill_host = prefill->get_listing().domain.host;
    decode_demand.affinity_key = prefill->get_address_hash();
  }
  return decode_demand;
}

// A decode instance's spare compute is the reserve for failures, and its streams feel any prefill.
// So beyond one step's worth, it takes only a cached prompt's suffix, or the work of lost
// instances.
bool Placement::prefers_local(const Instance& decode, const policy::Choice& local,
                              const policy::Choice& remote) const {
  if (local.get_total_time() >= remote.get_total_time() + estimate_delivery_time()) return false;
  const Duration step_interval = net::from_microseconds(decode.get_load().step_interval_us());
  if (local.cached_share >= kMinCachedShare &&
      local.get_total_time() <= kMaxSuffixSteps * step_interval) {
    return true;
  }
  if (context_.prefill_pool.get_lost_share() > 0) {
    return remote.wait > step_interval && local.wait <= step_interval;
  }
  return remote.wait > context_.options.max_queue_wait / 2 &&
         local.get_total_time() <= step_interval;
}

Duration Placement::estimate_delivery_time() const {
  return context_.delivery_cost.estimate_mean(context_.runtime.get_time(),
                                              static_cast<double>(demand.token_count));
}

}  // namespace kvhandoff::gateway
