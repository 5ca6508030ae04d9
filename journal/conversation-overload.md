# Overload with conversations

## Problem

History loads had ended the collapses at 60% load. A real overload was untried, as were caches that hold only a part of the sessions.

## Method

Unless stated, a run is `bench` on an `agents_` scenario at a quarter of its size: 16 pods of 2 ranks, 10 decode workers and 2 gateways.
Prompts and caches have a tenth of the tokens, at 1,100 us each. `agents_overload` ends 20 s after its burst.
A turn is *good* within 1 s of its new tokens' prefill, and *warm* if the previous turn was served. Each cell is one run, and no output was wrong.
Six or seven runs shared 6 CPUs of a busy machine. I discarded two batches in which requests took 200 ms to reach a gateway.
**Nothing here ran at full size.**

## Before the changes

These runs have the real token counts and seed 1.

| Scenario | Result |
|---|---|
| `agents_overload`, whole | 91% of the warm turns were good, 83% in the worst 20 s. Refusals ended 115 s after the burst, when its conversations had ended. |
| `agents_half_loss` | 78% of the warm turns were good during the loss, and none was refused. All were good from 15 s after its end. |

So the fleet recovered by itself. But it refused a new conversation as readily as one with three times the history, and warm turns waited for cold prompts.

## Each change

| `agents_overload`, seed 1 | Good turns | Good warm turns | Refused warm turns |
|---|---|---|---|
| None | 5,950 | 76.6% | 509 |
| **The longest are refused first.** After refusals, a prefill of k times 2 s may wait 1/k² as long. | 6,779 | 79.9% | 290 |
| Also, **cached turns overtake more:** for about twice as long, and with a chunk of the overtaken prompt every 800 ms instead of 400 | 7,553 | 86.3% | 140 |

A simulation of the same overload gave 3% more good turns for the chunks alone, and 1.5% for the longer delay alone.

The refused warm turns had another cause. A cold prompt that turns had overtaken was later than predicted, and so *overdue*. With one on each rank, the gateway
held all requests: 1,132 for over 500 ms. **The prediction now moves by the time of the overtaking turns.**

| Seed 7, not tuned to | Before | With all changes |
|---|---|---|
| `agents_overload`: good turns; good warm turns; refused warm turns; held for over 500 ms | 6,590; 84.6%; 140; 691 | 7,876; 92.5%; 0; 0 |
| `agents_half_loss`: good turns; good warm turns | 4,963; 91.2% | 5,051; 94.2% |

**Wrong guess:** I expected the most from a price on cold prompts that follows the wait of the cached turns. In the simulation it gained 0.3%.

## Small caches

For *strict affinity*, a patch kept each turn on the rank with most of its prompt, without loads or local prefill. It kept this admission.
A cold prompt ignored the pressure on the cache that it entered, and loads left stale copies. The first now counts 4 times the pressure, and the second 16 instead of 4.

| Good turns in `agents_small_caches` | Before | After | Strict affinity |
|---|---|---|---|
| Seed 2 | 3,542 | 3,757 | 3,774 |
| Seed 7 | 3,491 | 3,787 | 3,614 |
| A simulation, with each change alone; the second as a weight of 32 | 2,171 | 2,321; 2,322 | 2,300 |

## Real links

After a quarter of the pods is lost, about 55 histories leave 10 decode workers within 2 s, and each takes 400 ms of a link. Loads from one source were priced as if each were alone.
An agent now publishes the tokens of its open offers, which count towards the next load.

| Affected turns within 1 s; their median paired wait | Before | After |
|---|---|---|
| Seed 1, this change alone | 82.0% of 111; 296 ms | 95.8% of 144; 52 ms |
| Seed 7, all changes | 90.2% of 123; 294 ms | 95.8% of 120; 121 ms. With the first pacing of [copies](history-copies.md): 91.1% of 123; 211 ms |

These counts are too small to show a gain. The misses are mostly histories of over 100,000 tokens.

## What is left

- **Partial caches and a mass loss.** With 700,000 tokens in each cache, decode workers hold under half of the sessions, so most of a lost pod's have no second copy.
  Before the changes, `agents_mass_loss` gave 14% of 103 affected turns and 68% of the others; without the fault, 96% of all turns were good. The fleet is then overloaded by
  real work until the traffic ends. Only more cache can keep that copy. I have no valid run of it after the changes.
- Under twice the capacity, about 7% of the warm turns are late, and almost every first turn that is served.
- About 15 first turns in 21,000 queue too long at full size, and one decode worker was almost idle. I changed neither. A worker without the system prompts probably loses every comparison,
  because their hit outweighs the two streams by which it may count as emptier.
