// Accepted requests while a decode instance hangs, compiles, crashes, drains or fails quickly.
#include <fmt/format.h>

#include "unit/serving/traffic_fixture.h"

namespace kvhandoff::simulation {
namespace {

/// Decode steps use the device, and so does the read of a state of more than 1,024 tokens.
constexpr model::ModelOptions kModel{.kv_bytes_per_token = 4096,
                                     .block_bytes = 65'536,
                                     .prefill_us_per_token = 1000,
                                     .decode_step_us = 1000};

class DecodeFault : public TrafficFixture {
 protected:
  static constexpr const char* kMarker = R"("user":"marked",)";

  void start_workers(std::size_t worker_count, Duration api_start_delay = {}) {
    start_cluster({.worker_count = worker_count,
                   .model = kModel,
                   .worker_pool_blocks = 1024,
                   .has_api_servers = true,
                   .api_start_delay = api_start_delay},
                  FaultExtent::kAnyNode);
  }
  /// Runs `on_request` whenever a decode instance receives a request with `kMarker`.
  void watch_marked_requests(const std::function<void(Member&)>& on_request) {
    for (Member* worker : get_fleet().find_members("decode")) {
      worker->api_server->on_request = [=](http::Request& request) {
        if (request.body.find("marked") != std::string::npos) on_request(*worker);
        return std::nullopt;
      };
    }
  }
};

class SilentDecodeInstance : public DecodeFault, public ::testing::WithParamInterface<FaultKind> {};

TEST_P(SilentDecodeInstance, LosesNewRequestsWithinTwoSecondsAlthoughItWasIdle) {
  start_workers(2);
  start_fault({.kind = GetParam(), .target = "decode/0", .duration = 10s});
  Clients clients;
  for (int index = 0; index < 24; ++index) {
    clients.push_back(
        &start_request({.token_count = 5, .max_tokens = 2, .is_streaming = index % 3 != 0}));
  }
  const TrafficResult result = wait_for_requests(clients);
  EXPECT_GT(get_dispatch_share(clients, "decode/0"), 0);
  EXPECT_EQ(result.error_count, 0);
  EXPECT_LT(result.max_response_time, 2s);
}

TEST_P(SilentDecodeInstance, LosesRunningRequestsWithinTwoSeconds) {
  start_workers(2);
  for (const bool is_chat : {false, true}) {
    for (const bool is_streaming : {false, true}) {
      const Client& client =
          start_request({.max_tokens = 21, .is_streaming = is_streaming, .is_chat = is_chat});
      const std::string worker = wait_for_admission().node;
      simulation_->run_for(300ms);
      start_fault({.kind = GetParam(), .target = worker, .duration = 6s});
      // An API server that hangs shows only when its output is due, here after 800 ms.
      const bool is_output_due = is_streaming || GetParam() != FaultKind::kPauseApi;
      EXPECT_LT(expect_completion(client), (is_output_due ? 0ms : 800ms) + 2s + 1100ms);
      simulation_->run_for(12s);
    }
  }
}

TEST_P(SilentDecodeInstance, HoldsNoRequestForeverIfItIsTheOnlyOne) {
  start_workers(1);
  const Clients clients{&start_request({.max_tokens = 20}),
                        &start_request({.max_tokens = 20, .is_streaming = false})};
  simulation_->run_for(300ms);
  start_fault({.kind = GetParam(), .target = "decode/0", .duration = 70s});
  const Clients timed_clients{&start_request({.timeout = 3s}),
                              &start_request({.timeout = 3s, .is_streaming = false})};
  EXPECT_LE(wait_for_requests(timed_clients).max_response_time, 3s);
  simulation_->run_for(62s);
  for (const Client* client : clients) EXPECT_TRUE(client->has_ended());
}

TEST_P(SilentDecodeInstance, KeepsItsStreamsForTenSecondsIfItIsTheOnlyOne) {
  start_workers(1);
  const Client& client = start_request(100, 40);
  simulation_->run_for(300ms);
  start_fault({.kind = GetParam(), .target = "decode/0", .duration = 10s});
  expect_completion(client);
}

INSTANTIATE_TEST_SUITE_P(, SilentDecodeInstance,
                         ::testing::Values(FaultKind::kPause, FaultKind::kPauseEngine,
                                           FaultKind::kPauseApi, FaultKind::kHangCompute,
                                           FaultKind::kBlockRpcPort),
                         [](const auto& test) { return std::string(to_string(test.param)); });

TEST_F(DecodeFault, RequestThatMakesEachInstanceCompileFailsNoRequest) {
  start_workers(2);
  std::set<const Member*> compiled_workers;
  watch_marked_requests([&](Member& worker) {
    if (!compiled_workers.insert(&worker).second) return;
    worker.process->get_node().host_conditions.compile_time = 6s;
  });
  const Client& marked = start_request({.max_tokens = 5, .extra_fields = kMarker});
  EXPECT_EQ(wait_for_requests(send_requests(10s, 200ms, 100, 5)).error_count, 0);
  expect_completion(marked);
}

TEST_F(DecodeFault, RequestThatCrashesItsInstanceDoesNotCrashAll) {
  start_workers(5);
  watch_marked_requests([&](Member& worker) {
    simulation_->get_world().schedule_task(110ms, [&] {
      start_fault({.kind = FaultKind::kKill, .target = worker.name, .duration = 20s});
    });
  });
  const Client& marked = start_request({.max_tokens = 40, .extra_fields = kMarker});
  wait_for_end(marked);
  EXPECT_EQ(marked.get_error_kind(), ErrorKind::kFailed);
  EXPECT_GE(get_gateway().get_decode_instance_count(), 2);
  EXPECT_EQ(wait_for_requests(send_requests(2s, 100ms, 100, 5)).error_count, 0);
}

TEST_F(DecodeFault, StreamWaitsUntilTheApiServerOfARestartedInstanceListens) {
  start_workers(1, /*api_start_delay=*/1s);
  const Client& client = start_request(100, 100);
  simulation_->run_for(1s);
  start_fault({.kind = FaultKind::kKill, .target = "decode/0", .duration = 1s});
  expect_completion(client);
}

TEST_F(DecodeFault, InstancesGetNoRequestUntilTheirApiServersListen) {
  start_workers(4, /*api_start_delay=*/1s);
  start_fault(
      {.kind = FaultKind::kKill, .target = "decode/0,decode/1,decode/2,pod/0", .duration = 2s});
  simulation_->run_for(1s);
  const Clients clients = send_requests(4s, 100ms, 100, 5);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_LT(get_dispatch_share(clients, "decode/3"), 0.8);
  EXPECT_EQ(events_->count_events("dispatch"), clients.size());
  EXPECT_EQ(events_->count_events("fallback"), 0);
}

TEST_F(DecodeFault, ImpossibleTimeoutIsRejectedAlthoughTheEngineHasNotReported) {
  start_workers(1);
  start_fault({.kind = FaultKind::kPause, .target = "decode/0", .duration = 100ms});
  wait_for_end(start_request({.timeout = 60ms}));
  EXPECT_EQ(events_->count_events("finish", "rejected"), 1);
}

TEST_F(DecodeFault, DrainOfThreeOfFourInstancesFailsNoRequest) {
  start_workers(4);
  const Clients streams = send_requests(400ms, 10ms, 20, 100);
  start_fault({.kind = FaultKind::kDrain, .target = "decode/0,decode/1,decode/2", .duration = 10s});
  const Clients clients = send_requests(3s, 100ms, 100, 5);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_GT(get_dispatch_share(clients, "decode/3"), 0.95);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
  EXPECT_EQ(events_->count_events("worker_lost"), 0);
}

class FailingDecodeInstances : public DecodeFault,
                               public ::testing::WithParamInterface<unsigned> {};

TEST_P(FailingDecodeInstances, FailNoRequestAndAttractNone) {
  start_workers(4);
  wait_for_requests(send_requests(2s, 50ms, 100, 40));
  start_fault({.kind = FaultKind::kFailRequests,
               .target = "decode/0",
               .duration = 12s,
               .api_status = GetParam()});
  const Clients early_clients = send_requests(2s, 50ms, 100, 40);
  const Clients clients = send_requests(10s, 50ms, 100, 40);
  EXPECT_EQ(wait_for_requests(early_clients).error_count, 0);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_LT(get_dispatch_share(clients, "decode/0"), 0.05);
}

INSTANTIATE_TEST_SUITE_P(, FailingDecodeInstances, ::testing::Values(404, 500, 503),
                         ::testing::PrintToStringParamName());

TEST_F(DecodeFault, ShutdownOfThreeOfFourApiServersWithoutNoticeFailsNoRequest) {
  start_workers(4);
  start_fault(
      {.kind = FaultKind::kFailRequests, .target = "decode/0,decode/1,decode/2", .duration = 5s});
  EXPECT_EQ(wait_for_requests(send_requests(3s, 100ms, 100, 40)).error_count, 0);
}

TEST_F(DecodeFault, DeviceThatHangsWithOnlyALoadPendingStallsWithinTwoSeconds) {
  start_workers(2);
  const Client& client = start_request(1100);
  start_fault(
      {.kind = FaultKind::kHangCompute, .target = wait_for_admission().node, .duration = 5s});
  simulation_->run_for(1100ms + 2s);
  EXPECT_EQ(events_->count_events("engine_stall"), 1);
  expect_completion(client);
}

TEST_F(DecodeFault, StreamOutlastsRepeatedResetsOfItsConnection) {
  start_workers(1);
  const Client& client = start_request(100, 400);
  for (int count = 0; count < 4; ++count) {
    simulation_->run_for(4s);
    start_fault({.kind = FaultKind::kResetControl, .target = "decode/0", .duration = 1ms});
  }
  expect_completion(client);
}

TEST_F(DecodeFault, ResetOfOneConnectionRestartsOnlyItsRequest) {
  start_workers(2);
  const Clients clients =
      send_traffic({2s, 50ms, {.token_count = 20, .max_tokens = 200, .is_streaming = false}});
  simulation_->run_for(4s);
  const Client& last = start_request({.token_count = 20, .max_tokens = 20});
  const Node& node = get_fleet().find_members("gateway/0").front()->process->get_node();
  simulation_->run_for(500ms);
  node.connections.rbegin()->second->reset_connection();
  expect_completion(last);
  EXPECT_EQ(wait_for_requests(clients).error_count, 0);
  EXPECT_EQ(events_->count_events("admit"), clients.size() + 2);
}

TEST_F(DecodeFault, JsonResponseToAResumedStreamFailsOnlyThatAttempt) {
  start_workers(4);
  const Client& client = start_request(100, 40);
  const std::string worker = wait_for_admission().node;
  simulation_->run_for(500ms);
  bool has_answered = false;
  for (Member* member : get_fleet().find_members("decode")) {
    member->api_server->on_request = [&](http::Request& request) -> std::optional<http::Response> {
      if (request.method != "POST" || std::exchange(has_answered, true)) return std::nullopt;
      return http::Response{.body = R"({"choices":[{"text":" other","finish_reason":"stop"}]})"};
    };
  }
  start_fault({.kind = FaultKind::kKill, .target = worker, .duration = 5s});
  expect_completion(client);
  EXPECT_TRUE(has_answered);
}

TEST_F(DecodeFault, AbortByTheEngineIsNoResult) {
  start_workers(2);
  for (const bool is_streaming : {false, true}) {
    const Client& client = start_request({.max_tokens = 5, .is_streaming = is_streaming});
    ApiServer& server = *get_fleet().find_members(wait_for_admission().node).front()->api_server;
    server.on_output = [is_armed = true](std::string& body) mutable {
      const std::size_t offset = body.find("length");
      if (offset != std::string::npos && std::exchange(is_armed, false)) {
        body.replace(offset, std::string_view("length").size(), "abort");
      }
    };
    expect_completion(client);
  }
  EXPECT_EQ(events_->count_events("admit"), 4);
}

TEST_F(DecodeFault, EndedPauseOfOtherWorkersDoesNotDelayTheNextDetection) {
  start_workers(4);
  const Clients streams = send_requests(400ms, 50ms, 20, 200);
  simulation_->run_for(500ms);
  start_fault({.kind = FaultKind::kPause, .target = "decode/0,decode/1", .duration = 1200ms});
  simulation_->run_for(1500ms);
  const std::size_t old_loss_count = events_->count_events("worker_lost");
  start_fault(
      {.kind = FaultKind::kPartition, .target = "gateway/0", .duration = 3s, .peer = "decode/2"});
  simulation_->run_for(500ms);
  EXPECT_EQ(events_->count_events("worker_lost"), old_loss_count + 1);
  EXPECT_EQ(wait_for_requests(streams).error_count, 0);
}

TEST_F(DecodeFault, PausedGatewayMovesNoRequest) {
  start_workers(2);
  const Client& client = start_request({.max_tokens = 400, .is_streaming = false});
  simulation_->run_for(300ms);
  start_fault({.kind = FaultKind::kPause, .target = "gateway/0", .duration = 10s});
  expect_completion(client);
  EXPECT_EQ(events_->count_events("worker_lost"), 0);
}

TEST_F(DecodeFault, NoFaultOfTheTrackersFailsARequest) {
  start_workers(2);
  for (const Fault& fault :
       {Fault{FaultKind::kPartition, "tracker", 15s, "decode"},
        Fault{FaultKind::kPause, "tracker", 1400ms}, Fault{FaultKind::kKill, "tracker", 15s}}) {
    const Client& stream = start_request(100, 200);
    simulation_->run_for(50ms);
    start_fault(fault);
    EXPECT_EQ(wait_for_requests(send_requests(20s, 200ms, 100, 5)).error_count, 0)
        << describe_fault(fault);
    expect_completion(stream);
  }
  EXPECT_EQ(events_->count_events("worker_lost"), 0);
}

}  // namespace
}  // namespace kvhandoff::simulation
