#include "http/server.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <list>
#include <unordered_map>

#include "http/connection.h"

namespace kvhandoff::http {
namespace {

/// Descriptors that are left for the node's own connections and files.
constexpr rlim_t kMaxReservedDescriptors = 2048;
/// How many connections over the limit may stay open while their clients read the refusal.
constexpr std::size_t kMaxRefusedConnections = 64;
constexpr Duration kLimitWarningInterval = std::chrono::seconds(10);

std::size_t derive_max_connection_count() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur - std::min(limit.rlim_cur / 4, kMaxReservedDescriptors);
}

class ListeningServer final : public Server {
 public:
  ListeningServer(Runtime& runtime, const ServerOptions& options)
      : context_{.runtime = runtime,
                 .options = options,
                 .router = Router(options.api_keys, options.secret),
                 .destroy_connection =
                     [this](Connection& closed) {
                       connections_.erase(positions_.extract(&closed).mapped());
                     }},
        listener_(runtime.listen(
            context_.options.address, Traffic::kControl,
            [this](std::unique_ptr<Stream> stream) { accept_connection(std::move(stream)); })),
        address_(listener_->get_address()) {
    const std::size_t max_count = context_.options.max_connection_count;
    context_.statistics.max_connection_count =
        max_count == 0 ? derive_max_connection_count() / options.descriptors_per_connection
                       : max_count;
  }

  ~ListeningServer() override { context_.is_stopping = true; }

  void add_route(std::string method, std::string path, Access access, Handler handler) override {
    context_.router.add_route(std::move(method), std::move(path), access, std::move(handler));
  }

  void disable_keep_alive() override { context_.allows_keep_alive = false; }

  void stop_accepting() override {
    listener_.reset();
    disable_keep_alive();
    context_.is_draining = true;
    for (const auto& connection : connections_) connection->close_if_idle();
  }

  [[nodiscard]] Address get_address() const override { return address_; }

  [[nodiscard]] const ServerStatistics& get_statistics() const override {
    return context_.statistics;
  }

 private:
  void accept_connection(std::unique_ptr<Stream> stream) {
    auto connection = std::make_unique<Connection>(context_, std::move(stream));
    const std::size_t max_count = context_.statistics.max_connection_count;
    if (connections_.size() >= max_count) refuse_connection(*connection);
    if (connections_.size() < max_count + kMaxRefusedConnections) {
      Connection* key = connection.get();
      positions_.emplace(key, connections_.insert(connections_.end(), std::move(connection)));
    }
  }

  void refuse_connection(Connection& connection) {
    const std::string message = fmt::format(
        "the server has reached its limit of {} connections; the default limit follows from its "
        "RLIMIT_NOFILE (ulimit -n)",
        context_.statistics.max_connection_count);
    connection.send_response(RequestError(503, "too_many_connections", "", message).to_response());
    if (const TimePoint now = context_.runtime.get_time(); now >= next_warning_time_) {
      next_warning_time_ = now + kLimitWarningInterval;
      spdlog::warn("connection_limit detail={:?}", message);
    }
  }

  ServerContext context_;
  /// In the order of their acceptance, so that a simulation closes them in a repeatable order.
  std::list<std::unique_ptr<Connection>> connections_;
  std::unordered_map<const Connection*, decltype(connections_)::iterator> positions_;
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
