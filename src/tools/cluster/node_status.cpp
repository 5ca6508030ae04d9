#include "tools/cluster/node_status.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/json.hpp>
#include <deque>

namespace kvhandoff::cluster {
namespace {

namespace asio = boost::asio;
namespace beast_http = boost::beast::http;
namespace json = boost::json;
using boost::system::error_code;

PodSummary parse_pod(const json::value& pod) {
  const auto get_text = [&](const char* key) { return json::value_to<std::string>(pod.at(key)); };
  return {.domain = {.host = get_text("host"), .pod = get_text("pod")},
          .verdict = get_text("verdict"),
          .incarnation = pod.at("incarnation").to_number<Incarnation>(),
          .evidence = get_text("evidence"),
          .rank_count = pod.at("rank_count").to_number<std::size_t>(),
          .connected_rank_count = pod.at("connected_rank_count").to_number<std::size_t>()};
}

/// One GET /status. Any failure leaves `result` empty.
class StatusQuery {
 public:
  StatusQuery(asio::io_context& context, const Address& address, std::optional<NodeStatus>& result)
      : socket_(context), result_(result) {
    request_.set(beast_http::field::host, address.to_string());
    request_.keep_alive(false);
    socket_.async_connect({asio::ip::make_address(address.host), address.port},
                          [this](error_code error) {
                            if (!error) send_request();
                          });
  }

 private:
  void send_request() {
    beast_http::async_write(socket_, request_, [](error_code, std::size_t) {});
    beast_http::async_read(socket_, buffer_, response_, [this](error_code error, std::size_t) {
      if (!error) parse_response();
    });
  }

  void parse_response() {
    try {
      result_ = NodeStatus::from_json(json::parse(response_.body()).as_object());
    } catch (const std::exception&) {
      result_.reset();
    }
  }

  asio::ip::tcp::socket socket_;
  std::optional<NodeStatus>& result_;
  beast_http::request<beast_http::empty_body> request_{beast_http::verb::get, "/status", 11};
  boost::beast::flat_buffer buffer_;
  beast_http::response<beast_http::string_body> response_;
};

}  // namespace

NodeStatus NodeStatus::from_json(const json::object& object) {
  NodeStatus status{.node = json::value_to<std::string>(object.at("node")),
                    .is_ready = object.at("ready").as_bool(),
                    .gauges = json::value_to<std::map<std::string, double>>(object.at("gauges"))};
  for (const json::value& pod : object.at("pods").as_array()) status.pods.push_back(parse_pod(pod));
  return status;
}

json::object NodeStatus::to_json() const {
  json::array pod_array;
  for (const PodSummary& pod : pods) pod_array.emplace_back(cluster::to_json(pod));
  json::object gauge_object;
  for (const auto& [name, value] : gauges) {
    // Boost.JSON would print 12.0 as 1.2E1.
    error_code error;
    const auto integer = json::value(value).to_number<std::int64_t>(error);
    gauge_object[name] = error ? json::value(value) : json::value(integer);
  }
  return {{"node", node},
          {"ready", is_ready},
          {"gauges", std::move(gauge_object)},
          {"pods", std::move(pod_array)}};
}

PodSummary summarize_pod(const PodStatus& pod) {
  const auto connected_count = std::count_if(pod.ranks.begin(), pod.ranks.end(),
                                             [](const RankStatus& rank) { return rank.connected; });
  return {.domain = pod.domain,
          .verdict = std::string(to_string(pod.verdict)),
          .incarnation = pod.incarnation,
          .evidence = pod.evidence,
          .rank_count = pod.ranks.size(),
          .connected_rank_count = static_cast<std::size_t>(connected_count)};
}

json::object to_json(const PodSummary& pod) {
  return {{"pod", pod.domain.pod},
          {"host", pod.domain.host},
          {"verdict", pod.verdict},
          {"incarnation", pod.incarnation},
          {"evidence", pod.evidence},
          {"rank_count", pod.rank_count},
          {"connected_rank_count", pod.connected_rank_count}};
}

std::vector<std::optional<NodeStatus>> fetch_node_statuses(std::span<const Address> admin_addresses,
                                                           Duration timeout) {
  std::vector<std::optional<NodeStatus>> statuses(admin_addresses.size());
  asio::io_context context;
  std::deque<StatusQuery> queries;
  for (std::size_t index = 0; index < admin_addresses.size(); ++index) {
    queries.emplace_back(context, admin_addresses[index], statuses[index]);
  }
  context.run_for(timeout);
  return statuses;
}

}  // namespace kvhandoff::cluster
