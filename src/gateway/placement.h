// Where one request goes: its decode instance, and its prefill instance or local prefill.
#pragma once

#include "gateway/context.h"
#include "gateway/failure_history.h"
#include "gateway/running_dispatch.h"

namespace kvhandoff::gateway {

/// One plan for getting a prompt's state to a decode instance.
struct Route {
  policy::Choice decode;
  /// Empty for local prefill.
  std::optional<policy::Choice> prefill;
};

/// A shorter hit is typically a system prompt, which a prefill instance has too.
[[nodiscard]] inline bool has_history(const policy::Choice& choice) {
  return choice.cached_share >= 0.5;
}

/// An instance of either role that probably has the first `token_count` tokens of a prompt cached.
struct HistorySource {
  const Instance* instance = nullptr;
  std::size_t token_count = 0;
};

/// The prefix hits that instances have reported for one request, or 0 for a source that has failed
/// it. They replace the prefix index, which lists a prompt as soon as it arrives.
using PrefixHits = std::map<const Instance*, std::size_t>;

/// For a request that `needs_abort_check`, if its instance has no such check.
[[nodiscard]] http::RequestError create_abort_check_error();

/// Selects instances for one request, and remembers which of them have failed it.
class Placement {
 public:
  /// `model` and `prefixes` must outlive it.
  Placement(Context& context, const std::string& model, const policy::PromptPrefixes& prefixes,
            std::size_t token_count)
      : demand{.token_count = token_count, .prefixes = &prefixes},
        context_(context),
        model_(model) {}

  /// A copy for a request that has its `decode` instance, if that is not null. Both arguments must
  /// outlive it.
  [[nodiscard]] Placement create_view(const PrefixHits& hits, const Instance* decode) const;

