# Keep-alive comments

## Problem
A proxy cuts a response that is idle for its timeout, usually 60 s. With vLLM's `--sse-keep-alive-interval`, a long
prefill survived on one instance but not through the gateway, which withheld everything before the first token. A moved
stream was silent too: for its prefill, and for the 22 to 46 s in which the new instance repeated its text.

The difficulty is that a comment needs status 200, after which no 429 is possible.

## Options
These were compared by their outcomes, and none has a cost worth measuring.

| Option | Result |
|---|---|
| Pass the engine's comments on | A repeating engine is not idle and sends none, and no engine sends any between attempts. It is off by default. |
| Send the status after the assignment | The agent can still refuse then, for up to 750 ms or for as long as it is paused. |
| Send the status at the admission | Every stream loses the header `X-KV-Path`, and every 503 at a deadline becomes an event, which clients do not retry. |
| One interval, as a setting | A short one has the previous row's cost for ordinary prefills. A long one ignores the interval that the operator has set on vLLM. |
| **Chosen:** a comment after each idle second once the status is sent. The status waits for the admission, and then for 15 s or the engine's first comment | Needs no setting. A request that can be refused keeps its status. |

An agent did not report its admission, so poll answers now have `is_admitted`. With an older agent, comments start
with the first token.

**Wrong guess:** that a stream with an early status could go without `X-KV-Path`. The simulator's client and the promise
check rely on it, so it follows as a comment.

## Limits
A request that is held or queued without an admission gets no comment. A response that is no stream cannot get one.
