# A prompt that fitted some decode workers got 413

**Found by** a language model that tested the core: 30 of 30 requests, with 2 of 6 workers large enough.

**Cause.** The gateway passed the error on after two workers had given it. It does not know the pools' sizes.

**Fix.** It asks every worker, while the handoff goes on. If one is busy or unavailable, the error is 429 or 503.

**Test.** The `ErrorClass.Prompt...` cases failed before the fix. The tester's script now completes 30 of 30.

**Cost.** A prompt that fits no pool is sent to every worker, and gets 503 while the gateway still knows a lost one.
