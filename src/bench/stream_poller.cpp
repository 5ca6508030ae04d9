#include "bench/stream_poller.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <cerrno>
#include <span>

#include "cluster/files.h"

namespace kvhandoff::bench {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(1);
/// Bounds the time for which requests that are due wait.
constexpr int kMaxBatchSize = 256;

}  // namespace

StreamPoller::StreamPoller(boost::asio::io_context& context)
    : epoll_(cluster::check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(context) {}

void StreamPoller::add_reader(Reader& reader) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = &reader}};
  cluster::check_system_call(
      epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, reader.get_descriptor(), &event), "epoll_ctl");
  ++reader_count_;
  if (!is_scheduled_) schedule_poll();
}

void StreamPoller::remove_reader(const Reader& reader) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, reader.get_descriptor(), nullptr);
  --reader_count_;
}

void StreamPoller::schedule_poll() {
  is_scheduled_ = reader_count_ > 0;
  if (!is_scheduled_) return;
  timer_.async_wait([this](boost::system::error_code /*error*/) {
    read_ready_sockets();
    schedule_poll();
  });
}

void StreamPoller::read_ready_sockets() {
  std::array<epoll_event, kMaxBatchSize> events{};
  const int event_count = std::max(0, epoll_wait(epoll_.get(), events.data(), kMaxBatchSize, 0));
  timer_.expires_after(event_count == kMaxBatchSize ? kPollInterval.zero() : kPollInterval);
  for (const epoll_event& event : std::span(events).first(event_count)) {
    Reader& reader = *static_cast<Reader*>(event.data.ptr);
    const ssize_t size =
        recv(reader.get_descriptor(), buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (size > 0) {
      reader.handle_read({}, {buffer_.data(), static_cast<std::size_t>(size)});
    } else if (size == 0) {
      reader.handle_read(boost::asio::error::eof, {});
    } else if (errno != EAGAIN) {
      reader.handle_read({errno, boost::system::system_category()}, {});
    }
  }
}

}  // namespace kvhandoff::bench
