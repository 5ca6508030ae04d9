#include "tools/check/request_index.h"

#include <algorithm>

namespace kvhandoff::check {
namespace {

auto match_event(std::string_view name, std::string_view node) {
  return [=](const EventRecord* event) {
    return event->event == name && (node.empty() || event->node == node);
  };
}

}  // namespace

const EventRecord* EventList::find_event(std::string_view name, std::string_view node) const {
  const auto match = std::ranges::find_if(events_, match_event(name, node));
  return match == events_.end() ? nullptr : *match;
}

std::vector<const EventRecord*> EventList::select_events(std::string_view name,
                                                         std::string_view node) const {
  std::vector<const EventRecord*> matches;
  std::ranges::copy_if(events_, std::back_inserter(matches), match_event(name, node));
  return matches;
}

const EventRecord* EventList::find_load_end() const {
  if (const EventRecord* abandon = find_event("abandon")) return abandon;
  const std::vector<const EventRecord*> ends = select_events("transfer_end");
  const bool is_complete = !ends.empty() && ends.size() >= select_events("transfer_start").size();
  return is_complete ? ends.back() : nullptr;
}

EventList EventList::select_link(const EventRecord& event) const {
  EventList link;
  for (const EventRecord* other : events_) {
    if (other->node == event.node && other->rank == event.rank) link.add_event(*other);
  }
  return link;
}

RequestIndex::RequestIndex(const Record& record) {
  for (const RequestRecord& request : record.requests) {
    histories_[request.request_id].client = &request;
  }
  // Events without a request form one history, so that a malformed record cannot miss a lookup.
  for (const EventRecord& event : record.events) {
    events_by_name_[event.event].push_back(&event);
    RequestHistory& history = histories_[event.request_id];
    EventList& attempt = history.attempts[event.attempt];
    if (!event.request_id.empty() && !history.is_repeated) {
      history.is_repeated =
          (event.event == "request" && history.events.find_event("request") != nullptr) ||
          (event.event == "admit" && attempt.find_event("admit") != nullptr);
    }
    if (!is_history_event(event)) history.events.add_event(event);
    attempt.add_event(event);
  }
}

const std::vector<const EventRecord*>& RequestIndex::get_events(std::string_view name) const {
  static const std::vector<const EventRecord*> no_events;
  const auto entry = events_by_name_.find(name);
  return entry == events_by_name_.end() ? no_events : entry->second;
}

std::vector<const EventRecord*> RequestIndex::select_unambiguous_events(
    std::string_view name) const {
  std::vector<const EventRecord*> events = get_events(name);
  std::erase_if(events, [this](const EventRecord* event) {
    return get_history(event->request_id).is_ambiguous();
  });
  return events;
}

std::size_t RequestIndex::count_ambiguous_ids() const {
  return static_cast<std::size_t>(std::ranges::count_if(
      histories_, [](const auto& entry) { return entry.second.is_ambiguous(); }));
}

}  // namespace kvhandoff::check
