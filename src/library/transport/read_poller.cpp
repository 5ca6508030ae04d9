#include "library/transport/read_poller.h"

#include <algorithm>
#include <utility>

#include "library/transport/tcp_connector.h"

namespace kvhandoff::transport {

namespace {

/// An entry is a member of a stream, whose other members its task touches too.
void prefetch_entry(const void* entry) {
  for (const int offset : {-64, 0, 64, 128}) {
    __builtin_prefetch(static_cast<const char*>(entry) + offset);
  }
}

}  // namespace

bool ReadPoller::Entry::start_polling(int socket) {
  socket_ = socket;
  is_suspended_ = false;
  if (!poller_.open_set() || !control_events(EPOLL_CTL_ADD, EPOLLIN)) socket_ = -1;
  return is_polling();
}

Task ReadPoller::Entry::stop_polling() {
  if (!is_polling()) return nullptr;
  // Closing the socket would not remove it while a forked child has a copy.
  control_events(EPOLL_CTL_DEL, 0);
  socket_ = -1;
  for (epoll_event& event : poller_.batch_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  return std::exchange(task_, nullptr);
}

void ReadPoller::Entry::wait_readable(Task task) {
  if (std::exchange(is_suspended_, false)) control_events(EPOLL_CTL_MOD, EPOLLIN);
  // Destroying the previous task may destroy this entry, so that happens last.
  const Task previous = std::exchange(task_, std::move(task));
}

bool ReadPoller::Entry::control_events(int operation, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.ptr = this}};
  return ::epoll_ctl(poller_.epoll_.native_handle(), operation, socket_, &event) == 0;
}

bool ReadPoller::open_set() {
  if (epoll_.is_open()) return true;
  FileDescriptor descriptor(::epoll_create1(EPOLL_CLOEXEC));
  if (!descriptor.is_open() || register_socket(epoll_, std::move(descriptor))) return false;
  wait_for_batch();
  return true;
}

void ReadPoller::wait_for_batch() {
  epoll_.async_wait(Descriptor::wait_read, [this](const boost::system::error_code& error) {
    if (!error) run_batch();
  });
}

void ReadPoller::run_batch() {
  const int event_count =
      ::epoll_wait(epoll_.native_handle(), events_.data(), kMaxBatchSize, /*timeout=*/0);
  batch_ = std::span(events_).first(static_cast<std::size_t>(std::max(event_count, 0)));
  try {
    while (!batch_.empty()) {
      auto* const entry = static_cast<Entry*>(batch_.front().data.ptr);
      batch_ = batch_.subspan(1);
      if (!batch_.empty() && batch_.front().data.ptr != nullptr)
        prefetch_entry(batch_.front().data.ptr);
      if (entry == nullptr) continue;
      if (entry->task_) {
        std::exchange(entry->task_, nullptr)();
      } else {
        // No mask excludes errors and hang-ups, but this one reports them at most once.
        entry->is_suspended_ = true;
        entry->control_events(EPOLL_CTL_MOD, EPOLLONESHOT);
      }
    }
  } catch (...) {
    // The remaining sockets are still ready, so the next batch has them.
    wait_for_batch();
    throw;
  }
  wait_for_batch();
}

}  // namespace kvhandoff::transport
