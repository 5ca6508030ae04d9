#pragma once

#include <fmt/format.h>

#include <utility>

#include "gateway/context.h"

namespace kvhandoff::gateway {

/// Counts a request's body against `GatewayOptions::max_total_body_bytes` while it exists.
class BodyClaim {
 public:
  /// Throws `http::RequestError` if the body does not fit.
  BodyClaim(SharedState& shared, const http::Request& request)
      : shared_(shared), byte_count_(request.count_body_bytes()) {
    if (shared.body_bytes + byte_count_ > shared.options.max_total_body_bytes) {
      throw http::RequestError(503, "too_many_uploads", "",
                               fmt::format("the bodies of the open requests may have {} bytes",
                                           shared.options.max_total_body_bytes));
    }
    shared.body_bytes += byte_count_;
  }
  BodyClaim(const BodyClaim&) = delete;
  BodyClaim& operator=(const BodyClaim&) = delete;
  ~BodyClaim() { shared_.body_bytes -= byte_count_; }

  /// For a request whose memory has changed. It may exceed the limit, because an accepted request
  /// must not fail. New requests are then refused.
  void set_byte_count(std::size_t byte_count) {
    shared_.body_bytes += byte_count - std::exchange(byte_count_, byte_count);
  }

 private:
  SharedState& shared_;
  std::size_t byte_count_;
};

}  // namespace kvhandoff::gateway
