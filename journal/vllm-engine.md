# Getting a real vLLM to run without a GPU

## Problem
The connector had to be tested and compared inside a real engine. Our notes on vLLM came from reading
its development branch, and nothing in them had been run. vLLM's wheel on PyPI has only CUDA kernels.

## Options
| Engine | Result |
|---|---|
| conda-forge's `vllm` | Only 0.10.2 for CUDA was on offer. |
| The official source release, 0.34.0 to 0.36.0 | The CPU platform refuses to start on x86 without `triton-cpu`, which no package registry has. |
| A third party's CPU build of 0.32.0 | It was installed as a stopgap. Its command failed to find its own package metadata, and it was deleted unused. No figure comes from it. |
| **The official source release 0.33.0, unpatched** | It runs. It took 17 minutes to build on a busy machine, 150 CPU-minutes in all. |

The build used conda-forge's Python 3.13, PyTorch 2.14.1 for the CPU and GCC 14, and the 3.13 branch of
oneDNN. The source archive's SHA-256 begins with `f4c33c2503d52bb4`. The Rust frontend is optional, and
was left out. One dependency pulls in Triton for CUDA, which we removed so that vLLM picks its V1 model
runner. An instance starts in about 60 s.

NIXL 1.5.0 from PyPI works for a CPU cache, over UCX's TCP transport. It first crashed on import: its
private copy of protobuf bound to the other version that conda's PyTorch had put in the global symbol
scope. Loading NIXL's module before PyTorch avoids that. [wheel.md](wheel.md) has what we took from it.

## What the engine costs
SmolLM2-135M-Instruct in bfloat16, eager mode, chunks of 512 tokens. Single runs on a busy Zen 5 guest.

| | 2 threads, 2 cores | 2 threads, 3 cores | 1 thread, 2 cores |
|---|---|---|---|
| Prefill of 128, 512 and 2,048 tokens, s | 0.18, 0.49, 2.2 | 0.21, 0.61, 2.9 | 0.37, 1.24, 5.9 |
| Prefill of 4,096 and 8,000 tokens, s | 8.3, 22.6 | | |
| A decode step at batch 1, 8 and 32, ms | 67, 77, 116 | 39, 69, 102 | 74, 80, 114 |

The engine core spins while it waits for its worker, so it needs a core of its own. The state is 23,040
bytes for each token, so 2,048 tokens move in tens of milliseconds and take seconds to compute. Nearly
all of a request's exposure to a failure is therefore in prefill, where only a router can help.

In bfloat16, one instance gave two different first tokens for one prompt, with and without a prefix hit.
In float32, every handoff of the tests gives the text of a single instance, with one rank and with three.

## Where the notes were wrong or incomplete
| The notes | The release |
|---|---|
| 0.33.0 is current. | 0.36.0 is. It replaces the classes that describe a cache group, and on a GPU it maps each layer as an allocation of its own. |
| One tensor for each layer, in one layout. | 0.33.0 has one allocation, with six possible axis orders. Two of them split a page. A block can also be several kernel blocks. |
| Implement `SupportsHMA`. | Without it, vLLM turns a model with some sliding-window layers into one full-attention group, which we can serve. With it, we would have to refuse that model. |
| `handle_preemptions` has to wait for the offer's release. | It need not: the ticket has not left the instance. |
| Progress reports from the workers reveal a hung engine core. | Only if it hangs with requests in its scheduler. |
| A full prefix hit on the decode instance needs no load. | vLLM caps a hit below the prompt's length, so at least one block is always missing. It does drop an offered load by itself, for prompt log probabilities. |
| Loads start in `start_load_kv`. | They may, but that is after the forward pass. `bind_connector_metadata` is before it. |
| The CI engine is the source release built without a device. | The CUDA wheel is simpler: without its kernel libraries it installs in 30 s, and its scheduler runs on the CPU platform. |
