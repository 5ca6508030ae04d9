// The routes other than completions, and the placement of requests for LoRA adapters.
#include <boost/algorithm/string/erase.hpp>
#include <boost/json/parse.hpp>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

namespace json = boost::json;
using testing::HasSubstr;
using testing::Not;

/// What vLLM sends on one route, reduced to the members that the gateway reads.
struct Dialect {
  const char* path;
  const char* limit_field;
  const char* start_event;
  const char* token_event;
  const char* item_end_event;
  const char* last_event;
  const char* abort_event;
  const char* aborted_response;
  /// The engine counts the transferred tokens as cached, and the client gets the real hit of 32.
  const char* engine_response;
  const char* client_response;
};

constexpr Dialect kResponses{
    "/v1/responses",
    "max_output_tokens",
    R"({"type":"response.created","response":{"status":"in_progress","error":null}})",
    R"({"type":"response.output_text.delta","delta":"a"})",
    R"({"type":"response.output_item.done","item":{"status":"completed"}})",
    R"({"type":"response.incomplete","response":{"status":"incomplete","kv_transfer_params":{}}})",
    R"({"type":"response.completed","response":{"status":"cancelled"}})",
    R"({"status":"cancelled"})",
    R"({"error":null,"kv_transfer_params":{},"usage":{"input_tokens_details":{"cached_tokens":99}}})",
    R"({"error":null,"usage":{"input_tokens_details":{"cached_tokens":32}}})"};
constexpr Dialect kMessages{
    "/v1/messages",
    "max_tokens",
    R"({"type":"message_start","message":{"type":"message","stop_reason":null}})",
    R"({"type":"content_block_delta","delta":{"text":"a"}})",
    R"({"type":"content_block_stop"})",
    R"({"type":"message_stop"})",
    R"({"type":"message_delta","delta":{"stop_reason":null}})",
    R"({"type":"message"})",
    R"({"type":"message","stop_reason":"end_turn","kv_transfer_params":{},)"
    R"("usage":{"input_tokens":1,"cache_read_input_tokens":99}})",
    R"({"type":"message","stop_reason":"end_turn",)"
    R"("usage":{"input_tokens":68,"cache_read_input_tokens":32}})"};

class GenerationRoute : public ScriptedFleet, public testing::WithParamInterface<Dialect> {
 protected:
  /// Returns the client's body.
  const std::string& start_route_request(bool is_streaming) {
    start_fleet(1, 2);
    const std::string body =
        fmt::format(R"({{"{}":9,"stream":{}}})", GetParam().limit_field, is_streaming);
    http::Exchange& exchange = send_request({"POST", GetParam().path, {}, body});
    complete_handoff();
    return exchange.get_response().body;
  }
  void complete_handoff() {
    get_prefill_call().send_report("arrived {prompt_tokens: 100 cached_tokens: 32}");
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report(
        fmt::format("first_token {{used_transfer: true attempt: {}}}", get_assignment().attempt()));
  }
  static std::string format_events(std::initializer_list<const char*> events) {
    std::string text;
    for (const char* data : events) {
      text += fmt::format("event: {}\ndata: {}\n\n",
                          json::parse(data).at("type").as_string().c_str(), data);
    }
    return text;
  }
};

INSTANTIATE_TEST_SUITE_P(, GenerationRoute, testing::Values(kResponses, kMessages),
                         [](const auto& test) { return std::string(test.param.path).substr(4); });

TEST_P(GenerationRoute, PrefillInstanceComputesOneTokenAndTheClientGetsItsCacheHit) {
  const std::string& body = start_route_request(/*is_streaming=*/false);
  EXPECT_EQ(json::parse(get_prefill_call().body).at(GetParam().limit_field), 1);
  EXPECT_EQ(json::parse(get_decode_call().body).at(GetParam().limit_field), 9);
  get_decode_call().send_response(200, GetParam().engine_response);
  EXPECT_EQ(body, GetParam().client_response);
}

TEST_P(GenerationRoute, AbortedResponseIsGeneratedAgain) {
  const std::string& body = start_route_request(/*is_streaming=*/false);
  get_decode_call().send_response(200, GetParam().aborted_response);
  ASSERT_EQ(decode_calls_.size(), 2);
  complete_handoff();
  get_decode_call().send_response(200, GetParam().engine_response);
  EXPECT_EQ(body, GetParam().client_response);
}

