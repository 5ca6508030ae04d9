// The clock, timers and network on which the library runs. `start_event_loop` returns the
// production implementation; a fault injector or a simulator implements the same interfaces.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "kvhandoff/types.h"

namespace kvhandoff {

namespace rdma {
class Context;
}  // namespace rdma

/// A one-shot timer. Use it on the runtime's thread only. Destroying it cancels it, which is also
/// allowed inside its own task.
class Timer {
 public:
  virtual ~Timer() = default;
  /// Runs `task` after `delay`. Replaces the pending task, if any.
  virtual void start(Duration delay, Task task) = 0;
  /// Guarantees that the pending task does not run, even if it is already due.
  virtual void cancel() = 0;
};

/// The result of a non-blocking read or write. No bytes and no error means "would block".
struct IoResult {
  std::size_t byte_count = 0;
  /// Set when the stream has ended, in order or not. The peer may still read borrowed payload.
  std::error_code error;
};

/// What a write carries, and what the stream may do with its memory.
enum class WriteMode {
  /// Framing and messages. The stream copies them.
  kMessage,
  /// Framing that is followed at once by a payload write, so the stream may delay it until then.
  kMessageBeforePayload,
  /// Payload that the stream copies before it returns.
  kCopyPayload,
  /// Payload that the stream may reference until the peer has read it, even after the stream is
  /// destroyed. The caller keeps the memory unchanged until it has proof of that.
  kBorrowPayload,
  /// Payload that the stream may reference until the peer has read it or `Stream::revoke_payload`
  /// has returned true. Requires `Stream::can_revoke_payload`.
  kRevocablePayload,
};

/// Totals over the packets with data that a stream has sent. They wrap around.
struct PacketCounts {
  std::uint32_t sent_count = 0;
  /// It decreases when a retransmission turns out to have been needless.
  std::uint32_t lost_count = 0;
  /// Whether the peer has acknowledged all of them.
  bool is_final = true;
};

/// The input of a stream that has arrived and has not been read.
struct UnreadInput {
  std::size_t byte_count = 0;
  /// The time since the latest byte arrived, whether or not that has been read.
  Duration age{};
};

/// A reliable, ordered, non-blocking byte stream. Use it on the runtime's thread only. Destroying
/// it closes it and drops its pending tasks, which is also allowed inside one of those tasks.
class Stream {
 public:
  virtual ~Stream() = default;
  /// Fills `buffers` in order. It never touches them after it returns.
  virtual IoResult read_some(std::span<const MutableBytes> buffers) = 0;
  virtual IoResult write_some(std::span<const ConstBytes> buffers, WriteMode mode) = 0;
  /// Like `write_some` for payload, but on another thread. Returns false if the caller has to use
  /// `write_some`. Otherwise the memory stays valid and no other write starts until `on_done` runs,
  /// which is never inline. `revoke_payload` and the destructor end the write and drop `on_done`.
  [[nodiscard]] virtual bool start_write(std::span<const ConstBytes> /*buffers*/,
                                         WriteMode /*mode*/,
                                         const std::function<void(IoResult)>& /*on_done*/) {
    return false;
  }
  /// Runs `task` once, never inline, when a read would not block. Spurious wake-ups are allowed.
  /// At most one read wait and one write wait are pending: a new one replaces the earlier one.
  virtual void wait_readable(Task task) = 0;
  virtual void wait_writable(Task task) = 0;
  /// A hint that lets read waits last until `byte_count` bytes are readable, but no more than a few
  /// milliseconds longer than they otherwise would. Repeat it before each wait; 0 withdraws it.
  virtual void set_read_watermark(std::size_t /*byte_count*/) {}
  /// A hint that the peer should be able to send `byte_count` bytes ahead of the reads. It has no
  /// effect before the connection is established.
  virtual void reserve_receive_buffer(std::size_t /*byte_count*/) {}
  /// A hint that this is one of many streams with many small reads, whose waits should be cheap.
  /// It has an effect only on an established connection without a pending wait.
  virtual void expect_frequent_reads() {}
  /// Gives up the socket of an accepted stream, for `Runtime::adopt_socket`. Destroy the stream
  /// next. Returns -1 if the stream has no socket, and so belongs to no thread.
  [[nodiscard]] virtual int release_socket() { return -1; }
  /// A hint before its destruction: discard unsent bytes, and free the local port at once. The peer
  /// may not learn of that if a packet is lost.
  virtual void abort_connection() {}
  /// Empty while a retransmission is unacknowledged. A transport without such counts returns zeros.
  [[nodiscard]] virtual std::optional<PacketCounts> get_packet_counts() { return PacketCounts{}; }
  /// A transport that cannot tell returns zeros.
  [[nodiscard]] virtual UnreadInput get_unread_input() { return {}; }
  /// Whether the peer reads borrowed payload by address. Detaching the pages does not protect such
  /// a reader, so a source never lends it any.
  [[nodiscard]] virtual bool is_one_sided() const = 0;
  /// Whether the next payload has to pass through `write_some`, even if the connection has an RDMA
  /// link. A stream that alters or meters payload needs that.
  [[nodiscard]] virtual bool intercepts_payload() const { return false; }

