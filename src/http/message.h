// Requests, responses and errors, as route handlers see them.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "kvhandoff/types.h"

namespace kvhandoff {
class Runtime;
}  // namespace kvhandoff

namespace kvhandoff::http {

struct Header {
  std::string name;
  std::string value;
};

/// Immutable text, which any thread may read.
struct SharedText {
  /// Keeps `text` valid.
  std::shared_ptr<const void> owner;
  std::string_view text;
};

[[nodiscard]] SharedText share_text(std::string text);

struct Request {
  std::string method;
  /// The target without its scheme, authority and query string.
  std::string path;
  std::vector<Header> headers;
  std::string body;
  /// For a `Client`: the parts of the body that precede `body`.
  std::vector<SharedText> body_prefix{};
  /// A `Server` sets it, so that `share_body` copies nothing.
  std::weak_ptr<const Request> self{};
  /// A `Server` sets it to the one of `ServerOptions::relay_threads` that has the connection. A
  /// client from `create_relayed_client` runs the exchange there. Null means the caller's thread.
  Runtime* relay_thread = nullptr;
  /// A `Server` sets it to the time at which it read the request's first byte.
  TimePoint start_time{};

  /// Copies a short `part` to `body`, and shares a long one, which needs an owner.
  void append_body(const SharedText& part);
  [[nodiscard]] SharedText share_body() const;
  /// Includes `body_prefix`.
  [[nodiscard]] std::size_t count_body_bytes() const;
  /// The value of the first header called `name`, in any letter case.
  [[nodiscard]] std::optional<std::string_view> find_header(std::string_view name) const;
};

struct Response {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::vector<Header> headers{};
  std::string body{};
  /// Makes the server add Retry-After, with a delay that spreads the recently refused clients.
  bool is_retryable = false;
  /// How long the cause of a retryable error is expected to last. The delay is at least as long.
  std::chrono::milliseconds min_retry_delay{};
};

/// Sets the content type of server-sent events, and the headers that stop proxies from buffering.
void mark_event_stream(Response& response);

/// The last event of a stream that failed. No "[DONE]" follows it, so a client that ignores the
/// event still sees an incomplete stream.
[[nodiscard]] std::string format_error_event(const Response& error);

constexpr bool is_printable_ascii(char character) {
  return character >= ' ' && character <= '~';
}

/// An error for the client. A route handler may throw it.
class RequestError : public std::runtime_error {
 public:
  /// `parameter` names the offending body field or header, and may be empty.
  RequestError(unsigned status, std::string code, std::string parameter, const std::string& message,
               std::chrono::milliseconds min_retry_delay = {});

  /// A response with an OpenAI error body, which is retryable if the status is 429 or 503.
  [[nodiscard]] Response to_response() const;

 private:
  unsigned status_;
  std::string code_;
  std::string parameter_;
  std::chrono::milliseconds min_retry_delay_;
};

}  // namespace kvhandoff::http
