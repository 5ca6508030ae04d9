#pragma once

#include <sys/epoll.h>

#include <array>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <memory>
#include <span>

#include "kvhandoff/types.h"
#include "os/file_descriptor.h"

namespace kvhandoff::transport {

/// Waits for the input of many sockets in a level-triggered epoll set, which Asio watches as one
/// descriptor. Asio calls `epoll_ctl` for each wait. This costs two system calls for each batch of
/// ready sockets instead. See journal/gateway-threads.md.
class ReadPoller {
 public:
  /// One socket, which Asio does not watch meanwhile. The poller outlives it.
  class Entry {
   public:
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    explicit Entry(ReadPoller& poller) : poller_(poller) {}
    ~Entry() { stop_polling(); }

    /// Returns false if the kernel refuses `socket`, which must stay open until `stop_polling`.
    [[nodiscard]] bool start_polling(int socket);
    /// Returns the pending task, if any.
    Task stop_polling();
    [[nodiscard]] bool is_polling() const { return socket_ >= 0; }
    /// As `Stream::wait_readable`. Requires `is_polling`.
    void wait_readable(Task task);

   private:
    friend class ReadPoller;

    bool control_events(int operation, std::uint32_t events);

    ReadPoller& poller_;
    Task task_;
    int socket_ = -1;
    /// Input arrived without a pending task, so the set ignores the socket until the next wait.
    bool is_suspended_ = false;
  };

  explicit ReadPoller(boost::asio::io_context& io_context) : epoll_(io_context) {}

 private:
  /// As many as Asio takes in one pass of the loop.
  static constexpr std::size_t kMaxBatchSize = 128;

  /// Opens the set at its first use. Returns false if that fails.
  bool open_set();
  void wait_for_batch();
  void run_batch();

  boost::asio::posix::stream_descriptor epoll_;
  std::array<epoll_event, kMaxBatchSize> events_{};
  /// The events whose tasks have yet to run. An entry that stops polling clears its own.
  std::span<epoll_event> batch_;
};

}  // namespace kvhandoff::transport
