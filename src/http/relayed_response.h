// Runs the handler of a request on the server's thread, while a relay thread has its connection.
#pragma once

#include <atomic>
#include <list>
#include <unordered_map>

#include "http/memory_claim.h"
#include "http/server.h"

namespace kvhandoff::http {

/// The relay thread's side of one response. Only that thread touches it.
struct ResponseChannel {
  /// Null once the response has ended or the client has disconnected.
  Responder* responder = nullptr;
  /// How many calls of the `RelayedResponder` have reached it.
  std::uint64_t call_count = 0;
};

/// The handler's side. It posts each call to the relay thread, which runs them in order.
class RelayedResponder final : public Responder {
 public:
  /// `is_server_stopping` outlives it.
  RelayedResponder(Runtime& relay_thread, std::shared_ptr<ResponseChannel> channel,
                   const std::atomic<bool>& is_server_stopping)
      : relay_thread_(relay_thread),
        channel_(std::move(channel)),
        is_server_stopping_(is_server_stopping) {}

  void send_response(const Response& response) override;
  void start_stream(const Response& response) override;
  void write_chunk(std::string_view data) override;
  void end_stream(std::string_view data) override;
  void break_stream(std::string_view data) override;
  [[nodiscard]] bool is_server_stopping() const override { return is_server_stopping_; }

  [[nodiscard]] Runtime& get_relay_thread() const { return relay_thread_; }
  [[nodiscard]] const std::shared_ptr<ResponseChannel>& get_channel() const { return channel_; }
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_; }

 private:
  template <typename Method, typename Argument>
  void post_call(Method method, Argument argument);

  Runtime& relay_thread_;
  const std::shared_ptr<ResponseChannel> channel_;
  const std::atomic<bool>& is_server_stopping_;
  std::uint64_t call_count_ = 0;
};

/// The open requests of a server's relay threads. Apart from `relay_request`, use it on `runtime`.
/// It is shared, because a relay thread can post to it while the server stops.
class RelayedRequests : public std::enable_shared_from_this<RelayedRequests> {
 public:
  explicit RelayedRequests(Runtime& runtime) : runtime_(runtime) {}

  /// Call it on `request->relay_thread`, instead of `handler`. The result stands for the handler's
  /// own `PendingResponse`. `claim` lasts until the handler has run.
  [[nodiscard]] std::unique_ptr<PendingResponse> relay_request(
      Handler handler, std::shared_ptr<const Request> request, MemoryClaim claim,
      Responder& responder);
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
  /// In the order of their arrival, so that a simulation ends them in a repeatable order.
  std::list<Call> calls_;
  std::unordered_map<const ResponseChannel*, std::list<Call>::iterator> positions_;
  std::atomic<bool> is_stopping_ = false;
};

}  // namespace kvhandoff::http
