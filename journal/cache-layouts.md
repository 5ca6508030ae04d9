# Unequal rank counts and cache groups

## The problem

The connector moved whole pages from rank *i* to rank *i*, and only one group of full attention layers.
Of 49 published vLLM recipes, 10 use unequal tensor parallelism and 26 several cache groups.

An offer has one reader. Behind another router, the prefill instance makes its offers before a decode
instance is chosen, so it cannot know how many ranks will read them.

## Dividing the heads

| Option | Result |
|---|---|
| The gateway tells the prefill instance the decode rank count | Not built: no other router can. |
| A load reads a strided subset of an offer, which then has several readers | Not built: it changes the proof of release in the protocol and its model. |
| One offer for each shard, with shards small enough for any decode instance up to `max_decode_ranks` | Chosen. The protocol is unchanged. |

Small shards cost offers, events and smaller blocks. One rank on each side moved 4,096 tokens of Llama 3
8B (512 MiB of page-aligned host memory) over loopback, with both sides in one process. These are the
median and range of 7 alternating runs on 8 CPUs of a busy machine:

| `max_decode_ranks` | Block | Time, ms | CPU time of both sides, ms |
|---|---|---|---|
| 1 | 64 KiB | 123 (105–158) | 141 (118–153) |
| 8 | 8 KiB | 162 (135–223) | 212 (186–216) |

With unaligned memory on 16 CPUs, the times were 102 (80–104) and 132 (113–155) ms, and the CPU times 151
and 248 ms. The default is 8 nevertheless, because with a lower one the common deployment of 1 prefill
rank and 4 decode ranks would recompute every prompt.

A layer is divided only if its format is known: heads in contiguous ranges, without packed slots or
per-token scales. Any other layer declares as many heads as there are ranks with distinct state. Its
description then differs between rank counts, so it needs no flag of its own to be safe.

## Replicated state

With MLA, or with more ranks than KV heads, several decode ranks need the same bytes. If each read them from
the prefill instance, that instance would again have to know their number, and the link would carry them
up to 8 times. A broadcast through vLLM's process group would use NVLink, but has to run inside a step on
the model's thread, and could not be tested without several GPUs.

So one rank loads each shard and the others load it from their parent in a binary tree, through a second
`Source`. The root rotates with the part. A rank's load is not done until its relay offers are released, so
the existing proof covers its pages. For 4,096 tokens of DeepSeek-V3 and 4 ranks on each side, measured as
above, the prefill instance sends 275 MiB instead of 1,098. On loopback, where that saves nothing, it took
188 (152–274) ms against 173 (117–233), and equal CPU time.

- Treating distinct heads as replicas would give wrong answers even with equal rank counts. So the model's
  head count is not used: a draft layer or a global layer can have another one. The evidence is the spec's
  `max_tp_shards`, or the QKV projection next to the layer.
- A failed rank keeps its relay offers until the scheduler cancels the load. Otherwise its children could
  report `offer_unavailable` before it reports the real reason.

## The last token

The decode instance computes the last prompt token to sample from it. If it loaded all N tokens, vLLM would
allocate the window for token N + 1 and then step back, so for one prompt length in each block the token
would read a page that was never loaded. A recurrent state cannot step back at all. With any such group,
N − 1 tokens are transferred.

For a recurrent state, the prefill instance drops the last token from its prompt, as vLLM's own connectors
do. Its output token is then not the response's first, so the gateway cannot send it early. The digest is
taken before the truncation.

## Testing

- In float32, the log probabilities of Llama, Gemma 3 and Granite's Mamba-2 hybrid match local prefill
  within the oracle's 0.0005.
- vLLM's CPU kernel for Qwen3-Next needs bfloat16, where log probabilities differed by up to 0.06. That
  proves little, so a test also compares each loaded page with the page that the same rank computes itself.
  The largest relative error was 0.02, and 0.000004 for Granite in float32.
- For MLA, the first guess was that only the kernels for prefill and decode differ, so that a reference
  that generates the last prompt token would match. It differed by 0.06 to 0.9. Without any handoff, the
  CPU backend's answers already differ by 0.3 between 1 and 2 ranks, and the first layer's state depends
  on the batch. MLA is therefore compared by bytes.
- vLLM's CPU kernel for Mamba-2 fails with prefix caching, so prefix hits on a recurrent state are tested
  with Qwen3-Next.

These deployments have run with real engines on the CPU, behind the gateway and vllm-router, and after a prefix hit, a preemption and a hang
during the transfer (`tests/vllm_fleet/test_deployments.py`).

| Feature | Deployments |
|---|---|
| Data parallelism without experts | 2 ranks on each side, staged |
| Data parallelism with experts | 2 ranks on each side, with external load balancing; and with internal, EAGLE3 and staging. Hybrid and multi-port load balancing and `--enable-expert-parallel` have not run. |
| Speculation: `eagle`, `eagle3`, `mtp`, `draft_model`, `dflash` | Each method. EAGLE3 and DFlash are staged. As many proposals are accepted as after local prefill. |
| MTP with several modules | Once, with 3 modules of GLM-4 MoE, staged and not. |
| Unequal tensor parallelism | 1 to 4 ranks with 2 KV heads; 1 to 2 with EAGLE; 2 to 1, staged |
| MLA | 1 to 4 ranks; 2 to 2, staged. By bytes and with a paused rank only (`test_latent_attention.py`). Sparse MLA does not run on a CPU. |
| DeepSeek-V4's compressed attention | 1 to 1 rank; 2 to 2, staged. With a paused rank instead of a hang, and without speculation (`test_compressed_attention.py`). |
| Sliding windows and chunked local attention | Gemma 3, 1 to 2 ranks, staged. Llama 4, once. |
| Mamba-2, Qwen's Gated DeltaNet and short convolutions (LFM2) | Granite 4, 1 to 2 ranks, without prefix caching. Qwen3-Next, 2 to 1, staged, in bfloat16: by its pages and its first token. |
