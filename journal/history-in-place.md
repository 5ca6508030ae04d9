# Using the decode instance's history in place

## Problem

After the loss of a prefill pod, the decode instance still holds each conversation's prompt and answer. But a suffix could
run there only if it took at most four decode steps, about 1,100 tokens. A longer turn computed its whole history on a cold
rank: 6 s instead of 0.3 s. Once [the index](prefix-index.md) knew the answers, the same threshold also sent 53% of all chat turns to decode
instances without any fault, for no gain.

## Design

`Placement::select_route` lists routes and takes the one with the lowest `estimate_cost`. A route that loads the history
into a prefill instance can join that list.

| Route | Cost |
|---|---|
| A handoff | wait + prefill + delivery |
| The suffix on a decode instance that has at least half of the prompt | (wait + prefill) x (1 + 0.5 for each running stream, at most 2) |

The second route also considers the history's holder if the handoff would have used another decode instance. A prompt that no decode instance
holds is another matter: it spends the reserve for failures, and keeps the rules of [failover-at-peak.md](failover-at-peak.md).

## The weight of the streams' delay

The sum of all streams' delays would forbid any local prefill beside 150 streams. No weight would fill the decode devices, because
a conversation that has run locally once leaves the prefill instance's copy behind, and so stays local.
`simulate_sessions WORKLOAD 1`, with about 10 streams on each decode instance:

| | Four steps | Weight 1 | Weight 2 |
|---|---|---|---|
| `chat`: local turns; median TTFT | 53%; 51 ms | 31%; 44 ms | 16%; 49 ms |
| `chat`: a stream's longest gap, median (50 ms undisturbed) | 90 ms | 81 ms | 61 ms |
| `agents-pod-loss`: good turns, affected and all | 65%; 58% | 88%; 99.1% | 100%; 99.4% |
| `agents-quarter-loss`: the same | 60%; 46% | 94%; 98.4% | 96%; 98.2% |
| `agents-small-caches`: good turns | 85% | 81% | 93% |

The agents' rows include prototypes of both changes of [cache-collapse.md](cache-collapse.md), without which they collapse before the fault.
Each cell is one run, with 20 to 53 affected turns. I took weight 2. The ramp below four streams is a guess: it only ensures that an idle instance costs nothing.

[cache-collapse.md](cache-collapse.md#each-commit-by-itself) has this change's own gain on real processes.

## What is left

- With caches of 100,000 full-size tokens, `simulate_prefixes 16 SEED --lose-pod` gains nothing from the index, this change and those against the collapse. Over two seeds, the
  lost pod's turns had a median TTFT of 545-575 ms, against 456-629. The others' p99 rose from 1,174-1,183 to 1,245-1,389 ms.
- A conversation that has lost its prefill copy stays on its decode instance, and then has one copy. A history transfer would end that.
- If a prefill instance reports a miss that the gateway did not expect, the request does not switch to the decode instance's copy.
- A second attempt has its own comparison, in `Handoff::select_second_attempt`.
