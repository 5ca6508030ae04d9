#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "kvhandoff/blocks.h"
#include "kvhandoff/event_loop.h"
#include "library/rdma/peer_table.h"

namespace boost::asio {
class io_context;
}  // namespace boost::asio

namespace kvhandoff::rdma {

class Memory;
struct Port;
class Registration;
struct Verbs;

/// What the RDMA links of one event loop share. It outlives them.
class Context {
 public:
  /// Opens the port that `options.rdma` selects, and starts its two threads. `on_event` does not
  /// throw. Throws std::exception if there is no such port.
  Context(Runtime& runtime, boost::asio::io_context& io_context, const Verbs& verbs,
          const EventLoopOptions& options, EventSink on_event);
  /// Waits for their tasks, which may post to the runtime.
  ~Context();

  // These four are thread-safe.

  /// Throws std::runtime_error.
  void register_memory(Memory& memory);
  /// Registers the memory of `blocks` unless that has failed before. It reports the first failure
  /// as an event, and the blocks then use TCP.
  void register_blocks(BlockList& blocks);
  /// Null if `blocks` have to use TCP. The result is valid as long as `blocks`.
  [[nodiscard]] const Registration* find_registration(const BlockList& blocks) const;
  /// Such as "mlx5_0:1".
  [[nodiscard]] std::string get_port_name() const;

  /// Tasks run in order on a thread of their own, because a device takes about a millisecond to
  /// create, connect or destroy a queue pair.
  void post_setup_task(Task task);
  /// The same on another thread, so that a fence, for which loads wait, overtakes the setup tasks.
  void post_fence_task(Task task);
  void emit_event(const Event& event) const { on_event_(event); }
  [[nodiscard]] Runtime& get_runtime() const { return runtime_; }
  [[nodiscard]] boost::asio::io_context& get_io_context() const { return io_context_; }
  [[nodiscard]] const Port& get_port() const { return *port_; }
  [[nodiscard]] PeerTable& get_peers() { return peers_; }

 private:
  struct SetupThread;

  void report_unregistered_memory(std::string detail);

  Runtime& runtime_;
  boost::asio::io_context& io_context_;
  const EventSink on_event_;
  const std::unique_ptr<const Port> port_;
  PeerTable peers_;
  std::atomic<bool> has_reported_memory_ = false;
  const std::unique_ptr<SetupThread> setup_thread_;
  const std::unique_ptr<SetupThread> fence_thread_;
};

/// Like the public `start_event_loop`, with another implementation of libibverbs.
[[nodiscard]] std::unique_ptr<Runtime> start_event_loop(const EventLoopOptions& options,
                                                        const Verbs& verbs);

}  // namespace kvhandoff::rdma
