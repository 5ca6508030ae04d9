#include "event_queue.h"

#include <sys/eventfd.h>

#include <system_error>

#include "bindings.h"

namespace kvhandoff::python {
namespace {

/// Later events are counted as `events_dropped` until Python catches up.
constexpr std::size_t kMaxQueuedItemCount = 65'536;

bool is_routine(std::string_view name) {
  return name == "offer" || name == "release" || name == "transfer_start" || name == "transfer_end";
}

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

py::list convert_metrics(const EventQueue& queue) {
  py::list rows;
  for (const auto& [key, totals] : queue.get_metrics()) {
    rows.append(py::make_tuple(key.first, key.second, totals.event_count, totals.byte_count));
  }
  return rows;
}

}  // namespace

EventQueue::EventQueue(bool queues_routine_events)
    : queues_routine_events_(queues_routine_events), descriptor_(eventfd(0, EFD_CLOEXEC)) {
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

// It takes no lock, which in a forked child could be held by a thread that no longer exists.
EventQueue::~EventQueue() {
  if (descriptor_ >= 0) close(descriptor_);
}

void EventQueue::wake_reader() {
  const std::scoped_lock lock(mutex_);
  if (descriptor_ >= 0) eventfd_write(descriptor_, 1);
}

void EventQueue::close_descriptor() {
  const std::scoped_lock lock(mutex_);
  if (descriptor_ >= 0) close(std::exchange(descriptor_, -1));
}

EventSink EventQueue::create_sink() {
  return [self = shared_from_this()](const Event& event) { self->push_event(event); };
}

void EventQueue::push_event(const Event& event) {
  const std::scoped_lock lock(mutex_);
  Totals& totals = metrics_[{std::string(event.name),
                             std::string(event.reason.empty() ? event.verdict : event.reason)}];
  ++totals.event_count;
  totals.byte_count += event.byte_count.value_or(0);
  if (!queues_routine_events_ && is_routine(event.name)) return;
  if (items_.size() >= kMaxQueuedItemCount) {
    ++metrics_[{"events_dropped", ""}].event_count;
    return;
  }
  append_item(StoredEvent{event, std::string(event.name), std::string(event.verdict),
                          std::string(event.reason)});
}

FleetCallbacks EventQueue::create_fleet_callbacks() {
  const std::shared_ptr<EventQueue> self = shared_from_this();
  return {
      .on_pod =
          [self](const PodStatus& status) {
            self->push_call({"on_pod", PodCall{status}});
          },
      .on_backlogs =
          [self](const std::string& pod, std::span<const Duration> backlogs) {
            self->push_call({"on_backlogs", BacklogsCall{pod, {backlogs.begin(), backlogs.end()}}});
          },
      .on_consumer =
          [self](const ConsumerInfo& consumer, bool is_listed) {
            self->push_call(
                {"on_consumer", ConsumerCall{consumer.name, consumer.service_address, is_listed}});
          }};
}

void EventQueue::push_call(FleetCall call) {
  const std::scoped_lock lock(mutex_);
  // Backlogs are periodic, so a later report replaces a dropped one.
  if (items_.size() >= kMaxQueuedItemCount && std::holds_alternative<BacklogsCall>(call.second))
    return;
  append_item(std::move(call));
}

void EventQueue::append_item(Item item) {
  items_.push_back(std::move(item));
  if (items_.size() == 1 && descriptor_ >= 0) eventfd_write(descriptor_, 1);
}

py::list EventQueue::pop_all() {
  std::vector<Item> items;
  {
    const std::scoped_lock lock(mutex_);
    items.swap(items_);
  }
  py::list objects;
  for (const Item& item : items) {
    if (const auto* event = std::get_if<StoredEvent>(&item)) {
      objects.append(convert_to_dict(*event));
    } else {
      objects.append(py::cast(std::get<FleetCall>(item), py::return_value_policy::copy));
    }
  }
  return objects;
}

EventQueue::Metrics EventQueue::get_metrics() const {
  const std::scoped_lock lock(mutex_);
  return metrics_;
}

py::dict EventQueue::convert_to_dict(const StoredEvent& stored) {
  const Event& event = stored.event;
  py::dict fields;
  const auto add_text = [&](const char* key, const std::string& value) {
    if (!value.empty()) fields[key] = decode_text(value);
  };
  const auto add_number = [&](const char* key, const auto& value) {
    if (value) fields[key] = *value;
  };
  const auto add_time = [&](const char* key, std::optional<TimePoint> value) {
    if (value) fields[key] = to_milliseconds(value->time_since_epoch());
  };
  add_time("time_ms", event.time);
  add_text("event", stored.name);
  add_text("request_id", event.request_id);
  add_number("attempt", event.attempt);
  add_text("host", event.domain.host);
  add_text("pod", event.domain.pod);
  add_number("rank", event.rank);
  add_number("incarnation", event.incarnation);
  add_text("verdict", stored.verdict);
  add_text("reason", stored.reason);
  add_text("detail", event.detail);
  add_text("peer", event.peer);
  add_number("bytes", event.byte_count);
  add_number("tokens", event.token_count);
  add_time("last_progress_ms", event.last_progress);
  if (event.longest_stall) fields["longest_stall_ms"] = to_milliseconds(*event.longest_stall);
  add_time("deadline_ms", event.deadline);
  return fields;
}

void bind_events(py::module_& module) {
  py::class_<EventQueue, std::shared_ptr<EventQueue>>(module, "EventQueue")
      .def(py::init<bool>())
      .def("get_descriptor", &EventQueue::get_descriptor)
      .def("wake_reader", &EventQueue::wake_reader)
      .def("close_descriptor", &EventQueue::close_descriptor)
      .def("pop_all", &EventQueue::pop_all)
      .def("get_metrics", &convert_metrics);
}

}  // namespace kvhandoff::python
