// The timeouts and intervals of agents and gateways, and the relations between them.
#pragma once

#include "library/timeouts.h"

namespace kvhandoff::timeouts {

// Agents.

/// How often a decode agent with requests checks their deadlines and its engine's progress.
inline constexpr Duration kAgentCheckInterval = milliseconds(50);
/// A decode agent is starved while most of those checks are this late. A token passes its
/// instance's threads several times, so its gaps then approach the silence timeout.
inline constexpr Duration kMaxAgentDelay = milliseconds(12);
/// What a decode agent allows for starting a fallback: a check, and a step that is running.
inline constexpr Duration kFallbackReactionTime = milliseconds(300);
/// After a failed load, a decode agent prefills locally if its gateway says nothing for this long.
inline constexpr Duration kAssignmentTimeout = milliseconds(150);
/// The longest that a request waits for its `PrefillPlan`, or for a `HistoryOffer` if it only
/// offers.
inline constexpr Duration kMaxPlanTimeout = seconds(4);
/// An agent cancels the offer of a history after this long, whatever its gateway and its loader do.
inline constexpr Duration kMaxHistoryOfferTime = seconds(60);
/// A decode engine is stalled when a step is late by this much.
inline constexpr Duration kDecodeStallTimeout = seconds(1);
/// An engine that runs no step reports its loads more often than this.
inline constexpr Duration kLoadReportTimeout = milliseconds(250);
/// A prompt that was overtaken gets a chunk after this long, or its load would count as stalled.
inline constexpr Duration kMaxChunkInterval = milliseconds(400);
/// With long steps it gets one sooner, so that this is the most from one chunk's end to the next.
inline constexpr Duration kMaxPayloadGap = milliseconds(1500);
/// An agent tells all gateways when the end of its queue has moved by more than this. So gateways
/// rarely choose the same idle instance, and prefills that are shorter cost no message.
inline constexpr Duration kMaxQueueDrift = milliseconds(50);
/// It also tells them when a prefill step becomes overdue by this much, which is a symptom of its
/// pod.
inline constexpr Duration kMinSymptomDelay = milliseconds(25);
/// Gateways do not watch the verdicts on decode instances. After a load from one has failed for a
/// verdict, its agent keeps all of them from planning another for this long.
inline constexpr Duration kMissingLeaseTime = seconds(2);
/// A gateway relays an agent's updates only if it has been active within this time.
inline constexpr Duration kMaxRelayingGatewaySilence = milliseconds(100);
/// An agent closes the connection of a gateway that has been silent for this long. A prefill agent
/// with requests of that gateway does so sooner, because their offers may fill its memory.
inline constexpr Duration kGatewayTimeout = seconds(16);
inline constexpr Duration kOfferingGatewayTimeout = seconds(4);
inline constexpr Duration kGatewayCheckInterval = seconds(2);
/// A prefill agent reads a connection's packet counts at its next activity from this long after a
/// message. After a loss, it sends further messages at this interval, to get samples.
inline constexpr Duration kLossCheckDelay = milliseconds(100);
inline constexpr Duration kLossProbeInterval = milliseconds(25);
/// The horizons of a device's recent speed, and of the speed on which reservations rely.
inline constexpr Duration kRecentSpeedHorizon = milliseconds(80);
inline constexpr Duration kSustainedSpeedHorizon = seconds(2);
/// The most that a slowdown adds to the estimate of a queue before the sustained speed shows it.
inline constexpr Duration kMaxProjectedQueueDelay = 2 * kSustainedSpeedHorizon;
/// A late step confirms the delay of a later one, by less after each of these amounts of work.
inline constexpr Duration kDelayConfirmationHorizon = milliseconds(20);
/// A step that is still running after this delay is evidence without a second one.
inline constexpr Duration kMaxStallTime = milliseconds(375);
/// A step that is late by more may be the start of a slowdown. A decode agent then defers the
/// admissions that depend on the answer, for at most `kMaxAdmissionDelay`.
inline constexpr Duration kMinSuspectedDelay = milliseconds(10);
inline constexpr Duration kMaxAdmissionDelay = milliseconds(750);
/// A local prefill is reported as late once the forecast has missed its deadline for this long.
inline constexpr Duration kLateConfirmationTime = milliseconds(500);
/// A load that is this close to its end may finish, although its reserved time is about to begin.
inline constexpr Duration kLoadCompletionTime = milliseconds(100);
/// Steps are added up to samples of this length, so that their noise widens no margin.
inline constexpr Duration kSpeedSampleTime = milliseconds(100);
/// The most that one late step adds to a sustained figure, because a pause says little of speed.
inline constexpr Duration kMaxCountedPause = milliseconds(250);

// Gateways.

inline constexpr Duration kGatewayTickInterval = milliseconds(25);
/// As `kMaxAgentDelay`, for each thread of a gateway.
inline constexpr Duration kMaxGatewayDelay = milliseconds(25);
/// A gateway asks for a request's state at this interval while the request has no first token.
/// Polls repeat while unanswered, so that TCP repairs a lost one without a retransmission timeout.
inline constexpr Duration kPollInterval = milliseconds(50);
/// The same for a request that has had its first token, while it has no output.
inline constexpr Duration kOutputPollInterval = milliseconds(100);
/// After a step, an engine has this long to take in the requests that arrived during that step.
inline constexpr Duration kMaxIntakeTime = milliseconds(100);
/// The same for an instance without such requests. Trackers also watch the prefill instances.
inline constexpr Duration kIdleDecodePollInterval = seconds(1);
inline constexpr Duration kIdlePrefillPollInterval = seconds(4);
/// In a large pool, both are this long for each instance, up to the maximum.
inline constexpr Duration kIdlePollSpacing = milliseconds(3);
inline constexpr Duration kMaxIdlePollInterval = seconds(7);
/// The same for every decode instance, while a request needs a second attempt and finds no room.
inline constexpr Duration kRoomPollInterval = milliseconds(100);
/// A gateway relays the update of a decode instance without a queue after this long, at a tick.
inline constexpr Duration kMaxPrefixBatchDelay = milliseconds(75);
/// A gateway replaces a connection when a poll is unanswered for this long beyond its silence
/// timeout. After a partition, a new connection recovers sooner than TCP's back-off.
inline constexpr Duration kReconnectDelay = seconds(1);
/// A gateway extends the timeouts of a poll, and of a request's way to its engine, by at most this
/// much while the delay may be its own.
inline constexpr Duration kMaxPollAllowance = seconds(4);
inline constexpr Duration kMaxUploadAllowance = seconds(10);
/// A gateway forgets a disconnected instance that the trackers have not listed for this long.
inline constexpr Duration kUnlistedInstanceRetention = seconds(10);
/// A gateway expects the hello of a new decode instance, which names its model, within this time.
inline constexpr Duration kIdentificationTimeout = seconds(1);
/// A request moves if its decode instance answers polls, but its API passes nothing for this long.
inline constexpr Duration kApiStallTimeout = milliseconds(1500);
/// A stream that has run for this long is not the cause of the failures that it has met before.
inline constexpr Duration kMinStableOutputTime = seconds(1);
/// A request that no other instance can take waits this long for a silent or stalled one. An engine
/// that compiles a kernel can need most of it.
inline constexpr Duration kLastResortTimeout = seconds(60);
/// The same for a stream that is past its client's deadline.
inline constexpr Duration kLateResponseTimeout = milliseconds(350);
/// A request whose attempt makes progress starts a second one at most this often, and only if the
/// prefill of that one would start within `kMaxHedgeWait`.
inline constexpr Duration kMinHedgeInterval = seconds(1);
inline constexpr Duration kMaxHedgeWait = milliseconds(500);
/// A second attempt that is still live after this long was needed, and returns its token.
inline constexpr Duration kUsefulHedgeTime = seconds(1);
/// An agent aborts a running request whose gateway has been silent for this long. It cannot tell a
/// lost gateway from its own isolation, during which the gateway waits for it.
inline constexpr Duration kDetachedRequestTimeout = kLastResortTimeout + seconds(4);
/// A stream whose status has been sent gets a comment whenever it has been idle for this long.
inline constexpr Duration kKeepAliveInterval = seconds(1);
/// An admitted stream gets its status after this long without a first token. It is below the usual
/// idle timeouts of proxies, which are 30 s and more.
inline constexpr Duration kMaxStatusDelay = seconds(15);
/// A gateway ends a request this long before its deadline, so that the client learns of it in time.
inline constexpr Duration kDeliveryMargin = milliseconds(50);

static_assert(kAssignmentTimeout + kAgentCheckInterval < kFallbackReactionTime &&
              kLoadCompletionTime + 2 * kAgentCheckInterval < kFallbackReactionTime);
static_assert(kMaxChunkInterval < kMaxPayloadGap && kMaxPayloadGap < defaults::kStallTimeout);
static_assert(kIdlePrefillPollInterval < kMaxIdlePollInterval &&
              2 * kMaxIdlePollInterval < kGatewayTimeout &&
              2 * kIdleDecodePollInterval < kOfferingGatewayTimeout);
static_assert(kPollInterval + kGatewayTickInterval + kRetransmissionTimeout <
                  defaults::kSilenceTimeout,
              "a handoff outlasts one lost packet");
static_assert(defaults::kSilenceTimeout + kGatewayTickInterval < kLateResponseTimeout,
              "a late stream outlasts the wait for the outages of its failures");
static_assert(kDecodeStallTimeout + 2 * kOutputPollInterval < kPromisedBound &&
                  kApiStallTimeout + 2 * kOutputPollInterval < kPromisedBound,
              "a request leaves a hung decode instance in time");

}  // namespace kvhandoff::timeouts
