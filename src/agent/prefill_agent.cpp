#include "kvhandoff/agent/prefill_agent.h"

#include "agent/prefill_core.h"
#include "library/net/call.h"

namespace kvhandoff::agent {

PrefillAgent::PrefillAgent(Runtime& runtime, PrefillAgentOptions options)
    : Agent(runtime, net::call_on(runtime, [&] {
              return std::make_unique<PrefillCore>(runtime, std::move(options));
            })) {}

std::optional<AcceptedPrefill> PrefillAgent::add_request(const PrefillArrival& arrival) {
  return net::call_on(runtime_,
                      [&] { return static_cast<PrefillCore&>(*core_).add_request(arrival); });
}

void PrefillAgent::decline_load(RequestId request_id) {
  runtime_.run_and_wait([&] { static_cast<PrefillCore&>(*core_).decline_load(request_id); });
}

std::vector<RequestId> PrefillAgent::take_cancellations() {
  return net::call_on(runtime_,
                      [&] { return static_cast<PrefillCore&>(*core_).take_cancellations(); });
}

}  // namespace kvhandoff::agent
