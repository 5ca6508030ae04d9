# History loads inside vLLM

## Problem
vLLM computed 1.22 times the tokens of one shared cache, because a prefill instance never has the last answer. After the
loss of a pod, a turn stayed on its decode instance or computed its whole history. [The agents' protocol](history-transfer.md)
needs an engine that offers its prefix cache and loads into a prefill instance, and vLLM has a hook for neither role.

## Design
The decode role's loads and the prefill role's offers became `_loads.py` and `_offers.py`, which both roles use. A history
is the same transfer with a first token (`Prompt::first_token`), so unequal rank counts, relays and staging needed no new code.
The rejected options were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Which pages are final? | Those of vLLM's own lookup. It omits the last generated token and rejected proposals. | The blocks of the last turn's request, which need those rules again |
| How is a reported hit kept until the plan? | It moves to the end of the eviction queue, and is referenced once it is offered. An evicted hit costs computation. | A reference from the arrival on. Waiting requests could then hold all blocks that the head of the queue needs. |
| When is a history published? | Before the step's forward pass, behind the device's earlier work | After it, as a handoff is, which adds a decode step |
| The source's running step | The offer waits for it: 14 ms at the median, of a load's 39 ms | A second channel from the agent to the workers, for those 14 ms |
| A load without blocks | It is declined if vLLM looked at it in vain, or computed nothing in that step. | Declining whenever a step left tokens unused. `--max-loras` also causes that. |
| `kv_load_failure_policy` of a prefill instance, which defaults to `fail` | The connector sets the scheduler's two fields of a consumer that recomputes. With another connector it loads no histories. | Requiring the setting, which would stop every existing prefill instance |
| Windows, recurrent layers, draft models | They announce nothing. | A hit holds a window or a state only for its own end, and a draft model's last page depends on the next token. |

## Measurements
    compare.py --instances 3 2 --rates 3 --setups kvhandoff kvhandoff_no_histories [--faults pause --seconds 90]

Five instances had a core each. **One** further core of a busy virtual machine ran all API servers, engine cores, gateways and
clients, so each message between them is slow. Histories have at most 8,000 tokens of 2 KiB, and take at most 3 s to compute.
Times are in ms. None of 4,074 turns was wrong, refused or failed.

| No fault; seeds 21, 23, 24 | Off | On |
|---|---|---|
| Computed tokens over one cache with the answers | 1.18, 1.18, 1.17 | 1.06, 1.03, 1.03 |
| Good turns/s | 2.78, 2.50, 2.83 | 3.15, 2.45, 2.83 |
| Later turns' median TTFT | 348, 288, 238 | **412, 375, 342** |
| Turns that a decode instance computed | 21%, 29%, 35% | 3%, 22%, 6% |
| Handed-over tokens over new ones, in later turns | | 1.06 in each run; 9 to 10% of the prompts |

| Pauses of 5 s; seeds 22, 25, 26 | Off | On |
|---|---|---|
| The paused pod's next turns | 43, 56, 63 | 60, 59, 82 |
| Their median decode TTFT | 187, 270, 324 | **366, 380, 442** |
| Their extra wait at p99 | 1,386, 831, 1,287 | 607, 1,506, 1,138 |
| Turns in flight | 13, 13, 15 | 15, 18, 18 |
| Of those, within 500 ms added | 54%, 62%, 67% | 80%, **22%**, **56%** |

Seed 22 (100 s) and seed 21 without loads ran on a build before the change below. All runs precede hedged decode attempts and
sending by layer. They have too few turns to rank the tails.

**The loads save computation here, and cost time.** I expected a shorter wait after a fault. But with seed 22 and no loads, 86% of a paused
pod's next turns already ran in place, in 162 ms. With them, the gateway spares the running streams and sent 92% to a pod, in
372 ms: 119 until both instances had the request, 77 for the load, 83 for prefill and 73 for the delivery. Only the long suffixes
gain, which took 1,100 ms on a cold pod. A rescue pays for a second upload and tokenization too, 15 to 270 ms, which the
estimate omits. And it weighs the streams' delay by up to 2 for a rescued turn with its history, but by 0.75 for one
without. Lowering that weight is the next thing to measure.

### A busy engine's steps counted as load time
With seed 21, the first run computed 1.076 times the shared cache's tokens: half of the answers were not loaded. A load took 39 ms
on an idle pod, and 271 ms on a busy one, because vLLM starts and ends it between steps. The gateway's estimate mixed the two.
It now subtracts the prompt's own wait for the device. One run then gave 1.065, with the same median TTFT; its build also had another change of placement.

## What failed
- Moving the releases into the shared table put them before the agent's end of the step. A handoff that was loaded within its
  last step then had no `Computed` report, in 7% of the runs of one test.
- The first tests on real engines expected a handoff, but an idle decode instance is as fast as a pod, so the gateway kept the
  suffix in place. Their decode instances now have steps of 8 tokens.

Real engines have loaded histories only with one rank, without staging, and for a Llama model. The other cases ran with vLLM's
scheduler around the synthetic model.
