#include "http/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <unordered_map>

#include "http/connection.h"
#include "library/net/random.h"

namespace kvhandoff::http {
namespace {

/// Those of an event loop.
constexpr std::size_t kDescriptorsPerThread = 4;
constexpr Duration kLimitWarningInterval = std::chrono::seconds(10);

/// The connections of one thread. Use it on that thread.
class ConnectionGroup {
 public:
  /// `on_close` runs for each connection that is destroyed.
  ConnectionGroup(Runtime& runtime, ServerState& server, Task on_close)
      : on_close_(std::move(on_close)),
        context_{runtime, server,
                 [this](Connection& closed) {
                   remove_connection(closed);
                   on_close_();
                 },
                 std::bind_front(&ConnectionGroup::move_connection, this)} {}
  ~ConnectionGroup() {
    for (std::size_t index = 0; index < connections_.size(); ++index) on_close_();
  }

  /// If `refusal` is set, it is the response. The connection then closes at once unless `lingers`.
  void add_connection(std::unique_ptr<Stream> stream, const std::optional<Response>& refusal,
                      bool lingers) {
    Connection& connection = create_connection(std::move(stream));
    if (refusal) connection.send_response(*refusal);
    if (!lingers) context_.destroy_connection(connection);
  }

  void close_idle_connections() {
    for (const auto& connection : connections_) connection->close_if_idle();
  }

 private:
  template <typename Argument>
  Connection& create_connection(Argument argument) {
    Connection& connection =
        *connections_.emplace_back(std::make_unique<Connection>(context_, std::move(argument)));
    positions_.emplace(&connection, std::prev(connections_.end()));
    return connection;
  }

  void remove_connection(const Connection& connection) {
    connections_.erase(positions_.extract(&connection).mapped());
  }

  void move_connection(Connection& connection, Runtime& relay_thread, ArrivalHandler on_arrival);

  const Task on_close_;
  ServerContext context_;
  /// In the order of their acceptance, so that a simulation closes them in a repeatable order.
  std::list<std::unique_ptr<Connection>> connections_;
  std::unordered_map<const Connection*, decltype(connections_)::iterator> positions_;
};

}  // namespace

/// A thread of a server, as the server's own thread sees it.
struct ConnectionThread {
  const std::shared_ptr<ServerState> server;
  Runtime& runtime;
  std::atomic<std::size_t> connection_count = 0;
  /// Only `runtime` touches it.
  std::optional<ConnectionGroup> group{};
};

namespace {

void ConnectionGroup::move_connection(Connection& connection, Runtime& relay_thread,
                                      ArrivalHandler on_arrival) {
  std::shared_ptr<ConnectionThread> source;
  std::shared_ptr<ConnectionThread> target;
  for (const auto& reference : context_.server.threads) {
    const std::shared_ptr<ConnectionThread> thread = reference.lock();
    if (thread && &thread->runtime == &context_.runtime) source = thread;
    if (thread && &thread->runtime == &relay_thread) target = thread;
  }
  if (!source || !target) return context_.destroy_connection(connection);
  std::shared_ptr<MovedConnection> moved;
  try {
    moved = std::make_shared<MovedConnection>(connection.release_state());
  } catch (const std::system_error&) {
    return context_.destroy_connection(connection);
  }
  remove_connection(connection);
  ++target->connection_count;
  --source->connection_count;
  relay_thread.post([target, moved, on_arrival = std::move(on_arrival)] {
    if (target->group) on_arrival(target->group->create_connection(std::move(*moved)));
  });
}

class ListeningServer final : public Server {
 public:
  ListeningServer(Runtime& runtime, const ServerOptions& options)
      : runtime_(runtime),
        state_(new ServerState{
            .options = options,
            .router = Router(options.api_keys, options.secret),
            .relayed_requests = options.relay_threads.empty() ? nullptr
                                                              : std::make_shared<RelayedRequests>(
                                                                    runtime, options.relay_threads),
            .retry_delay = RetryDelay(net::generate_random<std::uint64_t>(runtime))}),
        descriptors_(options.descriptors ? options.descriptors
                                         : std::make_shared<DescriptorBudget>()),
        thread_descriptors_(
            descriptors_->claim_own(kDescriptorsPerThread * options.relay_threads.size())),
        listener_(runtime.listen(
            options.address, Traffic::kControl,
            [this](std::unique_ptr<Stream> stream) { accept_connection(std::move(stream)); })),
        address_(listener_->get_address()) {
    for (Runtime* relay_thread : options.relay_threads) add_thread(*relay_thread);
    if (threads_.empty()) add_thread(runtime);
  }

  ~ListeningServer() override {
    state_->is_stopping = true;
    listener_.reset();
    // The last output of the handlers precedes the end of their connections in each queue.
    if (state_->relayed_requests) state_->relayed_requests->stop_handlers();
    // A connection that moves, and its output, have then left the queue of its previous thread.
    for (Runtime* relay_thread : state_->options.relay_threads) relay_thread->run_and_wait([] {});
    for (const auto& thread : threads_) run_on(*thread, [thread] { thread->group.reset(); });
    for (Runtime* relay_thread : state_->options.relay_threads) relay_thread->run_and_wait([] {});
  }

  void add_route(std::string method, std::string path, Access access, Handler handler) override {
    state_->router.add_route(std::move(method), std::move(path), access, std::move(handler));
  }

