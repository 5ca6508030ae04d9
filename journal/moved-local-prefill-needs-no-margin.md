# An idle worker refused a moved request that it could have finished

**Found by** an independent tester of the core. A batch needed 11.4 s of prefill and had 12.4 s left. The idle worker refused it 125 times.

**Cause.** The agent adds at least a quarter to a prefill's time. [An earlier fix](moved-request-needs-no-reserve.md) waived that only for handoffs.

**Fix.** Once every instance has refused an accepted request, and its local prefill is expected to be in time, the agent gets a deadline that is later
by the prefill's length. The gateway still enforces the real one. We rejected no deadline at all, because every new request would then overtake it.

**Tests.** `RestartDeadline.NeedsNoAdmissionMarginAfterEveryInstanceHasRefused` and the one after it. The tester's script completes at 13.8 s, as a batch and without pods.

**Cost.** Such a prefill can use the device, and be late after all.
