// Divides a fleet by model. journal/several-models.md has the alternatives.
#pragma once

#include <deque>

#include "gateway/context.h"

namespace kvhandoff::gateway {

/// Keeps one `Context` for each model, and lists each instance in the pools of exactly one.
///
/// A model is the first of its instances' `Hello::model_names`. Trackers do not know it, so a new
/// instance starts in the context of its fingerprint, or in the first one, and moves if its hello
/// names another model. An agent that states no name follows its fingerprint.
class ModelTable {
 public:
  ModelTable(Runtime& runtime, GatewayOptions options);

  /// The context for a request that names `model`: a served name, an adapter, or nothing. A
  /// model that is down gets its own, and an unknown name one whose instances will reject or
  /// resolve it. Throws `http::RequestError` if `model` is empty and ambiguous, or may belong to a
  /// pending instance.
  [[nodiscard]] Context& select_context(const std::string& model,
                                        const policy::PromptPrefixes& prefixes = {});
  /// A context with a usable decode instance, if there is one.
  [[nodiscard]] Context& get_default_context();
  /// There is at least one, and none is ever removed.
  [[nodiscard]] std::deque<Context>& get_contexts() { return contexts_; }
  [[nodiscard]] const std::deque<Context>& get_contexts() const { return contexts_; }
  /// The sum of `get_value(context)` over all contexts.
  [[nodiscard]] std::size_t sum_contexts(const auto& get_value) const {
    std::size_t sum = 0;
    for (const Context& context : contexts_) sum += std::invoke(get_value, context);
    return sum;
  }
  [[nodiscard]] bool has_prefix_caches() const {
    return std::ranges::any_of(contexts_, [](const Context& context) {
      return context.prefill_pool.has_prefix_caches() || context.decode_pool.has_prefix_caches();
    });
  }
  [[nodiscard]] SharedState& get_shared_state() { return shared_; }
  [[nodiscard]] const SharedState& get_shared_state() const { return shared_; }
  /// Whether a decode instance that was listed within `timeouts::kIdentificationTimeout` has not
  /// stated its model yet.
  [[nodiscard]] bool has_pending_instances() const;

 private:
  /// A pod by its name, or the consumers of one service address.
  using ListingKey = std::pair<policy::InstanceRole, std::string>;
  struct Listing {
    Context* context = nullptr;
    std::string fingerprint;
    TimePoint start_time;
    /// An agent of it has been accepted by `context`.
    bool is_confirmed = false;
    /// An agent of it has stated its model.
    bool has_name = false;
    std::vector<ConsumerInfo> consumers{};
  };

  Context& add_context(const std::string& model_name);
  /// Names the first context, or adds one, if none has `model_name`.
  Context& get_named_context(const std::string& model_name);
  Listing& get_listing(const ListingKey& key, const std::string& fingerprint);
  void update_pod(const PodStatus& status);
  void update_consumer(const ConsumerInfo& consumer, bool is_listed);
  [[nodiscard]] bool is_consumer_available(const ConsumerInfo& consumer) const;
  /// Implements `InstancePool::claim_instance` for the pools of `context`.
  bool claim_instance(Context* context, const std::string& address,
                      const proto::AgentMessage::Hello& hello);
  void move_listing(const ListingKey& key, Context& target);

  Runtime& runtime_;
  SharedState shared_;
  std::deque<Context> contexts_;
  std::map<ListingKey, Listing> listings_;
  /// The context of the first instance that has stated its model with each fingerprint.
  std::map<std::string, Context*> contexts_by_fingerprint_;
  net::Lifetime lifetime_;
  FleetWatcher::Subscription subscription_;
};

}  // namespace kvhandoff::gateway
