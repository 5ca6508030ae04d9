// Moves the system calls that send payload off an event loop. Connections, offers and their proofs
// of release stay on the loop's thread. See journal/send-threads.md.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>

#include "kvhandoff/event_loop.h"
#include "library/transport/socket_io.h"

namespace kvhandoff::transport {

/// One non-blocking send on another thread. Use it on the loop's thread.
class ThreadedSend {
 public:
  ThreadedSend(int socket, std::span<const ConstBytes> buffers, SendMethod method,
               std::function<void()> on_done)
      : socket_(socket),
        buffers_(buffers.begin(), buffers.end()),
        method_(method),
        on_done_(std::move(on_done)) {}

  /// Cancels the send if it is still queued, and otherwise waits for its system calls. No thread
  /// uses the socket or the buffers afterwards, and `on_done` does not run.
  SendResult finish_send();
  [[nodiscard]] SendMethod get_method() const { return method_; }

 private:
  friend class SendThreads;
  enum class State { kQueued, kRunning, kFinished };

  /// On the send thread.
  void run_send(ZeroCopySender& sender);

  int socket_;
  std::vector<ConstBytes> buffers_;
  SendMethod method_;
  std::function<void()> on_done_;
  std::atomic<State> state_ = State::kQueued;
  SendResult result_;
};

/// Use it on the thread of `loop`, and destroy it after that thread has ended.
class SendThreads {
 public:
  /// `loop_sender` reports the degradations of all threads.
  SendThreads(Runtime& loop, ZeroCopySender& loop_sender, const EventLoopOptions& options);

  /// Whether a send of this size is worth two wake-ups.
  [[nodiscard]] bool accepts_send(std::size_t byte_count) const;
  /// Queues `send` for the thread that has the fewest.
  void start_send(std::shared_ptr<ThreadedSend> send);

 private:
  struct Thread {
    EventSink on_event;
    ZeroCopySender sender{on_event};
    std::size_t send_count = 0;
    /// The last member, because its tasks use the others.
    std::unique_ptr<Runtime> runtime;
  };

  Runtime& loop_;
  std::deque<Thread> threads_;
};

}  // namespace kvhandoff::transport
