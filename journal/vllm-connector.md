# The connector's design

## Problem
vLLM splits a connector between the engine core process and each worker. The scheduler has to return a
ticket in the step that ends the prompt, may free a request's blocks at any step, and fails an assertion
if a transfer is reported twice. The engine's cost is in [vllm-engine.md](vllm-engine.md).

## When the offer is made
| Option | Why not |
|---|---|
| Publish each chunk as it is computed | With sequential routing nobody reads before the prompt ends. A step can also outlast the stall timeout. |
| In the step after the request finishes | With asynchronous scheduling that is two steps later, and a staged cache starts its copy only then. |
| **In the step that ends the prompt, under tickets that the scheduler names** | |

Only the last was built. Its tickets are random, and leave the instance only if the request finishes
with the pages that were offered. So preemption and aborts cancel the offer and free its pages without
waiting: nobody can be reading it. Checksums run on a thread, during the response's way to the router.
A load starts before its step's forward pass, where vLLM's own hook would start it afterwards.

A ticket carries the prompt's digest *and the rank*. Without the rank, a router that reordered the
tickets would swap two shards that both verify.

## Against NIXL, without faults
Both pairs ran at once on the same four cores, in four alternating rounds, over loopback TCP. The prefill
instance had the prompt in its prefix cache and the decode instance had no prefix cache, so these times
leave out prefill, which would hide any difference. Each includes one model step on either side. Metrics
confirmed 166 transfers for each. vLLM 0.33.0, NIXL 1.5.0.

| | NIXL | Ours |
|---|---|---|
| 257 tokens (9 MB), to the first token: median and maximum of 32, ms | 197, 238 | 186, 275 |
| 2,049 tokens (50 MB), likewise | 307, 398 | 267, 366 |
| Handoffs of 2,049 tokens a second, 8 clients, each round | 7.9, 8.9, 8.7, 7.3 | 11.6, 11.1, 12.4, 9.0 |

## A hung engine core
Heartbeats come from the workers' I/O threads, which outlive any hang of the engine. Two mechanisms
cover two cases.

- Each step tells the workers whether the scheduler has unfinished requests, and each layer reports
  progress. That catches a hang of either process while there is work.
- If the core stops while idle, new requests wait in its input queue, and no worker knows of them. We
  considered keeping the engine stepping when idle, which costs a core. Instead the core process is one
  more rank of the pod, which only sends heartbeats.

In six pauses of a real engine core, idle and busy, routers had the signal after 171 to 283 ms, and the
verdict came after 446 to 560 ms. A step of 4.5 s raised nothing. The first request of a three-rank
instance did count as a stall, rightly by the definition: it finished no layer for many seconds.

A decode instance reuses the library's stall detection through a source that joins no pod, and withdraws
its advertisement. It has no second mechanism, so an *idle* decode core that stops stays listed.

## Freeing the blocks of a lost decode instance
Behind a router that knows nothing of us, an unused ticket can only expire. A short timeout alone would
void the ticket of every request that queues, so the decode instance holds it from arrival. With the
decode instance paused, a real prefill instance had its blocks back after 2.51 to 2.53 s in three runs.
The price is that a decode step of more than 2.5 s costs the requests that arrive in it their transfers.

## Staging
The scheduler owns the staging pages, as it owns the cache blocks, so all ranks decide alike and no
worker ever waits for memory. If both sides waited, each could hold pages that the other's oldest request
needs. So only the decode instance waits, and a full prefill instance returns no ticket.

The first version required all layers in one allocation, to gather a chunk with one kernel. vLLM 0.36
maps each layer separately by default, so it would have refused to start there. It now gathers by layer.
No GPU could be had, so the streams and events are untested, and the chunk size of 64 MiB is a guess.

## Weights in the fingerprint
A model's name is not enough: a path can hold a new checkpoint, and two paths the same one. Hashing all
weights would read them a second time. We hash 512 samples of 4 KiB from each file. A change that is
confined to less than 0.2% of a file can escape it. That gave wrong answers, and
[state-identity.md](state-identity.md) replaced it.
