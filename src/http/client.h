// Sends requests to one server, and reads each response as it arrives.
#pragma once

#include <memory>
#include <string>

#include "http/message.h"
#include "http/prefetch.h"
#include "kvhandoff/runtime.h"

namespace kvhandoff::http {

/// An exchange fails if its caller leaves more of the body than this in `get_response`.
inline constexpr std::size_t kMaxBufferedBodyBytes = std::size_t{256} << 20;
/// See `Exchange::check_connection`. It covers seven retransmissions of one packet.
inline constexpr Duration kMaxFlowSilence = std::chrono::seconds(30);

/// One request and its response. It has no timeout. Destroying it cancels the request.
class Exchange {
 public:
  virtual ~Exchange() = default;

  /// `status` is 0 until the header has arrived. `headers` omits those that describe the
  /// connection or the framing. The caller may remove bytes from `body`.
  [[nodiscard]] Response& get_response() { return response_; }
  /// Whether the whole response has arrived.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  /// Why the response will never be complete. Empty unless the exchange has failed.
  [[nodiscard]] const std::string& get_error() const { return error_; }
  /// Whether it has failed because no server listens, so nothing has read the request.
  [[nodiscard]] bool is_refused() const { return is_refused_; }
  /// For an open exchange: whether its connection has been established.
  [[nodiscard]] virtual bool has_connected() const = 0;
  /// Call it just before the destruction, if the server also learns of the cancellation in another
  /// way. See `Stream::abort_connection`.
  virtual void abort_connection() {}
  /// Call it if the server is known to run, but the response has paused. If a shared connection has
  /// stopped delivering while a new one works, new exchanges then avoid it. It may only be
  /// retransmitting, so this exchange fails no sooner than `restart_cost` after the check began.
  /// The others go on until `kMaxFlowSilence`. It never reports inline.
  virtual void check_connection(Duration /*restart_cost*/) {}
  /// Whether input accumulates in a socket of its own while the thread is busy.
  [[nodiscard]] virtual bool has_own_connection() const { return false; }
  /// The thread that has its connection, if that is not the caller's.
  [[nodiscard]] virtual Runtime* get_relay_thread() const { return nullptr; }
  /// What `on_progress` will touch. The exchange starts to load it before it reads.
  [[nodiscard]] PrefetchList& get_prefetch_list() { return prefetch_list_; }

 protected:
  PrefetchList prefetch_list_;
  Response response_{.status = 0};
  bool is_complete_ = false;
  bool is_refused_ = false;
  std::string error_;
};

/// Use it on the runtime's thread. Its exchanges may outlive it, and then continue.
class Client {
 public:
  virtual ~Client() = default;
  /// `on_progress` runs whenever input has arrived or the exchange has ended. It never runs inline,
  /// and it may destroy any exchange.
  [[nodiscard]] virtual std::unique_ptr<Exchange> start_exchange(Request request,
                                                                 Task on_progress) = 0;
};

/// Speaks HTTP/1.1, with one connection for each open exchange, and reuses idle connections. Unless
/// `secret` is empty, each request has `kClusterKeyHeader`.
[[nodiscard]] std::unique_ptr<Client> create_client(Runtime& runtime, Address address,
                                                    std::string_view secret = {});
/// Carries all exchanges on one authenticated connection, which it opens when it has none. A
/// request that is cancelled before its turn is not sent.
[[nodiscard]] std::unique_ptr<Client> create_multiplexed_client(Runtime& runtime, Address address,
                                                                std::string secret);

}  // namespace kvhandoff::http
