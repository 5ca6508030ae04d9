# A request whose tools vLLM runs is not repeated

## Problem

With `--tool-server`, vLLM's API server runs tools between the turns of one `/v1/responses` request. The gateway restarts a request
when its decode instance fails. With a real MCP server that counts its calls, the tool ran twice after an abort and after SIGKILL.
In a scripted test a slow tool was enough, without any fault: during the call the engine has no request, which the gateway takes
for a hung API server.

## Which requests have side effects

| Option | Result |
|---|---|
| The gateway reads the types in `tools` | It cannot know whether the instance has a tool server. Clients list hosted tools that most fleets ignore, and all those requests would lose their failover. |
| **The instance says so** | Chosen. The plugin sees the tools that vLLM has enabled for this request, and the flag reaches the gateway in the agent's report of the arrival. |

## From when

| Option | Result |
|---|---|
| From the report of the first token, or of a tool call | A partition can lose that report while the instance goes on. |
| The instance asks the gateway before each call | It would keep the failover until the first call. It needs a channel from the API server to the gateway, which nothing else needs. |
| **From the assignment** | Chosen. The engine generates nothing before it, and the report of the arrival precedes it. An agent's refusal proves that nothing ran, so admission is unchanged. |

`DecodeAttempt::is_replaceable` is the one predicate for every restart and move.

The cost is that such a request fails if its decode instance is lost during the handoff or the first turn, although no tool has run.

## Later turns

During a tool call the engine has no request, and the next turn repeats the first one's dispatch. After a pause of 2 s, the gateway had replaced
the control connection that this dispatch names, so the agent cancelled the turn: 14 of 14 requests got 424. The turn also needed a second
admission, which a full instance refused.

| Option | Result |
|---|---|
| The plugin removes the dispatch from later turns | Polls would find no request, so a turn of over 60 s would count as a hang. |
| The gateway repeats the assignment on its new connection | The turn can arrive before that connection exists, and a full instance still refuses it. |
| **A later turn inherits the admission** | Chosen. The agent's record of ended requests says which connection has the dispatch now. Without one, the turn runs detached. |

The record holds 4,096 responses. After more than that during one call, the turn is admitted as before. The gateway is unchanged.

## Status 424

The usual 503 would only move the repetition to the client: OpenAI's library retries after 408, 409, 429 and 5xx by default, and so
do routers and service meshes. The header `x-should-retry` would stop only the library. The instance gives 424 too, for clients
behind another router, but only after a call has really begun.

## Prefill requests

A prefill request of one token can hardly contain a call, but a router need not limit the tokens on this route. The plugin
sets the limit of tool calls to 0 for every request with `do_remote_decode`.

## Tests

`SideEffects.*`, `tests/connector/test_api_server.py`, and `tests/vllm_fleet/test_server_tools.py` with real instances. They use the
experimental parser context. gpt-oss has its own context class in the same tool loop, and was only read.

## The proxy

A tester stopped the gateway during a tool call behind vllm-router. The proxy answered 503, and OpenAI's client ran the tool again (2 of 2).
No agent reports a proxied decode request, so the proxy judges by the types in `tools`. That costs no failover there, because the proxy never
moves a decode request. It costs the client's own retry for a request that lists a hosted tool which the fleet ignores.

On real instances, each tool then ran once: 6 of 6 requests got 424 when the gateway exited, and 2 of 2 when their decode instance was killed.
With `NO_PROXY`, the router answered the same crash with 502, and one tool ran twice.

With the experimental parser context, every stream of `/v1/responses` fails at an assertion in vLLM 0.33.0, also without the connector.
