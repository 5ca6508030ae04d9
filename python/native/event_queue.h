#pragma once

#include <pybind11/pybind11.h>

#include <map>
#include <memory>
#include <mutex>
#include <variant>
#include <vector>

#include "kvhandoff/event.h"
#include "kvhandoff/fleet_watcher.h"

namespace kvhandoff::python {

/// Counts one node's events, and carries them and fleet callbacks from its I/O threads to Python.
/// Thread-safe. Its mutex is never held while the GIL is requested.
class EventQueue : public std::enable_shared_from_this<EventQueue> {
 public:
  struct Totals {
    std::uint64_t event_count = 0;
    std::uint64_t byte_count = 0;
  };
  /// By an event's name, and its reason or verdict.
  using Metrics = std::map<std::pair<std::string, std::string>, Totals>;

  /// Unless `queues_routine_events`, the events of a successful handoff are only counted.
  explicit EventQueue(bool queues_routine_events);
  ~EventQueue();

  [[nodiscard]] EventSink create_sink();
  [[nodiscard]] FleetCallbacks create_fleet_callbacks();

  /// An eventfd that is incremented when the queue stops being empty.
  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  void wake_reader();
  /// Later items wake nobody.
  void close_descriptor();
  /// Returns a dict for each event, and for each fleet callback its name and its arguments. It
  /// needs the GIL.
  [[nodiscard]] pybind11::list pop_all();
  [[nodiscard]] Metrics get_metrics() const;

 private:
  /// An `Event` with copies of the strings that it only views.
  struct StoredEvent {
    Event event;
    std::string name;
    std::string verdict;
    std::string reason;
  };
  using PodCall = std::tuple<PodStatus>;
  using BacklogsCall = std::tuple<std::string, std::vector<Duration>>;
  using ConsumerCall = std::tuple<std::string, std::string, bool>;
  using FleetCall = std::pair<std::string_view, std::variant<PodCall, BacklogsCall, ConsumerCall>>;
  using Item = std::variant<StoredEvent, FleetCall>;

  void push_event(const Event& event);
  void push_call(FleetCall call);
  /// Requires `mutex_`.
  void append_item(Item item);
  [[nodiscard]] static pybind11::dict convert_to_dict(const StoredEvent& stored);

  bool queues_routine_events_;
  int descriptor_;
  mutable std::mutex mutex_;
  std::vector<Item> items_;
  Metrics metrics_;
};

/// Binds an options struct with its `secret`, and its `on_event` as a property that takes an
/// `EventQueue`.
template <typename Options>
pybind11::class_<Options> bind_node_options(pybind11::module_& module, const char* name) {
  return pybind11::class_<Options>(module, name)
      .def(pybind11::init())
      .def_readwrite("secret", &Options::secret)
      .def_property("event_queue", nullptr, [](Options& options, EventQueue& queue) {
        options.on_event = queue.create_sink();
      });
}

}  // namespace kvhandoff::python
