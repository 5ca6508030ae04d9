# Measuring a fallback storm

## Problem
A storm has at least 400 transfers in flight on a pod when it dies. No accepted request may fail or be
late, and the inter-token p99 of other streams may be at most 1.5 times its fault-free value. The first
scenario and figures did not show that:

- Over 8 workers, only 290 to 417 transfers were in flight.
- The reference was the same run's time before the fault, of which the burst was a large part.
- The storm's p99 covered the whole fault, which lasts to the end of the run. About 20 quiet seconds
  diluted the 3 that matter. In one run, the p99 of all gaps was 86 ms, and that of the worst 500 ms was 143 ms.

## Reaching 400
**Wrong guess: admission refused the rest.** No request was refused in the run that had 341. The
gateway was still working through the burst when the pod died. Workers refused 72% of its dispatches,
mostly for `spread`, so it sent 3.5 for each request and took in about 2,600 of the 5,200 requests/s.

One run each, over 8 workers:

| Change, cumulative | In flight at the fault | When 400 was first seen, after the burst's start |
|---|---|---|
| None: the fault comes 400 ms after the burst's start | 341 | never |
| The fault comes after 600 ms | 509 | 400 ms |
| 4 gateways | 551 | 300 ms |

Both were kept. The count then falls by only about 15 in 100 ms, so the fault's exact time no longer
matters. Outputs are limited to 150 tokens with the same mean, and traffic ends 3 s sooner, which shortens
a run from 31 s to about 21 s.

## The ratio
The numerator is `storm_inter_token_ms`, which ends when the last affected request has its first token.
The denominator is `inter_token_ms` of the same scenario and seed under `--no-faults`. It covers that
whole run. Its quiet seconds lower it, so the ratio errs against the system.

## Results at 784e3d1
Each row is three pairs of runs, in order. No accepted request failed or was late in any of them.

| Workers and pools | In flight | Storm p99, ms | Fault-free p99, ms | Ratio |
|---|---|---|---|---|
| 200, default | 626, 561, 529 | 56, 64, 57 | 56, 59, 55 | 1.00, 1.08, 1.05 |
| 8, default | 499, 467, 570 | 183, 154, 145 | 228, 420, 55 | 0.80, 0.37, **2.64** |
| 8, prefaulted | 467, 500, 500 | 58, 54, 58 | 56, 54, 55 | 1.03, 0.99, 1.06 |
| 8, default, `receive_threads` 2 (one pair) | 531 | 53 | 55 | 0.97 |

The second row is a miss, and its two low ratios only show a reference that suffered too. The burst
makes 8 workers touch 10 GiB of their pools for the first time. Those page faults happen on the thread
that receives blocks, which also runs the decode steps. Touching the pages at start-up removes the
delay, and so does receiving on other threads.

## Results at af5c322
By then, reserved blocks got their addresses at first use, and the default prefault had changed. These
changes were not measured separately here. With them the default pools meet the target, so
`storm_8.json` sets no pool sizes. No accepted request failed or was late.

| Workers, default pools | In flight | Storm p99, ms | Fault-free p99, ms | Ratio |
|---|---|---|---|---|
| 200 (two pairs) | 594, 504 | 54, 53 | 51, 50 | 1.04, 1.05 |
| 8 | 502, 539, 560 | 63, 50, 51 | 55, 51, 52 | 1.14, 0.99, 0.98 |

## Admission of thousands at once
`Rescue.ThousandsOfStalledHandoffsDoNotBlockTheWorker` failed under ASan on a slower guest. Its longest step was one message with about 4,096
assignments, each of which made a pass over all reservations. `can_reserve` now first compares the deadline with the sum of all
reservations, which no loss can exceed. That step went from 168-203 ms to 79 ms, and under ASan from 560-708 ms to 165 ms, in one run each.
The decisions are the same: 3,000 seeds take the same number of steps.