  void add_preparer(const std::string& path, const Preparer& preparer) override {
    state_->preparers.emplace(path, preparer);
  }

  void add_header_filter(const std::string& path, const HeaderFilter& filter) override {
    state_->header_filters.emplace(path, filter);
  }

  void set_cors_handler(CorsHandler handler) override {
    state_->router.set_cors_handler(std::move(handler));
  }
  void disable_keep_alive() override { state_->allows_keep_alive = false; }

  void stop_accepting() override {
    listener_.reset();
    disable_keep_alive();
    state_->is_draining = true;
    for (const auto& thread : threads_) {
      run_on(*thread, [thread] { thread->group->close_idle_connections(); });
    }
  }

  [[nodiscard]] Address get_address() const override { return address_; }

  [[nodiscard]] std::vector<Runtime*> get_relay_threads() const override {
    return state_->options.relay_threads;
  }

  [[nodiscard]] ServerStatistics get_statistics() const override {
    ServerStatistics statistics = state_->access_statistics(std::identity());
    statistics.connection_count = count_connections();
    statistics.max_connection_count = get_connection_limit();
    return statistics;
  }

 private:
  void run_on(const ConnectionThread& thread, Task task) const {
    state_->relayed_requests ? thread.runtime.post(std::move(task)) : task();
  }

  void add_thread(Runtime& runtime) {
    const auto thread = threads_.emplace_back(new ConnectionThread{state_, runtime});
    state_->threads.push_back(thread);
    run_on(*thread, [thread, descriptors = descriptors_] {
      thread->group.emplace(thread->runtime, *thread->server, [&thread = *thread, descriptors] {
        descriptors->remove_client_descriptors(thread.server->options.descriptors_per_connection);
        --thread.connection_count;
      });
    });
  }

  [[nodiscard]] std::size_t get_connection_limit() const {
    const ServerOptions& options = state_->options;
    return options.max_connection_count != 0
               ? options.max_connection_count
               : descriptors_->get_client_limit() / options.descriptors_per_connection;
  }

  [[nodiscard]] std::size_t count_connections() const {
    std::size_t count = 0;
    for (const auto& thread : threads_) count += thread->connection_count;
    return count;
  }

  void accept_connection(std::unique_ptr<Stream> stream) {
    std::shared_ptr<MovedStream> moved;
    try {
      if (state_->relayed_requests) moved = std::make_shared<MovedStream>(std::move(stream));
    } catch (const std::system_error&) {
      return;  // The connection has been closed, and the listener must go on.
    }
    // It includes the connections of other servers with the same budget.
    const std::size_t descriptor_count = state_->options.descriptors_per_connection;
    const std::size_t count = descriptors_->get_client_count() / descriptor_count;
    const std::size_t limit = get_connection_limit();
    descriptors_->add_client_descriptors(descriptor_count);
    std::optional<Response> refusal;
    if (count >= limit) refusal = refuse_connection();
    const bool lingers = count < limit + descriptors_->get_refusal_limit();
    const auto thread = *std::ranges::min_element(
        threads_, {}, [](const auto& each) { return each->connection_count.load(); });
    ++thread->connection_count;
    if (!moved) return thread->group->add_connection(std::move(stream), refusal, lingers);
    thread->runtime.post([thread, moved, refusal = std::move(refusal), lingers] {
      thread->group->add_connection(moved->take_stream(thread->runtime), refusal, lingers);
    });
  }

  Response refuse_connection() {
    const std::string message = fmt::format(
        "the server has reached its limit of {} connections; the default limit follows from its "
        "RLIMIT_NOFILE (ulimit -n)",
        get_connection_limit());
    if (const TimePoint now = runtime_.get_time(); now >= next_warning_time_) {
      next_warning_time_ = now + kLimitWarningInterval;
      spdlog::warn("connection_limit detail={:?}", message);
    }
    return RequestError(503, "too_many_connections", "", message).to_response();
  }

  Runtime& runtime_;
  const std::shared_ptr<ServerState> state_;
  const std::shared_ptr<DescriptorBudget> descriptors_;
  const DescriptorBudget::Claim thread_descriptors_;
  std::vector<std::shared_ptr<ConnectionThread>> threads_;
  std::unique_ptr<Listener> listener_;
  Address address_;
  TimePoint next_warning_time_;
};

class DestructionCallback final : public PendingResponse {
 public:
  explicit DestructionCallback(Task on_destroy) : on_destroy_(std::move(on_destroy)) {}
  ~DestructionCallback() override { on_destroy_(); }

 private:
  Task on_destroy_;
};

}  // namespace

std::unique_ptr<PendingResponse> create_pending_response(Task on_destroy) {
  return std::make_unique<DestructionCallback>(std::move(on_destroy));
}

void RequestServer::add_get_route(std::string path, Access access,
                                  std::function<Response()> get_response) {
  add_route(
      "GET", std::move(path), access,
      [get_response = std::move(get_response)](const Request& /*request*/, Responder& responder) {
        responder.send_response(get_response());
        return nullptr;
      });
}

std::unique_ptr<Server> start_server(Runtime& runtime, const ServerOptions& options) {
  return std::make_unique<ListeningServer>(runtime, options);
}

}  // namespace kvhandoff::http
