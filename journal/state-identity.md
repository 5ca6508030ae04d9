# Identifying KV state by content

## The problem
A review with real vLLM got wrong answers in two ways. A checkpoint with other norm weights had the same
fingerprint, because 92 of its 272 tensors lay between our 512 samples. And a LoRA adapter counted by its
name and path, so after a reload on one instance the answers matched neither version. The sampling
rested on a guess that was never measured: that hashing every byte is too slow.

## The cost of hashing every tensor
8.56 GB of random tensors with the shapes of five layers of Llama 70B, read through vLLM's loader. Three
alternating runs on 32 cores that other work kept at a load average of 30.

| Hash | Threads | Files | GB/s |
|---|---|---|---|
| SHA-256 | 1 | in the page cache | 1.76, 1.52, 1.44 |
| SHA-256 | 16 | in the page cache | 9.7, 8.9, 7.4 |
| BLAKE3 | 1 | in the page cache | 6.0, 4.8, 4.7 |
| BLAKE3 | 16 | in the page cache | 35.5, 27.6, 22.4 |
| BLAKE3 | 16 | evicted; a virtual disk whose host may cache them | 3.9, 5.2, 4.3 |

We chose BLAKE3, which vLLM already requires. The whole fingerprint of SmolLM2-135M takes 0.16 to 0.27 s in
a real worker. By extrapolation, 70B parameters in bfloat16 (141 GB) add 4 to 6 s to the start with 16
threads, and 671 GB add 19 to 30 s. If the checkpoint is not in the page cache, as with object storage,
the cost is a second read at the storage's speed. The tensor parallel ranks of a host divide the tensors.
Hosts do not, because each can have other files. Each data parallel engine hashes all of them.

## Which bytes to hash
| Option | Result |
|---|---|
| Whole files | Differs after resharding or a change of metadata, and needs our own copy of vLLM's file selection. That copy had already missed `--download-dir`. |
| The loaded parameters, on the device | No second read, but sharding, fusion and repacking for a kernel change the bytes, so two tensor parallel sizes or GPU types never match. It remains the fallback for loaders without a checkpoint. |
| The tensors that vLLM's loader yields | Chosen. It is equal at any parallelism, includes secondary weights and quantization scales, and uses no GPU. |
| A cache of digests by size and modification time | Not built: it identifies by metadata again, to save seconds. |

The second read can see other files than the first, and the weights can change later. See
[checkpoint-replaced-at-start.md](bugs/checkpoint-replaced-at-start.md) and [reloaded-weights.md](bugs/reloaded-weights.md).

## Adapters
Hashing the files at the first request is wrong: the worker may have loaded older ones. A hash in the
worker reaches the scheduler a step too late. So the engine core wraps its executor's `add_lora`, and
hashes the files around that call. Reading vLLM showed three more ways to a wrong state:

- A worker reads an evicted adapter's files again. Once eviction is possible, each digest checks them.
- A request that runs during a reload has state of both versions. Its digest becomes random.
- vLLM's prefix cache is keyed by name and path, so a reloaded prefill instance would offer old blocks
  under the new digest. Requests of a later version get a cache salt. The first version has none, so
  its block hashes stay those that cache-aware routers expect.

## Media
vLLM's media identifier looks like a content hash, but it includes the model's path (a false mismatch), is
the client's `uuid` if there is one, and is a per-process counter if both caches are off (false matches).
We hash the encoder's input tensors, which also covers the preprocessor's settings. 12.6 MB take 2.3 to
2.7 ms on the scheduler's thread.

A request for a separate encoder instance's output has only metadata, so its key has to count. We first
recognized that case by `allow_missing_mm_embeddings`. The unit tests passed, but real engines transferred
no image's state, because vLLM sets that field on every decode instance. Now each item's tensors decide.

## Settings
vLLM's own `compute_hash` identifies a compiled graph, so it covers parallelism and compilation, but not
the weights. We classify each field instead, and a test fails for a new one. Settings that change only
rounding are left out, because the batch composition changes it too. Environment variables were chosen by
their names, and no test lists them. The attention backend is compared although many backends share a page
format, because nothing in vLLM proves which do.

One wrong guess: "a loader with `get_all_weights` yields the whole checkpoint". In vLLM 0.36 the loader of
per-rank shards has that method too, which a test on that release showed. The two loader classes are now named.
