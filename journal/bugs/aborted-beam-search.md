# An aborted beam search looked complete, and had other text

**Found by** a language model that tested the vLLM fleet. After SIGTERM or `/pause?mode=abort` at certain steps, a search answered 200 with the finish reason `stop`
and 35 tokens. Without the fault it had 72 tokens.

**Cause.** vLLM marks only the running beams as aborted, and returns the best beams. If those have all ended already, nothing in the response shows the abort.
The agent does not know the request, so there is no second signal.

**Fix.** With vLLM, `use_beam_search` gets 400 on the completion routes, `/invocations` and `/v1/chat/completions/batch`, at the gateway and at its proxy.

**Tests.** `BeamSearch.*`.

**Cost.** The gateway no longer serves beam searches. A direct client of an instance, or a router without the proxy, still gets vLLM's own answer.

**Rejected.** Repeating a search whose instance drains. By our reading, vLLM can send the aborted output before the agent learns of the drain, and `/pause` is no drain.
