#include "unit/vllm/gateway_fixture.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

namespace kvhandoff::vllm {

namespace json = boost::json;

bool Call::has_ended() const {
  return !exchange || exchange->is_complete() || !exchange->get_error().empty();
}

std::vector<json::object> Call::get_chunks() const {
  const std::string& body = get_response().body;
  if (!body.starts_with("data: ")) return {json::parse(body).as_object()};
  std::vector<json::object> chunks;
  for (std::size_t offset = 0; (offset = body.find("data: {", offset)) != std::string::npos;) {
    offset += std::string_view("data: ").size();
    chunks.push_back(
        json::parse(body.substr(offset, body.find('\n', offset) - offset)).as_object());
  }
  return chunks;
}

std::string Call::get_text() const {
  std::string text;
  for (const json::value chunk : get_chunks()) {
    for (const char* pointer :
         {"/choices/0/text", "/choices/0/delta/content", "/choices/0/message/content"}) {
      json::error_code error;
      if (const json::value* part = chunk.find_pointer(pointer, error)) text += part->as_string();
    }
  }
  return text;
}

void GatewayFixture::start_fleet(std::size_t prefill_count, std::size_t decode_count) {
  for (const Address& address : tracker_addresses_) {
    tracker_processes_.push_back(&world_.start_process(fmt::format("tracker/{}", address.port)));
    trackers_.emplace_back(
        *tracker_processes_.back(),
        TrackerOptions{.listen_address = address, .trackers = tracker_addresses_});
  }
  for (std::size_t index = 0; index < prefill_count; ++index) {
    start_engine(fmt::format("pod/{}", index));
  }
  for (std::size_t index = 0; index < decode_count; ++index) {
    start_engine(fmt::format("decode/{}", index));
  }
  gateway_ = create_gateway(gateway_process_, {.trackers = tracker_addresses_,
                                               .on_event = events_.create_sink(gateway_process_)});
  server_ = http::start_server(gateway_process_, {.address = {.port = 8000}});
  gateway_->add_routes(*server_);
  world_.run_for(5s);
  if (decode_count > 0) run_calls(8, 500ms);
}

MockEngine& GatewayFixture::start_engine(const std::string& name, const std::string& fingerprint) {
  const auto port =
      static_cast<std::uint16_t>(9000 + prefill_engines_.size() + decode_engines_.size());
  return (name.starts_with("pod/") ? prefill_engines_ : decode_engines_)
      .emplace_back(world_, name, port, tracker_addresses_, fingerprint);
}

void GatewayFixture::TearDown() {
  calls_.clear();
  world_.run_for(1s);
  EXPECT_TRUE(gateway_->is_drained());
  EXPECT_EQ(events_.count_events("request"), events_.count_events("finish"));
  EXPECT_EQ(events_.count_events("admit"), events_.count_events("decode_end"));
  world_.kill_processes();
}

Call& GatewayFixture::start_call(const CallOptions& options) {
  const std::string prompt = fmt::format("{:x<{}}", calls_.size(), options.token_count);
  const std::string prompt_field =
      options.is_chat ? fmt::format(R"("messages":[{{"role":"user","content":"{}"}}])", prompt)
                      : fmt::format(R"("prompt":[{}])", fmt::join(tokenize_text(prompt), ","));
  Call& call = send_request(
      {.method = "POST",
       .path = options.is_chat ? "/v1/chat/completions" : "/v1/completions",
       .headers = options.headers,
       .body = fmt::format(R"({{{}{},"max_tokens":{},"stream":{}}})", options.extra_fields,
                           prompt_field, options.max_tokens, options.is_streaming)});
  call.expected_text = generate_text(tokenize_text(prompt), options.max_tokens);
  call.is_streaming = options.is_streaming;
  return call;
}

Call& GatewayFixture::send_request(const http::Request& request) {
  Call& call = calls_.emplace_back(Call{.start_time = world_.get_time()});
  call.exchange = std::make_unique<http::ClientExchange>(
      client_process_, server_->get_address(), request,
      [this, &call] { call.response_time = call.response_time.value_or(world_.get_time()); });
  return call;
}

void GatewayFixture::wait_for_end(const Call& call) {
  ASSERT_TRUE(world_.run_until([&] { return call.has_ended(); }, 300s));
}

void GatewayFixture::expect_success(const Call& call) {
  wait_for_end(call);
  const http::Response& response = call.get_response();
  ASSERT_EQ(response.status, 200) << response.body;
  EXPECT_EQ(call.get_text(), call.expected_text) << response.body;
  EXPECT_EQ(response.body.ends_with("data: [DONE]\n\n"), call.is_streaming);
  EXPECT_THAT(response.body, testing::Not(testing::ContainsRegex("kv_transfer_params|token_ids")));
}

void GatewayFixture::run_calls(std::size_t call_count, Duration interval) {
  const std::size_t first_index = calls_.size();
  for (std::size_t index = 0; index < call_count; ++index) {
    start_call();
    world_.run_for(interval);
  }
  for (std::size_t index = first_index; index < calls_.size(); ++index) {
    expect_success(calls_[index]);
  }
}

MockEngine& GatewayFixture::wait_for_busy_engine(std::deque<MockEngine>& engines) {
  const auto find_engine = [&] {
    return std::ranges::find_if(engines, [](const MockEngine& engine) {
      return engine.get_open_count() > 0 && engine.api_process.is_alive() &&
             !engine.api_process.is_paused();
    });
  };
  if (!world_.run_until([&] { return find_engine() != engines.end(); }, 10s)) {
    throw std::runtime_error("no instance received a request");
  }
  return *find_engine();
}

}  // namespace kvhandoff::vllm
