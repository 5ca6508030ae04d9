# A worker's drain failed non-streaming requests that its crash would not have failed

**Found by** a language model that tested the core. Requests of 40 s with a timeout of 60 s ran on a draining worker until it
exited after 30 s, started again, and got 503.

**Cause.** The gateway ignored the drain for running requests.

**Fix.** A non-streaming request moves at once if its shortest possible duration exceeds the drain. The gateway takes the
drain's length from its own `drain_timeout_ms`.

**Test.** `DecodeLoss.ResponseLeavesADrainingInstanceOnlyIfItCannotEndThere` failed before the fix. The tester's script
now completes 10 of 10.

**A regression.** An independent reviewer found that the first version looped if the other worker lacked memory: 140
prefills, and 429 for all new requests. A request now leaves only for an instance with room, and [rarely again](refusal-uses-up-drain-move.md)
(`DecodeLoss.ResponseLeavesADrainingInstanceOnlyForRoomAndStaysAfterARefusal`).

**Cost.** A needless move if the worker's timeout is longer than the gateway's. It does not help if the length of the
output is unknown, as is usual with vLLM.
