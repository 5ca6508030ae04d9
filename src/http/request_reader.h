#pragma once

#include <memory>
#include <string>

#include "http/message.h"

namespace kvhandoff::http {

/// Parses one request from bytes as they arrive. It does no I/O.
class RequestReader {
 public:
  RequestReader(std::size_t max_header_bytes, std::size_t max_body_bytes);
  ~RequestReader();

  /// Removes the bytes that it parsed from the front of `input`. It stops at the end of the header,
  /// so that the caller can refuse the body, and at the end of the request. Throws `RequestError`.
  void consume(std::string_view& input);

  [[nodiscard]] bool is_header_done() const;
  [[nodiscard]] bool is_done() const;
  /// Has its body once `is_done`, and everything else once `is_header_done`.
  [[nodiscard]] const std::shared_ptr<Request>& get_request() const { return request_; }
  [[nodiscard]] std::size_t get_received_body_bytes() const;

  // These require `is_header_done`.
  /// The request will have an empty body. Call it before the next `consume`.
  void discard_body();
  [[nodiscard]] bool allows_keep_alive() const;
  [[nodiscard]] bool expects_continue() const;

 private:
  struct Parser;

  void copy_header();
  [[nodiscard]] bool is_http_1_1() const;

  std::unique_ptr<Parser> parser_;
  std::size_t max_header_bytes_;
  std::size_t max_body_bytes_;
  std::size_t header_bytes_ = 0;
  std::shared_ptr<Request> request_ = std::make_shared<Request>();
};

}  // namespace kvhandoff::http