  // A stream that leaves these four as they are makes its caller copy memory that needs a bounded
  // release time.

  /// Call it once on the connected stream. If the result is not empty, the peer has to pass it to
  /// `permit_revocation` before payload becomes revocable.
  [[nodiscard]] virtual std::string prepare_revocation() { return {}; }
  virtual void permit_revocation(std::string_view /*token*/) {}
  /// Whether `WriteMode::kRevocablePayload` would save a copy now.
  [[nodiscard]] virtual bool can_revoke_payload() const { return false; }
  /// Resets the connection without the peer's help. Returns whether the peer can no longer read
  /// the memory of any revocable write. If not, call it again later.
  [[nodiscard]] virtual bool revoke_payload() { return false; }
};

/// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  /// The bound address, with the port that was chosen if 0 was requested.
  [[nodiscard]] virtual Address get_address() const = 0;
};

/// Selects the transport and socket settings of a connection.
enum class Traffic {
  /// Heartbeats, views and RPC.
  kControl,
  /// KV blocks and their probes.
  kData,
};

using AcceptHandler = std::function<void(std::unique_ptr<Stream>)>;

/// A single-threaded event loop with a clock and a network. It outlives every object that uses it.
/// What creates a timer, stream or listener is for the runtime's thread; the rest is thread-safe.
class Runtime {
 public:
  virtual ~Runtime() = default;
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// Time since the Unix epoch. It only seeds incarnations; no timeout depends on it.
  [[nodiscard]] virtual Duration get_wall_time() const = 0;
  /// Fills `output` with unguessable bytes.
  virtual void fill_random(MutableBytes output) = 0;
  /// Queues `task`, never running it inline. Tasks from one thread run in order. It takes no lock,
  /// so a preempted low-priority caller cannot block the loop. Timers and sockets overtake a
  /// backlog of tasks, so bulk work that is posted in small parts delays no heartbeat.
  virtual void post(Task task) = 0;
  /// Runs `task` on the runtime's thread, inline if that is the caller's, and waits for it.
  /// Rethrows its exception.
  virtual void run_and_wait(const Task& task) = 0;
  /// Runs `task` inline on the runtime's thread. From another one, it may return before `task`
  /// runs.
  virtual void run_or_post(const Task& task) { run_and_wait(task); }

  [[nodiscard]] virtual std::unique_ptr<Timer> create_timer() = 0;
  /// Returns at once. Reads and writes would block until the connection is established, and report
  /// a failure to resolve or connect. The caller bounds the wait.
  [[nodiscard]] virtual std::unique_ptr<Stream> connect(const Address& address,
                                                        Traffic traffic) = 0;
  /// Throws std::system_error if `address` cannot be bound.
  [[nodiscard]] virtual std::unique_ptr<Listener> listen(const Address& address, Traffic traffic,
                                                         AcceptHandler on_accept) = 0;
  /// Takes over the result of `Stream::release_socket` from another runtime, as a stream of
  /// `Traffic::kControl`. A runtime without sockets returns null.
  [[nodiscard]] virtual std::unique_ptr<Stream> adopt_socket(int /*socket*/) { return nullptr; }
  /// Null unless the runtime has `Transport::kRdma`. A decorator returns that of its inner runtime.
  [[nodiscard]] virtual rdma::Context* get_rdma_context() { return nullptr; }
};

}  // namespace kvhandoff