  /// The choice includes a history load where that is sooner. Unless `router_request` is null, the
  /// instance must be its target.
  [[nodiscard]] std::optional<policy::Choice> select_prefill(
      const http::Request* router_request = nullptr) const;
  /// Keeps another router's choice, unless that instance is unknown, unusable or degraded.
  [[nodiscard]] std::optional<policy::Choice> select_preferred_prefill(
      const http::Request& router_request) const;
  /// `prefill` is null for local prefill. A full instance is chosen only if `accepts_full`.
  [[nodiscard]] std::optional<policy::Choice> select_decode(const Instance* prefill,
                                                            bool accepts_full = false) const;
  /// Whether an instance other than `current` has room, and could prefill the request by
  /// `deadline`.
  [[nodiscard]] bool has_timely_decode(const Instance& current, TimePoint deadline) const;
  /// Whether a handoff to an instance other than `current` would end within `timeout`.
  [[nodiscard]] bool has_timely_handoff(const Instance& current, Duration timeout) const;
  /// Selects both instances. A request that is not `is_transferable` gets local prefill.
  [[nodiscard]] std::optional<Route> select_any_route(bool is_transferable) const;
  /// As `select_any_route`, but the decode instance may be full. An accepted request queues there.
  /// One that has been queued before gets the instance whose responses will all end first.
  [[nodiscard]] std::optional<Route> select_queue() const;
  /// Returns a decode instance with room and another fingerprint than `decode`, as in an upgrade.
  [[nodiscard]] std::optional<policy::Choice> select_other_fingerprint(
      const Instance& decode) const;
  [[nodiscard]] bool has_model(const Instance& instance) const;
  /// The API of `instance` has rejected the request, so no selection in its role considers an
  /// instance with the same `Limits::validation_digest`.
  void record_rejection(const Instance& instance);
  /// Does that for a decode instance, if one with other limits remains.
  [[nodiscard]] bool try_exclude_limits(const Instance& decode);
  /// Call it at a stream's first output. From then on, `select_decode` requires the fingerprint of
  /// `decode`, and prefers its configuration, or else an instance that allows `max_tokens`.
  void record_origin(const Instance& decode, std::size_t max_tokens);
  /// Omits `decode`, which has not repeated the stream's output. If its configuration is not that
  /// of the origin, all instances with that configuration are omitted.
  void record_divergence(const Instance& decode);
  /// Whether the stream can outgrow the context of `decode`, which is shorter than the origin's.
  [[nodiscard]] bool may_outgrow(const Instance& decode) const;
  /// Whether an instance has diverged, and no other one remains to be asked.
  [[nodiscard]] bool is_divergence_final() const;
  /// Restricts the decode instances to those with `Hello::fails_aborted_requests`. Throws
  /// `http::RequestError` if some are usable, but no known one has it.
  void require_abort_check();
  /// Whether a decode instance could take the request, now or once it has room.
  [[nodiscard]] bool has_available_decode() const;
  [[nodiscard]] bool is_decode_available(policy::InstanceId instance_id) const;
  /// Makes `select_decode` omit `failed`, and prefer the instances that share neither steps nor an
  /// API with it.
  void exclude_decode(const Instance& failed);
  [[nodiscard]] policy::Demand create_decode_demand(const Instance* prefill) const;
  /// Up to `max_count` instances of each role that answer and have the request's model and
  /// fingerprint, the longest history first. Draining instances count, and excluded hosts do not.
  [[nodiscard]] std::vector<HistorySource> find_histories(std::size_t max_count) const;
  /// Whether a decode instance of the request could offer half of the prompt.
  [[nodiscard]] bool has_decode_history() const;
  /// The best source for `loader`, which has `cached_tokens`. Null if that is the request's decode
  /// instance, or no load pays.
  [[nodiscard]] const Instance* select_third_source(const Instance& loader,
                                                    std::size_t cached_tokens) const;
  /// Whether `instance` has the `running_dispatch`. It then offers the prompt without a further
  /// request, which a draining engine may reject.
  [[nodiscard]] bool is_running_source(const Instance& instance) const {
    return running_dispatch && running_dispatch->is_on(instance);
  }
  [[nodiscard]] bool can_load_history(const Instance& prefill) const {
    return loads_histories && prefill.get_hello().can_load_history();
  }
  /// Whether a handoff between the two can omit the prefix hit of `decode`.
  [[nodiscard]] bool can_omit_history(const Instance& prefill, const Instance& decode) const {
    return can_load_history(prefill) && decode.get_hello().can_offer_history();
  }
  /// Returns the cheapest of `handoff` and local prefill on its decode instance. Unless that
  /// instance `has_request`, local prefill on another one that holds the history competes too.
  [[nodiscard]] Route select_route(const Route& handoff, bool has_request = false) const;
  /// The wait for the prefill of `route` that admission compares with its limit.
  [[nodiscard]] Duration estimate_net_wait(const Route& route) const;
  /// After a large loss of capacity, overtaking would leave the whole backlog to the long prompts,
  /// and the short ones would see no queue that makes them use the decode instances.
  [[nodiscard]] bool keeps_order() const { return context_.prefill_pool.get_lost_share() > 0.1; }
  [[nodiscard]] std::size_t count_handoff_tokens(std::size_t begin_token) const {
    return demand.token_count - std::min(begin_token, demand.token_count);
  }
  /// The time from the end of remote prefill to the first token, for a handoff from `begin_token`.
  /// It is proportional to the tokens, so that no unusually long handoff seems to be late.
  [[nodiscard]] Duration estimate_delivery_time(std::size_t begin_token = 0) const;
  /// The time until the first token on `route`, with the intake of the instances that lack the
  /// request.
  [[nodiscard]] Duration estimate_time(const Route& route) const;

