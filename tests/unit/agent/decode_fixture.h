#pragma once

#include "kvhandoff/agent/decode_agent.h"
#include "unit/agent/agent_fixture.h"

namespace kvhandoff::agent {

struct AssignmentOptions {
  /// Nothing means local prefill.
  std::optional<std::string> host = "host/0";
  std::uint32_t attempt = 1;
  Duration timeout = 10s;
  /// At the prefill instance.
  Duration wait{};
  Duration service_time{};
  FallbackCause cause = FallbackReason::kSlow;
  std::size_t begin_token = 0;
};

class Decode : public AgentFixture<DecodeAgent> {
 protected:
  using enum Command::Kind;

  Decode() {
    start_agent(DecodeAgentOptions{create_options(), /*max_stream_count=*/4, 20ms});
    agent_->set_free_memory({1000, 1000});
  }

  /// Its local prefill takes 1 s.
  RequestId add_request(Memory memory = {}) {
    return agent_->add_request(
        {.dispatch = create_dispatch(), .prompt_tokens = 1000, .required_memory = memory});
  }
  RequestId assign_request(RequestId id, const AssignmentOptions& options = {}) {
    proto::GatewayMessage message;
    proto::Assignment& assignment = *message.add_assignments();
    assignment.set_dispatch_id(id);
    assignment.set_attempt(options.attempt);
    assignment.set_first_token_timeout_us(to_microseconds(options.timeout));
    if (options.host) {
      assignment.mutable_handoff()->set_key("key");
      assignment.mutable_handoff()->set_begin_token(options.begin_token);
      assignment.mutable_handoff()->set_wait_us(to_microseconds(options.wait));
      assignment.mutable_handoff()->set_remaining_us(
          to_microseconds(options.wait + options.service_time));
      *assignment.mutable_handoff()->mutable_sources() =
          encode_sources(create_endpoints(*options.host), "");
    }
    if (!options.host || options.attempt > 1) {
      assignment.mutable_fallback()->set_attempt(1);
      assignment.mutable_fallback()->set_host("host/0");
      assignment.mutable_fallback()->set_cause(encode_cause(options.cause));
    }
    send_message(message);
    return id;
  }
  RequestId start_load(const AssignmentOptions& options = {}) {
    const RequestId id = assign_request(add_request(), options);
    EXPECT_THAT(take_commands(), ElementsAre(kLoad));
    return id;
  }
  RequestId start_stream() {
    const RequestId id = start_load();
    agent_->finish_load(id, std::nullopt);
    agent_->record_first_token(id);
    return id;
  }
};

}  // namespace kvhandoff::agent
