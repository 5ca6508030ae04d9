#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "http/flush_queue.h"
#include "http/memory_claim.h"
#include "http/relayed_response.h"
#include "http/request_reader.h"
#include "http/response_format.h"
#include "http/retry_delay.h"
#include "http/router.h"
#include "http/server.h"
#include "http/upload_queue.h"
#include "os/file_descriptor.h"

namespace kvhandoff::http {

class Connection;
struct ConnectionThread;

/// A stream on its way to another thread.
class MovedStream {
 public:
  /// Drops the pending tasks of `stream`. Throws std::system_error if that has no usable socket.
  explicit MovedStream(std::unique_ptr<Stream> stream);
  /// Call it once, on `runtime`.
  [[nodiscard]] std::unique_ptr<Stream> take_stream(Runtime& runtime);

 private:
  os::FileDescriptor socket_;
  /// Null if `socket_` is open.
  std::unique_ptr<Stream> stream_;
};

/// A connection with an open response, on its way to another thread.
struct MovedConnection {
  MovedStream stream;
  std::string input;
  std::string output;
  std::vector<Header> cors_headers;
  Framing framing = Framing::kContentLength;
  bool is_request_complete = false;
  bool keeps_alive = false;
  bool is_head_request = false;
  std::unique_ptr<PendingResponse> pending_response;
};

/// Gets the connection that continues a moved one, on its new thread.
using ArrivalHandler = std::function<void(Connection&)>;

/// What all threads of one server share.
struct ServerState {
  /// Runs `access` with `statistics`, under the lock.
  template <typename Function>
  auto access_statistics(const Function& access) {
    const std::scoped_lock lock(mutex);
    return access(statistics);
  }

  const ServerOptions options;
  /// These four change only before the first connection.
  Router router;
  std::map<std::string, Preparer> preparers{};
  std::vector<std::weak_ptr<ConnectionThread>> threads{};
  std::map<std::string, HeaderFilter> header_filters{};
  /// Null without relay threads.
  const std::shared_ptr<RelayedRequests> relayed_requests;
  std::atomic<bool> allows_keep_alive = true;
  std::atomic<bool> is_draining = false;
  std::atomic<bool> is_stopping = false;
  const MemoryTotal memory_total = create_memory_total();
  /// Guards the two members after it. No token takes it.
  std::mutex mutex{};
  RetryDelay retry_delay;
  ServerStatistics statistics{};
};

/// What the connections of one thread share.
struct ServerContext {
  Runtime& runtime;
  ServerState& server;
  std::function<void(Connection&)> destroy_connection;
  std::function<void(Connection&, Runtime&, ArrivalHandler)> move_connection;
  const ServerOptions& options = server.options;
  FlushQueue flush_queue{runtime};
  UploadQueue upload_queue{runtime};
  /// Stands in for a connection's empty `output_`, and stays in the CPU's cache.
  std::string write_buffer{};
  /// One buffer for all reads, so that a connection holds none while it streams or is idle.
  std::vector<char> read_buffer = std::vector<char>(std::size_t{256} << 10);
};

/// Serves the requests of one client, one at a time.
///
/// A `Responder` call may come from inside the `PendingResponse`, so whatever destroys that or the
/// connection after such a call runs later, from the timer.
class Connection final : public Responder, public FlushQueue::Entry {
 public:
  Connection(ServerContext& context, std::unique_ptr<Stream> stream);
  Connection(ServerContext& context, MovedConnection moved);
  ~Connection() override;
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  /// Never destroys the connection inline.
  void close_if_idle();
  /// Destroys the connection, and continues it on `relay_thread`, which is one of its server. Does
  /// nothing once the response has ended. `on_arrival` does not run then, or if the server stops.
  void move_to_thread(Runtime& relay_thread, ArrivalHandler on_arrival);
  /// Only for `ServerContext::move_connection`, which then destroys the connection.
  [[nodiscard]] MovedConnection release_state();

  void send_response(const Response& response) override;
  void start_stream(const Response& response) override;
  void write_chunk(std::string_view data) override;
  void write_chunk_now(std::string_view data) override;
  void list_memory(PrefetchList& list) const override;
  void end_stream(std::string_view data) override;
  void break_stream(std::string_view data) override;
  [[nodiscard]] bool is_server_stopping() const override { return context_.server.is_stopping; }

 private:
  enum class State {
    kReading,     ///< Waits for a request, or for the remainder of one.
    kResponding,  ///< The handler has the request.
    kFlushing,    ///< The response is complete but not yet written.
    kLingering,   ///< Discards the unread request, because closing would reset the connection and
                  ///< could erase the response at the client.
    kClosing,
  };

  void wait_for_request();
  void wait_for_input();
  /// Returns the bytes that it has read, and those of a body that it has completed.
  std::size_t read_input(std::size_t max_byte_count);
  /// `input` follows `input_`, in which the unparsed rest of both remains.
  void parse_input(std::string_view input);
  void parse_request(std::string_view& input);
  void route_request();
  void run_handler();
  void set_request_open(bool is_open);
  void claim_body();
  void release_reader();
  void start_request_timeout(Duration timeout, const char* part);

  void begin_response(const Response& response, Framing framing);
  void append_body(std::string_view data);
  void end_response();
  void flush_output() override;
  void write_output();
  [[nodiscard]] std::size_t count_unwritten_bytes() const {
    return output_.size() - output_offset_;
  }
  void claim_output();
  void close_if_too_slow();
  void wait_for_last_reads();
  void finish_request();
  void continue_lingering();
  void close_after(Duration delay);
  void abort_response();

  ServerContext& context_;
  std::unique_ptr<Stream> stream_;
  /// It is empty once all of it is written.
  std::string output_;
  std::size_t output_offset_ = 0;
  State state_ = State::kReading;
  Framing framing_ = Framing::kContentLength;
  bool is_write_blocked_ = false;
  bool is_waiting_for_input_ = false;
  bool is_request_open_ = false;
  bool is_request_complete_ = false;
  bool keeps_alive_ = false;
  /// For the output that the socket has not taken.
  MemoryClaim output_claim_{context_.server.memory_total};
  std::unique_ptr<Timer> timer_;
  TimePoint linger_deadline_;
  /// When the socket last took only a part of `output_`.
  TimePoint write_block_time_;
  std::string input_;
  std::optional<RequestReader> reader_;
  MemoryClaim body_claim_{context_.server.memory_total};
  /// 0 unless the latest input went through the `UploadQueue`.
  std::uint64_t upload_id_ = 0;
  const Handler* handler_ = nullptr;
  /// The result of a `HeaderFilter`. If it is set, it replaces `handler_`.
  Handler filtered_handler_;
  /// For the response to the current request.
  std::vector<Header> cors_headers_;
  bool is_head_request_ = false;
  std::unique_ptr<PendingResponse> pending_response_;
};

}  // namespace kvhandoff::http
