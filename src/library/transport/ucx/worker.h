#pragma once

#include <memory>
#include <string>
#include <vector>

#include "kvhandoff/runtime.h"
#include "library/transport/tcp_transport.h"
#include "library/transport/ucx/library.h"

namespace kvhandoff::transport::ucx {

/// What a connection needs to create its worker.
struct WorkerEnvironment {
  Runtime& runtime;
  boost::asio::io_context& io_context;
  std::shared_ptr<ucp_context> context;
};

/// The UCX worker of one connection, driven by the event loop. Connections share no worker, because
/// destroying it is the only way to end its transfers without the peer's help, and because a peer
/// that dies while it writes to a shared-memory queue blocks that queue for good.
/// Every function throws std::system_error if UCX reports a failure.
class Worker {
 public:
  /// `on_progress` runs, never inline, after operations may have completed. It may destroy this.
  Worker(const WorkerEnvironment& environment, Task on_progress);
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  /// Afterwards UCX touches no buffer of this worker's operations.
  ~Worker();

  [[nodiscard]] std::string get_address() const;
  /// The receiver connects first and sends an empty message, and the sender connects when that has
  /// arrived. In any other order, the reply to UCX's setup request may have to be queued, and UCX
  /// 1.13 aborts the process if an endpoint ends in that state.
  void connect_to_sender(const std::string& peer_address);
  /// Segments may be sent at once. They are queued until the connection is made.
  void connect_to_receiver(const std::string& peer_address);

  /// Sends the next segment in messages, so that the peer never reads it by address.
  void send_copy(std::vector<std::byte> segment);
  /// The number of segments that the peer has not received yet.
  [[nodiscard]] std::size_t count_pending_sends();

  /// Whether the next segment has been announced, without polling.
  [[nodiscard]] bool has_segment();
  /// Requires `has_segment`. UCX may write to `destination` until `is_receiving` returns false.
  void start_receive(MutableBytes destination);
  /// Requires an earlier `start_receive`.
  [[nodiscard]] bool is_receiving();

  /// Polls the transports once, and returns whether anything happened.
  bool poll();

 private:
  struct State;

  void create_endpoint(const std::string& peer_address);
  void start_queued_sends();
  void schedule_progress(Duration delay = {});
  void run_progress();
  void close_endpoint();

  std::unique_ptr<State> state_;
};

}  // namespace kvhandoff::transport::ucx
