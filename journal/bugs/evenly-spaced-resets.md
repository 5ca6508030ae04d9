# Three connection resets failed a non-streaming request

**Found by** a language model that tested the core, with resets 4 s apart beside four healthy workers.

**Cause.** A closed connection counted as a crash, and the request never got further than in the attempt before.

**Fix.** It counts only if an outage follows: the instance refuses connections, or is not back within 250 ms.

**Test.** `CrashingRequest.ResponseSurvivesEvenlySpacedResets` failed before the fix. The tester's request now completes.

**Cost.** A request that itself causes resets gets ten attempts instead of three.
