#include "http/router.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "http/cluster_keys.h"

namespace kvhandoff::http {
namespace {

Response create_error_response(const RequestError& error, Header header) {
  Response response = error.to_response();
  response.headers.push_back(std::move(header));
  return response;
}

}  // namespace

Response to_error_response(const std::exception& error) {
  if (const auto* request_error = dynamic_cast<const RequestError*>(&error)) {
    return request_error->to_response();
  }
  spdlog::error("http_handler_failed detail={:?}", std::string_view(error.what()));
  return RequestError(500, "internal_error", "", "internal server error").to_response();
}

Router::Router(std::span<const std::string> api_keys, std::string_view secret)
    : cluster_keys_(derive_cluster_keys(secret)) {
  for (const std::string& key : api_keys) key_digests_.push_back(hash_key(key));
}

void Router::add_route(std::string method, std::string path, Access access, Handler handler) {
  auto& routes = routes_[std::move(path)];
  if (method == "GET") routes["HEAD"] = {access, handler};
  routes[std::move(method)] = {access, std::move(handler)};
}

std::variant<const Handler*, Response> Router::find_handler(const Request& request) const {
  if (!cluster_keys_.empty() &&
      !has_common_key(cluster_keys_, request.find_header(kClusterKeysHeader).value_or(""))) {
    return RequestError(401, "invalid_secret", kClusterKeysHeader,
                        "this server requires the cluster secret; send the request to a gateway")
        .to_response();
  }
  const auto routes = std::ranges::find_if(routes_, [&](const auto& entry) {
    const std::string_view path = entry.first;
    return path.ends_with('*') ? request.path.starts_with(path.substr(0, path.size() - 1))
                               : request.path == path;
  });
  if (routes == routes_.end()) {
    return RequestError(404, "unknown_path", "", fmt::format("unknown path {:?}", request.path))
        .to_response();
  }
  const auto route = routes->second.find(request.method);
  if (route == routes->second.end()) {
    std::string methods;
    for (const auto& entry : routes->second) methods += (methods.empty() ? "" : ", ") + entry.first;
    return create_error_response(
        {405, "method_not_allowed", "", fmt::format("{} accepts only {}", request.path, methods)},
        {"Allow", methods});
  }
  if (route->second.access == Access::kRequiresApiKey && !is_authorized(request)) {
    return create_error_response({401, "invalid_api_key", "Authorization",
                                  "Authorization must be \"Bearer\" and the server's API key"},
                                 {"WWW-Authenticate", "Bearer"});
  }
  return &route->second.handler;
}

Router::KeyDigest Router::hash_key(std::string_view key) {
  KeyDigest digest{};
  crypto_hash_sha256(digest.data(), reinterpret_cast<const unsigned char*>(key.data()), key.size());
  return digest;
}

// Comparing digests makes the time independent of the key's content and of its length.
bool Router::is_authorized(const Request& request) const {
  if (key_digests_.empty()) return true;
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view credentials = request.find_header("Authorization").value_or("");
  if (!boost::beast::iequals(credentials.substr(0, kScheme.size()), kScheme)) return false;
  const KeyDigest digest = hash_key(credentials.substr(kScheme.size()));
  return std::ranges::any_of(key_digests_, [&](const KeyDigest& expected) {
    return sodium_memcmp(digest.data(), expected.data(), digest.size()) == 0;
  });
}

}  // namespace kvhandoff::http
