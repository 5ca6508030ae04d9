#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <string>

#include "tools/bench/response.h"
#include "tools/bench/response_parser.h"
#include "tools/bench/run_clock.h"
#include "tools/bench/trace.h"

namespace kvhandoff::bench {

struct ClientStreamOptions {
  boost::asio::ip::tcp::endpoint endpoint;
  /// The whole HTTP request.
  std::string message;
  RunClock clock;
  /// When the request was due. Its lag, timeout and cancellation count from this time.
  double sent_ms = 0;
  ResponseParser::GapCallback on_token_gap;
  /// Called once, when `response` is final.
  Task on_end;
};

/// Sends one request on a connection of its own, and never retries. A reused connection could be
/// closed by the gateway just as a request is written, which would look like a lost request.
/// `request` and `response` stay valid until `on_end`.
void start_client_stream(boost::asio::io_context& context, const TraceRequest& request,
                         Response& response, ClientStreamOptions options);

}  // namespace kvhandoff::bench
