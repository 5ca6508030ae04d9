// Time that a request needs in an API server is no evidence against the instance.
#include "agent/timeouts.h"
#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class RequestPhase : public ScriptedFleet {
 protected:
  RequestPhase() { start_fleet(2, 2); }
  static void report_phase(EngineCall& call, Duration overdue_time = {}) {
    call.set_poll_answer(
        fmt::format(R"(absent {{}} phase {{name: "tools" overdue_us: {}}})", overdue_time / 1us));
  }
  /// Returns the time until `calls` grows, while the API server of its first one hangs.
  Duration measure_detection(std::deque<EngineCall>& calls, bool has_phase) {
    EngineCall& call = calls.back();
    const std::size_t call_count = calls.size();
    Duration time{};
    for (; calls.size() == call_count && time < 5s; time += 5ms) {
      if (has_phase) report_phase(call, time);
      world_.run_for(5ms);
    }
    return time;
  }
  void expect_one_attempt_without_evidence() {
    EXPECT_EQ(prefill_calls_.size(), 1);
    EXPECT_EQ(decode_calls_.size(), 1);
    for (auto* instances : {&pods_, &decoders_}) {
      for (ScriptedInstance& instance : *instances) EXPECT_EQ(instance.outlier_error_count, 0);
    }
  }
};

TEST_F(RequestPhase, DownloadOnBothInstancesCausesNoSecondAttempt) {
  start_request();
  report_phase(get_prefill_call());
  report_phase(get_decode_call());
  world_.run_for(4s);
  get_decode_call().send_report(kArrived);
  world_.run_for(1s);
  get_prefill_call().send_report(kArrived);
  world_.run_for(100ms);
  EXPECT_EQ(describe_assignment(), "handoff");
  expect_one_attempt_without_evidence();
}

TEST_F(RequestPhase, ToolCallAfterTheFirstTokenIsNoStall) {
  start_generation();
  report_phase(get_decode_call());
  world_.run_for(10s);
  EXPECT_EQ(get_status(), 0);
  expect_one_attempt_without_evidence();
}

TEST_F(RequestPhase, HangDuringAPhaseIsNoticedAsSoonAsOneBeforeAnyPhase) {
  for (const bool is_prefill : {true, false}) {
    std::deque<EngineCall>& calls = is_prefill ? prefill_calls_ : decode_calls_;
    std::vector<Duration> times;
    for (const bool has_phase : {false, true}) {
      start_request();
      (is_prefill ? get_decode_call() : get_prefill_call()).send_report(kArrived);
      if (!is_prefill) get_prefill_call().send_report("computed {}");
      if (has_phase) {
        report_phase(calls.back());
        world_.run_for(3s);
      }
      times.push_back(measure_detection(calls, has_phase));
      exchanges_.clear();
      world_.run_for(30s);
    }
    EXPECT_LT(times[0], 2s) << is_prefill;
    EXPECT_LE(times[1], times[0] + timeouts::kGatewayTickInterval) << is_prefill;
  }
}

}  // namespace
}  // namespace kvhandoff::gateway
