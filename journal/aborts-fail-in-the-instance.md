# The instance turns every abort into an error

## Problem

vLLM ends an aborted sequence with an ordinary output whose finish reason is `abort`. Each route then decides what to
show. Release 0.3.0 dealt with the routes one at a time: it inferred aborts from four response formats, and refused beam
searches, stop strings on `/v1/responses`, and the audio and Cohere routes. Two more cases were then found on real vLLM:

- The router proxy relayed decode responses unchecked. An aborted `/v1/responses` answer said `completed` with 20 of 120 tokens.
- After a built-in tool call, vLLM keeps the first turn's `kv_transfer_params`, which the gateway took as proof for the last turn.

## Options

| Option | Why not |
|---|---|
| Run the gateway's filter in the proxy too | A router with `NO_PROXY`, or without the proxy, bypasses it. It leaves the second case, and every format that has no finish reason. |
| The agent reports how each sequence ended, and the gateway compares | The scheduler sees a stop string as an abort, and never sees a request that a stopping engine aborts on arrival. Forwarded requests and beam searches have no dispatch. The tool of an aborted turn has run before any gateway can object. |
| The engine core attaches an error to its abort outputs | It misses the aborts that the API server makes itself (`/abort_requests`), and the finish reason `error`, which the tool loop ignores too. |
| **Check the finish reason in `AsyncLLM.generate`** | Chosen. |

In vLLM 0.33.0, every route that generates reads its outputs from that method: chat, completions, batches, Responses,
Messages, Cohere, token generation, beam search, audio, decisions and scoring. The wrapper passes on only `stop`, `length` and
`repetition`, so an unknown reason fails too. It raises vLLM's own `RetryableRequestError`, for which the routes already have
handlers. The exception also leaves the tool loop before the call of the cut turn.

[An earlier entry](bugs/aborted-transcription-looks-complete.md) rejected this because direct clients see the change. They do:
a partial output is no longer returned. But an instance with the connector is a part of a fleet, and a process without the
connector gets no hook. The wrapper costs 0.16 to 0.22 us of CPU time for each output (three runs of a million outputs).

## What else it needed

- **A prefill request is exempt.** Its aborted answer has no handoff, so the decode instance computes the prompt. A router would
  pass an error to its client instead.
- **`/v1/responses` had no working error event.** vLLM builds one, fails to validate it, and closes the connection. The plugin
  sends the event. A first version read the original error from the validation error's `__context__`, but did not find it there, and
  reported the validation error. The conversion is now replaced.
- **A session with an MCP server wraps exceptions in groups,** which hide the status. The plugin unwraps them.
- **The gateway still requires `kv_transfer_params` on `/v1/responses`.** Removing that rule was the plan. But during a rolling upgrade,
  the instances that shut down are exactly the old ones without the hook. The hook supplies the parameters for every complete
  sequence, so the rule no longer conflicts with stop strings.

- **Background responses had no handler for the exception.** A tester found them `queued` for ever, with a stream that hung. The
  plugin now stores the status `failed`, and adds the error event where vLLM records the events, so a later reader gets it too.

## Instances without the check

The first version only told operators to upgrade the instances first. With an instance of 0.3.0, a tester got `COMPLETE` for 3 of 3 aborted
Cohere requests, which that release had refused. The agent's hello now says whether the API has the check.

| Option | Result |
|---|---|
| Require it for every response that the gateway does not filter | The proxy would serve nothing with the Rust frontend, or in front of older instances, although their chat responses state `abort`. |
| **Require it where neither the gateway nor the client can detect an abort** | Chosen. `needs_abort_check` has the list. |

The engine core infers the Rust frontend from its environment variable. That frontend was read, and not run.

## Tests

`tests/connector/test_api_server.py` runs vLLM's real API server and a real MCP server with a scripted engine core, for 13 kinds
of request and all five finish reasons. On 0.3.0, all 13 kinds return an aborted answer without an error.
The same tests pass with vLLM 0.36.0.

`tests/vllm_fleet/test_aborts.py` aborts real generations behind vllm-router, with and without the proxy. It also shows the error
for a beam search and on the Cohere route, so the gateway serves both again. A beam search is forwarded, because vLLM
[drops its dispatch](bugs/beam-search-never-accepted.md). The audio routes read from the same method, but have not been
run with the check, and stay unserved.

## Without a gateway or the proxy

With another router alone, nothing refuses an instance that lacks the check. An instance of 0.3.0 can only be upgraded. The Rust frontend was read
again, and still not run. In vLLM 0.33 it has no `/v1/responses`. In 0.36 an aborted response has the status `cancelled`, but its stream ends with the
event `response.completed`, and an aborted message has no `stop_reason`. So the abort is stated, but a client must look for it. That frontend loads no
plugin. The engine core could send an error in place of the aborts of a shutdown or a pause, though not of `/abort_requests`, which the frontend
answers itself. That was not built: a router would pass a prefill's error to its client, and the change could not be run.
