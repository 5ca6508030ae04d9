# An old fake decode worker repeats a stream that a new gateway moves

**Found by** an independent tester, in the upgrade order of the changelog. A stream that had run for 20 s paused for 20 s after a kill. Its text was right. vLLM is not affected.

**Cause.** A move now [resends the original body](../long-turn-cost.md) with `generated_token_ids`. A worker of 65e23bc ignores that field, so the gateway has it generate the stream again.

**Decision.** The old format cost 18 ms of the gateway's I/O thread for each long move, and keeping it would be code that only old programs need. A new worker resumes the streams of an old gateway,
so the changelog has fake decode workers upgraded before gateways.

**Test.** No test starts two releases. The tester's controls with an old gateway and new workers had gaps of 0.1 s.
