# Planning history loads

## Problem

After the loss of a pod, its conversations stayed on their decode instances for good, or computed their whole history on a rank.
Chats computed each answer twice. [history-failover.md](history-failover.md) has those figures: 88 to 90% for one pod, 74% for a quarter, and 1.45.
The agents can now load a history. This entry is about when the gateway asks them to.

## Design

`InstanceSelector` prices a load for every prefill instance that it compares. So the history stops deciding where a turn runs, and
`Placement::estimate_cost` compares the result with the suffix on the decode instance. Second attempts use the same two calls.
`HistoryTransfer` then fixes the ranges from the agents' real hits.

| Question | Choice | Rejected, and why |
|---|---|---|
| The time of a load | A least-squares line over the last 10 s, from the agents' reports | One time for each token: the latency of short answers would look like a slow link, and forbid the long loads that matter |
| A load that saves less time than its latency | It may delay its turn by 25 ms | A strict comparison: an answer saves about 10 ms |
| A failed load | Compare the plans again | Always compute: the decode instance usually has the history |
| The request's own entries in the prefix index | The agents' reported hits replace them | The index lists a prompt at its arrival, so a second attempt would expect all of it |
| A third source | It costs a sixteenth of the prompt's prefill time, for its upload and tokenization | |

## Each change

Unless stated, a run is `bench --paired` on an `agents_` scenario at half size: 64 ranks, 20 decode workers and 2 gateways, with seed 301, on 3 CPUs.
Each cell is one run. No output was wrong.

| Change | Without it | With it |
|---|---|---|
| **Loads.** `agents_pod_loss`: affected turns; median paired wait; other turns | 92.0%; 132 ms; 96.8% | 97.7%; 9 ms; 100% |
| The same without a fault: turns within 1 s of their prefill time; median TTFT | 97.3%; 283 ms | 99.9%; 185 ms |
| **A handoff omits the decode instance's hit:** bytes moved at 128 KiB a token, loads included | 116 TB | 20 TB, of which 16 are loads |
| **Loading the answer.** `chat_conversations` at an eighth of its size: computed over new | 1.45, at a quarter of its size | 1.05 |
| **Leaving a busy instance before the plan:** loads that were started and cancelled | 4% | 0.02%, at full size |
| **Cache pressure.** `simulate_sessions agents-small-caches 1`: good turns, against 91.8% without loads | 29.6% | 93.2% |
| **The same against local prefill and replacements.** Both together on `agents_small_caches`: timely turns, against 7,198 without loads | 5,682 | 7,096 |
| **A margin for an idle instance:** `RestartedPodGetsNewConversationsWithASharedSystemPrompt` | no request | served |
| **A system prompt is no affinity:** decode workers without a request | 1 of 20 | none of 40 without a fault |
| **Cold prompts avoid ranks with many cached turns.** On real links, seed 403: affected turns; median paired wait | 95.6%; 173 ms | 96.6%; 105 ms |
| The same on `agents_small_caches`, seed 403: timely turns, against 7,986 without loads | 7,413 | 7,640 |

## Wrong guesses

- **I priced a move at 1/128 of its prefill time, whatever the cache.** A move leaves a stale copy, and an engine cannot be told to drop it. In caches that
  barely hold the open conversations, stale copies evicted live ones, the misses lengthened the queues, and the queues moved more turns: 68% were refused.
  Each agent now publishes (G / (G + R))², where G is the mean time between a conversation's turns and R is the age of its oldest record.
  Weights of 2 and 8 gave 93.2% and 95.3% in the simulation. I took 4.
- **I planned in tokens, and engines load pages.** With pages of 8,192 tokens, a turn moved for a load that then rounded down to nothing:
  43% good turns in `simulate_sessions large-quarter-loss`. The plan now rounds first. The scenarios have smaller blocks too, so I have no figure for the rounding alone.
- **I ranked sources by their own prefill time.** A slow decode worker then outranked the holder pod, and seemed too costly to ask.

