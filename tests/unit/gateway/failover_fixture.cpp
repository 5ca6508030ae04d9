#include "unit/gateway/failover_fixture.h"

#include <set>

namespace kvhandoff::gateway {
namespace {

using testing::AssertionFailure;
using testing::AssertionResult;

bool is_running(const ScriptedInstance& instance) {
  return instance.process.is_alive() && !instance.process.is_paused();
}

bool has_distinct_instances(const std::vector<EngineCall*>& calls) {
  std::set<const ScriptedInstance*> instances;
  return std::ranges::all_of(
      calls, [&](const EngineCall* call) { return instances.insert(&call->instance).second; });
}

/// Returns the body that the client should get. Its text differs for each dispatch.
std::string send_output(EngineCall& call) {
  std::string object = fmt::format(R"({{"choices":[{{"index":0,"text":"{} {}"}}]}})",
                                   call.instance.domain.pod, call.dispatch.dispatch_id());
  if (call.body.find(R"("stream":true)") == std::string::npos) {
    call.send_response(200, object);
    return object;
  }
  std::string events = fmt::format("data: {}\n\ndata: [DONE]\n\n", object);
  call.send_chunk(events);
  return events;
}

}  // namespace

AssertionResult FailoverFixture::finish_attempt(EngineCall* call) {
  if (call == nullptr || !call->is_open()) return AssertionFailure() << "the attempt is not live";
  if (get_status() != 0) return AssertionFailure() << "the client has status " << get_status();
  if (const auto calls = get_live_attempts(); calls.size() > 2 || !has_distinct_instances(calls)) {
    return AssertionFailure() << calls.size() << " attempts are live, or two on one instance";
  }
  if (call->poll_answer.has_absent()) call->send_report(kArrived);
  const std::string expected_body = send_output(*call);
  if (get_status() == 0) call->send_report("first_token {}");
  http::Exchange& exchange = *exchanges_.back();
  if (get_status() != 200 || !exchange.is_complete() ||
      exchange.get_response().body != expected_body) {
    return AssertionFailure() << "the client has status " << get_status() << " and the body "
                              << exchange.get_response().body << ", expected " << expected_body;
  }
  if (!get_live_attempts().empty()) return AssertionFailure() << "an attempt is still live";
  return testing::AssertionSuccess();
}

AssertionResult FailoverFixture::finish_first_attempt() {
  const std::vector<EngineCall*> calls = get_attempts();
  if (!has_distinct_instances(calls)) return AssertionFailure() << "an instance has started twice";
  return finish_attempt(calls.front());
}

std::vector<EngineCall*> FailoverFixture::get_attempts() {
  const std::string request_id = events_.find_events("request").back().event.request_id;
  std::vector<EngineCall*> calls;
  for (EngineCall& call : decode_calls_) {
    if (call.dispatch.request_id() == request_id) calls.push_back(&call);
  }
  return calls;
}

// A process that does not run cannot notice that the gateway has closed its connection.
std::vector<EngineCall*> FailoverFixture::get_live_attempts() {
  std::vector<EngineCall*> calls = get_attempts();
  std::erase_if(calls, [](const EngineCall* call) {
    return !call->is_open() || !is_running(call->instance);
  });
  return calls;
}

EngineCall* FailoverFixture::find_healthy_attempt() {
  for (EngineCall* call : get_live_attempts()) {
    const ScriptedInstance& instance = call->instance;
    if (instance.answers_polls && !instance.load.is_stalled() && !instance.load.is_draining()) {
      return call;
    }
  }
  return nullptr;
}

EngineCall* FailoverFixture::find_attempt_on(const ScriptedInstance& instance) {
  for (EngineCall* call : get_live_attempts()) {
    if (&call->instance == &instance) return call;
  }
  return nullptr;
}

EngineCall* FailoverFixture::find_oldest_attempt() {
  const std::vector<EngineCall*> calls = get_live_attempts();
  return calls.empty() ? nullptr : calls.front();
}

bool FailoverFixture::wait_for_healthy_attempt(Duration timeout) {
  return world_.run_until([this] { return find_healthy_attempt() != nullptr; }, timeout);
}

void FailoverFixture::start_pause(Duration duration) {
  get_decode_call().instance.process.pause();
  run_healthy_instances(duration);
}

void FailoverFixture::pause_instance(Duration duration) {
  simulation::Process& process = get_decode_call().instance.process;
  process.pause();
  world_.run_for(duration);
  process.resume();
  world_.run_for(100ms);
}

void FailoverFixture::report_first_token(EngineCall& call, const char* arrival) {
  if (!call.poll_answer.has_absent()) return;
  call.send_report(arrival);
  call.send_report("first_token {}");
}

void FailoverFixture::run_healthy_instances(Duration duration) {
  constexpr Duration kInterval = 50ms;
  for (Duration remaining = duration; remaining > Duration::zero(); remaining -= kInterval) {
    EngineCall* call = find_healthy_attempt();
    if (call != nullptr) report_first_token(*call);
    world_.run_for(std::min(remaining, kInterval));
  }
}

}  // namespace kvhandoff::gateway
