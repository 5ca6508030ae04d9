#pragma once

#include "gateway/request_scope.h"
#include "http/server.h"

namespace kvhandoff::gateway {

/// Writes the one response of a request, whichever attempts contribute to it. A stream's status is
/// sent with its first event or comment, so every earlier error has a status of its own.
///
/// `used_transfer` is the value of X-KV-Path, or empty if the request has no first token.
class ClientResponse {
 public:
  ClientResponse(const RequestScope& request, http::Responder& responder)
      : request_(request), responder_(responder) {}

  /// Sends `events`, which may be empty, and may take their memory. `is_last` ends the stream.
  void write_events(std::string& events, bool is_last, std::optional<bool> used_transfer);
  /// Sends a keep-alive comment. If that starts the stream, X-KV-Path becomes a comment before the
  /// first event.
  void write_comment();
  /// Sends a whole response. Requires that no stream has started.
  void send_response(http::Response& response, std::optional<bool> used_transfer);
  /// Sends `error` as the response, or as the last event of a stream that has started.
  void send_error(http::Response error);

  [[nodiscard]] bool has_sent_status() const { return has_sent_status_; }
  [[nodiscard]] http::Responder& get_responder() const { return responder_; }

 private:
  void add_headers(http::Response& response, std::optional<bool> used_transfer) const;

  const RequestScope& request_;
  http::Responder& responder_;
  bool has_sent_status_ = false;
  bool has_sent_path_ = false;
};

}  // namespace kvhandoff::gateway
