#include "tools/bench/load_worker.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <limits>

#include "tools/bench/client_stream.h"
#include "tools/bench/token_gaps.h"

namespace kvhandoff::bench {
namespace {

namespace asio = boost::asio;

/// How long a worker avoids a gateway after a connection to it failed.
constexpr double kGatewayBackoffMs = 1000;

std::string build_request_body(const TraceRequest& request) {
  // Building a json::array of the token ids would cost more CPU time than the gateway's refusal.
  return fmt::format(FMT_COMPILE(R"({{"model":"fake-model","stream":true,"include_event_ids":true,)"
                                 R"("max_tokens":{},"prompt":[{}]}})"),
                     request.output_length, fmt::join(build_prompt(request), ","));
}

class LoadWorker {
 public:
  explicit LoadWorker(const LoadWorkerOptions& options)
      : options_(options),
        trace_(options.plan.trace),
        token_gaps_(options.plan.output_directory),
        next_send_index_(options.worker_index),
        next_gateway_index_(options.worker_index),
        gateway_retry_times_ms_(options.gateways.size()) {}

  void run() {
    advance_schedule();
    context_.run();
    token_gaps_.write_intervals();
  }

 private:
  [[nodiscard]] double get_timestamp_ms(std::size_t index) const {
    return index < trace_.size() ? trace_[index].timestamp_ms
                                 : std::numeric_limits<double>::infinity();
  }

  [[nodiscard]] std::size_t get_next_prepare_index() const {
    return next_send_index_ + prepared_bodies_.size() * options_.worker_count;
  }

  /// Sends what is due, and prepares at most one more body before it lets reads run.
  void advance_schedule() {
    const double now_ms = options_.clock.get_now_ms();
    while (!prepared_bodies_.empty() && get_timestamp_ms(next_send_index_) <= now_ms) {
      send_request(next_send_index_, prepared_bodies_.front());
      prepared_bodies_.pop_front();
      next_send_index_ += options_.worker_count;
    }
    if (next_send_index_ >= trace_.size()) return;
    // Bodies that are due are all prepared now. One for each turn of a busy loop would fall behind.
    while (get_timestamp_ms(get_next_prepare_index()) <= now_ms + kPrepareAheadMs / 2) {
      prepare_next_body();
    }
    if (get_timestamp_ms(get_next_prepare_index()) <= now_ms + kPrepareAheadMs) prepare_next_body();
    timer_.expires_at(options_.clock.get_time_point(
        std::min(get_timestamp_ms(next_send_index_),
                 get_timestamp_ms(get_next_prepare_index()) - kPrepareAheadMs)));
    timer_.async_wait([this](boost::system::error_code /*error*/) { advance_schedule(); });
  }

  void prepare_next_body() {
    prepared_bodies_.push_back(build_request_body(trace_[get_next_prepare_index()]));
  }

  [[nodiscard]] bool is_gateway_down(std::size_t gateway_index, double time_ms) const {
    const auto& outages = options_.plan.gateway_outages;
    return time_ms < gateway_retry_times_ms_[gateway_index] ||
           std::any_of(outages.begin(), outages.end(), [&](const GatewayOutage& outage) {
             return outage.gateway_index == gateway_index && outage.start_ms <= time_ms &&
                    time_ms < outage.end_ms;
           });
  }

  /// Round robin over the gateways that are up, or any gateway if none is.
  std::size_t select_gateway(double time_ms) {
    std::size_t gateway_index = 0;
    for (std::size_t try_count = 0; try_count < options_.gateways.size(); ++try_count) {
      gateway_index = next_gateway_index_++ % options_.gateways.size();
      if (!is_gateway_down(gateway_index, time_ms)) break;
    }
    return gateway_index;
  }

  [[nodiscard]] std::string build_message(const TraceRequest& request,
                                          const GatewayEndpoint& gateway,
                                          std::string_view body) const {
    const std::string& api_key = options_.plan.api_key;
    return fmt::format(
        "POST /v1/completions HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
        "Content-Length: {}\r\nX-Request-Id: {}\r\nX-Request-Timeout-Ms: {:.0f}\r\n{}\r\n{}",
        gateway.authority.c_str(), body.size(), options_.plan.get_request_id(request),
        request.timeout_ms, api_key.empty() ? "" : "Authorization: Bearer " + api_key + "\r\n",
        body);
  }

  void send_request(std::size_t index, std::string_view body) {
    const TraceRequest& request = trace_[index];
    Response& response = options_.responses[index];
    response.gateway_index = select_gateway(request.timestamp_ms);
    GatewayEndpoint& gateway = options_.gateways[response.gateway_index];
    asio::ip::tcp::endpoint endpoint = gateway.endpoint;
    if (const std::uint16_t port = std::atomic_ref(gateway.moved_port)) endpoint.port(port);
    ++options_.counters.sent_count;
    ++options_.counters.open_count;
    start_client_stream(context_, request, response,
                        {.endpoint = endpoint,
                         .message = build_message(request, gateway, body),
                         .clock = options_.clock,
                         .on_token_gap =
                             [this, &response](double now_ms, double gap_ms) {
                               token_gaps_.add_gap(response.path.c_str(), now_ms, gap_ms);
                             },
                         .on_end = [this, &response] { count_response(response); }});
  }

  void count_response(const Response& response) {
    LoadCounters& counters = options_.counters;
    --counters.open_count;
    if (response.outcome == Outcome::kCompleted) {
      ++counters.completed_count;
    } else if (response.outcome == Outcome::kRefused) {
      ++counters.refused_count;
    } else if (response.outcome != Outcome::kCancelled) {
      ++counters.error_count;
    }
    if (response.path == "local_prefill") ++counters.fallback_count;
    if (response.outcome == Outcome::kDisconnected && response.status == 0) {
      gateway_retry_times_ms_[response.gateway_index] = response.end_ms + kGatewayBackoffMs;
    }
  }

  const LoadWorkerOptions& options_;
  const Trace& trace_;
  TokenGapWriter token_gaps_;
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::steady_timer timer_{context_};
  /// The bodies of this worker's requests from `next_send_index_` on.
  std::deque<std::string> prepared_bodies_;
  std::size_t next_send_index_;
  std::size_t next_gateway_index_;
  std::vector<double> gateway_retry_times_ms_;
};

}  // namespace

void run_load_worker(const LoadWorkerOptions& options) {
  LoadWorker(options).run();
}

}  // namespace kvhandoff::bench
