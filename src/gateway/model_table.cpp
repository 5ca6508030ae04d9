#include "gateway/model_table.h"

#include <fmt/format.h>

#include "gateway/load_balance.h"

namespace kvhandoff::gateway {
namespace {

using policy::InstanceRole;

/// How long a request for a removed model counts as an outage. It is below the minute after which
/// KvhandoffNoDecodeWorker fires, so that only continued requests page.
constexpr Duration kOutageDuration = std::chrono::seconds(45);
/// The same for a model of `GatewayOptions::model_names`, for which one request pages.
constexpr Duration kConfiguredOutageDuration = std::chrono::minutes(10);

/// Prefill instances count, so that the loss of its decode instances makes no model unknown.
bool serves_name(const Context& context, const std::string& name) {
  return std::ranges::any_of(std::array{&context.decode_pool, &context.prefill_pool},
                             [&](const InstancePool* pool) {
                               return pool->has_model_name(name) || pool->has_adapter(name);
                             });
}

/// Whether the contexts have a name in common, as in a rollout that renames a model.
bool have_common_name(const std::vector<Context*>& contexts) {
  return std::ranges::any_of(contexts, [&](const Context* first) {
    return std::ranges::all_of(
        contexts, [&](const Context* other) { return serves_name(*other, first->model_name); });
  });
}

http::RequestError create_missing_model_error() {
  return {400, "missing_model", "model",
          "model is required, because this fleet serves several; see /v1/models"};
}

GroupLoad measure_load(const Context& context, const policy::PromptPrefixes& prefixes) {
  const std::size_t instance_count = context.decode_pool.get_selector().count_available_instances();
  GroupLoad load{.is_available = instance_count > 0,
                 .stream_count = static_cast<double>(context.requests.size()) /
                                 static_cast<double>(std::max<std::size_t>(instance_count, 1)),
                 .excess_wait = context.estimate_hold_time(context.runtime.get_time())};
  constexpr std::size_t kTokenCount = 1000;
  for (const InstancePool* pool : {&context.decode_pool, &context.prefill_pool}) {
    for (const policy::History& history :
         pool->get_selector().find_histories({kTokenCount, &prefixes}, /*max_count=*/1)) {
      load.cached_share =
          std::max(load.cached_share, static_cast<double>(history.token_count) / kTokenCount);
    }
  }
  return load;
}

}  // namespace

ModelTable::ModelTable(Runtime& runtime, GatewayOptions options)
    : runtime_(runtime), shared_{runtime, std::move(options)} {
  add_context("");
  shared_.watcher = std::make_unique<FleetWatcher>(
      runtime, FleetWatcherOptions{.trackers = shared_.options.trackers,
                                   .secret = shared_.options.secret,
                                   .fingerprint = shared_.options.fingerprint,
                                   .is_router = true,
                                   .on_event = shared_.options.on_event});
  subscription_ = shared_.watcher->subscribe(
      {.on_pod = std::bind_front(&ModelTable::update_pod, this),
       .on_consumer = std::bind_front(&ModelTable::update_consumer, this),
       .is_consumer_usable = std::bind_front(&ModelTable::is_consumer_available, this)});
}

Context& ModelTable::select_context(const std::string& model,
                                    const policy::PromptPrefixes& prefixes) {
  const std::vector<std::string>& configured_names = shared_.options.model_names;
  if (contexts_.size() == 1 && configured_names.empty()) return contexts_.front();
  if (model.empty() && !configured_names.empty()) throw create_missing_model_error();
  std::vector<Context*> candidates;
  for (Context& context : contexts_) {
    if (serves_name(context, model.empty() ? context.model_name : model)) {
      candidates.push_back(&context);
    }
  }
  if (candidates.empty()) {
    // The context of a model that is down refuses the request with 503.
    const auto known = std::ranges::find(contexts_, model, &Context::model_name);
    const bool is_configured = std::ranges::count(configured_names, model) > 0;
    if (known != contexts_.end()) {
      known->scaling.report_outage_until(
          runtime_.get_time() + (is_configured ? kConfiguredOutageDuration : kOutageDuration));
    }
    if (is_configured || (known != contexts_.end() && !known->scaling.is_model_removed())) {
      return get_named_context(model);
    }
    if (!has_pending_instances()) return get_default_context();
    throw http::RequestError(503, "no_decode_worker", "model",
                             fmt::format("no connected instance serves the model {:?} yet", model));
  }
  if (candidates.size() == 1) return *candidates.front();
  if (model.empty() && !have_common_name(candidates)) throw create_missing_model_error();
  std::vector<GroupLoad> loads;
  loads.reserve(candidates.size());
  for (const Context* context : candidates) loads.push_back(measure_load(*context, prefixes));
  return *candidates[select_group(loads)];
}

Context& ModelTable::get_default_context() {
  return *std::ranges::max_element(contexts_, {}, [](const Context& context) {
    return std::pair(context.decode_pool.get_selector().count_available_instances() > 0,
                     context.decode_pool.has_usable_instances());
  });
}

bool ModelTable::has_pending_instances() const {
  return std::ranges::any_of(listings_, [now = runtime_.get_time()](const auto& entry) {
    const Listing& listing = entry.second;
    return !listing.consumers.empty() && !listing.is_confirmed &&
           now - listing.start_time < timeouts::kIdentificationTimeout;
  });
}

Context& ModelTable::add_context(const std::string& model_name) {
  Context& context = contexts_.emplace_back(shared_, model_name);
  context.prefill_pool.claim_instance = context.decode_pool.claim_instance =
      std::bind_front(&ModelTable::claim_instance, this, &context);
  return context;
}

Context& ModelTable::get_named_context(const std::string& model_name) {
  if (contexts_.front().model_name.empty()) contexts_.front().model_name = model_name;
  const auto entry = std::ranges::find(contexts_, model_name, &Context::model_name);
  return entry != contexts_.end() ? *entry : add_context(model_name);
}

ModelTable::Listing& ModelTable::get_listing(const ListingKey& key,
                                             const std::string& fingerprint) {
  const auto known = contexts_by_fingerprint_.find(fingerprint);
  Context* context = known != contexts_by_fingerprint_.end() ? known->second : &contexts_.front();
  return listings_.try_emplace(key, Listing{context, fingerprint, runtime_.get_time()})
      .first->second;
}

void ModelTable::update_pod(const PodStatus& status) {
  const ListingKey key(InstanceRole::kPrefill, status.domain.pod);
  get_listing(key, status.fingerprint).context->prefill_pool.update_pod(status);
  if (status.ranks.empty()) listings_.erase(key);
}

void ModelTable::update_consumer(const ConsumerInfo& consumer, bool is_listed) {
  const ListingKey key(InstanceRole::kDecode, consumer.service_address);
  Listing& listing = get_listing(key, consumer.fingerprint);
  std::erase(listing.consumers, consumer);
  if (is_listed) listing.consumers.push_back(consumer);
  listing.context->decode_pool.update_consumer(consumer, is_listed);
  if (listing.consumers.empty()) listings_.erase(key);
}

bool ModelTable::is_consumer_available(const ConsumerInfo& consumer) const {
  const auto entry = listings_.find({InstanceRole::kDecode, consumer.service_address});
  return entry != listings_.end() &&
         entry->second.context->decode_pool.is_consumer_available(consumer);
}

bool ModelTable::claim_instance(Context* context, const std::string& address,
                                const proto::AgentMessage::Hello& hello) {
  const ListingKey key = hello.is_prefill()
                             ? ListingKey(InstanceRole::kPrefill, hello.sources().pod())
                             : ListingKey(InstanceRole::kDecode, address);
  Context* target = context;
  // The caller is a handler of an instance, so the pools change later.
  const auto schedule_move = [&](const ListingKey& moved_key) {
    runtime_.post(lifetime_.guard([this, moved_key, target] { move_listing(moved_key, *target); }));
  };
  if (!hello.model_names().empty()) {
    target = &get_named_context(hello.model_names(0));
    // A dead pod sends no hello, and must not count as a loss of another model.
    if (contexts_by_fingerprint_.emplace(hello.fingerprint(), target).second) {
      for (const auto& [other_key, other] : listings_) {
        if (other.fingerprint == hello.fingerprint() && other.context != target &&
            !other.has_name) {
          schedule_move(other_key);
        }
      }
    }
  }
  if (const auto entry = listings_.find(key); entry != listings_.end()) {
    entry->second.is_confirmed |= target == context && entry->second.context == context;
    entry->second.has_name |= !hello.model_names().empty();
    if (target != context) schedule_move(key);
  }
  return target == context;
}

void ModelTable::move_listing(const ListingKey& key, Context& target) {
  const auto entry = listings_.find(key);
  if (entry == listings_.end() || entry->second.context == &target) return;
  Listing& listing = entry->second;
  Context& previous = *std::exchange(listing.context, &target);
  listing.is_confirmed = false;
  for (const ConsumerInfo& consumer : listing.consumers) {
    previous.decode_pool.update_consumer(consumer, /*is_listed=*/false);
    target.decode_pool.update_consumer(consumer, /*is_listed=*/true);
  }
  if (key.first != InstanceRole::kPrefill) return;
  previous.prefill_pool.update_pod({.domain = {.pod = key.second}});
  if (const auto status = shared_.watcher->find_pod(key.second)) {
    target.prefill_pool.update_pod(*status);
  }
}

}  // namespace kvhandoff::gateway
