# Conversations in the load generator

The report counted only handoffs in flight. A lost pod also costs each of its conversations a history, and about 95% of an
agent's prompt is history. A throwaway comparison of two replayed traces had shown waits of 6 s that no figure contained.
It was an open loop, so a turn could arrive before the answer that it quoted.

## What a client does after a refusal

A paired wait needs the same turn in a run with faults and in one without.

| Option | Why not |
|---|---|
| Retry until served | The number of requests then depends on the cluster, and a refusal becomes a long TTFT instead of a miss. |
| End the conversation | It sheds the most expensive sessions, so a collapse would look like a recovery. |
| Continue without the answer | Every later prompt differs from that of the other run. |
| **Continue with the reference answer** | Chosen. The model is deterministic, so this is the received text whenever the response was correct. |

The references are computed before the run, and each takes 8 bytes. A request body is then a function of the trace alone. It is
copied from ranges of one corpus, so the workers keep no history, and a wrong output cannot make later turns look wrong.

A refused turn counts as lasting its generation time. Otherwise refusals would speed a conversation up, and add load to
an overloaded fleet. A conversation that falls behind has to stop somewhere: its unsent turns are misses.

## Reaching the steady state

By Little's law, computing the open histories takes *load x time between turns x prompt / new tokens* of the whole fleet. That is
about 60 s for the agent scenarios, whatever the fleet's size. Three shortcuts were rejected without building them:

- Histories that share a long prefix are quick to compute, but then no pod's loss loses one.
- Devices that run faster during a warm-up would miscalibrate the agents' meters.
- Filling the caches through a side channel bypasses the placement and the prefix index, which are under test.

So the preload sends the histories through the gateways, longest first. Which conversations are open comes from simulating the
earlier arrivals, so long ones are overrepresented as they should be. It took four versions to get them all served:

| Version | Result | Cause |
|---|---|---|
| A constant token rate | On 32 idle ranks, prompts waited 10 to 20 s, and then all were refused. | A new gateway uses two devices for 10 s prompts, and one more for each first token. |
| 3 s of short requests first | On 128 ranks, 196 of about 900 histories were refused. | Decode workers could not promise local prefill for a host full of long prompts within a turn's timeout. |
| 10 minutes more timeout | 41 to 63 were refused. | My schedule: the long early prompts overlap with the many short later ones, so a constant rate of 78% needs more than all ranks. |
| A constant number at once | None was refused in three runs, and 1 in a fourth on 3 CPUs. | |

The first two causes are the cluster's, and the cold-start scenarios keep showing them. A refused history comes back cold in the measured part.

## Which turns are affected

Only the pod that prefilled the *last* turn counts as a holder. A pod that prefilled an earlier one also holds a prefix, but counting
it would add turns that never needed it, and raise the goodput. Other turns are reported for a window around each fault, for the same reason.

Added TTFT used to subtract the prefill time of the whole prompt. With caches that forgave a 70,000-token miss 7.7 s. It now subtracts the
tokens that the run without faults computed.

## The baseline: c28a088

All runs are on a virtual machine with 32 cores, with up to five at once on disjoint CPUs. No output was wrong. The hypervisor withheld
9 to 50 CPU-seconds from a run with seed 2 or 3, and 200 to 500 from an agent run with seed 1. The agent prompts have a median of 60,000 tokens
and a p99 of 270,000 to 400,000, and 3% of their tokens are new.

**At half the agent rate** (`--rate-scale 0.5 --max-queue-wait-ms 10000`, 28 to 31% load) the run without faults is valid: it serves every
turn, 99% in time, with 1.02 to 1.03 computed tokens for each new one. These runs had the third preload, which lost no history at this rate.

| Scenario, seed | Affected | Session goodput | Paired wait p50; p99 | Long histories | Other turns | False verdicts |
|---|---|---|---|---|---|---|
| `agents_pod_loss`, 1 | 223 | 24.7% | 5.3 s; 23 s | 38% of 50 | 96.5% | 0 |
| the same, 2 | 202 | 22.8% | 5.5 s; 27 s | 19% of 43 | 97.1% | 0 |
| the same, 3 | 227 | 23.8% | 5.1 s; 26 s | 9% of 44 | 96.5% | 0 |
| `agents_decode_loss`, 1 | 194 | 89.2% | 21 ms; 24 s | 89% of 46 | 99.1% | 1 |
| `agents_mass_loss`, 2 | 242 | 37.6% | 3.6 s; 25 s | 43% of 60 | 84.4% | 0 |
| `agents_roll`, 3 | 1,386 | 27.2% | 6.9 s; no token | 22% of 237 | 49.6% | 0 |

The throwaway comparison had 12 to 29% and 5.6 to 6.9 s for one pod, so the two methods agree. The roll also refused 281 turns, failed 77 and left
2,968 unsent. The lost decode workers failed one turn. Neither kind of failure was examined.

The time of the affected turns is computation. With seed 2, in milliseconds:

| Turns | Queue | Prefill | Total | Least possible | Ranks busy: mean, range |
|---|---|---|---|---|---|
| Without faults, median; slowest 1% | 3; 447 | 146; 4,216 | 205; 4,668 | 141; 3,095 | 29%, 0 to 70% |
| Affected by a pod's loss | 2; 12 | 5,065; 38,878 | 5,869; 38,921 | 149; 130 | 46%, 10 to 88% |

**As shipped,** with default settings:

| Scenario | Result |
|---|---|
| Agents at 58 to 59% load without faults, seeds 1 to 3, with the load generator of 45db158 | 11.6, 12.6 and 12.4% served, with every rank busy, although the preload was complete and 1 CPU-second was withheld. Session goodput is void. |
| The same with faults, third preload | Of 329 turns affected by lost pods, 10.0% were within 1 s; decode workers, 2.7% of 330; a quarter of the pods, 8.0% of 427. |
| `agents_cold_start`, `agents_small_caches`, seed 1 | 22.4 and 21.0% served; 7.2 and 6.1% in time; 3.1 and 3.2 computed tokens for each new one. |
| `chat_conversations`, seed 1 with the second preload, and seed 2 with the last | All served, 98.5 and 98.3% in time; 10.2 and 11.0 computed tokens for each new one; hit rates 49 and 41%. |
| `timed_fleet`, seed 1, with fewer faults of three kinds | Fault goodput from 75.2% (a slow link) and 75.8% (a quarter paused) to 100%; no refusal; 3 false verdicts; 922 CPU-seconds withheld. |

One run with the second preload, 217 CPU-seconds withheld and killed pods had a `missing_fallback` violation. Its record was not kept.
