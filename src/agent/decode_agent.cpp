#include "kvhandoff/agent/decode_agent.h"

#include "agent/decode_core.h"
#include "library/net/call.h"

namespace kvhandoff::agent {
namespace {

DecodeCore& get_core(const std::unique_ptr<AgentCore>& core) {
  return static_cast<DecodeCore&>(*core);
}

}  // namespace

DecodeAgent::DecodeAgent(Runtime& runtime, DecodeAgentOptions options)
    : Agent(runtime, net::call_on(runtime, [&] {
              return std::make_unique<DecodeCore>(runtime, std::move(options));
            })) {}

RequestId DecodeAgent::add_request(const DecodeArrival& arrival) {
  return net::call_on(runtime_, [&] { return get_core(core_).add_request(arrival); });
}

void DecodeAgent::set_free_memory(Memory free_memory,
                                  std::span<const RequestId> allocated_requests) {
  get_core(core_).run_or_post(
      [this, free_memory, ids = std::vector(allocated_requests.begin(), allocated_requests.end())] {
        get_core(core_).set_free_memory(free_memory, ids);
      });
}

void DecodeAgent::decline_handoff(RequestId request_id) {
  runtime_.run_and_wait([&] { get_core(core_).decline_handoff(request_id); });
}

void DecodeAgent::record_layer() {
  get_core(core_).run_or_post([this] { get_core(core_).record_layer(); });
}

void DecodeAgent::record_first_token(RequestId request_id, std::size_t stored_tokens) {
  get_core(core_).run_or_post(
      [=, this] { get_core(core_).record_first_token(request_id, stored_tokens); });
}

void DecodeAgent::record_decode_step() {
  get_core(core_).run_or_post([this] { get_core(core_).record_decode_step(); });
}

policy::UnitTime DecodeAgent::get_admission_unit_time() const {
  return net::call_on(
      runtime_, [&] { return core_->get_meter().get_sustained_unit_time(runtime_.get_time()); });
}

bool DecodeAgent::needs_speed_sample() const {
  return net::call_on(runtime_, [&] { return get_core(core_).needs_speed_sample(); });
}

void DecodeAgent::record_empty_step() {
  get_core(core_).run_or_post([this] { get_core(core_).record_empty_step(); });
}

bool DecodeAgent::is_stalled() const {
  return net::call_on(runtime_, [&] { return get_core(core_).is_stalled(); });
}

}  // namespace kvhandoff::agent
