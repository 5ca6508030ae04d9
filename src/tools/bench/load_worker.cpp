#include "tools/bench/load_worker.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <limits>
#include <memory>
#include <unordered_map>

#include "tools/bench/client_stream.h"
#include "tools/bench/token_gaps.h"

namespace kvhandoff::bench {
namespace {

namespace asio = boost::asio;

/// How long a worker avoids a gateway after a connection to it failed.
constexpr double kGatewayBackoffMs = 1000;

std::string build_request_body(const LoadPlan& plan, std::size_t index) {
  const TraceRequest& request = plan.trace[index];
  std::string body = fmt::format(
      FMT_COMPILE(
          R"({{"model":"fake-model","stream":true,"include_event_ids":true,"max_tokens":{},)"),
      request.output_length);
  if (request.find_messages() != nullptr) {
    plan.chat_prompts.append_messages(index, body += R"("messages":[)");
    body += "]}";
    return body;
  }
  // Building a json::array of the token ids would cost more CPU time than the gateway's refusal.
  return body +
         fmt::format(FMT_COMPILE(R"("prompt":[{}]}})"), fmt::join(build_prompt(request), ","));
}

class LoadWorker {
 public:
  explicit LoadWorker(const LoadWorkerOptions& options)
      : options_(options),
        trace_(options.plan.trace),
        token_gaps_(options.plan.output_directory),
        next_gateway_index_(options.worker_index),
        gateway_retry_times_ms_(options.gateways.size()) {
    std::size_t scheduled_count = 0;
    for (std::size_t index = 0; index < trace_.size(); ++index) {
      if (trace_[index].is_follow_up()) {
        follow_up_indices_[trace_[index].find_previous_index().value_or(index)] = index;
      } else if (scheduled_count++ % options.worker_count == options.worker_index) {
        scheduled_indices_.push_back(index);
      }
    }
  }

  void run() {
    advance_schedule();
    context_.run();
    token_gaps_.write_intervals();
  }

 private:
  /// `position` is an index of `scheduled_indices_`.
  [[nodiscard]] double get_timestamp_ms(std::size_t position) const {
    return position < scheduled_indices_.size() ? trace_[scheduled_indices_[position]].timestamp_ms
                                                : std::numeric_limits<double>::infinity();
  }

  [[nodiscard]] std::size_t get_next_prepare_position() const {
    return next_send_position_ + prepared_bodies_.size();
  }

  /// Sends what is due, and prepares at most one more body before it lets reads run.
  void advance_schedule() {
    const double now_ms = options_.clock.get_now_ms();
    while (!prepared_bodies_.empty() && get_timestamp_ms(next_send_position_) <= now_ms) {
      send_request(scheduled_indices_[next_send_position_], get_timestamp_ms(next_send_position_),
                   prepared_bodies_.front());
      prepared_bodies_.pop_front();
      ++next_send_position_;
    }
    if (next_send_position_ >= scheduled_indices_.size()) return;
    // Bodies that are due are all prepared now. One for each turn of a busy loop would fall behind.
    while (get_timestamp_ms(get_next_prepare_position()) <= now_ms + kPrepareAheadMs / 2) {
      prepare_next_body();
    }
    if (get_timestamp_ms(get_next_prepare_position()) <= now_ms + kPrepareAheadMs)
      prepare_next_body();
    timer_.expires_at(options_.clock.get_time_point(
        std::min(get_timestamp_ms(next_send_position_),
                 get_timestamp_ms(get_next_prepare_position()) - kPrepareAheadMs)));
    timer_.async_wait([this](boost::system::error_code /*error*/) { advance_schedule(); });
  }

  void prepare_next_body() {
    prepared_bodies_.push_back(
        build_request_body(options_.plan, scheduled_indices_[get_next_prepare_position()]));
  }

