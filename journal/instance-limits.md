# The limits of an instance

## The problem

With two adapters and vLLM's default `--max-loras 1`, 12 of 18 admitted requests got 503 at their deadline, without a fault.
vLLM skips a waiting request whose adapter has no slot, and nobody else knew that limit. And in a rollout that raises
`--max-model-len`, a valid request got the 400 of whichever instance was asked first. A prefill instance with the lower limit was
blamed for that 400.

## Two kinds of limit

A limit on **what runs together** makes a request wait. The agent must count it, because it admits the request.

A limit on **what is valid** gives status 400. Repeating vLLM's validation in the gateway was the first idea. It cannot work:
the gateway has no tokenizer, no image processor and no grammar backend, and the list grows with each release. So an agent publishes a
digest of everything that validation reads, and after a 400 the gateway asks one instance with each other digest. An even fleet has one digest,
and so no further request. The two limits that the gateway can estimate are also published as numbers, which saves that round trip.
They only make it avoid an instance: a hard filter on an estimate would turn a 400 into a 503.

## The list

From the scheduler, `InputProcessor`, `SamplingParams.verify`, `AsyncLLM.check_admission` and the frontend's arguments, in vLLM 0.33 and 0.36.

| Limit | What happens |
|---|---|
| `max_loras` | The decode agent counts the adapters of its requests, refuses a further one, and publishes the active ones. A moved request queues. A prefill instance holds a slot only for a prefill, so its queue covers it |
| Loaded adapters; `max_lora_rank`, `target_modules` | The names were published already. An adapter beyond the other two does not load |
| `max_cpu_loras` | It costs a reload, which is [extra work](request-time.md) |
| `max_num_seqs`, `max_num_active_seqs`, `max_num_queued_reqs` | The lowest is the decode agent's stream limit. Only the first was before |
| `max_num_queued_tokens`; `max_num_queued_reqs` of a prefill instance | The API server counts them, so its 503 is now a refusal, and no evidence |
| KV blocks, staging memory | Counted and published already. `watermark` is not subtracted |
| `max_model_len`, `max_logprobs` | A number, and in the digest |
| `limit_per_prompt`, `language_model_only`, `enable_mm_embeds`, processor and media options, allowed domains and paths | Digest |
| Encoder cache size and budget | Digest, since an item beyond them is invalid. Within them they only divide a prompt into steps |
| `enable_prompt_embeds`, `skip_tokenizer_init`, trace replay, sampling masks, routed experts, `kv_sharing_fast_prefill`, the speculative method | Digest |
| The grammar backend, the reasoning parser, automatic tool choice, the tool parser, the chat template and the trust in a request's own | Digest |
| `VLLM_MAX_*`: sequences, prompts, stop strings, bad words, media sizes; the body size; vLLM's version | Digest |
| `max_num_batched_tokens`, `long_prefill_token_threshold` | They set a step's length, which the work model has |
| `max_num_inflight_kv_loads`, `max_async_kv_loads_per_step` (0.36) | Not counted. A load starts later, and the agent's deadline fallback still applies |
| `n` above 1, a batch of prompts | Not counted in advance. The engine has each sequence as a request, and the first decides on admission |

Routes without admission, such as `/tokenize`, get the first instance's answer.

## Adapters must not starve

Counting slots alone trades the 503 for a 429 that never ends: a busy adapter spreads over all instances, and its streams overlap, so no
slot becomes free. Packing each adapter onto few instances at all times would leave the others idle. So a gateway reacts only to a refusal.
For the next minute, adapters that already run somewhere leave one free slot for each refused adapter. If there is none, they stop using one of
their replicas, the same on all gateways. With more busy adapters than the fleet has slots, the running ones keep them.

## Result

In `tests/vllm_fleet/test_limits.py`, only one of two decode instances allows a long prompt, ten log probabilities or automatic tool choice.
All 10 such requests got 200. With a long stream of two adapters on the two instances, their short requests got 200, and those of a third adapter 429.
The reservation of slots has run only against scripted instances.
