// The gateway's side of a replay. python/kvhandoff/vllm/_stream_replay.py is the engine's side.
#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <vector>

#include "http/prefetch.h"

namespace kvhandoff::gateway {

/// Starts the optional first line of an engine's event. The rest of that line continues the
/// records.
inline constexpr std::string_view kReplayFieldPrefix = "replay: ";
/// A stream with more records cannot be replayed. A token takes about 6 bytes, or 30 for each of
/// its log probabilities.
inline constexpr std::size_t kMaxReplayRecordBytes = 8 << 20;

/// What another instance needs to produce the delivered events again, and what the gateway needs to
/// check them.
struct ReplayLog {
  /// The tokens and their chunk boundaries. Only engines interpret it. Empty if there is no log.
  std::string records;
  std::size_t event_count = 0;
  /// Covers all events, with an index of `identifiers` in place of each identifier.
  std::uint64_t digest = 0;
  /// The distinct ids and creation times that the client has, in the order of their first use.
  std::vector<boost::json::value> identifiers;
};

/// The position of one attempt in a `ReplayLog`. Only `commit_events` changes the log.
class ReplayCursor {
 public:
  enum class EventKind { kReplayed, kNew, kDiverged };

  /// Takes the rest of a line that starts with `kReplayFieldPrefix`.
  void add_records(std::string_view records);
  /// Takes the attempt's next event, of which `data` is the text. A difference from the log's
  /// events gives `kDiverged` at the last of them. With `kNew`, `event` and `data` have the
  /// client's identifiers, and `data` is valid until the next call.
  [[nodiscard]] EventKind read_event(const ReplayLog& log, boost::json::object& event,
                                     std::string_view& data);
  /// Adds the new events to `log`, which the client is about to receive.
  void commit_events(ReplayLog& log);
  /// Adds the buffers that a usual event touches.
  void list_memory(const ReplayLog& log, http::PrefetchList& list) const;

  /// Whether the engine has sent records. If it was given a log, that confirms the replay.
  [[nodiscard]] bool has_records() const { return has_records_; }
  [[nodiscard]] bool has_unreplayed_events(const ReplayLog& log) const {
    return event_count_ < log.event_count;
  }

 private:
  /// A member of an event whose text has to change.
  struct Replacement {
    std::string old_text;
    std::string new_text;
  };

  void hash_value(const boost::json::value& value);
  /// Hashes a part of an event that can have identifiers, and replaces those.
  void read_structure(const ReplayLog& log, boost::json::object& members);
  void read_identifier(const ReplayLog& log, boost::json::key_value_pair& member);
  /// Returns false unless `data` has the old text of each of `replacements_`.
  [[nodiscard]] bool apply_replacements(std::string_view& data);

  bool has_records_ = false;
  std::string uncommitted_records_;
  std::size_t event_count_ = 0;
  std::uint64_t digest_ = 0;
  /// This attempt's own values of `ReplayLog::identifiers`.
  std::vector<boost::json::value> identifiers_;
  std::vector<Replacement> replacements_;
  std::string edited_data_;
};

}  // namespace kvhandoff::gateway
