// Keeps a long history in the fleet while its holders leave.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "gateway/instance_pool.h"
#include "gateway/openai/prefix_hasher.h"
#include "gateway/running_dispatch.h"

namespace kvhandoff::gateway {

struct Context;
struct RequestScope;

/// A turn leaves its history on two instances, and the next turn replaces a lost copy. A rolling
/// restart can end both before that turn. So the gateway makes an idle prefill instance load a
/// history that has a single holder left, or at once if all of its holders drain. An instance
/// offers a history only to a request with its prompt, so the gateway keeps the long prompts of its
/// open requests, and of the latest ones that have ended. See journal/planned-rolls.md.
class HistoryReplicator {
 public:
  /// The oldest prompts of ended requests are dropped beyond this total size.
  static constexpr std::size_t kMaxBodyBytes = std::size_t{256} << 20;

  explicit HistoryReplicator(Context& context);
  ~HistoryReplicator();

  /// Call it at the first token of each attempt. `prefill_time` is that of the whole prompt.
  void add_prompt(const RequestScope& request, Duration prefill_time,
                  const std::optional<RunningDispatch>& running_dispatch);
  /// Call it at the end of every request.
  void record_request_end(const RequestScope& request);
  void handle_tick();

 private:
  class Copy;

  struct Holder {
    /// Null if the instance has drained or had an outage since `outage_count`.
    [[nodiscard]] const Instance* find_instance() const;

    const InstancePool* pool = nullptr;
    policy::InstanceId instance_id = 0;
    std::uint64_t outage_count = 0;
  };

  struct Prompt {
    /// `check_prompt` removes those that drain.
    boost::container::small_vector<Holder, 2> holders{};
    /// Those of the whole fleet, when `holders` was set.
    std::uint64_t outage_count = 0;
    /// It is positive from the loss of a holder until the prompt has two again.
    int remaining_copy_count = 0;
    /// No copy starts before this time, unless all holders drain.
    TimePoint next_copy_time{};
    /// Asks for one token. It may share the client's body.
    http::Request request{};
    /// The memory that `request` keeps alive. It is empty while the client's request is open.
    std::optional<std::size_t> byte_count{};
    std::optional<RunningDispatch> running_dispatch;
    std::string request_id;
    std::string model;
    /// That of the holders.
    std::string fingerprint{};
    /// Only those under which its holders are recorded.
    PromptKeys keys;
    std::size_t token_count = 0;
    /// An instance with this many tokens counts as a holder.
    std::size_t min_held_tokens = 0;
  };
  using Prompts = std::list<Prompt>;

  /// Counts down `retry_count` for each copy that it tries to start without a new loss.
  void check_prompts(Prompts& prompts, std::size_t& retry_count);
  /// Sets `holders`, `outage_count` and `fingerprint`. Returns whether any instance holds it.
  [[nodiscard]] bool update_holders(Prompt& prompt) const;
  /// Whether any gateway has dispatched the next turn of its conversation.
  [[nodiscard]] bool has_successor(const Prompt& prompt) const;
  /// Returns false if the prompt is no longer worth its memory.
  [[nodiscard]] bool check_prompt(Prompt& prompt, bool has_lost_holder);
  /// Whether the prompt needs a copy, and the budget and the pacing allow one.
  [[nodiscard]] bool may_copy(const Prompt& prompt, TimePoint now) const;
  bool try_start_copy(const Prompt& prompt);
  [[nodiscard]] std::uint64_t count_outages() const;
  void remove_prompt(Prompts::iterator prompt);

  Context& context_;
  /// The oldest is first in both.
  Prompts open_prompts_;
  Prompts ended_prompts_;
  boost::unordered_flat_map<std::uint64_t, Prompts::iterator> prompts_by_last_key_;
  std::size_t body_bytes_ = 0;
  /// The search for ended prompts with a successor goes on from here.
  Prompts::iterator next_checked_ = ended_prompts_.end();
  TimePoint next_check_time_;
  std::list<Copy> copies_;
  /// For each recent source, when its next paced copy may start.
  boost::unordered_flat_map<const Instance*, TimePoint> next_start_times_;
  std::uint32_t copy_count_ = 0;
};

}  // namespace kvhandoff::gateway
