#include "gateway/placement.h"

#include "gateway/handoff_progress.h"
#include "library/net/units.h"

namespace kvhandoff::gateway {
namespace {

/// Local prefill slows each running stream while it runs. That time counts with this weight for
/// each stream, up to the maximum. See journal/history-in-place.md.
constexpr double kStreamDelayWeight = 0.5;
constexpr double kMaxStreamDelayWeight = 2;
/// The maximum for a request that has lost time to a failure.
constexpr double kRescueDelayWeight = 0.75;
/// What such a request subtracts after a large loss of capacity. Short prompts lose little on a
/// decode instance, and so leave the few idle prefill instances to the long ones.
constexpr Duration kMassLossLocalBonus = std::chrono::milliseconds(300);
/// This many holders of each role compete as sources.
constexpr std::size_t kSourceCount = 3;

}  // namespace

http::RequestError create_abort_check_error() {
  return {503, "no_abort_check", "",
          "this request needs a decode instance that answers an abort with an error; upgrade the "
          "connector, and use vLLM's Python frontend"};
}

Placement Placement::create_view(const PrefixHits& hits, const Instance* decode) const {
  Placement view = *this;
  view.hits_ = &hits;
  view.decode_ = decode;
  return view;
}

std::optional<policy::Choice> Placement::select_prefill(const http::Request* router_request) const {
  if (!failures->allows_remote_prefill()) return std::nullopt;
  policy::Demand prefill_demand = demand;
  // An instance with a cache publishes what cached turns may overtake. A cold prompt that has had
  // to leave one does not rely on that again.
  prefill_demand.keeps_order =
      keeps_order() || (!excluded_prefill_ids.empty() && context_.prefill_pool.has_prefix_caches());
  if (!demand.is_urgent) prefill_demand.max_wait = max_prefill_wait;
  if (const std::optional<Source> source = select_source(nullptr)) {
    prefill_demand.loadable_tokens = source->history.token_count;
    prefill_demand.load_cost =
        context_.route_times.history_load.estimate_cost(context_.runtime.get_time());
    prefill_demand.load_cost.latency += source->dispatch_time;
  }
  prefill_demand.avoids = [this](policy::InstanceId instance_id) {
    return !context_.is_baseline && context_.prefill_pool.should_avoid(instance_id);
  };
  bool heeds_limits = context_.prefill_pool.has_several_limits();
  prefill_demand.accepts = [&](policy::InstanceId instance_id) {
    const Instance& instance = context_.prefill_pool.get_instance(instance_id);
    const std::string& own_fingerprint = instance.get_hello().fingerprint();
    return has_model(instance) && !is_rejected_by(instance) &&
           !(heeds_limits && exceeds_limits(instance)) &&
           (router_request == nullptr || instance.is_target(*router_request)) &&
           std::ranges::count(excluded_prefill_ids, instance_id) == 0 &&
           std::ranges::count(excluded_hosts, instance.get_listing().domain.host) == 0 &&
           (fingerprint ? own_fingerprint == fingerprint
                        : context_.decode_pool.has_fingerprint(own_fingerprint));
  };
  policy::InstanceSelector& selector = context_.prefill_pool.get_selector();
  const auto choice = selector.select_instance(context_.runtime.get_time(), prefill_demand);
  if (choice || !std::exchange(heeds_limits, false)) return choice;
  return selector.select_instance(context_.runtime.get_time(), prefill_demand);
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
  return select_decode(prefill, accepts_full, std::nullopt);
}

std::optional<policy::Choice> Placement::select_decode(
    const Instance* prefill, bool accepts_full,
    std::optional<policy::InstanceId> required_id) const {
  const TimePoint now = context_.runtime.get_time();
  std::vector<policy::InstanceId> avoided_ids = find_unsuitable_decode_ids();
  if (prefill != nullptr) {
    std::ranges::copy(context_.failed_links.find_decode_ids(now, prefill->get_listing().domain.pod),
                      std::back_inserter(avoided_ids));
  }
  avoided_ids.insert(avoided_ids.end(), avoided_decode_ids_.begin(), avoided_decode_ids_.end());
  policy::Demand decode_demand = create_decode_demand(prefill);
  decode_demand.accepts = [&](policy::InstanceId instance_id) {
    if (instance_id != required_id.value_or(instance_id)) return false;
    const Instance& instance = context_.decode_pool.get_instance(instance_id);
    const std::string& own_fingerprint = instance.get_hello().fingerprint();
    // A draining instance exits at its timeout, so a refusal is better than a new stream on it.
    if (instance.get_load().is_draining() && !demand.is_urgent && has_available_decode()) {
      return false;
    }
    return can_decode(instance) && (accepts_full || !is_full(instance)) &&
           std::ranges::count(excluded_decode_ids, instance_id) == 0 &&
           std::ranges::count(avoided_ids, instance_id) == 0 &&
           (!fingerprint || own_fingerprint == fingerprint) &&
           (prefill == nullptr || own_fingerprint == prefill->get_hello().fingerprint());
  };
  InstancePool& pool = context_.decode_pool;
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

bool Placement::has_timely_handoff(const Instance& current, Duration timeout) const {
  if (timeout <= Duration::zero()) return false;
  Placement others = *this;
  others.demand.is_urgent = true;
  others.excluded_decode_ids.push_back(current.get_id());
  const std::optional<Route> route = others.select_any_route(/*is_transferable=*/true);
  return route && route->prefill && route->decode.has_room &&
         is_decode_available(route->decode.instance_id) && estimate_time(*route) * 5 / 4 <= timeout;
}

bool Placement::is_decode_available(policy::InstanceId instance_id) const {
  const Instance* instance = context_.decode_pool.find_instance(instance_id);
  return instance != nullptr && instance->get_availability() == policy::Availability::kAvailable;
}

std::optional<Route> Placement::select_any_route(bool is_transferable) const {
  return !fingerprint && context_.decode_pool.has_several_fingerprints()
             ? select_version(is_transferable)
             : select_version_route(is_transferable);
}

std::optional<Route> Placement::select_version_route(bool is_transferable) const {
  const std::optional<policy::Choice> prefill = is_transferable ? select_prefill() : std::nullopt;
  if (prefill) {
    if (const auto decode =
            select_decode(&context_.prefill_pool.get_instance(prefill->instance_id))) {
      return select_route({*decode, prefill});
    }
  }
  const std::optional<policy::Choice> decode = select_decode(nullptr);
  return decode ? std::optional(Route{*decode}) : std::nullopt;
}

// Its handoff selects a prefill instance once the request has left the queue.
std::optional<Route> Placement::select_queue() const {
  std::optional<policy::Choice> decode = select_decode(nullptr, /*accepts_full=*/true);
  // Its first queue is on a lightly loaded instance, where one long response can hold the room.
  if (decode && min_decode_tokens > 0) {
    const auto get_busy_time = [](const Instance* instance) {
      return instance->get_load().busy_us();
    };
    const Instance* first = &context_.decode_pool.get_instance(decode->instance_id);
    for (const Instance* other : context_.decode_pool.find_instances([&](const Instance& instance) {
           return is_decode_available(instance.get_id()) &&
                  std::ranges::count(excluded_decode_ids, instance.get_id()) == 0;
         })) {
      first = std::ranges::min(first, other, {}, get_busy_time);
    }
    decode = select_decode(nullptr, /*accepts_full=*/true, first->get_id()).value_or(*decode);
  }
  if (!decode) return std::nullopt;
  decode->has_room = false;
  return Route{*decode};
}

// Its handoff selects a matching prefill instance once that one has the request.
std::optional<policy::Choice> Placement::select_other_fingerprint(const Instance& decode) const {
  if (!context_.decode_pool.has_several_fingerprints() || fingerprint) return std::nullopt;
  Placement others = *this;
  const auto has_same_fingerprint = [&](const Instance& instance) {
    return instance.get_hello().fingerprint() == decode.get_hello().fingerprint();
  };
  for (const Instance* instance : context_.decode_pool.find_instances(has_same_fingerprint)) {
    others.excluded_decode_ids.push_back(instance->get_id());
  }
  const std::optional<policy::Choice> choice = others.select_decode(nullptr);
  return choice && choice->has_room ? choice : std::nullopt;
}

void Placement::exclude_decode(const Instance& failed) {
  excluded_decode_ids.push_back(failed.get_id());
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
    return instance.get_availability() == policy::Availability::kAvailable && can_decode(instance);
  };
  return !context_.decode_pool.find_instances(is_available).empty();
}

// The engine resolves or rejects a name that no decode instance has.
bool Placement::has_model(const Instance& instance) const {
  if (context_.decode_pool.has_adapter(model_)) return instance.get_adapters().contains(model_);
  const auto& names = instance.get_hello().model_names();
  return names.empty() || std::ranges::count(names, model_) > 0 ||
         !context_.decode_pool.has_model_name(model_);
}

void Placement::require_abort_check() {
  needs_abort_check_ = true;
  const InstancePool& pool = context_.decode_pool;
  const auto has_check = [](const Instance& instance) {
    return instance.get_hello().fails_aborted_requests();
  };
  if (pool.has_usable_instances() && pool.find_instances(has_check).empty())
    throw create_abort_check_error();
}

bool Placement::can_decode(const Instance& instance) const {
  return has_model(instance) && !is_rejected_by(instance) &&
         (!needs_abort_check_ || instance.get_hello().fails_aborted_requests());
}

policy::Demand Placement::create_decode_demand(const Instance* prefill) const {
  policy::Demand decode_demand = demand;
  decode_demand.token_count = std::max(demand.token_count, min_decode_tokens);
  if (prefill != nullptr) {
    decode_demand.prefill_host = prefill->get_listing().domain.host;
    decode_demand.affinity_key = prefill->get_address_hash();
  }
  return decode_demand;
}

std::vector<HistorySource> Placement::find_histories(std::size_t max_count) const {
  std::vector<HistorySource> sources;
  for (const InstancePool* pool : {&context_.decode_pool, &context_.prefill_pool}) {
    policy::Demand source_demand = demand;
    source_demand.accepts = [&](policy::InstanceId instance_id) {
      const Instance& instance = pool->get_instance(instance_id);
      return !instance.has_failed() && has_model(instance) &&
             (!fingerprint || instance.get_hello().fingerprint() == fingerprint) &&
             std::ranges::count(excluded_hosts, instance.get_listing().domain.host) == 0;
    };
    for (const auto& history : pool->get_selector().find_histories(source_demand, max_count)) {
      sources.push_back({&pool->get_instance(history.instance_id), history.token_count});
    }
  }
  for (HistorySource& source : sources) {
    if (hits_ != nullptr && hits_->contains(source.instance)) {
      source.token_count = hits_->at(source.instance);
    }
  }
  // The index can lack a prompt that an instance has.
  if (hits_ != nullptr && hits_->contains(decode_) &&
      std::ranges::count(sources, decode_, &HistorySource::instance) == 0) {
    sources.push_back({decode_, hits_->at(decode_)});
  }
  std::ranges::stable_sort(sources, std::greater{}, &HistorySource::token_count);
  return sources;
}

bool Placement::may_be_own_decode(const Instance& instance) const {
  if (decode_ != nullptr) return &instance == decode_;
  return !instance.get_hello().is_prefill() && is_decode_available(instance.get_id()) &&
         !is_full(instance) && std::ranges::count(excluded_decode_ids, instance.get_id()) == 0;
}

bool Placement::has_decode_history() const {
  return std::ranges::any_of(find_histories(kSourceCount), [this](const HistorySource& source) {
    return 2 * source.token_count >= demand.token_count && may_be_own_decode(*source.instance) &&
           source.instance->get_hello().can_offer_history();
  });
}

std::optional<Placement::Source> Placement::select_source(const Instance* loader) const {
  if (!loads_histories) return std::nullopt;
  std::optional<Source> best;
  Duration best_gain{};
  // A load saves the time of a prefill instance, whatever the speed of its source.
  const policy::UnitTime typical_time =
      context_.prefill_pool.get_selector().get_typical_unit_time();
  const policy::UnitTime unit_time =
      typical_time > policy::UnitTime::zero() ? typical_time : policy::kAssumedUnitTime;
  const auto estimate_prefill_time = [&](std::size_t token_count) {
    return policy::estimate_time(static_cast<double>(token_count), unit_time);
  };
  for (HistorySource history : find_histories(kSourceCount)) {
    const Instance& instance = *history.instance;
    history.token_count -=
        history.token_count % std::max<std::size_t>(instance.get_hello().page_tokens(), 1);
    const bool has_request = may_be_own_decode(instance) || is_running_source(instance);
    if (&instance == loader || !instance.get_hello().can_offer_history() ||
        instance.get_load().lacks_lease() ||
        (!has_request && instance.get_api_state() != ApiMonitor::State::kResponsive)) {
      continue;
    }
    // A third instance must receive and tokenize the prompt, and takes it in after its step.
    Duration dispatch_time =
        has_request ? Duration{}
                    : estimate_prefill_time(demand.token_count) / kTokenizationDivisor +
                          policy::LoadCost::kMaxDelay;
    // Its link also carries the open offers, which delay this one or are delayed by it.
    dispatch_time += policy::estimate_time(
        static_cast<double>(instance.get_load().offered_tokens()),
        context_.route_times.history_load.estimate_cost(context_.runtime.get_time()).token_time);
    const Duration gain = estimate_prefill_time(history.token_count) - dispatch_time;
    if (gain <= best_gain) continue;
    best = {history, dispatch_time};
    best_gain = gain;
  }
  return best;
}

const Instance* Placement::select_third_source(const Instance& loader,
                                               std::size_t cached_tokens) const {
  const std::optional<Source> source = select_source(&loader);
  if (!source || source->history.instance == decode_) return nullptr;
  const std::size_t end = source->history.token_count;
  policy::LoadCost cost =
      context_.route_times.history_load.estimate_cost(context_.runtime.get_time());
  cost.latency += source->dispatch_time;
  const bool pays =
      end > cached_tokens &&
      cost.is_worthwhile(end - cached_tokens,
                         loader.estimate_base_time(end) - loader.estimate_base_time(cached_tokens));
  return pays ? source->history.instance : nullptr;
}

std::optional<policy::Choice> Placement::select_history_holder() const {
  for (const auto& [instance, token_count] : find_histories(/*max_count=*/2)) {
    if (2 * token_count < demand.token_count) break;
    if (instance->get_hello().is_prefill() || !is_decode_available(instance->get_id()) ||
        context_.decode_pool.get_selector().is_limited(instance->get_listing().domain)) {
      continue;
    }
    const auto choice = select_decode(nullptr, /*accepts_full=*/false, instance->get_id());
    if (choice && choice->has_room) return choice;
  }
  return std::nullopt;
}

Route Placement::select_route(const Route& handoff, bool has_request) const {
  Route best = handoff;
  const auto compare_route = [&](const Route& route) {
    if (estimate_cost(route) < estimate_cost(best)) best = route;
  };
  const policy::Choice& local = handoff.decode;
  if (has_history(local) || demand.is_urgent || may_use_reserve(local, handoff.prefill.value())) {
    compare_route({local});
  }
  // Its streams can outweigh a hit when the decode instance is chosen for a handoff.
  if (!has_history(local) && !has_request) {
    if (const auto holder = select_history_holder()) compare_route({*holder});
  }
  return best;
}

Duration Placement::estimate_net_wait(const Route& route) const {
  return route.prefill.value_or(route.decode).get_net_wait();
}

Duration Placement::estimate_time(const Route& route) const {
  const TimePoint now = context_.runtime.get_time();
  const RouteTimes& times = context_.route_times;
  // The queue of the instance advances during the intake and the load.
  const auto estimate_prefill_end = [&](const policy::Choice& choice, const Instance& instance,
                                        const LinearTimeEstimator& intake) {
    const Duration intake_time =
        has_arrived(instance) ? Duration{} : intake.estimate_time(now, demand.token_count);
    return std::max(choice.wait, intake_time + choice.load_time) + choice.service_time;
  };
  const Instance& decode = context_.decode_pool.get_instance(route.decode.instance_id);
  if (!route.prefill) return estimate_prefill_end(route.decode, decode, times.decode_intake);
  const Instance& prefill = context_.prefill_pool.get_instance(route.prefill->instance_id);
  const bool omits_history = can_omit_history(prefill, decode);
  const bool awaits_decode = !has_arrived(decode) && (route.prefill->history_share > 0 ||
                                                      (omits_history && has_history(route.decode)));
  const double omitted_share = omits_history ? route.decode.cached_share : 0;
  const auto begin_token =
      static_cast<std::size_t>(omitted_share * static_cast<double>(demand.token_count));
  return estimate_prefill_end(*route.prefill, prefill,
                              awaits_decode ? times.joint_intake : times.prefill_intake) +
         times.delivery.estimate_time(now, count_handoff_tokens(begin_token));
}

Duration Placement::estimate_cost(const Route& route) const {
  const Duration time = estimate_time(route);
  if (route.prefill) return time + route.prefill->eviction_time;
  // The streams' delay is the known price of the reserve, which `may_use_reserve` has released.
  if (!has_history(route.decode)) {
    if (!demand.is_urgent) return time;
    return time + policy::estimate_time(kRescueDelayWeight, route.decode.service_time) -
           (keeps_order() ? kMassLossLocalBonus : Duration{});
  }
  const auto& load = context_.decode_pool.get_instance(route.decode.instance_id).get_load();
  const auto stream_count = static_cast<double>(
      load.stream_count() - std::min(load.pending_count(), load.stream_count()));
  const double max_weight = demand.is_urgent ? kRescueDelayWeight : kMaxStreamDelayWeight;
  return time + policy::estimate_time(std::min(kStreamDelayWeight * stream_count, max_weight),
                                      route.decode.service_time);
}

// A decode instance's spare compute is the reserve for failures. So it takes a prompt that it lacks
// only in place of lost instances, or if that is one step's work and the queues are long.
bool Placement::may_use_reserve(const policy::Choice& local, const policy::Choice& remote) const {
  const Duration step_interval = net::from_microseconds(
      context_.decode_pool.get_instance(local.instance_id).get_load().step_interval_us());
  if (context_.prefill_pool.get_lost_share() > 0) {
    return remote.wait > step_interval && local.wait <= step_interval;
  }
  return remote.wait > context_.options.max_queue_wait / 2 &&
         local.get_total_time() <= step_interval;
}

Duration Placement::estimate_delivery_time(std::size_t begin_token) const {
  return context_.delivery_cost.estimate_mean(
      context_.runtime.get_time(), static_cast<double>(count_handoff_tokens(begin_token)));
}

}  // namespace kvhandoff::gateway
