#include "gateway/pod_symptoms.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;

class Symptoms : public testing::Test {
 protected:
  void advance_time(Duration duration) {
    now_ += duration;
    symptoms_.expire_symptoms(now_, /*pod_count=*/6);
  }
  /// Gives two instances of `pod` a symptom, and returns whether that impairs it.
  bool try_impair_pod(const std::string& pod) {
    for (const policy::InstanceId instance_id : {1, 2}) {
      symptoms_.record_symptom(now_, pod, instance_id);
    }
    symptoms_.record_success(now_, "healthy");
    advance_time({});
    return symptoms_.find_impairment_start(pod).has_value();
  }

  TimePoint now_{1h};
  PodSymptoms symptoms_;
};

TEST_F(Symptoms, PodIsImpairedWhileTwoOfItsInstancesHaveOne) {
  symptoms_.record_symptom(now_, "a", 1);
  symptoms_.record_symptom(now_, "a", 1);
  symptoms_.record_symptom(now_, "b", 2);
  advance_time(400ms);
  EXPECT_FALSE(symptoms_.should_avoid("a"));
  symptoms_.record_symptom(now_, "a", 3);
  symptoms_.record_success(now_, "b");
  EXPECT_FALSE(symptoms_.should_avoid("a"));
  symptoms_.record_success(now_, "healthy");
  EXPECT_EQ(symptoms_.find_impairment_start("a"), now_);
  EXPECT_TRUE(symptoms_.should_avoid("a"));
  EXPECT_FALSE(symptoms_.should_avoid("b"));
  advance_time(100ms);
  EXPECT_FALSE(symptoms_.should_avoid("a"));
}

TEST_F(Symptoms, SilentPodIsBrieflyAvoidedButNotImpaired) {
  symptoms_.record_silence(now_, "a");
  advance_time(200ms);
  EXPECT_TRUE(symptoms_.should_avoid("a"));
  EXPECT_FALSE(symptoms_.find_impairment_start("a"));
  advance_time(50ms);
  EXPECT_FALSE(symptoms_.should_avoid("a"));
}

TEST_F(Symptoms, NoPodIsImpairedIfOverAThirdHaveThem) {
  EXPECT_TRUE(try_impair_pod("a"));
  EXPECT_TRUE(try_impair_pod("b"));
  symptoms_.record_symptom(now_, "c", 1);
  advance_time(25ms);
  EXPECT_FALSE(symptoms_.should_avoid("a"));
}

TEST_F(Symptoms, PodThatOftenHasThemIsImpairedOnceAMinuteUntilAReadmission) {
  int impairment_count = 0;
  for (int second = 0; second < 600; ++second) {
    impairment_count += try_impair_pod("a") ? 1 : 0;
    advance_time(1s);
  }
  EXPECT_EQ(impairment_count, 12);
  EXPECT_TRUE(try_impair_pod("a"));
  advance_time(1s);
  EXPECT_FALSE(try_impair_pod("a"));
  symptoms_.record_readmission(now_, "a");
  EXPECT_FALSE(try_impair_pod("a"));
  advance_time(500ms);
  EXPECT_TRUE(try_impair_pod("a"));
}

using KnownIssueOfSymptoms = Symptoms;

TEST_F(KnownIssueOfSymptoms, PodStaysImpairedAfterItsHandoffsAreOnTimeAgain) {
  ASSERT_TRUE(try_impair_pod("a"));
  for (int index = 0; index < 8; ++index) {
    advance_time(50ms);
    symptoms_.record_success(now_, "a");
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(symptoms_.find_impairment_start("a")), "impairment");
}

}  // namespace
}  // namespace kvhandoff::gateway
