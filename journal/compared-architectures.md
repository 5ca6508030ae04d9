# Accepting only compared architectures

## Problem
The connector accepted a model by its kinds of cache and the base classes of its recurrent layers. A kind says neither whether
the cache holds all state, nor how ranks divide it. By reading vLLM 0.36, one model keeps its whole hidden state on each rank in a cache that
looks divisible by head, and diffusion models passed without any test. No wrong answer was observed.

The fingerprint had a like gap. vLLM stores every FP8 cache as `uint8`, which is E4M3FNUZ on MI300 and E4M3FN elsewhere.

## What to accept
| Option | Result |
|---|---|
| Refuse the known bad models | The next release adds others. |
| List vLLM's model classes | One class also serves architectures with further state, such as DeepSeek's sparse attention. |
| An option that skips the check | Everyone would set it. |
| Compare at each start-up | An instance has no peer then, and cannot see a wrong division by itself. |
| **List architecture names, and let users add theirs with the same comparison** | 77 entries. The list of recurrent layer classes became redundant. |

A name includes a multimodal wrapper's language model, and whether Transformers' code runs it. That nearly stranded Llama, Qwen2 and
Phi-3: vLLM 0.36 runs them with that code, so seven architectures are compared in both implementations. A draft model needs
no entry, because its state changes only how many proposals are accepted.

The list does not distinguish the configurations of one architecture, vLLM's releases or its implementations for other devices. Sparse
attention does not run on a CPU, so DeepSeek-V3.2 and GLM-5 are not in it.

## The comparison
A handoff's log probabilities are compared with a plain instance's, and the tolerance is measured: prefill against decode
kernels, and one rank count against another. A control replaces 16 prompt tokens. If that changes less than the tolerance, the comparison proves nothing.

| Models | Error | Tolerance | Control |
|---|---|---|---|
| 71 random ones, float32 | at most 2.5e-6 | 2e-4 | 0.026 to 0.42 |
| 6 random ones, bfloat16 | 0.015 to 0.029 | 0.036 to 0.063 | 0.24 to 0.48 |
| SmolLM2-135M, bfloat16, 1 and 3 ranks | 0.074 | 0.139 | 0.60 |
| The same with two of its 30 layers exchanged in the transfer | 0.47 | 0.139 | 0.60 |

Wrong guesses:

- Random Gated DeltaNet layers forget within a few tokens, so the control changed 0.05 against a tolerance of 0.06. With slow decay it changes 0.46.
- Four times the mean rounding error was too tight, because equal rank counts add zeros. DeepSeek-V4 failed with 0.016, and its
  rounding between rank counts was 0.020 without a transfer. The tolerance is now twice the largest error.
- A trained model barely attends to random tokens. SmolLM2 in bfloat16 was inconclusive, with 0.14 against 0.20. A prompt now ends by
  repeating earlier tokens, so that the model copies from a known block.

One comparison needs four instances, or nine processes. The tests fork them instead of importing vLLM in each, and take about 45 s of one CPU for each entry.

## Quantized caches
A cache with an integer type adds the device type and its FP8 format to the fingerprint. That includes caches that are quantized
without `--kv-cache-dtype`, such as a sparse attention's index. Formats with scales in the page also add the device's generation, as a
precaution that no hardware has tested. The device's name was rejected, because it would separate H100 from H200. Other fingerprints are unchanged.

## Registered classes
A tester ran Llama's weights with vLLM's Ernie 4.5 class, through `--model-class-overrides`. That instance loaded a plain Llama's state, and
6 of 6 answers were wrong. The wrong guess was that the hash of external code covers this option. It skips vLLM's own classes.

| Option | Result |
|---|---|
| Refuse the option, or hash its value | A plugin makes the same change through `ModelRegistry.register_model`. |
| Hash the classes of all loaded modules | It changes every fingerprint, so a rolling upgrade gets no transfers. The comparison's driver loads no model, and could not name it. |
| **Read the registry, and name each entry that differs from vLLM's table** | Chosen, for the architecture's name and the fingerprint. All other names and fingerprints stay. |

A wrapper selects its language model in code, so every replaced entry counts for it. A plugin that patches a class's methods is still not seen.

## Entries of a comparison file
The connector first read only an entry's name and rank counts, so a tester's entries without figures, with a failed result and from vLLM 0.1 all
passed. It now applies the command's own criterion, and ignores the entries of other releases. The device stays unchecked, as in the fingerprint.
The project's own list still holds for every supported release, although it was compared on 0.33.0.