## Results

Full size, four runs at once on 32 cores, with seeds that nothing was tuned to. No output was wrong, no request failed, and `check` found no violation.
Seed 401 precedes the rule for cold prompts. The runs without a fault served every turn, 100% and 99.8% in time.

| Loss | Seed | Affected turns within 1 s | Their median paired wait | Other turns | Refused | Misses that lost a running prefill |
|---|---|---|---|---|---|---|
| A pod | 401; 404 | 98.2% of 451; 98.1% of 416 | 8; 6 ms | 100%; 99.9% | 0 | 7 of 8; at least 6 of 8 |
| A quarter of the pods | 401; 404 | 97.5% of 473; 97.8% of 454 | 9; 11 ms | 99.99%; 99.9% | 0 | 12 of 12; at least 7 of 10 |
| A decode worker | 404 | 100% of 402 | 2 ms | 99.9% | 1 | |
| Every node in turn | 401 | 98.4% of 2,383; 99.8% of all turns | 52 ms | 99.96% | 1 | |

These runs scale the bytes down, so a load takes about 3 ms. For *real links*, `throttle_data` limits every node to 3.05 MB/s from 80 s on, which is 25 GB/s at
128 KiB a token. At half size, with seed 402 and before the rule for cold prompts:

| | `--history-transfer off` | On |
|---|---|---|
| Real links, one pod lost: affected turns; median paired wait; other turns | 85.1% of 194; 186 ms; 95.9% | 92.8% of 235; 132 ms; 99.2% |
| `agents_cold_start`: timely turns | 97.7% | 99.8% |
| `agents_small_caches`: timely turns; served | 7,272; 87% | **6,926; 83%** |


### A variant that was not adopted

With seed 404, 15 of the first turns missed because they queued. I suspect the rule for cold prompts, which can prefer a queue to an idle rank.
So I halved its weight, and raised that of cache pressure to 16, which by itself had given 7,886 timely turns in `agents_small_caches`.
Six runs then shared the 32 cores, and the hypervisor withheld 263 CPU-seconds, so they decide nothing:

| Run | Result |
|---|---|
| A pod, seed 404 | 98.2% of 439; 17 ms; 4 first turns queued |
| Real links, seed 403 | 96.2% of 235; 146 ms |
| `agents_small_caches`, seed 403, on 3 cores | 7,732 timely turns. **`check` reported `overload_refusal`;** the slowest refusal took 347 ms. I did not keep the record. |
| `agents_roll`, seed 404, on 7 cores | **83.8% of 2,511, and 94.2% of all turns;** 7 refused. The slowest 1% of the turns spent 1.8 s before a gateway had them. |

`chat_conversations` then ran alone at full size with the same variant, and seed 405: 1.054 computed tokens for each new one, with all 95,112 turns in time,
and 65,247 loads without a failure. The rest is probably the rounding to pages of 16 tokens.

## What is left

- **Lost progress keeps one pod's loss below 99%.** A first turn of 25,000 tokens computes for 2.75 s, and a kill discards that work, because no block
  of an abandoned attempt may be used. About one such turn for each kill has run for over 1 s, among 64 affected ones. No placement changes that.
  A long prompt would have to be handed off in parts that are each complete.
- **Real links.** A history of 75,000 tokens takes 400 ms at 25 GB/s, so conversations rarely move, and cached turns overtake first turns again.
- **Overload in small caches** can still give fewer good turns than without loads. Before the rule for cold prompts, it was 849 to 926 against 920 to 1,045 in three seeds of `simulate_sessions cold-start-small-caches`.
- **Both copies lost.** In a roll, about one turn in 2,000 outlasts both of its holders. A draining instance offers a history only to a request that has arrived.
- The estimate omits the wait for the slower of the two arrivals, which is a step on vLLM. The gateway does not know that the trackers have quarantined
  a decode instance's source, so such a load fails at once and is planned again.
