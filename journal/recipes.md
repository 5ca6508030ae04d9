# How many published recipes the connector accepts

## Problem

A survey of 49 recipes predicted that four features would raise the count from 5 to 43. It kept no list of
them, and nobody had compared the finished configuration check with them.

## Method

We listed the recipes of three of its four sources again, at the same commits. Each recipe's default flags,
and the cache specs in vLLM 0.33's source of its model, were compared with `_configuration.py` by reading.
Dynamo's 8 were an unrecorded sample, and are left out. The survey merged InferenceX's files into 17
recipes, and we count each of its 25 files.

| Source | Recipes | Result |
|---|---|---|
| llm-d d0a0eb7c9 | gpt-oss-120b from 1 to 4 ranks; Qwen3-32B; Qwen3-VL-32B with and without an encoder instance; DeepSeek-R1; DeepSeek-V3; GLM-5.2; Nemotron-3-Ultra | 8 accepted |
| | DeepSeek-V4-Pro | `SlidingWindowMLASpec`, which is accepted now |
| | Kimi-K3.1 | ReplaySSM |
| vllm-project/recipes 0b65dd43 | MiniMax-M3; Qwen3.5 in two sizes; Intern-S2; Kimi-K2.5, K2.6 and K3; Inkling in two sizes | 9 accepted |
| | DeepSeek-V4-Flash and Pro | Sleep mode, and at first `SlidingWindowMLASpec` |
| | DeepSeek-V4.1-Flash, GLM-5.3-Flash, Step-5 | `CircularBufferSpec` |
| InferenceX 9a496f2990 | Kimi-K3.1 with tensor parallelism alone | 1 accepted |
| | Kimi-K3.1, 10 files | ReplaySSM, most also with context or pipeline parallelism |
| | DeepSeek-V4.1-Flash, 3 files | `CircularBufferSpec` |
| | MiniMax-M3.1-Flash, 9 files; GLM-5.4; Ergo | Their flags pass, but we could not find out which caches the models have. |

## Result

**The prediction of 43 is missed.** 18 of the 24 recipes from llm-d and vLLM pass. InferenceX has refused
recipes for two models, so at most 41 of the 49 do. The survey counted compressed attention among "several cache groups",
counted DSpark as draft speculation, and did not consider ReplaySSM.

24 of InferenceX's 25 files use DSpark, which the check refused. It now accepts DFlash and DSpark
([draft-models.md](draft-models.md)).

## Which refused caches run on a CPU

A mistake in these states would change answers, so we accept only what a real engine can check.

| State | In vLLM 0.33 | Decision |
|---|---|---|
| `SlidingWindowMLASpec` | DeepSeek-V4 has CPU kernels. | Accepted, unless it has `bounded_replay`. |
| `CircularBufferSpec` | DeepSeek-V4.1, GLM-5.3-Flash, Step-5 and Qwen4Exp use it. They have implementations only for NVIDIA or AMD GPUs. By reading, a page is a ring that is overwritten in each step, and has no prefix cache, so none of our four retentions describes it. | Refused. |
| ReplaySSM for Mamba-2 | It needs Triton or FlashInfer, and vLLM itself refuses it with any KV connector. | Refused. |
| RecoverSSM, which `--use-replayssm` selects for Kimi with speculation | It needs Triton, and only Kimi's GPU implementations have it. A comment in `config/vllm.py` says that connectors can transfer its page as usual, so our refusal may be needless. | Refused until a GPU test shows that. It affects up to 11 recipes. |

## DeepSeek-V4

We had guessed that it needs new layout logic. It needed one more entry in a table. Its five groups have pages
of 64, 64, 256, 4 and 8 tokens, and the inputs that a compressor has not yet merged are an ordinary sliding window.

The work was in running it:

- vLLM computes the kernels' indices with five Triton kernels, and no registry has `triton-cpu`. The test's
  worker replaces three with PyTorch, and skips two whose output only GPU kernels read.
- vLLM's CPU metadata builder raises `KeyError: 'c1a'` in the first step. The worker replaces that method.
- Without AMX, vLLM turns off chunks and the prefix cache for every MLA model. `VLLM_MLA_DISABLE` avoids that.
- The CPU kernel for `sqrtsoftplus` routing refuses 4 experts, so the model routes by softmax.

Unlike those for plain MLA, the kernels gave the same log probabilities with and without a prefix hit. So the
oracle's tolerance of 0.0005 holds in bfloat16. As a control, zeroing any one of the five groups fails it.

The indexer selects all keys of up to 2,048 tokens, so only the test's prompt of 2,600 depends on its state.

The first version of the test failed once: after a fallback with 2 ranks, log probabilities differed from the
prefill instance's by 0.016. The same prompt differed by the same amount without any handoff, and 3 of 5 others
by 0.03. The instances had a `--max-model-len` of 4,096 and 1,536, which sets the width of a kernel's input. With
4,096 on both, all six differences were 0, also after a fallback.