TEST_P(GenerationRoute, StreamWithoutATokenMovesAndStartsOnce) {
  const Dialect& dialect = GetParam();
  const std::string& body = start_route_request(/*is_streaming=*/true);
  EXPECT_THAT(get_decode_call().body, Not(HasSubstr("return_token_ids")));
  get_decode_call().send_named_event(dialect.start_event);
  get_decode_call().instance.stop_api();
  ASSERT_EQ(decode_calls_.size(), 2);
  complete_handoff();
  const auto events = {dialect.start_event, dialect.token_event, dialect.item_end_event,
                       dialect.last_event};
  for (const char* event : events) get_decode_call().send_named_event(event);
  EXPECT_EQ(body, boost::erase_all_copy(format_events(events), R"(,"kv_transfer_params":{})"));
  EXPECT_TRUE(exchanges_.back()->is_complete());
}

TEST_P(GenerationRoute, AbortAfterATokenEndsWithANamedError) {
  const Dialect& dialect = GetParam();
  const std::string& body = start_route_request(/*is_streaming=*/true);
  for (const char* event : {dialect.start_event, dialect.token_event, dialect.abort_event}) {
    get_decode_call().send_named_event(event);
  }
  const std::string prefix =
      format_events({dialect.start_event, dialect.token_event}) + "event: error\ndata: ";
  ASSERT_THAT(body, testing::StartsWith(prefix));
  const json::value error = json::parse(body.substr(prefix.size()));
  EXPECT_EQ(error.at("type"), "error");
  EXPECT_EQ(error.at_pointer("/error/code"), "generation_failed");
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_P(GenerationRoute, AbortedItemDoesNotEnd) {
  const Dialect& dialect = GetParam();
  const std::string& body = start_route_request(/*is_streaming=*/true);
  for (const char* event :
       {dialect.start_event, dialect.token_event, dialect.item_end_event, dialect.abort_event}) {
    get_decode_call().send_named_event(event);
  }
  EXPECT_THAT(body, testing::StartsWith(format_events({dialect.start_event, dialect.token_event}) +
                                        "event: error"));
}

using Routes = ScriptedFleet;

std::string find_header(const EngineCall& call, std::string_view name) {
  const http::Request request{"", "", call.headers, ""};
  return std::string(request.find_header(name).value_or("absent"));
}

TEST_F(Routes, NamedEventLosesItsTransferParameters) {
  start_fleet(0, 1);
  http::Exchange& exchange = send_request({"POST", "/v1/responses", {}, R"({"stream":true})"});
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_named_event(
      R"({"type":"response.completed","response":{"kv_transfer_params":{}}})");
  EXPECT_THAT(exchange.get_response().body, HasSubstr(R"("response":{}})"));
}

TEST_F(Routes, IncompleteResponseThatTheSchedulerDidNotEndIsAnAbort) {
  start_fleet(0, 2);
  send_request({"POST", "/v1/responses", {}, "{}"});
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200, R"({"status":"incomplete","kv_transfer_params":null})");
  EXPECT_EQ(decode_calls_.size(), 2);
  EXPECT_EQ(get_status(), 0);
}

TEST_F(Routes, BothInstancesGetTheHeadersThatVllmReads) {
  start_fleet(1, 1);
  start_request({.headers = {{"x-vllm-priority", "-3"}, {"X-Session-ID", "s"}, {"Cookie", "c"}}});
  for (const EngineCall* call : {&get_prefill_call(), &get_decode_call()}) {
    EXPECT_EQ(find_header(*call, "X-Vllm-Priority"), "-3");
    EXPECT_EQ(find_header(*call, "X-Session-ID"), "s");
    EXPECT_EQ(find_header(*call, "Cookie"), "absent");
  }
}

