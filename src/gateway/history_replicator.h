// Restores the second copy of a long history after one of its holders has left.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "gateway/openai/engine_request.h"
#include "kvhandoff/types.h"

namespace kvhandoff::gateway {

struct Context;

/// A turn leaves its history on two instances, and the next turn replaces a lost copy. A
/// conversation that pauses can lose both, as in a rolling restart. So the gateway keeps the latest
/// long prompts, and makes an idle prefill instance load one that has a single holder left. An
/// instance offers a history only to a request with its prompt. See journal/history-copies.md.
class HistoryReplicator {
 public:
  /// The oldest prompts are dropped beyond this total size.
  static constexpr std::size_t kMaxBodyBytes = std::size_t{256} << 20;

  explicit HistoryReplicator(Context& context);
  ~HistoryReplicator();

  /// Call it at a request's first token. `prefill_time` is that of all `token_count` tokens.
  void add_prompt(const EngineRequest& body, const std::string& request_id, std::size_t token_count,
                  Duration prefill_time);
  void handle_tick();

 private:
  class Copy;

  struct Prompt {
    /// Asks for one token. It may share the client's body.
    http::Request request;
    /// The memory that `request` keeps alive.
    std::size_t byte_count = 0;
    std::string request_id;
    std::string model;
    /// Only those under which its holders are recorded.
    PromptKeys keys;
    std::size_t token_count = 0;
    /// An instance with this many tokens counts as a holder.
    std::size_t min_held_tokens = 0;
    /// The fleet's outages until the prompt last had two holders or got a copy.
    std::uint64_t outage_count = 0;
    /// No copy starts before this time.
    TimePoint next_copy_time;
  };
  using Prompts = std::list<Prompt>;

  /// Returns false if no instance holds the prompt.
  [[nodiscard]] bool check_holders(Prompt& prompt);
  [[nodiscard]] std::uint64_t count_outages() const;
  void remove_prompt(Prompts::iterator prompt);

  Context& context_;
  /// The oldest is first. A conversation's next turn replaces its prompt.
  Prompts prompts_;
  boost::unordered_flat_map<std::uint64_t, Prompts::iterator> prompts_by_last_key_;
  std::size_t body_bytes_ = 0;
  /// The next tick goes on from here.
  Prompts::iterator next_checked_ = prompts_.end();
  std::list<Copy> copies_;
  TimePoint next_start_time_;
  std::uint32_t copy_count_ = 0;
};

}  // namespace kvhandoff::gateway