  /// Its `token_count` is an estimate until an agent has reported it.
  policy::Demand demand;
  /// `policy::Demand::max_wait` for its prefill instance, until the request is urgent.
  Duration max_prefill_wait = Duration::max();
  /// False if another router calls the decode instance, whose prefix hit is then unknown.
  bool loads_histories = true;
  /// The room that a decode agent has required for it, which includes its output. 0 if unknown.
  std::size_t min_decode_tokens = 0;
  /// What the request asks for, or 0.
  std::size_t max_output_tokens = 0;
  std::size_t logprob_count = 0;
  /// A request with the same prompt, which can be the source of a history load.
  std::optional<RunningDispatch> running_dispatch;
  /// If set, both instances must have it.
  std::optional<std::string> fingerprint;
  std::vector<std::string> excluded_hosts;
  std::vector<policy::InstanceId> excluded_prefill_ids;
  std::vector<policy::InstanceId> excluded_decode_ids;
  /// `select_prefill` requires it. All copies of a placement share it.
  FailureHistory* failures = nullptr;

 private:
  /// A history that a prefill instance can load.
  struct Source {
    HistorySource history;
    /// What the further dispatch costs, unless the instance is the request's decode instance.
    Duration dispatch_time{};
  };

  /// The two cases of `select_any_route`: several fingerprints are possible, or one.
  [[nodiscard]] std::optional<Route> select_version(bool is_transferable) const;
  [[nodiscard]] std::optional<Route> select_version_route(bool is_transferable) const;
  /// The source with which a load saves most time. `loader` may be null, and is no source.
  [[nodiscard]] std::optional<Source> select_source(const Instance* loader) const;
  [[nodiscard]] bool may_be_own_decode(const Instance& instance) const;
  /// As the public overload. If `required_id` is set, no other instance is acceptable.
  [[nodiscard]] std::optional<policy::Choice> select_decode(
      const Instance* prefill, bool accepts_full,
      std::optional<policy::InstanceId> required_id) const;
  /// Local prefill on the available decode instance that holds most of the prompt, if it has room.
  [[nodiscard]] std::optional<policy::Choice> select_history_holder() const;
  [[nodiscard]] bool has_arrived(const Instance& instance) const {
    return hits_ != nullptr && hits_->contains(&instance);
  }
  /// The time to the first token, and the delay that the route causes to running streams.
  [[nodiscard]] Duration estimate_cost(const Route& route) const;
  /// Whether a prompt that the instance of `local` lacks may use its reserve for failures.
  [[nodiscard]] bool may_use_reserve(const policy::Choice& local,
                                     const policy::Choice& remote) const;
  [[nodiscard]] bool can_decode(const Instance& instance) const;
  /// It relies on an estimate, so such an instance is only avoided. Its API has the last word.
  [[nodiscard]] bool exceeds_limits(const Instance& instance) const;
  [[nodiscard]] bool is_rejected_by(const Instance& instance) const;
  [[nodiscard]] bool may_continue_on(const Instance& decode) const;
  [[nodiscard]] std::vector<const Instance*> find_continuation_candidates() const;
  /// Whether it has no stream, or no slot for the request's adapter.
  [[nodiscard]] bool is_full(const Instance& decode) const;
  /// Those that `exceeds_limits`, `record_origin` or `AdapterShortages` advises against.
  [[nodiscard]] std::vector<policy::InstanceId> find_unsuitable_decode_ids() const;

  Context& context_;
  const std::string& model_;
  /// See `create_view`.
  const PrefixHits* hits_ = nullptr;
  const Instance* decode_ = nullptr;
  std::vector<policy::InstanceId> avoided_decode_ids_;
  /// `Hello::is_prefill` and `Limits::validation_digest`.
  std::vector<std::pair<bool, std::uint64_t>> rejections_;
  /// The `Limits::validation_digest` of the instance that began the stream.
  std::optional<std::uint64_t> origin_digest_;
  /// Its `Limits::max_sequence_tokens`, or 0.
  std::uint64_t origin_sequence_tokens_ = 0;
  std::vector<policy::InstanceId> diverged_ids_;
  /// Those that were silent at the last divergence. A pause can outlast an entry in the pool.
  std::vector<policy::InstanceId> silent_candidate_ids_;
  bool needs_abort_check_ = false;
};

}  // namespace kvhandoff::gateway
