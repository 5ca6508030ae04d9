#pragma once

#include <functional>
#include <future>
#include <memory>
#include <span>
#include <string>

#include "kvhandoff/runtime.h"
#include "kvhandoff/transfer.pb.h"
#include "library/net/lifetime.h"

namespace kvhandoff::rdma {

class Context;
class QueuePair;
class Registration;

enum class Direction { kSend, kReceive };

/// A receiver sees progress at least once in this many bytes.
inline constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 10;
/// The most chunks that a sender announces ahead of the receiver's acknowledgement.
inline constexpr std::size_t kMaxChunkCount = 4096;

/// One end of the queue pair that carries a data connection's payload. Use it on the runtime's
/// thread only; its slow verbs run on the context's setup thread.
///
/// Destroying it is the fence: afterwards the device accesses none of the posted buffers. That can
/// block for seconds, so a link that may have any goes to a `FenceQueue`.
class Link {
 public:
  /// Each may destroy the link. None runs inside a call of the link, or after `on_failure`.
  struct Callbacks {
    /// The peer needs `address` to connect.
    std::function<void(const proto::RdmaAddress& address)> on_address;
    /// The receiver's test message has passed.
    Task on_tested;
    /// The device is done with the next `byte_count` posted bytes.
    std::function<void(std::size_t byte_count)> on_completion;
    std::function<void(const std::string& detail)> on_failure;
  };

  Link(Context& context, Callbacks callbacks);
  ~Link();

  /// A receiver calls `open_receiver`, and `connect_sender` after `on_address`. A sender calls
  /// `open_sender`, and is connected at `on_address`. Each is called once.
  void open_receiver();
  void open_sender(const proto::RdmaAddress& receiver);
  void connect_sender(const proto::RdmaAddress& sender);
  /// Sends or receives `buffers`, which stay valid until they complete or the link is destroyed.
  /// Both ends post buffers of the same sizes, the receiver first. Returns false if the queue has
  /// no room before the next completion, or the link is not connected.
  [[nodiscard]] bool post_chunk(std::span<const ConstBytes> buffers,
                                const Registration& registration);
  /// Whether `on_failure` has run or is about to.
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Whether the device may access a buffer.
  [[nodiscard]] bool has_posted_buffers() const;
  /// Moves the fence to the context's fence thread, which then makes the result ready and posts
  /// `on_done`. Requires `has_posted_buffers`. Only the destructor may follow.
  [[nodiscard]] std::future<void> start_fence(Task on_done);

 private:
  /// The event loop's wait for completions.
  struct Poller;

  [[nodiscard]] std::uint32_t generate_sequence_number();
  /// Runs `step` on the setup thread, and then `on_success` on this one.
  void run_setup_step(std::function<void(std::unique_ptr<QueuePair>&)> step, Task on_success);
  void start_polling();
  void poll_completions();
  void report_address();
  void report_failure(const std::string& detail);

  Context& context_;
  const std::shared_ptr<const Callbacks> callbacks_;
  /// The setup thread fills it, and destroys its content. This thread uses it only between steps.
  const std::shared_ptr<std::unique_ptr<QueuePair>> queue_pair_;
  /// Set once the queue pair is connected.
  std::unique_ptr<Poller> poller_;
  bool has_failed_ = false;
  net::Lifetime lifetime_;
};

}  // namespace kvhandoff::rdma
