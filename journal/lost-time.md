# When a handoff has lost time

## Problem
`simulate_rescue 3 1 36` missed 99% within 500 ms for three kinds. When every pod was slow, 28 of 30
handoffs were rescued. Earlier steps had raised slow compute from 77%, by counting lost time against the
base speed, and repeated pauses from 79%, by counting silence.

## Steps
Shares within 500 ms, of 500 to 1,000 affected requests. Any change reshuffles a run by about a point.

| Change | Slow link | 15% loss | Slow compute |
|---|---|---|---|
| Before | 97.3% | 98.3% | 96.9% |
| A slow link's future loss counts; the recent speed covers 80 ms instead of 150 | 98.9% | 96.3% | 98.5% |
| A smaller prior for that speed, which had shown 5 times as 4 | 97.1% | 97.2% | 99.6% |
| The mean rate since the backlog began, instead of the loader's recent one | 98.3% | 98.8% | |
| A budget of 64 rescues instead of 32, and a higher overdue limit | 98.6% | 98.2% | 99.6% |
| A load that progresses is not expected to last as long again | 98.5% | 97.4% | 99.6% |
| An unanswered ping counts, because announcements queue behind other loads | 99.8% | 97.5% | 99.7% |

**Wrong guesses.** We blamed the late rescues on the budget, but the loads had not heard that their blocks
were ready. And repeated pauses seemed to reach 100% only because requests that were placed again were
not counted. With them it was 94.9%, and 100% once they became urgent.

Loss stays below the target: each lost packet costs 200 ms there, and the second comes too late for a
rescue. We did not try a hedged second attempt; [hedging.md](hedging.md) has hedged local prefill.

## When all pods are slow
The rule compared a handoff with the last deliveries, and rescues left none. Counting the rescues from other
hosts gave 5 rescues of 30. Counting each late handoff of another host gives at most 4.

## Faults in quick succession
With a pause of 1.2 s every 2.5 s, a pod stayed degraded until the next one failed: 90.7%. Restoring a
readmitted pod after one trial gave 96.1%. Not reading one pause as a slow device gave 100%.

With one pod of three lost, short prompts that overtake left the whole backlog to the long ones. The
bystanders' p99 was 3,251 ms, against 1,737 without a fault. Without overtaking during a loss it is 1,971.

## What remains
With 300 MiB handoffs on 32 saturated CPUs, second attempts of long prompts waited 1 to 2 s for a rank.
A rank's pool holds less than two such prompts, and the published urgent wait ignores memory. That is the
probable cause, and untested. Local prefill is chosen only if it is much faster, which may be too strict.
