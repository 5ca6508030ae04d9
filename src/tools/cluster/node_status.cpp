#include "tools/cluster/node_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/connect.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/json.hpp>
#include <deque>
#include <stdexcept>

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

PeerTransport parse_peer(const json::value& peer) {
  return {.address = Address::parse(json::value_to<std::string>(peer.at("address"))),
          .transport = peer.at("transport") == "rdma" ? Transport::kRdma : Transport::kTcp,
          .detail = json::value_to<std::string>(peer.at("detail")),
          .rdma_bytes = peer.at("rdma_bytes").to_number<std::uint64_t>(),
          .tcp_bytes = peer.at("tcp_bytes").to_number<std::uint64_t>()};
}

/// One GET /status, which proceeds while its context runs.
class StatusQuery {
 public:
  /// Throws boost::system::system_error if the host of `address` does not resolve.
  StatusQuery(asio::io_context& context, const Address& address, const std::string& api_key)
      : socket_(context) {
    request_.set(beast_http::field::host, address.to_string());
    if (!api_key.empty()) request_.set(beast_http::field::authorization, "Bearer " + api_key);
    request_.keep_alive(false);
    asio::async_connect(
        socket_,
        asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port)),
        [this](error_code error, const asio::ip::tcp::endpoint& /*endpoint*/) {
          if (error) {
            error_ = error.message();
          } else {
            send_request();
          }
        });
  }

  [[nodiscard]] const std::optional<NodeStatus>& get_status() const { return status_; }
  /// Why `get_status` is empty.
  [[nodiscard]] const std::string& get_error() const { return error_; }

 private:
  void send_request() {
    beast_http::async_write(socket_, request_, [](error_code, std::size_t) {});
    beast_http::async_read(socket_, buffer_, response_, [this](error_code error, std::size_t) {
      if (error) {
        error_ = "no HTTP response; use the --admin-port of a tracker, or a port of a gateway";
      } else if (response_.result() == beast_http::status::unauthorized) {
        error_ = "the API key is missing or wrong; set --api-key-file or KVHANDOFF_API_KEY";
      } else {
        parse_response();
      }
    });
  }

  void parse_response() {
    try {
      status_ = NodeStatus::from_json(json::parse(response_.body()).as_object());
    } catch (const std::exception&) {
      error_ = fmt::format("the response, with HTTP status {}, is not the status of a node",
                           response_.result_int());
    }
  }

  asio::ip::tcp::socket socket_;
  std::optional<NodeStatus> status_;
  std::string error_ = "timeout";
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
  if (const json::value* names = object.if_contains("degraded_pods")) {
    status.degraded_pods = json::value_to<std::vector<std::string>>(*names);
  }
  if (const json::value* instances = object.if_contains("instances")) {
    status.instances = json::value_to<std::vector<serving::InstanceStatus>>(*instances);
  }
  if (const json::value* peers = object.if_contains("peers")) {
    for (const json::value& peer : peers->as_array()) status.peers.push_back(parse_peer(peer));
  }
  if (const json::value* count = object.if_contains("lost_event_count")) {
    status.lost_event_count = count->to_number<std::uint64_t>();
  }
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
  json::array peer_array;
  for (const PeerTransport& peer : peers) {
    peer_array.emplace_back(json::object{{"address", peer.address.to_string()},
                                         {"transport", to_string(peer.transport)},
                                         {"detail", peer.detail},
                                         {"rdma_bytes", peer.rdma_bytes},
                                         {"tcp_bytes", peer.tcp_bytes}});
  }
  return {{"node", node},
          {"ready", is_ready},
          {"gauges", std::move(gauge_object)},
          {"pods", std::move(pod_array)},
          {"degraded_pods", json::value_from(degraded_pods)},
          {"instances", json::value_from(instances)},
          {"peers", std::move(peer_array)},
          {"lost_event_count", lost_event_count}};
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

NodeStatus fetch_node_status(const Address& address, const std::string& api_key, Duration timeout) {
  std::string cause;
  try {
    asio::io_context context;
    StatusQuery query(context, address, api_key);
    context.run_for(timeout);
    if (const std::optional<NodeStatus>& status = query.get_status()) return *status;
    cause = query.get_error();
  } catch (const boost::system::system_error& error) {
    cause = error.code().message();
  }
  throw std::runtime_error(
      fmt::format("cannot get the status of {}: {}", address.to_string(), cause));
}

std::vector<std::optional<NodeStatus>> fetch_node_statuses(std::span<const Address> admin_addresses,
                                                           Duration timeout) {
  asio::io_context context;
  std::deque<StatusQuery> queries;
  for (const Address& address : admin_addresses) queries.emplace_back(context, address, "");
  context.run_for(timeout);
  std::vector<std::optional<NodeStatus>> statuses;
  statuses.reserve(queries.size());
  for (const StatusQuery& query : queries) statuses.push_back(query.get_status());
  return statuses;
}

}  // namespace kvhandoff::cluster
