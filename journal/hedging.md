# The fast stall path against hedging

## Problem
Most of what a silent failure costs a request is the wait: 300 ms of silence, against a median added
TTFT of 305 ms. A connection is already reported as late at 150 ms. Starting local prefill then,
without giving up the transfer, looked like half the delay at no risk.

## Options
| Name | At 150 ms of silence | The transfer is abandoned at |
|---|---|---|
| stall 300 (chosen) | a report to the trackers | 300 ms |
| stall 150 | fallback (`--silence-timeout-ms 150`; the report goes out at 75 ms) | 150 ms |
| hedge 300 | local prefill starts in blocks of its own | 300 ms |
| hedge 1200 | the same | 1,200 ms, or a verdict |

The first attempt to finish wins, and the other is discarded whole. Hedging is in commit **e2dbb40**
(`--hedge-delay-ms 150`), and the next commit removes it.

## Method
This also applies to [timeouts.md](timeouts.md) and [admission.md](admission.md). The measured build
was e74dc35 plus the change in e2dbb40, whose `scripts/run_study.py` defines every scenario. Heartbeats
were then sent every 100 ms, with a 500 ms timeout.

- Each run is a loopback cluster alone on an 8-core virtual machine. Each machine ran all the variants
  of a study with its own seed, in rotated order. Machines may differ in speed.
- 3 pods of 2 ranks, so that the fake compute has real cores. Prompts are log-normal with a mean of
  2,400 tokens and a maximum of 16,384, in Zipf conversations, at 4,096 bytes a token.
- The load is 80% of the measured capacity: 22, 59 and 115 turns/s at 110, 40 and 20 us a token.
- *Within 1 s* is the share of affected requests that were correct with at most 1 s of added TTFT,
  pooled over fault kinds. Unlike fault goodput it leaves refusals out, so they are listed beside it.
- No run had a wrong output or a false verdict as `kvhandoff check` defines it.

Here, unless stated: 110 us a token, 6 decode workers and 17.6 requests/s. No request failed. Times
are added TTFT in ms, and parentheses hold the worst run.

## Failures
Twelve faults of 2 s in each of 10 runs, cycling through the four silent kinds; 9,001 requests.

| | Affected | Mean | p50 | p99 | Within 1 s | Refused | Goodput | Decode CPU |
|---|---|---|---|---|---|---|---|---|
| stall 300 | 668 | 254 (296) | 305 | 700 | 99.9% (98.4) | 30 | 17.2 | 35.6 s |
| stall 150 | 639 | 163 (223) | 168 | 609 | 99.8% (98.7) | 23 | 17.2 | 33.9 s |
| hedge 300 | 653 | 172 (217) | 168 | 634 | 100% | 23 | 17.2 | 35.2 s |
| hedge 1200 | 654 | 171 (202) | 168 | 624 | 100% | 30 | 17.2 | 34.8 s |

Hedging gains 82 ms on average. Giving up at 150 ms gains as much, because the transfer won none of
the 754 hedges. Without faults, all four have a goodput of 17.0, with no refusal, fallback or hedge.

## Hiccups
A random pod pauses for 200 to 400 ms every 2 s; 10 runs, 6,911 requests. *Local* is the share of all
prompt tokens that fell back, and *wasted* the share that a hedge prefilled before the transfer won.

| | Mean | p99 | Within 1 s | Refused | Goodput | Local | Wasted | Decode CPU |
|---|---|---|---|---|---|---|---|---|
| stall 300 | 257 (348) | 798 | 99.6% (97.6) | 0 | 17.3 | 5.5% | | 18.1 s |
| stall 150 | 177 (194) | 376 | 100% | 0 | 17.3 | 13.3% | | 31.6 s |
| hedge 300 | 187 (321) | 899 | 99.5% (98.0) | 2 | 17.2 | 9.7% | 2.7% | 30.5 s |
| hedge 1200 | 173 (343) | 985 | 99.0% (94.7) | 28 | 17.2 | 7.8% | 4.3% | 29.7 s |

Wrong guess: we expected hedging to win here by letting the transfer finish. It finished first in only
166 of 666 races under hedge 1200. A paused rank resumes with its queue intact, and an idle decode
worker prefills as fast as a rank, so the head start usually decides. Stall 150 has the best tail,
probably because it cancels that whole queue. It also quarantined a pod twice in 190 hiccups.

The same with only 2 decode workers, so that local prefill has a queue too (8 runs, no refusals):

| | Mean | p99 | Within 1 s | Goodput | Local | Wasted | Decode CPU |
|---|---|---|---|---|---|---|---|
| stall 300 | 339 (461) | 1,570 | 96.4% (90.7) | 16.9 | 7.9% | | 21.3 s |
| stall 150 | 274 (361) | 1,034 | 98.8% (95.7) | 16.9 | 16.0% | | 34.9 s |
| hedge 300 | 236 (351) | 1,268 | 97.5% (89.3) | 16.9 | 10.0% | 3.0% | 30.1 s |
| hedge 1200 | 208 (324) | 911 | 99.2% (96.4) | 17.0 | 5.8% | 4.7% | 25.6 s |

This is the one case where hedging, with the long timeout, beats both fixed paths.

With pauses of 30 to 150 ms twice a second (3 runs, 2,668 requests), stall 300 had no needless
fallback. Stall 150 had 86, and the two hedges 90 and 98.

## A storm
A pod pauses at the end of a fourfold burst, over 2 workers at 20 us a token, with 2.5 s to the first
token (8 runs, 20,762 requests).

| | Mean | p99 | Within 1 s | Refused | Goodput | Most tokens in one worker's hedge blocks |
|---|---|---|---|---|---|---|
| stall 300 | 741 | 1,993 | 77.3% (67.8) | 1,416 | 100.9 | |
| stall 150 | 701 | 2,098 | 74.0% (57.5) | 1,462 | 100.2 | |
| hedge 300 | 686 | 1,903 | 77.5% (65.6) | 1,576 | 99.6 | 49,282 |
| hedge 1200 | 668 | 1,870 | 78.5% (64.2) | 1,508 | 99.8 | 55,056 |

The queue for local prefill dominates, and an earlier start changes little. Memory is the cost: 55,056
tokens would be 6.7 GiB at full size, taken when the pool is fullest. Outside storms the peak was 16,384
to 26,641 tokens. These pools were large, so no hedge lacked blocks.

## Choice
Stall 300 stays. Under real failures hedging does not change the share within 1 s, and its gain in the
mean is available from an existing setting. It costs a second copy of the state, 20 to 70% more decode
CPU in hiccups, and a request with two live attempts in admission, cancellation and the promise check.

We did not lower the default to 150 ms either: it falls back in pauses that 300 ms absorbs, and even
300 ms needed help on a [network that loses packets](lossy-networks.md). With a quiet network and spare
decode compute, `--silence-timeout-ms 150` saves about 90 ms for each affected request. Hedging
deserves another look if hiccups are common and decode compute is scarce.
