#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

using namespace std::chrono_literals;

/// Deadlines cross the network as durations, so a worker's is later than the gateway's by the
/// delay. This covers the largest round trip without loss, and one decode step.
constexpr Duration kDelayAllowance = 75ms;
/// The allowance of docs/guarantees.md. A gateway checks a request only 125 ms after its output.
constexpr Duration kGeneratingAllowance = 250ms;

class DeadlineCheck final : public Check {
 public:
  explicit DeadlineCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    // A request that is shed has no deadline, and ends at once.
    if (event.name == "request" && event.deadline) {
      requests_[event.request_id] = {
          .gateway = &member,
          .client = context_.find_client(event.request_id),
          .start_time = context_.world.get_time(),
          .deadline = *event.deadline - member.process->get_clock_offset()};
      return;
    }
    const auto request = requests_.find(event.request_id);
    if (request == requests_.end()) {
      if (event.name == "dispatch") context_.on_violation("a dispatched request has no deadline");
      return;
    }
    if (event.name == "admit") {
      request->second.is_accepted = true;
      request->second.worker_deadline = *event.deadline - member.process->get_clock_offset();
      request->second.worker_nodes.push_back(&member.process->get_node());
    }
    if (event.name == "first_token") request->second.has_first_token = true;
    if (event.name != "finish") return;

    // With faults on any node, the failover check judges each failure.
    if (context_.fault_extent != FaultExtent::kAnyNode && request->second.is_accepted &&
        event.reason != "completed" && event.reason != "cancelled" &&
        !(is_first_token_timeout(request->second) && is_delayed_by_loss(request->second))) {
      context_.on_violation(
          fmt::format("failure: accepted request {} ended as {}", event.request_id, event.reason));
    }
    check_request(request->first, request->second);
    requests_.erase(request);
  }

  void observe_stop(const Member& member) override {
    std::erase_if(requests_, [&](const auto& entry) { return entry.second.gateway == &member; });
  }

  void check_timeouts() override {
    for (const auto& [request_id, request] : requests_) check_request(request_id, request);
  }

 private:
  struct Request {
    const Member* gateway = nullptr;
    const Client* client = nullptr;
    TimePoint start_time;
    TimePoint deadline;
    TimePoint worker_deadline{};
    /// The nodes of the workers that accepted it.
    std::vector<const Node*> worker_nodes{};
    bool is_accepted = false;
    bool has_first_token = false;
  };

  /// Whether a request that ends now has reached its deadline, and its client has no token.
  [[nodiscard]] bool is_first_token_timeout(const Request& request) const {
    return context_.world.get_time() >= request.deadline - kDelayAllowance &&
           request.client != nullptr && request.client->get_state() == Client::State::kWaiting;
  }

  /// Whether the client has set a timeout and has no output. A worker's first token is none.
  [[nodiscard]] static bool awaits_output_with_timeout(const Request& request) {
    return request.client != nullptr && request.client->get_request().timeout &&
           request.client->get_state() == Client::State::kWaiting;
  }

  /// Whether a retransmission between the gateway and a worker of `request` delayed the dispatch,
  /// which shifts the worker's deadline, or else a first token that the worker has sent.
  [[nodiscard]] static bool is_delayed_by_loss(const Request& request) {
    if (request.worker_deadline <= request.deadline + kDelayAllowance && !request.has_first_token) {
      return false;
    }
    const auto& times = request.gateway->process->get_node().retransmission_times;
    return std::ranges::any_of(request.worker_nodes, [&](const Node* worker) {
      return times.contains(worker) && times.at(worker) >= request.start_time;
    });
  }

  void check_request(const std::string& request_id, const Request& request) const {
    const TimePoint now = context_.world.get_time();
    if (now <= request.deadline) return;
    // After several failures, a stream that produces tokens is late rather than cut.
    const bool may_be_late =
        request.has_first_token && context_.fault_extent == FaultExtent::kAnyNode;
    if (may_be_late && !awaits_output_with_timeout(request)) return;
    const NetworkOptions& network = context_.world.get_network().get_options();
    const Duration allowance =
        (may_be_late ? kGeneratingAllowance : kDelayAllowance) +
        (is_delayed_by_loss(request) ? 2 * network.retransmission_delay : 0s);
    if (now <=
        std::max(request.deadline, context_.faults.get_resume_time(*request.gateway)) + allowance) {
      return;
    }
    context_.on_violation(fmt::format("deadline: request {} is open {} ms after its deadline",
                                      request_id, (now - request.deadline) / 1ms));
  }

  const CheckContext context_;
  std::map<std::string, Request> requests_;
};

}  // namespace

std::unique_ptr<Check> create_deadline_check(const CheckContext& context) {
  return std::make_unique<DeadlineCheck>(context);
}

}  // namespace kvhandoff::simulation
