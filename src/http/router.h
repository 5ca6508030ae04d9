#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "http/server.h"

namespace kvhandoff::http {

/// The response to an exception of a handler. Any but a `RequestError` is logged and is a 500.
[[nodiscard]] Response to_error_response(const std::exception& error);

/// Maps a request to its handler, and checks its credentials.
class Router {
 public:
  /// Both are as in `ServerOptions`.
  explicit Router(std::span<const std::string> api_keys = {}, std::string_view secret = {});

  void add_route(std::string method, std::string path, Access access, Handler handler);
  void set_cors_handler(CorsHandler handler) { cors_handler_ = std::move(handler); }
  [[nodiscard]] CorsAnswer create_cors_answer(const Request& request) const {
    return cors_handler_ && request.find_header("Origin") ? cors_handler_(request) : CorsAnswer{};
  }
  /// Returns the handler, or else a 401, 404 or 405 response. It does not read the body.
  [[nodiscard]] std::variant<const Handler*, Response> find_handler(const Request& request) const;

 private:
  using KeyDigest = std::array<unsigned char, 32>;

  struct Route {
    Access access;
    Handler handler;
  };

  static KeyDigest hash_key(std::string_view key);
  [[nodiscard]] bool is_authorized(const Request& request) const;

  CorsHandler cors_handler_;
  std::string cluster_keys_;
  std::vector<KeyDigest> key_digests_;
  /// By path, and then by method.
  std::map<std::string, std::map<std::string, Route>> routes_;
};

}  // namespace kvhandoff::http
