# A drain that began during a request's prefill failed it

**Found by** a language model that tested the core. A response of 36 s with a timeout of 40 s got a 503 if its worker began to drain at 0.5 s. After a kill it completed.

**Cause.** A request left a draining worker only after its first token. By then a restart was too late.

**Fix.** It leaves as soon as it has an assignment and cannot end there.

**Test.** `DrainingInstance.LosesAResponseThatCannotEndThereBeforeItsFirstToken`. The tester's script completes at 36.0 s (one run).

**Cost.** None: less of its prefill is discarded than before.
