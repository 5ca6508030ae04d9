# The gateway in front of vLLM

## The problem

A request depends on its prefill instance for the whole prefill, which takes hundreds of milliseconds
to seconds, and then for a transfer of tens of milliseconds. A connector sees only the transfer. During
prefill only the router knows of the request, and vllm-router 0.2.0 answers with an error, or waits for
its timeout, when the instance fails. Its retry settings changed nothing in disaggregated mode. So the
fallback has to be in the router.

## Sequential or concurrent dispatch

The gateway waits for the prefill instance's reply, and only then sends the decode instance its request.
Sending both at once would let the decode instance watch the data path during prefill, but it would
hold that instance's blocks for as long as the prefill instance queues. It was not built.

The price shows in one case. If only the data path fails, and does so during prefill, nobody notices
until the transfer starts, so the delay from the fault is the rest of the prefill plus about 330 ms.
Only the requests in prefill at that time pay it, because the first failed load quarantines the pod.
Having the trackers probe each busy pod ten times a second would close the gap, and would cost over
1 GB/s in the target fleet.

A verdict takes 550 ms, which is too late for the target of 400 ms. The gateway acts on an overdue
heartbeat instead. A false alarm costs one repeated prefill and no correctness.

## Heartbeats do not cover the API server

An instance registers with the trackers before its API server listens, and the server can hang by
itself. Polling every instance would fill vLLM's access log and grow with gateways times instances.
`ApiMonitor` probes only until the first answer, and afterwards only a server that has requests and has
been silent for 1 s. Each request uses a new connection. That costs one round trip, and avoids the race
with uvicorn's keep-alive timeout of 5 s, whose reset could not be told from a crash.

## Costs

1. The first model had one rate for all prompts, with a fixed quadratic term. A measurement showed
   that no fixed term would do: SmolLM2-135M on a CPU needed 0.49, 2.2 and 22.6 s for 512, 2,048 and
   8,000 tokens, where that model predicts 10 s for the last. A healthy long prompt would have been
   called slow and computed twice. Now each power of two has its own estimator, and no prompt is called
   slow before one of its size class or a larger one has been measured.
2. A cold gateway has only a prior. On a simulated fleet 60 times slower than that prior, the admission
   controller read the first responses as overload, and refused 2 of the next 20 requests although the
   fleet had room. Times against an unmeasured forecast are now no evidence, and none is refused.
3. vLLM reports whether a transfer succeeded only with the last token. The first version told
   `RankSelector` "delivered" at the prefill reply, and "abandoned" in a second handoff later. A pod
   whose every transfer failed thus looked half healthy, and still got 19 of 40 requests. With
   `finish_prefill`, each handoff is judged once, and the pod gets at most 5.

## Editing requests

Boost.JSON 1.81 does not round-trip every number, and a tool's schema is rendered into the prompt.
So `JsonMembers` edits the top-level members and keeps the text of all others. Appending a second
`kv_transfer_params` would have been shorter, but depends on the engine's parser taking the last one.

## Losing a decode instance during a stream

| Option | Result |
|---|---|
| End with an error | Always right, but a rolling update that overruns its grace period fails users. |
| Repeat the request, and skip what the client has | Needs the same text again, which sampling and batching prevent. |
| Continue from the token ids | Built. It needs `return_token_ids`, which the gateway removes again. |

Continuing is right only if the next token depends on nothing but the tokens before it. The gateway
therefore has a list of the fields that allow it, so a field that a later vLLM adds turns it off. It
compares the prompt that the new instance reports with the tokens that it sent, because a vLLM that
ignored `prompt_token_ids` in a chat would start the answer again. vLLM ends aborted requests with
`finish_reason: "abort"`, status 200 and `[DONE]`, which a client takes for a result, so the gateway
treats that as a failure too.

The fuzzer found in its first minute that an event after a stray blank line passed uninspected.
Anything but data and one-line comments now fails the attempt.

## Mistakes in the comparison

- NIXL has a thread that never sleeps. On the model's core it made a decode step take 220 ms instead
  of 55, which would have flattered us by a factor of four. Now only the model's thread runs there, and
  the fleets that are not being measured are paused.
- With UCX's timeouts shortened, NIXL never reconnects to a prefill instance after an error. Every later
  request from it was recomputed, so later faults seemed harmless. The transfer counts revealed it.
  Each trial now starts by checking a transfer from each instance, and restarts one that fails.
- The first prompts repeated a list of 24 random words, and the model continued only 2 of 11
  correctly. A repeated sentence with five random words was continued correctly 16 times of 16.
- The first 30-minute run failed `check` with 16 `missing_fallback` violations. Each was a client's
  abort during a transfer. The rule looked for `decode_end` on the node of the load, and in front of
  vLLM the gateway writes it, in these cases 3 to 70 ms before the abandon. The rule now takes it from
  any node, with the same time limit, and the unchanged record passes.
