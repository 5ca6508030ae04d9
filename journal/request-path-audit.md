# The open bugs and the conditions of the request path

It continues [decode-hedging.md](decode-hedging.md).

## A queued attempt lost to one that then was late

An assigned attempt counted as ahead of a queued one. But its prefill can still miss the deadline: a resumed instance falls back to
local prefill, and a restarted one assumes a speed. An exception for cached prompts compared two more estimates.

The counts are of failover seeds 700,001 to 706,000.

| While the other attempt has no first token | Seeds 208485, 700685 | Admissions | Hedges |
|---|---|---|---|
| Cancel any less advanced attempt, as before | both fail | 73,105 | 5,777 |
| Keep a queued attempt | one fails: it is cancelled as it leaves the queue | 73,122 | 5,778 |
| Keep an attempt that its engine has | both pass | 73,184 | 5,778 |
| Keep any attempt | both pass | 73,131 | 5,888 |

The third variant has a cost, because a queued attempt keeps new requests out of its instance. A simulated fleet of four workers lacked memory
for its streams, and had twelve kills in each of six runs. It completed 3,907 requests instead of 3,971, and fewer in each run.
**So the attempt is kept only while the deadline can fail the request,** and streams with output move as before. In seeds 700,001 to 730,000, avoidable failures fell from 2 to 1, and all failures from 6,526 to 6,522.

## An idle vLLM instance forgot its step time

The estimate returned to the stated interval, which is 0 for vLLM. Keeping the last estimate was rejected by reasoning: after a burst of
requests with `ignore_eos` and a timeout, the instance would refuse every request that could correct it. `StepMeter` returns to the
shortest mean of eight steps, once a single stream has shown one. An instance that has become slow still forgets that, as a fake one does.

## What was left

- **Keeping the prefill of a queued request.** In 24 runs of that fleet, without and with prefix caches:

  | The prefill is dropped | Completed | Mean of the runs' p90 gap, in ms |
  |---|---|---|
  | At once, as today | 15,684; 15,765 | 3,259; 3,554 |
  | Once it is computed | 15,735; 15,820 | 3,169; 3,235 |
  | Never | 15,690; 15,798 | 3,275; 3,287 |

  The gain is 0.3%. A prefill that awaits the decode instance's history would also time out and compute all of it, so the change needs two more conditions.
- **The pause in the last third of a drain.** Without that rule, every long stream would move at the exit, when its history can no longer be loaded.
  Warming the successor's cache while the stream goes on would shorten the pause, but is a further rule and needs prefix caches.
- **A non-streaming response that restarts too late.** In 30,000 failover seeds, 6,522 of 45,022 affected requests failed, and the oracle calls one
  avoidable. Of 15 such failures on real processes under random faults, 7 had no time left for a restart, 4 restarted and were late,
  3 had a fault of their gateway, and 1 had a slowed device. To continue such a response, the gateway would have to request a stream and build each route's whole
  response from it.
- **Two faults in one request.** Seed 7856 replaces the attempt that has hung longer, which then resumes. Counting its hang once instead of twice
  gave 6,523 failures instead of 6,522, so it only moves the wrong guess. Seed 719692 waits 300 ms before the last attempt, which limits crashes.
  Seed 1201424 moves to an instance whose device then hangs. It fails before this audit too, and has no scripted test.
- **A prefill that a pause has made late** counts as healthy again, so its queued second attempt does not move to an instance that gets room.
  That was the one failure in seeds 900,001 to 920,000. Letting every agent report a late forecast, and not only a slow one, did not change it.

## Conditions

The count is of `if`, `&&`, `||` and `?:` in the headers and sources, without comments and strings. It omits `case` labels.

| | `ClientRequest` | `DecodeAttempt` | `select_action` | Sum |
|---|---|---|---|---|
| After the hedging change | 186 | 101 | 21 | 308 |
| Before this audit | 224 | 111 | 22 | 357 |
| After it | 218 | 102 | 23 | 343 |

The aim was 200. `classify_response` and `ClientResponse` have another 44. The growth came mainly with relay threads (13), waiting instead of refusing (10), drains, metrics and the limits of instances.

To find unnecessary conditions, the method of [serving-rule-audit.md](serving-rule-audit.md) made 545 mutants of these three classes. The gateway's
tests, and up to 120 fleet tests of under 1.5 s for each mutant, failed for 415 of them. All 130 survivors were read. The removed conditions
repeated another check or guarded an impossible state. The other survivors are shortcuts on the path of each token, or handle a real case that no short
test had, such as a diverging attempt beside a live one. Four of those got a test. No rule had become unnecessary through hedging.

So 200 needs fewer behaviors, such as no 413 across unequal pools, no `timeout_too_short`, and no distinction between a request's and an instance's status 500.
