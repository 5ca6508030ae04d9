// The prompts that an instance holds, as far as its gateways have sent them.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <list>
#include <memory>

#include "kvhandoff/agent.pb.h"
#include "kvhandoff/types.h"

namespace kvhandoff::agent {

/// Models a cache that evicts the least recently used conversation. It has one record for each
/// conversation, which the next turn replaces. Every gateway keeps a copy of its set of keys.
class PrefixDirectory {
 public:
  /// Beyond these limits, a prompt's first keys and the oldest records are dropped.
  static constexpr std::size_t kMaxPromptKeyCount = 128;
  static constexpr std::size_t kMaxKeyCount = 1 << 20;

  /// Each element is one change of the set of keys.
  using Changes = std::deque<std::shared_ptr<const proto::CachedPrefix>>;

  struct Update {
    Changes changes;
    /// Whether a gateway without `changes` would miss a large part of the prompt.
    bool is_urgent = false;
  };

  explicit PrefixDirectory(std::size_t capacity_tokens) : capacity_tokens_(capacity_tokens) {}

  [[nodiscard]] Update add_prompt(const proto::CachedPrefix& prompt, TimePoint now = {});
  /// Reverts `add_prompt` for the prompt with `last_key`, unless the instance had most of it
  /// cached. The records that it has displaced do not return.
  [[nodiscard]] Changes cancel_prompt(std::uint64_t last_key);
  /// The changes that lead from the empty set to the present one, with the latest prompts first.
  [[nodiscard]] Changes create_snapshot() const;
  /// The `CachedPrefix::sequence` of the last change.
  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  /// The chance that a token which the cache evicts now would have been used again. It compares the
  /// time that a record lasts with the time between a conversation's turns.
  [[nodiscard]] double estimate_cache_pressure(TimePoint now) const;

 private:
  struct Record {
    std::vector<std::uint64_t> keys;
    std::size_t prompt_tokens = 0;
    /// Without the prefix that another conversation had cached before its first turn.
    std::size_t own_tokens = 0;
    TimePoint time{};
    /// Whether a large part of the prompt was not cached at its arrival.
    bool is_cancellable = false;
    /// For a cancellable record: the one that it has replaced, if that was valid.
    std::unique_ptr<Record> previous{};
  };

  /// The keys that have gained their first record, and those that have lost their last one.
  struct KeyChanges {
    std::vector<std::uint64_t> added_keys;
    std::vector<std::uint64_t> removed_keys;
  };

  [[nodiscard]] Changes encode_changes(const KeyChanges& key_changes);
  /// Its keys must be counted already, and its last key must be that of no other record.
  void insert_record(Record record);
  void count_keys(const Record& record, KeyChanges& changes);
  Record remove_record(std::list<Record>::iterator record, KeyChanges& changes);

  std::size_t capacity_tokens_;
  /// The most recently used is first.
  std::list<Record> records_;
  boost::unordered_flat_map<std::uint64_t, std::list<Record>::iterator> records_by_last_key_;
  /// How many records have each key.
  boost::unordered_flat_map<std::uint64_t, std::uint32_t> reference_counts_;
  /// The sums over `records_` of `own_tokens` and of the number of keys.
  std::size_t token_count_ = 0;
  std::size_t key_count_ = 0;
  /// A moving average of the age at which a record is replaced.
  Duration turn_interval_{};
  std::uint64_t sequence_ = 0;
};

/// Moves as many of `changes` to `field` as a gateway can apply without a noticeable pause.
void move_prefix_changes(PrefixDirectory::Changes& changes,
                         google::protobuf::RepeatedPtrField<proto::CachedPrefix>& field);
/// The same, and states whether any remain.
void write_prefix_changes(PrefixDirectory::Changes& changes, proto::AgentMessage& message);

}  // namespace kvhandoff::agent
