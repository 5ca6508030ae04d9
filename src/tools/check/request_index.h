// A record's events, grouped by request and attempt.
#pragma once

#include <map>
#include <unordered_map>

#include "tools/check/record.h"

namespace kvhandoff::check {

/// Whether `event` is about the load of a history by a prefill instance. That has an attempt of its
/// own, which is that of the prefill plus 1,000,000.
[[nodiscard]] inline bool is_history_event(const EventRecord& event) {
  return event.attempt > 1'000'000;
}

/// A few events, in the order of `Record::events`. An empty `node` argument matches every node.
class EventList {
 public:
  void add_event(const EventRecord& event) { events_.push_back(&event); }
  [[nodiscard]] const std::vector<const EventRecord*>& get_events() const { return events_; }

  /// The first event called `name`, or null.
  [[nodiscard]] const EventRecord* find_event(std::string_view name,
                                              std::string_view node = {}) const;
  [[nodiscard]] std::vector<const EventRecord*> select_events(std::string_view name,
                                                              std::string_view node = {}) const;
  /// The first `abandon`, or the last `transfer_end` if every part of the load has one, or null.
  [[nodiscard]] const EventRecord* find_load_end() const;
  /// The events that the node of `event` wrote about the same source rank.
  [[nodiscard]] EventList select_link(const EventRecord& event) const;

 private:
  std::vector<const EventRecord*> events_;
};

struct RequestHistory {
  /// Null for a request of another client.
  const RequestRecord* client = nullptr;
  /// The events of all attempts but the loads of histories, and those that belong to none.
  EventList events;
  std::map<std::uint32_t, EventList> attempts;
  /// The id arrived twice, or one attempt was admitted twice. A killed gateway can lose an arrival.
  bool is_repeated = false;

  /// Whether another client sent several requests with this id. Their attempts have equal numbers,
  /// so no event can be assigned to one of them.
  [[nodiscard]] bool is_ambiguous() const { return client == nullptr && is_repeated; }
};

/// Points into the record, which outlives it.
class RequestIndex {
 public:
  explicit RequestIndex(const Record& record);

  /// `request_id` must occur in the record.
  [[nodiscard]] const RequestHistory& get_history(std::string_view request_id) const {
    return histories_.at(request_id);
  }
  /// The events of the attempt that `event` belongs to.
  [[nodiscard]] const EventList& get_attempt(const EventRecord& event) const {
    return get_history(event.request_id).attempts.at(event.attempt);
  }
  /// All events of the record that are called `name`.
  [[nodiscard]] const std::vector<const EventRecord*>& get_events(std::string_view name) const;
  /// As `get_events`, without those of ambiguous histories. For rules that pair a request's events.
  [[nodiscard]] std::vector<const EventRecord*> select_unambiguous_events(
      std::string_view name) const;
  [[nodiscard]] std::size_t count_ambiguous_ids() const;

 private:
  std::unordered_map<std::string_view, RequestHistory> histories_;
  std::unordered_map<std::string_view, std::vector<const EventRecord*>> events_by_name_;
};

}  // namespace kvhandoff::check
