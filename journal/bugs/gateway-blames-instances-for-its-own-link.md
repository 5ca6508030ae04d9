# A gateway blames healthy instances for its own link

**Found by** the full-size run of `scenarios/large_agents.json`.

**Symptom.** With the gateways' links saturated, 265,000 requests caused 117,000 rescues for silence and 95,000
`worker_lost` events. Long prompts ended in local prefill, 54% of the requests were refused, and 480 accepted ones
failed.

**Cause.** The timeouts of polls, of a request's intake and of API probes were fixed, and any delay counted against the
instance. Each rescue sent the body over the same link again.

**Fix.** A silence counts only as far as other instances have answered later polls, and a delay that over a third of the
hosts share extends the timeouts. See [congested-gateways.md](../congested-gateways.md). Polls and their answers have one
new field, which older nodes ignore.

**Tests.** `CongestedGateway.AddsNoWork*` and `CommonDelay.*`.
`test_partitioned_gateway_serves_again_afterwards` required `worker_lost` after a partition of 2 s. It now forbids that,
and requires the event after a partition of 6 s.
