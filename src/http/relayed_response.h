// Runs the handler of a request on the server's thread, while a relay thread has its connection.
#pragma once

#include <atomic>
#include <list>
#include <unordered_map>

#include "http/memory_claim.h"
#include "http/server.h"

namespace kvhandoff::http {

class Connection;

/// The relay thread's side of one response.
struct ResponseChannel {
  /// Only the thread that has the connection touches it. Null once the response has ended or the
  /// client has disconnected, and during a move.
  Connection* connection = nullptr;
  /// How many calls of the `RelayedResponder` it has completed.
  std::atomic<std::uint64_t> call_count = 0;
};

/// The handler's side. It posts each call to the relay thread, which runs them in order.
class RelayedResponder final : public Responder {
 public:
  /// `server_threads` and `is_server_stopping` outlive it.
  RelayedResponder(Runtime& relay_thread, std::span<Runtime* const> server_threads,
                   std::shared_ptr<ResponseChannel> channel,
                   const std::atomic<bool>& is_server_stopping)
      : relay_thread_(&relay_thread),
        server_threads_(server_threads),
        channel_(std::move(channel)),
        is_server_stopping_(is_server_stopping) {}

  void send_response(const Response& response) override;
  void start_stream(const Response& response) override;
  void write_chunk(std::string_view data) override;
  void end_stream(std::string_view data) override;
  void break_stream(std::string_view data) override;
  [[nodiscard]] bool is_server_stopping() const override { return is_server_stopping_; }

  /// Moves the connection to `relay_thread`, unless it is there. That counts as a call. Returns
  /// false if the server lacks that thread, or if a move to another one is not complete.
  [[nodiscard]] bool try_move_connection(Runtime& relay_thread);

  /// Whether its last calls may still be in the queue of the connection's previous thread.
  [[nodiscard]] bool is_moving() const { return previous_thread_ != nullptr; }
  [[nodiscard]] const std::shared_ptr<ResponseChannel>& get_channel() const { return channel_; }
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }

 private:
  template <typename Method, typename Argument>
  void post_call(Method method, Argument argument);
  void update_move_state();

  Runtime* relay_thread_;
  /// After a move, calls pass this thread until all are complete, so that none overtakes another.
  Runtime* previous_thread_ = nullptr;
  const std::span<Runtime* const> server_threads_;
  const std::shared_ptr<ResponseChannel> channel_;
  const std::atomic<bool>& is_server_stopping_;
  std::uint64_t call_count_ = 0;
};

/// The open requests of a server's relay threads. Apart from `relay_request`, use it on `runtime`.
/// It is shared, because a relay thread can post to it while the server stops.
class RelayedRequests : public std::enable_shared_from_this<RelayedRequests> {
 public:
  RelayedRequests(Runtime& runtime, std::vector<Runtime*> relay_threads)
      : runtime_(runtime), relay_threads_(std::move(relay_threads)) {}

  /// Call it on `request->relay_thread`, instead of `handler`. The result stands for the handler's
  /// own `PendingResponse`. `claim` lasts until the handler has run.
  [[nodiscard]] std::unique_ptr<PendingResponse> relay_request(
      Handler handler, std::shared_ptr<const Request> request, MemoryClaim claim,
      Connection& connection);
  /// Destroys each `PendingResponse`, and ignores all later requests.
  void stop_handlers();

 private:
  struct Call {
    std::unique_ptr<RelayedResponder> responder;
    /// It refers to `responder`, so it is destroyed first.
    std::unique_ptr<PendingResponse> pending_response{};
  };

  void run_handler(const Handler& handler, const Request& request,
                   const std::shared_ptr<ResponseChannel>& channel);
  void end_call(const ResponseChannel* channel);

  Runtime& runtime_;
  const std::vector<Runtime*> relay_threads_;
  /// In the order of their arrival, so that a simulation ends them in a repeatable order.
  std::list<Call> calls_;
  std::unordered_map<const ResponseChannel*, std::list<Call>::iterator> positions_;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace kvhandoff::http
