#include "tools/bench/figures.h"

#include <gmock/gmock.h>

#include <deque>

#include "tools/bench/html_report.h"

namespace kvhandoff::bench {
namespace {

namespace json = boost::json;

double get_number(const json::value& figures, std::string_view pointer) {
  return figures.at_pointer(pointer).to_number<double>();
}

/// Every prompt takes 100 ms to prefill, and pod/0 has a fault from 1,000 to 3,000 ms.
class FiguresTest : public testing::Test {
 protected:
  FiguresTest() {
    record_.run = {
        .settings = {.kv_bytes_per_token = 1, .block_bytes = 64, .prefill_us_per_token = 100},
        .traffic_end_ms = 10'000,
        .end_ms = 11'000};
    add_fault("pause", "pod/0", 1000, 3000);
  }

  void add_fault(const char* action, const char* target, double start_ms, double end_ms) {
    record_.faults.push_back({.action = action,
                              .target = target,
                              .start_ms = start_ms,
                              .end_ms = end_ms,
                              .pods = {"pod/0"}});
  }

  check::RequestRecord& add_request(const char* id, double sent_ms, const char* outcome) {
    return record_.requests.emplace_back(check::RequestRecord{.request_id = id,
                                                              .input_length = 1000,
                                                              .sent_ms = sent_ms,
                                                              .outcome = outcome,
                                                              .end_ms = sent_ms + 5});
  }

  check::EventRecord& add_event(double time_ms, const char* name, const char* id = "",
                                const char* pod = "pod/0") {
    return record_.events.emplace_back(check::EventRecord{.time_ms = time_ms,
                                                          .node = "decode/0",
                                                          .event = name,
                                                          .request_id = id,
                                                          .attempt = 1,
                                                          .pod = pod});
  }

  /// `end_event` ends the handoff 100 ms before the first token.
  void add_turn(const char* id, const char* pod, double sent_ms, const char* end_event,
                double first_token_ms) {
    check::RequestRecord& request = add_request(id, sent_ms, "completed");
    request.correct = true;
    request.first_token_ms = first_token_ms;
    request.end_ms = first_token_ms + 500;
    add_event(sent_ms, "dispatch", id, pod);
    add_event(sent_ms + 1, "transfer_start", id, pod);
    add_event(first_token_ms - 100, end_event, id, pod);
  }

  RunAnalysis analyze_record(std::vector<TokenGapInterval> gaps = {}) {
    std::stable_sort(
        record_.events.begin(), record_.events.end(),
        [](const auto& left, const auto& right) { return left.time_ms < right.time_ms; });
    return {record_, std::move(gaps)};
  }

  check::Record record_;
};

TEST_F(FiguresTest, DelaysCountFromTheFaultOrTheLaterAssignment) {
  add_turn("before", "pod/0", 500, "transfer_end", 1050);
  add_turn("in-flight", "pod/0", 900, "fallback", 1500);
  add_turn("slow", "pod/0", 1200, "fallback", 2400);
  add_turn("other-pod", "pod/1", 1200, "transfer_end", 1400);
  add_turn("after", "pod/0", 3250, "transfer_end", 3400);
  const json::value figures = compute_fault_figures(analyze_record(), std::nullopt);
  EXPECT_EQ(get_number(figures, "/affected/count"), 2);
  EXPECT_EQ(get_number(figures, "/affected/fault_goodput"), 0.5);
  EXPECT_EQ(get_number(figures, "/affected/fallback_delay_ms/p50"), 400);
  EXPECT_EQ(get_number(figures, "/affected/added_ttft_ms/p50"), 400);
  EXPECT_EQ(get_number(figures, "/affected/added_ttft_ms/max"), 1100);
  EXPECT_EQ(get_number(figures, "/affected/ttft_ms/p50"), 600);
  EXPECT_EQ(get_number(figures, "/affected/extra_wait_ms/p50"), 500);
  EXPECT_EQ(figures.at_pointer("/slowest_affected/0/request_id"), "slow");
  EXPECT_EQ(get_number(figures, "/episodes/0/transfers_in_flight"), 1);
  EXPECT_EQ(get_number(figures, "/episodes/0/recovery_to_transfer_ms"), 251);
}

TEST_F(FiguresTest, AnyHandoffOfARequestMakesItAffected) {
  add_turn("replaced", "pod/0", 1100, "first_token", 1500);
  add_event(1200, "dispatch", "replaced", "pod/1").attempt = 2;
  add_turn("second-worker", "pod/0", 1100, "fallback", 1500);
  add_event(1100, "refuse", "second-worker");
  add_event(1101, "admit", "second-worker");
  add_turn("second-attempt", "pod/1", 1100, "fallback", 1500);
  add_event(1400, "second_attempt", "second-attempt").attempt = 10'001;
  EXPECT_EQ(get_number(compute_fault_figures(analyze_record(), std::nullopt), "/affected/count"),
            3);
}

TEST_F(FiguresTest, StreamThatMovesToAFaultyPodDoesNotRaiseTheFaultGoodput) {
  add_turn("moved", "pod/1", 100, "transfer_end", 200);
  record_.requests.back().end_ms = 5000;
  add_event(1200, "dispatch", "moved", "pod/0").attempt = 2;
  add_turn("late", "pod/0", 1100, "fallback", 1900);
  const json::value figures = compute_fault_figures(analyze_record(), std::nullopt);
  EXPECT_EQ(get_number(figures, "/affected/count"), 1);
  EXPECT_EQ(get_number(figures, "/affected/fault_goodput_500ms"), 0);
}

TEST_F(FiguresTest, PlannedLocalPrefillIsNoFallback) {
  for (const char* reason : {"short_prefill", "slow"}) {
    add_turn(reason, "", 100, "fallback", 500);
    record_.events.back().reason = reason;
    record_.requests.back().path = "local_prefill";
  }
  const json::value figures = compute_traffic_figures(analyze_record());
  EXPECT_EQ(get_number(figures, "/fallback_count"), 1);
  EXPECT_EQ(get_number(figures, "/planned_local_count"), 1);
}

TEST_F(FiguresTest, BystandersArriveDuringAFaultAndAreComparedWithTheirBaseline) {
  add_turn("before", "pod/1", 900, "transfer_end", 5000);
  add_turn("within-500", "pod/0", 1100, "fallback", 1700);
  add_turn("within-1000", "pod/0", 1100, "fallback", 1701);
  add_turn("bystander", "pod/1", 1200, "transfer_end", 1900);
  record_.requests.back().line = 4;
  const json::value figures =
      compute_fault_figures(analyze_record(), Baseline{0, {{0, 9000}, {4, 150}}});
  EXPECT_EQ(get_number(figures, "/affected/fault_goodput"), 1);
  EXPECT_EQ(get_number(figures, "/affected/fault_goodput_500ms"), 0.5);
  EXPECT_EQ(get_number(figures, "/bystander_ttft_ms/count"), 1);
  EXPECT_EQ(get_number(figures, "/bystander_ttft_ms/max"), 700);
  EXPECT_EQ(get_number(figures, "/affected/baseline_bystander_ttft_ms/max"), 150);
}

TEST_F(FiguresTest, RepeatedPausesAreOneEpisodeWhoseShareCountsFrom2SecondsOn) {
  record_.run.settings.pods = 2;
  add_fault("pause", "pod/0", 3040, 3300);
  add_fault("pause", "pod/0", 3340, 4000);
  std::deque<std::string> ids;
  for (int index = 0; index < 700; ++index) {
    const double sent_ms = 10 * index + 5;
    const bool is_limited = sent_ms >= 2000 && sent_ms < 5000;
    add_turn(ids.emplace_back(std::to_string(index)).c_str(),
             index % (is_limited ? 50 : 2) == 0 ? "pod/0" : "pod/1", sent_ms, "transfer_end",
             sent_ms + 200);
  }
  const json::value figures = compute_fault_figures(analyze_record(), std::nullopt);
  const json::value& share = figures.at_pointer("/fault_kinds/repeated pause pod/request_share");
  EXPECT_EQ(get_number(figures, "/affected/episode_count"), 1);
  EXPECT_EQ(get_number(share, "/assigned_count"), 2);
  EXPECT_EQ(get_number(share, "/fair_count"), 50);
  EXPECT_EQ(get_number(share, "/recovery_ms/max"), 1285);
}

TEST_F(FiguresTest, AFaultAffectsThePodsOfItsHostIfThatIsTheFailureDomain) {
  add_event(0, "readmit", "", "pod/0").host = "host/0";
  add_event(0, "readmit", "", "pod/1").host = "host/0";
  add_event(0, "readmit", "", "pod/2").host = "host/1";
  add_turn("same-host", "pod/1", 1200, "fallback", 2400);
  add_turn("other-host", "pod/2", 1200, "transfer_end", 1400);
  const auto count_affected_requests = [&] {
    return get_number(compute_fault_figures(analyze_record(), std::nullopt), "/affected/count");
  };
  EXPECT_EQ(count_affected_requests(), 0);
  record_.run.settings.failure_domain = "host";
  EXPECT_EQ(count_affected_requests(), 1);
}

TEST_F(FiguresTest, RefusalsAreMissesDuringAFaultOrBeyondTheBaseline) {
  add_turn("good", "pod/0", 1100, "fallback", 1500);
  add_request("during", 2000, "refused");
  for (const char* id : {"later-1", "later-2", "later-3"}) add_request(id, 8000, "refused");
  const auto get_goodput = [&](const std::optional<Baseline>& baseline) {
    return get_number(compute_fault_figures(analyze_record(), baseline), "/affected/fault_goodput");
  };
  EXPECT_EQ(get_goodput(std::nullopt), 0.5);
  EXPECT_EQ(get_goodput(Baseline{1}), 0.25);
  EXPECT_EQ(get_goodput(Baseline{9}), 1);
}

TEST_F(FiguresTest, AnErrorAfterAdmissionIsAFailureAndAMiss) {
  add_request("lost", 1500, "refused");
  add_event(1501, "admit", "lost");
  add_event(1504, "finish", "lost").reason = "failed";
  const json::value traffic = compute_traffic_figures(analyze_record());
  EXPECT_EQ(get_number(traffic, "/failed"), 1);
  EXPECT_EQ(get_number(traffic, "/refused"), 0);
  EXPECT_EQ(
      get_number(compute_fault_figures(analyze_record(), Baseline{}), "/affected/fault_goodput"),
      0);
}

TEST_F(FiguresTest, OverlappingFaultsFormOneEpisode) {
  add_fault("kill", "pod/0/rank/0", 1001, 3500);
  add_fault("restart", "pod/0", 3499, 3500);
  add_fault("freeze_data", "pod/0/rank/1", 6000, 7000);
  add_event(1400, "verdict").verdict = "dead";
  add_event(1410, "transfer_start");
  add_event(1430, "view").verdict = "dead";
  add_event(3600, "readmit");
  add_event(3700, "transfer_start").incarnation = 1;
  const std::vector<Episode> episodes = analyze_record().episodes;
  ASSERT_EQ(episodes.size(), 2);
  EXPECT_EQ(episodes[0].kind, "pause pod + kill rank");
  EXPECT_EQ(episodes[0].end_ms, 3500);
  EXPECT_EQ(episodes[0].detection_ms, 400);
  EXPECT_EQ(episodes[0].last_transfer_start_ms, 10);
  EXPECT_EQ(episodes[0].last_view_ms, 30);
  EXPECT_EQ(episodes[0].recovery_ms, 200);
  EXPECT_EQ(episodes[1].detection_ms, std::nullopt);
}

TEST_F(FiguresTest, GoodputExcludesWarmupAndSlowTurns) {
  record_.run.warmup_ms = 5000;
  add_turn("warmup", "pod/1", 100, "transfer_end", 9000);
  add_turn("good", "pod/1", 6000, "transfer_end", 8100);
  add_turn("late", "pod/1", 6000, "transfer_end", 8101);
  add_turn("uneven", "pod/1", 6000, "transfer_end", 6200);
  record_.requests.back().p99_token_gap_ms = 101;
  const json::value figures = compute_traffic_figures(analyze_record());
  EXPECT_EQ(get_number(figures, "/succeeded"), 4);
  EXPECT_DOUBLE_EQ(get_number(figures, "/turns_per_second"), 0.6);
  EXPECT_DOUBLE_EQ(get_number(figures, "/goodput"), 0.2);
  EXPECT_EQ(get_number(figures, "/ttft_ms/max"), 2101);
  EXPECT_EQ(get_number(figures, "/peak_open_streams"), 4);
}

TEST_F(FiguresTest, TokenGapsAreSplitByFaultAndPath) {
  const json::value figures = compute_traffic_figures(analyze_record({
      {0, "transfer", {{50, 99}, {200, 1}}},
      {2000, "transfer", {{70, 10}}},
      {2000, "local_prefill", {{900, 10}}},
  }));
  EXPECT_NEAR(get_number(figures, "/fault_free_inter_token_ms/p99"), 50, 0.3);
  EXPECT_NEAR(get_number(figures, "/unaffected_inter_token_ms/max"), 70, 0.4);
  EXPECT_NEAR(get_number(figures, "/inter_token_ms/p99"), 900, 5);
}

TEST_F(FiguresTest, TheStormLastsUntilTheLastAffectedRequestHasItsFirstToken) {
  add_turn("early", "pod/0", 900, "fallback", 1200);
  add_turn("late", "pod/0", 950, "fallback", 1600);
  const json::value figures = compute_fault_figures(analyze_record({
                                                        {500, "transfer", {{300, 10}}},
                                                        {1000, "transfer", {{60, 10}}},
                                                        {1500, "transfer", {{70, 10}}},
                                                        {1500, "local_prefill", {{900, 10}}},
                                                        {1750, "transfer", {{50, 10'000}}},
                                                    }),
                                                    std::nullopt);
  EXPECT_EQ(get_number(figures, "/storm_inter_token_ms/count"), 20);
  EXPECT_NEAR(get_number(figures, "/storm_inter_token_ms/p99"), 70, 0.4);
}

TEST_F(FiguresTest, CpuTimeExcludesStartupAndSurvivesRestarts) {
  record_.samples = {{0, "pod/0/rank/0", 10, 5},
                     {1000, "pod/0/rank/0", 10, 7},
                     {2000, "pod/0/rank/0", 11, 1},
                     {0, "decode/0", 12, 1},
                     {2000, "decode/0", 12, 2}};
  const json::value figures = compute_resource_figures(record_);
  EXPECT_EQ(get_number(figures, "/roles/rank/cpu_seconds"), 3);
  EXPECT_EQ(get_number(figures, "/cpu_seconds"), 4);
}

TEST_F(FiguresTest, ThePageKeepsMarkupInTheRecordAsText) {
  add_event(1400, "verdict").detail = "</script><b>evidence";
  const std::string page = render_html_report(analyze_record(), {});
  EXPECT_THAT(page, testing::HasSubstr("\\u003c/script>\\u003cb>evidence"));
  EXPECT_THAT(page, testing::Not(testing::HasSubstr("<b>")));
}

}  // namespace
}  // namespace kvhandoff::bench
