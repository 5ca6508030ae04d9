# Moved requests sent their bodies to full workers again and again

**Found by** a language model that tested the core fixes.

**How it showed.** With 150 moved prompts of 20,000 tokens and a full worker, the gateway and the worker each used half a CPU.

**Cause.** A dispatch was the only way to renew a reservation, and to learn whether room had become free.

**Fix.** The agent answers each [renewal](reservations-expire-in-large-fleets.md) with the waiting requests that fit together, oldest
first. The gateway sends a request to a reserving instance again only after that answer.

**Tests.** `WaitingStream.IsNotSentAgainToAWorkerWithoutRoom` (71 refusals before, 1 after) and `IsSentOnlyForAsManySlotsAsBecomeFree`.
In the tester's script, the gateway and the worker now use 0.29 and 0.23 CPU seconds in 7 s, instead of 3.4 and 3.6 (one run each).

**Cost.** Two more protocol fields. For its first 3 s, a request still polls the instances that lack memory and reserve none for it.

**What we rejected.** A back-off must stay below the reservation's 500 ms, so it would have saved only about half.