TEST_F(Routes, RefusedRequestsReachNoInstance) {
  start_fleet(1, 1);
  for (const auto& [path, body, status] :
       {std::tuple("/sleep", "{}", 404),
        {"/v1/load_lora_adapter", "{}", 404},
        {"/v1/responses", R"({"background":true})", 400},
        {"/v1/responses", R"({"previous_response_id":"a"})", 400},
        {"/inference/v1/generate", "[", 400},
        {"/inference/v1/generate", R"({"ec_transfer_params":{}})", 400},
        {"/inference/v1/generate", R"({"a":{"b":{"kv_transfer_params":{}}}})", 400}}) {
    send_request({"POST", path, {}, body});
    EXPECT_EQ(get_status(), status) << path << body;
  }
  EXPECT_EQ(prefill_calls_.size() + decode_calls_.size(), 0);
}

TEST_F(Routes, AudioRoutesAreNotServed) {
  start_fleet(0, 1);
  for (const char* path : {"/v1/audio/transcriptions", "/v1/audio/translations"}) {
    send_request({"POST", path, {}, "{}"});
    EXPECT_EQ(get_status(), 404) << path;
  }
  EXPECT_THAT(decode_calls_, testing::IsEmpty());
}

TEST_F(Routes, CohereRouteAndStopStringsOfResponsesAreServed) {
  start_fleet(0, 1);
  for (const char* path : {"/cohere/v2/chat", "/v1/responses"}) {
    send_request({"POST", path, {}, R"({"stop":["a"]})"});
    EXPECT_EQ(get_status(), 0) << path;
  }
  EXPECT_EQ(decode_calls_.size(), 2);
}

TEST_F(Routes, CompletedResponseThatTheSchedulerDidNotEndIsAnAbort) {
  start_fleet(0, 4);
  const auto start_response = [this](const char* body) -> const std::string& {
    http::Exchange& exchange = send_request({"POST", "/v1/responses", {}, body});
    get_decode_call().send_report(kArrived);
    get_decode_call().send_report("first_token {}");
    return exchange.get_response().body;
  };
  const std::string& body = start_response("{}");
  get_decode_call().send_response(200, R"({"status":"completed","kv_transfer_params":null})");
  ASSERT_EQ(decode_calls_.size(), 2);
  get_decode_call().send_report(kArrived);
  get_decode_call().send_report("first_token {}");
  get_decode_call().send_response(200, R"({"status":"completed","kv_transfer_params":{}})");
  EXPECT_EQ(body, R"({"status":"completed"})");

  const std::string& stream = start_response(R"({"stream":true})");
  get_decode_call().send_named_event(kResponses.token_event);
  get_decode_call().send_named_event(
      R"({"type":"response.completed","response":{"status":"completed"}})");
  EXPECT_THAT(stream, HasSubstr("event: error"));
  EXPECT_THAT(stream, Not(HasSubstr("response.completed")));
}

TEST_F(Routes, ForwardedStreamRunsForAsLongAsItsInstanceAnswersPolls) {
  start_fleet(0, 1);
  http::Exchange& exchange =
      send_request({"POST", "/inference/v1/generate", {}, R"({"kv_transfer_params":null})"});
  world_.run_for(3 * options_.default_timeout);
  get_decode_call().send_event("1");
  EXPECT_EQ(exchange.get_response().body, "data: 1\n\n");
  decoders_[0].answers_polls = false;
  world_.run_for(options_.default_timeout);
  EXPECT_NE(exchange.get_error(), "") << "some clients skip the error event";
  EXPECT_THAT(exchange.get_response().body, HasSubstr("\n\ndata: {\"error\""));
}

class Adapters : public ScriptedFleet {
 protected:
  void request_adapter() { start_request({.extra_fields = R"("model":"a",)"}); }

  static constexpr const char* kUnknownModel = R"({"message":"The model `a` does not exist."})";
};

TEST_F(Adapters, RequestsGoOnlyToInstancesThatHaveTheAdapter) {
  start_fleet(3, 3);
  pods_[1].publish_adapters({"a"});
  decoders_[2].publish_adapters({"b", "a"});
  for (int count = 0; count < 4; ++count) {
    request_adapter();
    EXPECT_EQ(&get_prefill_call().instance, &pods_[1]);
    EXPECT_EQ(&get_decode_call().instance, &decoders_[2]);
    send_request({"POST", "/tokenize", {}, R"({"model":"a"})"});
    EXPECT_EQ(&get_decode_call().instance, &decoders_[2]);
  }
  decoders_[2].stop_agent();
  request_adapter();
  EXPECT_EQ(get_status(), 503);
}

