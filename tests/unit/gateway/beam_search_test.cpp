// vLLM does not pass the dispatch of a beam search to its engine, so the agent never reports it.
#include <gtest/gtest-spi.h>

#include "unit/gateway/scripted_fleet.h"

namespace kvhandoff::gateway {
namespace {

class BeamSearch : public ScriptedFleet {
 protected:
  void start_search(int decode_count, const std::vector<http::Header>& headers = {}) {
    start_fleet(1, decode_count);
    start_request({.headers = headers, .extra_fields = R"("use_beam_search":true,)"});
  }
};

TEST_F(BeamSearch, RunsOnce) {
  start_search(2);
  world_.run_for(options_.default_timeout - 1s);
  ASSERT_EQ(get_status(), 0);
  get_decode_call().send_response(200);
  world_.run_for(100ms);
  EXPECT_EQ(get_status(), 200);
  EXPECT_EQ(decode_calls_.size(), 1);
}

TEST_F(BeamSearch, LeavesAPausedInstance) {
  start_search(2);
  world_.run_for(5s);
  get_decode_call().instance.process.pause();
  world_.run_for(600ms);
  EXPECT_EQ(get_status(), 0);
  EXPECT_NE(&get_decode_call().instance, &decode_calls_.at(0).instance);
}

// To the gateway, that looks like a long search.
TEST_F(BeamSearch, EndsByTheDefaultTimeoutIfItsConnectionIsLostSilently) {
  start_search(2);
  world_.run_for(options_.default_timeout + 1s);
  EXPECT_THAT(get_status(), testing::AnyOf(429, 503));
}

TEST_F(BeamSearch, EndsByItsTimeout) {
  start_search(2, {{"X-Request-Timeout-Ms", "5000"}});
  world_.run_for(5s);
  EXPECT_THAT(get_status(), testing::AnyOf(429, 503));
}

TEST_F(BeamSearch, EndsIfTheOnlyInstanceStaysStalled) {
  start_search(1);
  world_.run_for(5s);
  decoders_[0].load.set_is_stalled(true);
  world_.run_for(options_.default_timeout + 1s);
  EXPECT_THAT(get_status(), testing::AnyOf(429, 503));
}

using KnownIssueOfBeamSearches = BeamSearch;

TEST_F(KnownIssueOfBeamSearches, LongSearchIsRefusedAtTheDefaultTimeout) {
  start_search(2);
  world_.run_for(3 * options_.default_timeout);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status(), 0), "429");
}

}  // namespace
}  // namespace kvhandoff::gateway