  /// A response that ended early counts as lasting its generation time, so that refusals do not
  /// raise the rate of a conversation.
  void schedule_follow_up(std::size_t ended_index, double sent_ms) {
    const auto entry = follow_up_indices_.find(ended_index);
    if (entry == follow_up_indices_.end()) return;
    const Response& response = options_.responses[ended_index];
    double end_ms = response.end_ms;
    if (response.outcome != Outcome::kCompleted && response.outcome != Outcome::kCancelled) {
      end_ms =
          std::max(end_ms, sent_ms + get_generation_time_ms(trace_[ended_index].output_length));
    }
    const std::size_t index = entry->second;
    const Turn turn = trace_[index].turn.value_or(Turn());
    const double due_ms = std::max(turn.earliest_ms, end_ms + turn.delay_ms.value_or(0));
    if (due_ms > options_.plan.cutoff_ms) return;
    auto timer =
        std::make_shared<asio::steady_timer>(context_, options_.clock.get_time_point(due_ms));
    timer->async_wait([this, timer, index, due_ms](boost::system::error_code /*error*/) {
      send_request(index, due_ms, build_request_body(options_.plan, index));
    });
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
    const LoadPlan& plan = options_.plan;
    std::string headers;
    if (!plan.api_key.empty()) headers += fmt::format("Authorization: Bearer {}\r\n", plan.api_key);
    if (plan.sends_session_ids && request.turn) {
      headers += fmt::format("X-Session-ID: {}session-{}\r\n", plan.request_id_prefix,
                             request.turn->conversation);
    }
    return fmt::format(
        "POST /v1/{}completions HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
        "Content-Length: {}\r\nX-Request-Id: {}\r\nX-Request-Timeout-Ms: {:.0f}\r\n{}\r\n{}",
        request.find_messages() != nullptr ? "chat/" : "", gateway.authority.c_str(), body.size(),
        plan.get_request_id(request), request.timeout_ms, headers, body);
  }

  void send_request(std::size_t index, double sent_ms, std::string_view body) {
    ++options_.counters.sent_count;
    ++options_.counters.open_count;
    send_to_gateway(index, sent_ms, body, select_gateway(sent_ms));
  }

  void send_to_gateway(std::size_t index, double sent_ms, std::string_view body,
                       std::size_t gateway_index) {
    const TraceRequest& request = trace_[index];
    Response& response = options_.responses[index];
    response = {.gateway_index = gateway_index};
    GatewayEndpoint& gateway = options_.gateways[response.gateway_index];
    asio::ip::tcp::endpoint endpoint = gateway.endpoint;
    if (const std::uint16_t port = std::atomic_ref(gateway.moved_port)) endpoint.port(port);
    start_client_stream(context_, request, response,
                        {.endpoint = endpoint,
                         .message = build_message(request, gateway, body),
                         .clock = options_.clock,
                         .sent_ms = sent_ms,
                         .on_token_gap =
                             [this, &response](double now_ms, double gap_ms) {
                               token_gaps_.add_gap(response.path.c_str(), now_ms, gap_ms);
                             },
                         .on_end = [this, index, sent_ms] { handle_end(index, sent_ms); }});
  }

  /// As a load balancer does, it sends a request to another gateway if no connection opened. The
  /// time of a drain is unknown, so only that shows when the gateway's successor listens.
  void handle_end(std::size_t index, double sent_ms) {
    const Response& response = options_.responses[index];
    if (response.outcome == Outcome::kDisconnected && response.status == 0) {
      gateway_retry_times_ms_[response.gateway_index] = response.end_ms + kGatewayBackoffMs;
    }
    if (response.outcome == Outcome::kDisconnected && !response.send_lag_ms) {
      const std::size_t gateway_index = select_gateway(response.end_ms);
      if (!is_gateway_down(gateway_index, response.end_ms) &&
          response.end_ms < sent_ms + trace_[index].timeout_ms) {
        return send_to_gateway(index, sent_ms, build_request_body(options_.plan, index),
                               gateway_index);
      }
    }
    count_response(response);
    schedule_follow_up(index, sent_ms);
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
  }

  const LoadWorkerOptions& options_;
  const Trace& trace_;
  TokenGapWriter token_gaps_;
  asio::io_context context_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE};
  asio::steady_timer timer_{context_};
  /// This worker's requests that have a fixed time, in order.
  std::vector<std::size_t> scheduled_indices_;
  /// By the index of the previous turn.
  std::unordered_map<std::size_t, std::size_t> follow_up_indices_;
  /// The bodies of the scheduled requests from `next_send_position_` on.
  std::deque<std::string> prepared_bodies_;
  std::size_t next_send_position_ = 0;
  std::size_t next_gateway_index_;
  std::vector<double> gateway_retry_times_ms_;
};

}  // namespace

void run_load_worker(const LoadWorkerOptions& options) {
  LoadWorker(options).run();
}

}  // namespace kvhandoff::bench
