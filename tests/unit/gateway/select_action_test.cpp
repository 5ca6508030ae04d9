#include "gateway/select_action.h"

#include <gtest/gtest.h>

namespace kvhandoff::gateway {
namespace {

using namespace std::chrono_literals;
using enum Action::Kind;
using enum Alternative;
using enum AttemptHealth;
using State = AttemptState;

AttemptStatus create_running_attempt(AttemptHealth health, Duration run_time) {
  return {State::kGenerating, health, run_time - 1s, run_time};
}

/// Every health in every state, and generating attempts of two lengths.
std::vector<AttemptStatus> list_attempts() {
  std::vector<AttemptStatus> attempts;
  for (const AttemptHealth health :
       {kWorking, kSlow, kBacklogged, kRetiring, kDraining, kQueued, kSilent, kStalled}) {
    for (const State state :
         {State::kDispatched, State::kQueued, State::kArrived, State::kAssigned})
      attempts.push_back({state, health});
    for (const Duration run_time : {2s, 9s})
      attempts.push_back(create_running_attempt(health, run_time));
  }
  return attempts;
}

/// Only a handover needs more than a ready instance.
Alternative select_alternative(const std::vector<AttemptStatus>& attempts) {
  return std::ranges::count(attempts, kRetiring, &AttemptStatus::health) > 0 ? kFast : kReady;
}

TEST(SelectAction, SuspicionOfAnOnlyAttemptCancelsNothing) {
  for (const AttemptStatus& attempt : list_attempts()) {
    EXPECT_EQ(select_action({.attempts = {attempt}, .alternative = select_alternative({attempt})}),
              Action{attempt.health == kWorking ? kWait : kStart});
    EXPECT_EQ(select_action({.attempts = {attempt}, .alternative = kLastResort}), Action{kWait});
  }
}

TEST(SelectAction, NeverStartsAThirdAttemptOrCancelsTheMoreAdvancedOne) {
  for (const AttemptStatus& first : list_attempts()) {
    for (const AttemptStatus& second : list_attempts()) {
      const RequestStatus status{.attempts = {first, second},
                                 .alternative = select_alternative({first, second})};
      const Action action = select_action(status);
      ASSERT_EQ(action.index.has_value(), action.kind != kWait);
      if (!action.index) continue;
      const AttemptStatus& ended = status.attempts[*action.index];
      const AttemptStatus& kept = status.attempts[1 - *action.index];
      EXPECT_LE(std::pair(ended.state, ended.max_run_time),
                std::pair(kept.state, kept.max_run_time));
      EXPECT_EQ(action.kind, kept.health == kWorking ? kCancel : kStart);
    }
  }
}

TEST(SelectAction, KeepsBothAttemptsUnlessOneIsCertainlyAhead) {
  const AttemptStatus first = create_running_attempt(kWorking, 5s);
  EXPECT_EQ(select_action({.attempts = {first, create_running_attempt(kWorking, 4500ms)}}),
            Action{kWait});
  EXPECT_EQ(select_action({.attempts = {first, create_running_attempt(kWorking, 3s)}}),
            (Action{kCancel, 1}));
}

TEST(SelectAction, StreamWithOutputLeavesOnlyForAReadyInstance) {
  EXPECT_EQ(select_action({.attempts = {create_running_attempt(kRetiring, 5s)},
                           .has_begun = true,
                           .alternative = kBusy}),
            Action{kWait});
}

TEST(SelectAction, StreamAcceptsOnlyAShortHandover) {
  RequestStatus status{.attempts = {create_running_attempt(kRetiring, 5s)},
                       .has_begun = true,
                       .alternative = kReady};
  EXPECT_EQ(select_action(status), Action{kWait});
  status.alternative = kFast;
  EXPECT_EQ(select_action(status), Action{kStart});
  status.attempts[0].max_run_time = Duration::max();
  status.attempts.push_back({.state = State::kAssigned, .output_delay = kMaxHandoverTime});
  EXPECT_EQ(select_action(status), Action{kWait});
  status.attempts[1].output_delay += 1ms;
  EXPECT_EQ(select_action(status), (Action{kCancel, 1}));
  status.attempts[0].health = kSilent;
  EXPECT_EQ(select_action(status), Action{kWait});
}

TEST(SelectAction, QueuedAttemptKeepsItsPositionUnlessAnInstanceIsReady) {
  RequestStatus status{.attempts = {create_running_attempt(kSilent, 5s), {State::kQueued, kQueued}},
                       .alternative = kBusy};
  EXPECT_EQ(select_action(status), Action{kWait});
  status.alternative = kReady;
  EXPECT_EQ(select_action(status), (Action{kStart, 1}));
  status.is_start_too_late = true;
  EXPECT_EQ(select_action(status), (Action{kCancel, 1}));
}

TEST(SelectAction, QueuedAttemptOutlastsTheOtherPrefillIfTheDeadlineCanFailTheRequest) {
  for (const AttemptStatus& attempt :
       {AttemptStatus{State::kQueued, kQueued}, AttemptStatus{State::kArrived}}) {
    RequestStatus status{.attempts = {attempt, {State::kAssigned}}};
    EXPECT_EQ(select_action(status), Action{kWait});
    status.has_begun = true;
    EXPECT_EQ(select_action(status), (Action{kCancel, 0}));
    EXPECT_EQ(select_action({.attempts = {attempt, create_running_attempt(kWorking, 0s)}}),
              (Action{kCancel, 0}));
  }
}

TEST(SelectAction, AttemptThatItsEngineLacksLosesToOneThatHasArrived) {
  EXPECT_EQ(select_action({.attempts = {{State::kDispatched, kSlow}, {State::kArrived}}}),
            (Action{kCancel, 0}));
}

TEST(SelectAction, ExhaustedRequestKeepsItsLiveAttempt) {
  RequestStatus status{.attempts = {create_running_attempt(kStalled, 5s)},
                       .is_exhausted = true,
                       .alternative = kReady};
  EXPECT_EQ(select_action(status), Action{kWait});
  status.attempts.clear();
  EXPECT_EQ(select_action(status), Action{kFail});
}

TEST(SelectAction, RequestWithoutAnAttemptTakesAnyInstanceOrWaitsIfItCan) {
  EXPECT_EQ(select_action({.alternative = kLastResort}), Action{kStart});
  EXPECT_EQ(select_action({.can_wait = true}), Action{kWait});
  EXPECT_EQ(select_action({.can_wait = false}), Action{kRefuse});
}

TEST(SelectAction, DeadlineEndsABegunResponseOnlyWhileNoInstanceWorksOnIt) {
  RequestStatus status{
      .attempts = {{State::kDispatched, kWorking}}, .is_deadline_due = true, .idle_time = 2s};
  EXPECT_EQ(select_action(status), Action{kTimeOut});
  status.has_begun = true;
  EXPECT_EQ(select_action(status), Action{kWait});
  status.attempts[0].health = kSilent;
  EXPECT_EQ(select_action(status), Action{kTimeOut});
  status.is_deadline_due = false;
  EXPECT_EQ(select_action(status), Action{kWait});
  status.idle_time = 1min;
  EXPECT_EQ(select_action(status), Action{kTimeOut});
}

TEST(SelectAction, LateStreamTakesAnAlternativeBeforeItsTimeout) {
  const AttemptStatus silent = create_running_attempt(kSilent, 5s);
  RequestStatus status{.attempts = {silent, {State::kDispatched, kSilent}},
                       .has_begun = true,
                       .is_deadline_due = true,
                       .idle_time = 1s,
                       .alternative = kBusy};
  EXPECT_EQ(select_action(status), (Action{kStart, 1}));
  status.alternative = kNone;
  EXPECT_EQ(select_action(status), Action{kTimeOut});
}

}  // namespace
}  // namespace kvhandoff::gateway
