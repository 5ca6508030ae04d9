# Detecting one wrong block in a real engine

## Problem
The vLLM tests compared greedy text. A review replaced 128 of a prompt's 400 tokens, and none of 8
expected texts changed. So a connector that loaded a wrong block could pass the gateway's tests.

## Options
| Check | Result |
|---|---|
| Digests of the pages on both sides | Exact, and `test_connector.py` keeps it. It needs a subclass of the connector, and trusts the connector's page indices. |
| Greedy text of prompts without an obvious continuation | We had assumed that it depends on all of the state. It missed 11 of the 17 wrong blocks below. |
| **The top 5 log probabilities of each token, in float32** | It found all 17. The reference is one instance with a new cache salt. |

## Measurements
SmolLM2-135M-Instruct on vLLM 0.33.0. Each figure is the largest difference in one response.

| Responses | Count | Difference | Same text |
|---|---|---|---|
| Correct, with one rank and with three | 42 | 0 to 3.6e-5 | 42 |
| One of 8 blocks from another random prompt; one output token | 8 | 0.056 to 0.59 | 5 |
| Through the gateway; each load's second block is the previous load's, or zeros at first | 9 | 0.0058 to 10 | 6 |

The 0.0058 came from two prompts that differ only in a chapter number. The tolerance of 5e-4 is about
midway between it and the noise, on a logarithmic scale. The second row is a permanent test. The third
was a temporary change to the connector, which failed all 10 of the gateway's tests that check an answer.

## What went wrong
The first request for log probabilities makes vLLM compile a kernel, even with `--enforce-eager`. That
took about 10 s, which counted as a stall. In one run the compilation failed, and ended all three
engines. The test engines now have `TORCH_COMPILE_DISABLE=1`.

## Limits
- The gateway does not move a stream that has log probabilities. The failover test therefore compares
  text, and then checks the full blocks in both prefix caches with a second request.
  `random_faults.py --check-logprobs` injects faults only into prefill instances.
- `compare.py` and the demo run in bfloat16 and compare only text, so they can miss a wrong block.
