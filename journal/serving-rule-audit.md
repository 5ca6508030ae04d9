# Auditing the rules of the policy, the agents and the gateway

## Problem

In 0.2.0, 23 of 27 selected rules could be removed without failing a unit test. Their replacement had
only tests of a whole simulated fleet. Those check the promises, but a second mechanism often hides the
loss of the first, and a seed rarely orders a report and an HTTP response in the one way that matters.

## Method

A script wrapped each condition of `if` and `?:`, and each operand of `&&` and `||`, in a run-time
switch. It covered the `.cpp` files of `src/policy`, `src/agent` and `src/gateway` without `openai/`,
and two policy headers. One mutant makes an operand of `&&` true, or any other condition false. So one
build serves all mutants, and each runs only the tests in which it changes a value. A pass takes 2 to
3 minutes on six cores. Statements, constants and `min`/`max` limits were not mutated.

| Tests | Mutants | Survivors |
|---|---|---|
| Policy tests, agent tests, and fleet tests of under 0.15 s, without those that then failed | 814 | 292 |
| With a gateway in front of scripted instances, and fleet tests of under 0.3 s | 827 | 94 |
| With tests for those survivors | 839 | 65 |

The code changed between the passes. Longer fleet tests, the seed sweep and the system tests did not
take part. By reading, the last 65 are:

- 23 checks for a null, empty or closed value;
- 18 shortcuts that only save time or memory;
- 24 others. Most overlap a second condition. No unit test covers the report of a pod to the trackers
  before its request has arrived, the choice of the multiplexed client, or the confirmation of a
  booking by a refusal.

About 15 conditions were deleted because they gained nothing, and so was `has_spare_time`, which had no
caller.

## Faults that the review and the new tests found

- A prefill agent that refused an urgent request aborted the gateway.
- An admitted request got 429 if its engine's abort overtook the end of the control connection.
- The gateway accepted a hello with invalid endpoints. Decode agents close their connection on an
  assignment with those.
- A pause of the gateway counted as a pod's lost time.
- A prompt of one long step seemed to have lost that whole step on the link, and was rescued.
- The decode agent computed further sequences of a refused dispatch, reported an aborted request as
  running, left stale commands after a declined handoff, and closed the connection on a second attempt
  from a host without a name.

## The outlier test

It took the peers' failure share from the few results since the suspect's first failure. With two pods
that both fail 20% of their requests, a run of successes on one degraded the other. It also tolerated
twice the peers' share, which is 100% once half of the hosts fail.

Requests go to each pod in turn. False positives are per million requests, and detection is the mean
number of requests per pod over 100 runs.

| Variant | False: 2 pods at 20% | False: 8 pods at 20% | Detects 1 of 8 | 4 of 8 | 16 of 32 |
|---|---|---|---|---|---|
| Before | 1,038 | 16 | 4 | over 999 | over 999 |
| The peers' recent share as a prior | 0 | 0 | 4 | over 999 | over 999 |
| Tolerate 2p - p², and Jeffreys' estimate for the suspect | 1,027 | 17 | 4 | 32 | 41 |
| Both, with 2p - p²/2 | 1 | 0 | 4 | 47 | over 999 |
| Both (chosen) | 1 | 1 | 4 | 32 | 41 |

The prior in these runs left out the suspect itself. The final code includes it, and its test requires
fewer than ten false positives in each of 18 fleets.
