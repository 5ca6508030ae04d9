// Instances whose API can present an aborted response as complete.
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

struct Call {
  const char* path;
  const char* body = "{}";
};

constexpr const char* kBeamSearch = R"({"use_beam_search":true})";
/// Neither the gateway nor the client could detect an abort of these.
constexpr std::array kUnverifiableCalls = {
    Call{"/cohere/v2/chat"},
    Call{"/v1/completions", kBeamSearch},
    Call{"/v1/chat/completions", kBeamSearch},
    Call{"/v1/chat/completions/batch", kBeamSearch},
    Call{"/invocations", kBeamSearch},
    Call{"/v1/responses", R"({"tools":[{"type":"code_interpreter"}]})"},
    Call{"/v1/responses", R"({"stop":","})"}};
/// Their responses state the finish reason `abort`, or fail without log probabilities.
constexpr std::array kVerifiableCalls = {
    Call{"/v1/completions"}, Call{"/v1/chat/completions"},   Call{"/v1/chat/completions/batch"},
    Call{"/invocations"},    Call{"/inference/v1/generate"}, Call{"/v1/decisions"}};
/// The gateway detects an abort of these, and the proxy does not.
constexpr std::array kFilteredCalls = {Call{"/v1/messages"},
                                       Call{"/v1/responses", R"({"tools":[{"type":"function"}]})"}};

class AbortCheck : public ScriptedFleet {
 protected:
  /// Only the last `checking_count` instances fail an aborted request.
  void start_mixed_fleet(int decode_count, int checking_count) {
    options_.forwards_beam_search = true;
    start_fleet(0, decode_count);
    for (int index = 0; index < decode_count - checking_count; ++index) {
      decoders_[index].hello.set_fails_aborted_requests(false);
      reconnect_instance(decoders_[index]);
    }
  }
  void connect_router() {
    proxy_ = http::start_server(gateway_process_, {.address = {.port = 8001}});
    gateway_->add_proxy_routes(*proxy_);
    client_ = http::create_client(world_.start_process("router"), proxy_->get_address());
  }
  void send_call(const Call& call, std::size_t host_index = 0) {
    send_request(
        {"POST", call.path, {{"Host", decoders_[host_index].hello.api_address()}}, call.body});
  }
  void expect_refusals(std::span<const Call> calls) {
    for (const Call& call : calls) {
      SCOPED_TRACE(fmt::format("{} {}", call.path, call.body));
      const std::size_t call_count = decode_calls_.size();
      send_call(call);
      EXPECT_EQ(get_status(), 503);
      EXPECT_THAT(exchanges_.back()->get_response().body, testing::HasSubstr("no_abort_check"));
      EXPECT_EQ(decode_calls_.size(), call_count);
    }
  }
  void expect_deliveries(std::span<const Call> calls, std::size_t instance_index) {
    for (const Call& call : calls) {
      SCOPED_TRACE(fmt::format("{} {}", call.path, call.body));
      const std::size_t call_count = decode_calls_.size();
      send_call(call, instance_index);
      ASSERT_EQ(decode_calls_.size(), call_count + 1);
      EXPECT_EQ(&get_decode_call().instance, &decoders_[instance_index]);
    }
  }

  std::unique_ptr<http::Server> proxy_;
};

TEST_F(AbortCheck, GatewayRefusesOnlyUnverifiableRequestsIfNoInstanceHasIt) {
  start_mixed_fleet(1, 0);
  expect_refusals(kUnverifiableCalls);
  expect_deliveries(kVerifiableCalls, 0);
  expect_deliveries(kFilteredCalls, 0);
}

TEST_F(AbortCheck, GatewaySendsUnverifiableRequestsToTheInstanceThatHasIt) {
  start_mixed_fleet(4, 1);
  expect_deliveries(kUnverifiableCalls, 3);
}

TEST_F(AbortCheck, UnverifiableRequestDoesNotMoveToAnInstanceWithoutIt) {
  start_mixed_fleet(2, 1);
  send_call(kUnverifiableCalls.back());
  decoders_[1].process.kill();
  world_.run_for(2 * options_.default_timeout);
  EXPECT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(get_status(), 503);
}

TEST_F(AbortCheck, ProxyRelaysUnverifiableRequestsOnlyToAnInstanceThatHasIt) {
  start_mixed_fleet(2, 1);
  connect_router();
  expect_refusals(kUnverifiableCalls);
  expect_refusals(kFilteredCalls);
  expect_deliveries(kVerifiableCalls, 0);
  expect_deliveries(kUnverifiableCalls, 1);
  expect_deliveries(kFilteredCalls, 1);
}

}  // namespace
}  // namespace kvhandoff::gateway
