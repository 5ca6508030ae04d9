# Cold prompts were refused while ranks were idle

**Found** in `agents_pod_loss.json` at 61% load, where three of eight runs refused one request. The recorded one was a first turn of 58,738 tokens, with
`prefill_queue`. An independent tester saw the same for 41 of 512 parallel requests that shared a new context across several gateways.

**Causes.**

1. A cold prompt prefers a queue to a rank with many cached turns. Admission looked for a shorter queue only if the chosen rank had a prefix hit.
2. A rank with a cache publishes what cached turns may overtake. A cold prompt relied on that for each of its three placements. A test shows this refusal; in the runs, it caused a wait of 3 s.
3. The index lists a prompt from its arrival. A parallel request left an idle rank for one that was still computing the prefix, and was refused there.

**Fix.** Every selection after admission's first prefers the instances within the wait limit. A cold prompt that is placed again counts on no overtaking.
A prefill agent does not refuse a request that has left another one by the gateway's choice.

**What remains.** 10 of the 512 parallel requests are still refused, because agents count each request's shared context in full.

**Tests.** `ColdPromptPlacement.*` and `SharedContext.ParallelRequestsAtSeveralGatewaysAreNotRefused`.
