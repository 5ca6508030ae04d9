#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "simulation/cluster/check.h"

namespace kvhandoff::simulation {
namespace {

/// A gateway gives a request at most this many attempts.
constexpr int kMaxDispatchCount = 10;

class InternalErrorCheck final : public Check {
 public:
  explicit InternalErrorCheck(const CheckContext& context) : context_(context) {}

  void observe_event(const Member& member, const Event& event) override {
    if (event.name != "dispatch") return;
    ++dispatch_counts_[event.request_id];
    known_workers_[&member].try_emplace(event.peer, context_.world.get_time());
  }

  void observe_stop(const Member& member) override { known_workers_.erase(&member); }

  void check_timeouts() override {
    const auto& clients = context_.clients;
    while (checked_count_ < clients.size() && clients[checked_count_].has_ended()) {
      const Client& client = clients[checked_count_++];
      if (client.get_error_kind() == ErrorKind::kInternalError) check_client(client);
    }
  }

 private:
  void check_client(const Client& client) {
    const auto has_fault = [&](const auto& matches) {
      return std::ranges::any_of(context_.faults.get_records(), [&](const FaultRecord& record) {
        return record.start_time <= client.get_end_time() &&
               client.get_start_time() <= record.end_time + kPromisedBound && matches(record);
      });
    };
    const auto has_own_fault = [&](const Member& member) {
      return has_fault([&](const FaultRecord& record) {
        return std::ranges::count(record.targets, &member) > 0 ||
               std::ranges::count(record.peers, &member) > 0;
      });
    };
    if (!has_fault([](const FaultRecord& record) {
          return record.fault.kind == FaultKind::kFailRequests && record.fault.api_status == 500;
        })) {
      context_.on_violation(
          fmt::format("error: request {} got a 500 without such a fault", client.get_request_id()));
    }
    const Member& gateway = client.get_gateway();
    if (has_own_fault(gateway) || dispatch_counts_[client.get_request_id()] >= kMaxDispatchCount) {
      return;
    }
    for (const Member* worker : context_.fleet.find_members("decode")) {
      // A client is checked only when all earlier ones have ended, which can be after a scale-up.
      const auto known = known_workers_[&gateway].find(worker->advertised_name);
      if (worker->should_serve() && known != known_workers_[&gateway].end() &&
          known->second <= client.get_end_time() && !has_own_fault(*worker)) {
        context_.on_violation(fmt::format("error: request {} got a 500, although {} had no fault",
                                          client.get_request_id(), worker->name));
      }
    }
  }

  const CheckContext context_;
  std::size_t checked_count_ = 0;
  std::map<std::string, int> dispatch_counts_;
  /// For each gateway, when its process first dispatched a request to each decode worker.
  std::map<const Member*, std::map<std::string, TimePoint>> known_workers_;
};

}  // namespace

std::unique_ptr<Check> create_internal_error_check(const CheckContext& context) {
  return std::make_unique<InternalErrorCheck>(context);
}

}  // namespace kvhandoff::simulation
