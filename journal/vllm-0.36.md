# Supporting vLLM 0.36 beside 0.33

## Problem

`pip` installs 0.36, which has only the second model runner. Replay, history loads and layer-by-layer sends had run only on 0.33's first
runner, without asynchronous scheduling. The manual claimed tests with 0.36's scheduler, but CI ran only 0.33's. **The connector did not
start on 0.36 at all:** the replay hook read `use_v2_model_runner`, which that release has removed.

## The patched copy

On x86, 0.36 demands `triton-cpu`, which PyPI lacks. It has a second runner without Triton for other CPUs. Every result on real
0.36 engines below is from a copy of its source release with these changes, so none is from an official build:

1. Two conditions in `platforms/cpu.py` allow that runner on x86.
2. The x86 kernels are compiled with `VLLM_STANDALONE_CPU_MRV2`, and with `block_table.cpp`, `input_batch.cpp` and `topk_topp_sampler.cpp`.
3. Its sampler has `fullgraph=False`, because the tests disable compilation.
4. For the asynchronous runs only, the CPU platform does not turn off `async_scheduling`.

That runner has no speculation, and ignores `--logits-processors`. The replay tests therefore add their processor through a worker class.

## Results

Each is one run on 3 to 6 CPUs of a busy machine. A cut that is no replay came before the client had an event, or after the stream's end.

| `tests/vllm_fleet` | Synchronous scheduling | Asynchronous |
|---|---|---|
| `test_replay.py`, greedy: equal to a plain instance in float32 | 633 of 633 cuts, 584 replays | 623 of 623, 434 replays |
| Seeded: equal to the plain instance's sample | 156 of 156, 145 replays | 154 of 154, 96 replays |
| Unseeded: its log probabilities | only the long replay; see the first wrong guess | 46 of 46, 21 replays |
| Longest token gap after a pause, a paused core, a kill and a drain | 0.60, 0.59, 0.89, 0.17 s | 1.35, 0.90, 1.32, 0.62 s |
| `test_histories.py` | 7 of 7 | 7 of 7 |
| `test_gateway.py`, `test_routes.py` | 24 of 24 | not run |
| `test_architectures.py` | all 70 entries that 0.36 can select | not run |
| `test_deployments.py`: data parallelism, a window, Mamba-2, Gated DeltaNet | pass, with layers sent before the step's end | not run |

The first two of those deployments did not run behind vllm-router. Gated DeltaNet gets blocks of 128 tokens on 0.36, so two tests needed other
sizes to get their prefix hit and their preemption. With the wheel's Rust frontend and `--grpc-port`, 5 of 5 requests used a transfer after
`/pause` and `/resume`, and a worker that hung while it added a request reported a stall after 1.51 s.

A first asynchronous run had 18 set-up errors within 4 s, because vLLM's `/load` counted an open request while its scheduler had none.
The cause is unknown. It did not recur in the second run, which the table shows.

## Decisions

**Seeds.** The second runner draws each token's noise from a hash of the seed and the position, so the tokens are a seeded request's whole
state. Such a stream is now replayed. The digest of its records also covers the device type and `use_fp64_gumbel`, which select the noise.
It is still repeated in two cases:

| Case | Reason |
|---|---|
| The first runner | It keeps a generator for each request. Advancing that would have to copy each sampler's way of drawing, and on a CPU a seed with a chunked prefill crashes it. |
| Speculation | A proposed token is accepted or resampled with other random numbers than an unproposed one, and the first token after a replay has no proposal. The result would be a valid sample, but not that seed's. |

A repetition failed if the first stream was cut after its usage chunk, because any chunk other than text made a stream unrepeatable.
That chunk is now compared by its presence.

**`--max-num-inflight-kv-loads`.** vLLM stops at the head of a queue whose load exceeds the limit.

| Option | Result |
|---|---|
| Return true from `may_load_async`, so that handoffs have their own queue | vLLM asks on arrival, before the gateway has chosen between a handoff and local prefill. A local prefill then waited behind the blocked load, until the deadlock timeout gave up that handoff. |
| **Defer the request while vLLM would not admit its load** | vLLM skips it, in either queue. `test_load_limits.py` covers it. |
| `supports_transfer_polling` | Not used. The ranks already report to the engine core between steps, and the connector relies on one report for each step. |

**Models without layer reports.** DeepSeek-V4 and Inkling have attention layers of their own, for which vLLM calls no connector, so a step of
over 1.5 s was a stall. Forward hooks on their decoder layers now report progress. A compiled model gets none, since it would not run them.

**The Rust frontend** asks the workers `has_incomplete_weight_update` after a pause. The connector took any unknown call for a possible change of weights.
An unset `VLLM_USE_RUST_FRONTEND` is false in 0.36; only `auto` gives None, and `vllm serve` resolves that before it starts the engine.

**Still refused:** DeepSeek-V4.1, DSpark, HiSparse, FlashInfer's NVFP4 cache and DFlash's windows. None runs on this CPU, so nothing could show a
handoff to be right. The start-up error names the method or the kind of cache.

**CI** runs the connector tests on both schedulers at once, because a run uses one CPU at a time. The two environments share PyTorch through
hard links: 6.5 GB instead of 12. With one CPU each, 0.36 took 329 s and 0.33 took 530 s, on a cold cache of model classes.

## The GPU runner, by reading only

- It adds requests from `prefill_token_ids` and `prompt_len` as the CPU's does, and a seeded request never takes the fused sampler.
- It calls `handle_preemptions` first in a step. The CPU's and 0.33's call it after they prepare the inputs, which [hid a hang](bugs/hang-before-the-forward-pass.md).
- With a draft model it collects the transfer results before `wait_for_save`. No result depends on that order: the step's parts are released in a later step.
- With the extensible cache it creates the connector after graph capture, with the final tensors and the current configuration. The worker is then the
  caller that has the model, in place of the runner; the connector accepts either. Its 64 MiB of device buffers come out of vLLM's margin, untested.

## Wrong guesses

- Two of 23 unseeded streams were identical, which looked like a replay that restarts its generator. The second runner draws a request's seed from
  NumPy's generator, which every instance starts from `--seed` 0. So the nth requests of two instances get the same noise, with or without kvhandoff.
- One asynchronous cut of a tool call differed from the plain instance. So did 11 of 300 streams of that instance itself, and none of 264 further cuts: the `openai` client
  adds a null `parsed_arguments` unless a whole call comes in one chunk. The tests now ignore that member.
