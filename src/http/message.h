// Requests, responses and errors, as route handlers see them.
#pragma once

#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace kvhandoff::http {

struct Header {
  std::string name;
  std::string value;
};

struct Request {
  std::string method;
  /// The target without its query string.
  std::string path;
  std::vector<Header> headers;
  std::string body;

  /// The value of the first header called `name`, in any letter case.
  [[nodiscard]] std::optional<std::string_view> find_header(std::string_view name) const;
};

struct Response {
  unsigned status = 200;
  std::string content_type = "application/json";
  std::vector<Header> headers{};
  std::string body{};
};

/// An error for the client. A route handler may throw it.
class RequestError : public std::runtime_error {
 public:
  /// `parameter` names the offending body field or header, and may be empty.
  RequestError(unsigned status, std::string code, std::string parameter,
               const std::string& message);

  /// A response with an OpenAI error body, and with Retry-After if the status is 429 or 503.
  [[nodiscard]] Response to_response() const;

 private:
  unsigned status_;
  std::string code_;
  std::string parameter_;
};

}  // namespace kvhandoff::http
