// An HTTP/1.1 server on a `Runtime`. docs/http-api.md states its limits.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "http/descriptor_budget.h"
#include "http/message.h"
#include "http/prefetch.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

struct ServerOptions {
  Address address;
  /// If not empty, every route that is not public requires "Authorization: Bearer KEY" with one of
  /// them.
  std::vector<std::string> api_keys{};
  /// If not empty, only a `Client` that has this cluster secret is served.
  std::string secret{};
  std::size_t max_header_bytes = std::size_t{16} << 10;
  std::size_t max_body_bytes = std::size_t{4} << 20;
  /// For all connections together: the bodies that are partly received or wait for their handler,
  /// and the output that clients have not read. Beyond it, a request with a body gets status 503.
  std::size_t max_total_body_bytes = std::size_t{1} << 30;
  /// The streamed output that may wait for one client, beyond the socket's own buffer. One event
  /// can be larger than a socket takes at once, so the first limit applies only to a client that
  /// has read nothing for `write_timeout`.
  std::size_t max_stalled_output_bytes = std::size_t{256} << 10;
  std::size_t max_buffered_output_bytes = std::size_t{32} << 20;
  Duration write_timeout = std::chrono::seconds(5);
  /// 0 derives it from `descriptors`.
  std::size_t max_connection_count = 0;
  /// How many descriptors one connection can need, with those that its handler opens.
  std::size_t descriptors_per_connection = 1;
  /// If it is null, the server has a budget of its own, so raise RLIMIT_NOFILE before creating it.
  std::shared_ptr<DescriptorBudget> descriptors{};
  /// From the first byte of a request to the end of its header.
  Duration header_timeout = std::chrono::seconds(10);
  /// From the end of the header to the end of the body.
  Duration body_timeout = std::chrono::seconds(30);
  /// Between requests, and between a client's reads of the remainder of a finished response.
  Duration idle_timeout = std::chrono::seconds(120);
  /// If not empty, these runtimes have the connections. Handlers still run on the server's own.
  /// They outlive the server, and then run their posted tasks.
  std::vector<Runtime*> relay_threads{};
};

/// Writes one response: either `send_response`, or `start_stream`, any number of `write_chunk` and
/// `end_stream`. No call destroys the `PendingResponse` inline.
class Responder {
 public:
  virtual ~Responder() = default;
  virtual void send_response(const Response& response) = 0;
  /// The body of `response` is the first chunk.
  virtual void start_stream(const Response& response) = 0;
  /// Costs at most one write, in a later pass of the loop, and no allocation in the steady state.
  virtual void write_chunk(std::string_view data) = 0;
  /// As `write_chunk`, but it may write at once. That is cheaper if no second chunk follows soon.
  virtual void write_chunk_now(std::string_view data) { write_chunk(data); }
  /// Adds what writing a chunk touches.
  virtual void list_memory(PrefetchList& /*list*/) const {}
  /// `data` is the last chunk, and may be empty.
  virtual void end_stream(std::string_view data) = 0;
  /// Ends the stream after `data` so that the client's HTTP library reports an error. A server that
  /// cannot break one response leaves that to `data`.
  virtual void break_stream(std::string_view data) { end_stream(data); }
  /// For the destructor of a `PendingResponse`: whether the destruction of a `Server` is the cause.
  /// The destructor may then end the response. The client gets what the socket takes at once.
  [[nodiscard]] virtual bool is_server_stopping() const { return false; }
};

/// A handler's state. The server destroys it when the response ends or the client disconnects.
class PendingResponse {
 public:
  virtual ~PendingResponse() = default;
};

/// For a handler whose state lives elsewhere: destroying the result runs `on_destroy`.
[[nodiscard]] std::unique_ptr<PendingResponse> create_pending_response(Task on_destroy);

/// `responder` is valid for as long as the result lives. The result may be null if the handler has
/// already responded. A handler that has not started to respond may throw `RequestError`.
using Handler =
    std::function<std::unique_ptr<PendingResponse>(const Request& request, Responder& responder)>;

/// Does the work on a request that needs no shared state, on its relay thread. Returns the handler
/// to run instead of the route's. It may throw as a handler does.
using Preparer = std::function<Handler(const Request& request)>;

/// Runs on the thread of a request's connection when its header has arrived. If it returns a
/// handler, the server discards the body, and then runs that instead of the preparer and the route.
using HeaderFilter = std::function<Handler()>;

enum class Access { kRequiresApiKey, kPublic };

struct CorsAnswer {
  /// Added to the response.
  std::vector<Header> headers{};
  /// If set, it is the response, whatever the route and the credentials.
  std::optional<Response> preflight{};
};
using CorsHandler = std::function<CorsAnswer(const Request& request)>;

struct ServerStatistics {
  std::size_t connection_count = 0;
  std::size_t max_connection_count = 0;
  /// Requests that were received and whose response is not completely written.
  std::size_t open_request_count = 0;
  std::uint64_t slow_client_count = 0;
  std::map<unsigned, std::uint64_t> response_counts_by_status;
};

/// Create, use and destroy it on the runtime's thread. Destroying it closes its connections, so
/// destroy it before anything that its handlers refer to.
class RequestServer {
 public:
  virtual ~RequestServer() = default;
  /// A GET route also answers HEAD. A final `*` in `path` matches any rest.
  virtual void add_route(std::string method, std::string path, Access access, Handler handler) = 0;
  /// Adds a GET route that responds at once.
  void add_get_route(std::string path, Access access, std::function<Response()> get_response);
  /// The bound address, with the port that was chosen if 0 was requested.
  [[nodiscard]] virtual Address get_address() const = 0;
};

/// Speaks HTTP/1.1.
class Server : public RequestServer {
 public:
  /// `preparer` precedes the routes of `path`, if the server has relay threads. Like routes, add it
  /// in the task that has started the server.
  virtual void add_preparer(const std::string& /*path*/, const Preparer& /*preparer*/) {}
  /// `filter` applies to the authorized requests of `path`. Add it as a preparer is added.
  virtual void add_header_filter(const std::string& path, const HeaderFilter& filter) = 0;
  /// `handler` gets each request that has an Origin header, without its body, on the thread of its
  /// connection. Set it as a preparer is added.
  virtual void set_cors_handler(CorsHandler handler) = 0;
  /// From now on each connection closes after its next response, which says so. Clients then
  /// connect anew through their load balancer, instead of racing with `stop_accepting`.
  virtual void disable_keep_alive() = 0;
  /// Closes the listener and the idle connections. Every other connection closes after its current
  /// request, so the server is drained when `connection_count` is 0.
  virtual void stop_accepting() = 0;
  [[nodiscard]] virtual ServerStatistics get_statistics() const = 0;
  [[nodiscard]] virtual std::vector<Runtime*> get_relay_threads() const = 0;
};

/// Throws std::system_error if the address cannot be bound.
[[nodiscard]] std::unique_ptr<Server> start_server(Runtime& runtime, const ServerOptions& options);
/// Serves the clients from `create_multiplexed_client`. Of `options`, only `address`, `secret`,
/// `max_body_bytes`, `max_total_body_bytes` and `idle_timeout` apply. Throws as `start_server`
/// does, and std::invalid_argument if the address requires a secret.
[[nodiscard]] std::unique_ptr<RequestServer> start_multiplexed_server(Runtime& runtime,
                                                                      const ServerOptions& options);

}  // namespace kvhandoff::http
