// Affected turns, session goodput, computed tokens and the phases of the TTFT.
#include <gmock/gmock.h>

#include "tools/bench/figures.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;
using testing::ElementsAre;

struct TurnSpec {
  std::uint64_t conversation = 1;
  double sent_ms = 0;
  const char* pod = "pod/0";
  const char* worker = "decode/0";
  double ttft_ms = 200;
  std::uint64_t input_length = 50'000;
  std::uint64_t computed_length = 1000;
};

/// Each turn has 1,000 new tokens, which take 100 ms, and a TTFT of 200 ms in the baseline.
class SessionFiguresTest : public testing::Test {
 protected:
  SessionFiguresTest() {
    record_.run = {.settings = {.pods = 2,
                                .ranks_per_pod = 1,
                                .decode_workers = 2,
                                .kv_bytes_per_token = 16,
                                .prefill_us_per_token = 100,
                                .prefix_cache_tokens = 1,
                                .decode_step_us = 20'000},
                   .traffic_end_ms = 100'000,
                   .end_ms = 100'000};
  }

  void add_fault(const char* action, const std::string& target, double start_ms, double end_ms) {
    check::FaultRecord& fault = record_.faults.emplace_back(check::FaultRecord{
        .action = action, .target = target, .start_ms = start_ms, .end_ms = end_ms});
    if (target.starts_with("pod")) fault.pods = {target};
  }

  /// The request is refused until the caller changes it.
  check::RequestRecord& add_request(const TurnSpec& turn) {
    check::RequestRecord request{.line = baseline_.requests.size() + 1,
                                 .input_length = turn.input_length,
                                 .output_length = 10,
                                 .sent_ms = turn.sent_ms,
                                 .outcome = "refused",
                                 .end_ms = turn.sent_ms + 5,
                                 .new_length = 1000,
                                 .conversation = turn.conversation};
    request.request_id = std::to_string(request.line);
    complete_request(baseline_.requests.emplace_back(request), 200);
    baseline_.ttfts_ms_by_line[request.line] = 200;
    return record_.requests.emplace_back(request);
  }

  static void complete_request(check::RequestRecord& request, double ttft_ms) {
    request.outcome = "completed";
    request.correct = true;
    request.path = "transfer";
    request.first_token_ms = request.sent_ms + ttft_ms;
    request.end_ms = request.sent_ms + ttft_ms + 500;
  }

  check::EventRecord& add_event(double time_ms, const char* name, const char* node,
                                const char* pod = "") {
    return record_.events.emplace_back(
        check::EventRecord{.time_ms = time_ms,
                           .node = node,
                           .event = name,
                           .request_id = record_.intern_string(record_.requests.back().request_id),
                           .attempt = 1,
                           .pod = pod});
  }

  /// The prefill takes 100 ms, and ends 10 ms before the first token.
  void add_turn(const TurnSpec& turn) {
    complete_request(add_request(turn), turn.ttft_ms);
    const double token_ms = turn.sent_ms + turn.ttft_ms;
    add_event(turn.sent_ms + 1, "request", "gateway/0");
    add_event(turn.sent_ms + 3, "dispatch", "gateway/0", turn.pod).peer = turn.worker;
    add_event(turn.sent_ms + 4, "admit", turn.worker, turn.pod);
    add_event(token_ms - 110, "compute_start", turn.pod, turn.pod);
    add_event(token_ms - 10, "compute_end", turn.pod, turn.pod).tokens = turn.computed_length;
    add_event(token_ms - 6, "transfer_end", turn.worker, turn.pod).bytes = turn.input_length * 16;
    add_event(token_ms - 1, "first_token", turn.worker, turn.pod).reason = "transfer";
    add_event(token_ms + 499, "decode_end", turn.worker);
  }

  /// Sets `exposures_` too.
  void compute_figures() {
    std::ranges::stable_sort(record_.events, {}, &check::EventRecord::time_ms);
    const RunAnalysis analysis(record_, {});
    const std::optional baseline = baseline_;
    const std::vector<PairedTurn> turns = list_paired_turns(analysis, baseline);
    exposures_.clear();
    for (const PairedTurn& turn : turns) exposures_.push_back(turn.exposure);
    figures_ = {{"sessions", compute_session_figures(analysis, turns, baseline)},
                {"work", compute_work_figures(analysis)},
                {"phases", compute_phase_figures(turns)},
                {"devices", compute_device_figures(analysis)},
                {"faults", compute_fault_figures(analysis, baseline)}};
  }

  [[nodiscard]] double get_number(std::string_view pointer) const {
    return figures_.at_pointer(pointer).to_number<double>();
  }

  check::Record record_;
  Baseline baseline_;
  std::vector<Exposure> exposures_;
  json::value figures_;
};

constexpr Exposure kInFlight = Exposure::kInFlight;
constexpr Exposure kLostHistory = Exposure::kLostHistory;
constexpr Exposure kNearFault = Exposure::kNearFault;
constexpr Exposure kBackground = Exposure::kBackground;

TEST_F(SessionFiguresTest, KillAffectsOnlyTheNextTurnHoweverLateItComes) {
  add_fault("kill", "pod/0", 5000, 6000);
  add_turn({.conversation = 1, .sent_ms = 0});
  add_turn({.conversation = 2, .sent_ms = 0, .pod = "pod/1"});
  add_turn({.conversation = 3, .sent_ms = 4900, .ttft_ms = 1200});
  add_turn({.conversation = 2, .sent_ms = 7000, .pod = "pod/1", .ttft_ms = 1201});
  add_turn({.conversation = 4, .sent_ms = 7000});
  add_turn({.conversation = 1, .sent_ms = 50'000, .ttft_ms = 5200, .input_length = 101'000});
  add_turn({.conversation = 1, .sent_ms = 60'000});
  add_turn({.conversation = 4, .sent_ms = 60'000});
  compute_figures();
  EXPECT_THAT(exposures_, ElementsAre(kBackground, kBackground, kInFlight, kNearFault, kNearFault,
                                      kLostHistory, kBackground, kBackground));
  EXPECT_EQ(get_number("/sessions/goodput"), 0.5);
  EXPECT_EQ(get_number("/sessions/affected/paired_wait_ms/p50"), 1000);
  EXPECT_EQ(get_number("/sessions/long_histories/count"), 1);
  EXPECT_EQ(get_number("/sessions/long_histories/paired_wait_ms/p50"), 5000);
  EXPECT_EQ(get_number("/sessions/others/good_share"), 0.5);
  EXPECT_EQ(get_number("/sessions/kinds/kill pod/affected/count"), 2);
  EXPECT_EQ(get_number("/sessions/episodes/0/affected/in_flight_count"), 1);
}

TEST_F(SessionFiguresTest, PauseWithholdsAHistoryOnlyWhileItLasts) {
  add_fault("pause", "pod/0", 5000, 6000);
  add_turn({.conversation = 1, .sent_ms = 0});
  add_turn({.conversation = 2, .sent_ms = 0});
  add_turn({.conversation = 1, .sent_ms = 5500, .pod = "pod/1"});
  add_turn({.conversation = 2, .sent_ms = 6500});
  compute_figures();
  EXPECT_THAT(exposures_, ElementsAre(kBackground, kBackground, kLostHistory, kNearFault));
}

TEST_F(SessionFiguresTest, DecodeWorkerHoldsTheHistoryOfItsStreams) {
  add_fault("kill", "decode/0", 5000, 6000);
  add_turn({.conversation = 1, .sent_ms = 4500});
  add_event(5100, "dispatch", "gateway/0").peer = "decode/1";
  add_turn({.conversation = 2, .sent_ms = 4900, .worker = "decode/1"});
  add_turn({.conversation = 3, .sent_ms = 4900});
  add_turn({.conversation = 1, .sent_ms = 9000, .worker = "decode/1"});
  add_turn({.conversation = 2, .sent_ms = 9000});
  compute_figures();
  EXPECT_THAT(exposures_,
              ElementsAre(kBackground, kNearFault, kInFlight, kLostHistory, kNearFault));
  EXPECT_EQ(get_number("/sessions/roles/decode/affected/count"), 2);
  EXPECT_EQ(get_number("/sessions/interrupted_streams/count"), 1);
}

TEST_F(SessionFiguresTest, RefusedWrongAndUnsentTurnsAreMisses) {
  add_fault("kill", "pod/0", 5000, 6000);
  for (const std::uint64_t conversation : {1, 2, 3, 4}) add_turn({conversation, 0});
  add_request({.conversation = 1, .sent_ms = 7000});
  add_turn({.conversation = 2, .sent_ms = 7000});
  record_.requests.back().correct = false;
  add_turn({.conversation = 3, .sent_ms = 7000});
  add_request({.conversation = 4, .sent_ms = 7000});
  record_.requests.pop_back();
  record_.run.unsent_count = 1;
  compute_figures();
  EXPECT_EQ(get_number("/sessions/goodput"), 0.25);
  for (const char* miss : {"refused", "failed", "unsent"}) {
    EXPECT_EQ(get_number(std::string("/sessions/affected/") + miss), 1) << miss;
  }
  EXPECT_EQ(get_number("/sessions/affected/paired_wait_ms/p99"), kNeverMs);
}

TEST_F(SessionFiguresTest, GoodputIsVoidUnlessTheBaselineServesItsTurnsInTime) {
  add_fault("kill", "pod/0", 100, 200);
  for (std::uint64_t conversation = 1; conversation <= 1000; ++conversation) {
    add_turn({conversation, 0});
  }
  const auto is_void = [&] {
    compute_figures();
    return figures_.at_pointer("/sessions/goodput").is_null();
  };
  baseline_.requests[0].correct = false;
  for (std::size_t index = 1; index < 50; ++index) baseline_.requests[index].first_token_ms = 1101;
  baseline_.requests[50].first_token_ms = 1100;
  EXPECT_FALSE(is_void());
  baseline_.requests[50].first_token_ms = 1101;
  EXPECT_TRUE(is_void());
  baseline_.requests[50].first_token_ms = 200;
  baseline_.requests[1].correct = false;
  EXPECT_TRUE(is_void());
  baseline_.requests[1].correct = true;
  ASSERT_FALSE(is_void());
  ++baseline_.requests[7].input_length;
  EXPECT_TRUE(is_void());
}

TEST_F(SessionFiguresTest, AddedTtftCreditsOnlyTheTokensComputedWithoutTheFault) {
  add_fault("kill", "pod/0", 0, 100);
  add_turn({.ttft_ms = 5000});
  compute_figures();
  EXPECT_EQ(get_number("/faults/affected/added_ttft_ms/p50"), 4900);
  baseline_.prefill_times_ms_by_line[1] = 300;
  compute_figures();
  EXPECT_EQ(get_number("/faults/affected/added_ttft_ms/p50"), 4700);
}

TEST_F(SessionFiguresTest, TokensOfARefusedTurnAreNewInTheNextOne) {
  record_.run.warmup_ms = 1000;
  add_turn({.sent_ms = 0, .computed_length = 50'000});
  add_request({.sent_ms = 2000});
  add_turn({.sent_ms = 4000, .computed_length = 4020});
  compute_figures();
  EXPECT_EQ(get_number("/work/new_tokens"), 2010);
  EXPECT_EQ(get_number("/work/computed_over_new"), 2);
  EXPECT_DOUBLE_EQ(get_number("/work/hit_rate"), 1 - 4020.0 / 50'000);
  EXPECT_EQ(get_number("/work/bytes"), 50'000 * 16);
  EXPECT_EQ(get_number("/work/full_size_bytes"), 50'000.0 * 131'072);
}

TEST_F(SessionFiguresTest, PhasesAddUpToTheTtft) {
  add_turn({.conversation = 1, .sent_ms = 0});
  add_turn({.conversation = 2, .sent_ms = 0});
  add_turn({.conversation = 3, .sent_ms = 0, .ttft_ms = 900});
  add_event(303, "fallback", "decode/0").reason = "silent";
  compute_figures();
  std::vector<double> medians_ms;
  std::vector<double> slowest_ms;
  for (const auto& phase : figures_.at_pointer("/phases/all/phases_ms").as_object()) {
    medians_ms.push_back(phase.value().at("p50").as_double());
    slowest_ms.push_back(phase.value().at("slowest").as_double());
  }
  EXPECT_THAT(medians_ms, ElementsAre(1, 2, 0, 0, 87, 100, 4, 5, 1, 200, 100));
  EXPECT_THAT(slowest_ms, ElementsAre(1, 2, 300, 0, 487, 100, 4, 5, 1, 900, 100));
}

TEST_F(SessionFiguresTest, HistoryLoadHasItsOwnPathPhaseAndBytes) {
  add_turn({.sent_ms = 0});
  add_event(30, "transfer_end", "pod/0", "decode/0").bytes = 48'000 * 16;
  record_.events.back().attempt = 1'000'001;
  add_event(33, "history_load_end", "pod/0", "decode/0").tokens = 48'000;
  record_.events.back().attempt = 1'000'001;
  record_.events.back().reason = "loaded";
  compute_figures();
  EXPECT_EQ(get_number("/work/paths/history_load"), 1);
  EXPECT_EQ(get_number("/work/history_loads/tokens"), 48'000);
  EXPECT_EQ(get_number("/work/history_loads/failed_count"), 0);
  EXPECT_EQ(get_number("/work/history_loads/full_size_bytes"), 48'000.0 * 131'072);
  EXPECT_EQ(get_number("/work/bytes"), (50'000 + 48'000) * 16);
  EXPECT_EQ(get_number("/phases/all/phases_ms/history_load/p50"), 30);
  EXPECT_EQ(get_number("/phases/all/phases_ms/prefill_queue/p50"), 57);
}

TEST_F(SessionFiguresTest, OverlappingWorkKeepsADeviceBusyOnce) {
  record_.run.traffic_end_ms = 1000;
  add_turn({.conversation = 1, .sent_ms = 0});
  add_turn({.conversation = 2, .sent_ms = 50});
  compute_figures();
  EXPECT_DOUBLE_EQ(get_number("/devices/prefill/busy_share/max"), 0.15);
  EXPECT_DOUBLE_EQ(get_number("/devices/prefill/busy_share/mean"), 0.075);
  EXPECT_DOUBLE_EQ(get_number("/devices/decode/busy_share/max"), 0.55 * 0.4);
}

}  // namespace
}  // namespace kvhandoff::bench