TEST_F(Adapters, InvocationGoesToAnInstanceWithTheAdapterOfItsHeader) {
  start_fleet(0, 3);
  decoders_[0].publish_adapters({"in_body"});
  decoders_[2].publish_adapters({"a"});
  for (int count = 0; count < 4; ++count) {
    send_request({"POST",
                  "/invocations",
                  {{"x-amzn-sagemaker-adapter-identifier", "a"},
                   {"X-Amzn-SageMaker-Session-Id", "s"},
                   {"X-data-parallel-rank", "7"}},
                  R"({"model":"in_body"})"});
    const EngineCall& call = get_decode_call();
    EXPECT_EQ(&call.instance, &decoders_[2]);
    EXPECT_EQ(find_header(call, "X-Amzn-SageMaker-Adapter-Identifier"), "a");
    EXPECT_EQ(find_header(call, "X-Amzn-SageMaker-Session-Id"), "s");
    EXPECT_EQ(find_header(call, "X-data-parallel-rank"), "absent");
  }
}

TEST_F(Adapters, InvocationIgnoresTheModelOfItsBody) {
  start_fleet(0, 2);
  decoders_[1].publish_adapters({"a"});
  decoders_[1].stop_agent();
  send_request({"POST", "/invocations", {}, R"({"model":"a"})"});
  ASSERT_EQ(decode_calls_.size(), 1);
  EXPECT_EQ(&get_decode_call().instance, &decoders_[0]);
}

TEST_F(Adapters, OtherRoutesDropTheAdapterHeader) {
  start_fleet(2, 2);
  pods_[1].publish_adapters({"a"});
  decoders_[0].publish_adapters({"b"});
  decoders_[1].publish_adapters({"a"});
  start_request({.headers = {{"X-Amzn-SageMaker-Adapter-Identifier", "b"}},
                 .extra_fields = R"("model":"a",)"});
  EXPECT_EQ(&get_decode_call().instance, &decoders_[1]);
  for (const EngineCall* call : {&get_prefill_call(), &get_decode_call()}) {
    EXPECT_EQ(find_header(*call, "X-Amzn-SageMaker-Adapter-Identifier"), "absent");
  }
}

TEST_F(Adapters, UnloadedAdapterCostsOneTryOnEachInstanceUntilItIsLoadedAgain) {
  start_fleet(1, 4);
  pods_[0].publish_adapters({"a"});
  for (ScriptedInstance& decoder : decoders_) decoder.publish_adapters({"a"});
  request_adapter();
  get_prefill_call().send_response(404, kUnknownModel);
  for (int count = 0; count < 3; ++count) get_decode_call().send_response(404, kUnknownModel);
  EXPECT_EQ(get_status(), 0);
  request_adapter();
  ASSERT_EQ(decode_calls_.size(), 5);
  EXPECT_EQ(&decode_calls_[4].instance, &decode_calls_[3].instance);
  EXPECT_EQ(prefill_calls_.size(), 1);

  pods_[0].publish_adapters({"a"});
  request_adapter();
  EXPECT_EQ(prefill_calls_.size(), 2);
}

TEST_F(Adapters, ModelListIsTheUnionOfTheInstancesThatAnswer) {
  start_fleet(0, 4);
  for (int index = 1; index < 4; ++index) decoders_[index].publish_adapters({"unloaded"});
  decoders_[1].model_list = R"({"data":[{"id":"base"},{"id":"a"}]})";
  decoders_[2].model_list = R"({"data":[{"id":"base"},{"id":"b"}]})";
  decoders_[3].model_list.clear();
  http::Exchange& exchange = send_request({"GET", "/v1/models", {}, ""});
  world_.run_for(2s);
  const json::value list = json::parse(exchange.get_response().body);
  std::vector<std::string> names;
  for (const json::value& model : list.at("data").as_array()) {
    names.emplace_back(model.at("id").as_string());
  }
  EXPECT_THAT(names, testing::UnorderedElementsAre("base", "a", "b"));
}

}  // namespace
}  // namespace kvhandoff::gateway
