# An idle worker refused a moved request that it could have finished (open: the fix was undone)

**Found by** a language model that tested the core. A batch needed 11.4 s of prefill and had 12.4 s left. The idle worker refused it 125 times.

**Cause.** The agent adds at least a quarter to a prefill's time. [An earlier fix](moved-request-needs-no-reserve.md) waived that only for handoffs.

**First attempt.** Once every instance had refused an accepted request, and its local prefill was expected to be in time, the agent got a deadline that was later
by the prefill's length. The tester's script then completed at 13.8 s.

**Regression.** An independent tester of that change found that the agent gives the added time to new requests. A moved prefill of 4.4 s with 7.5 s left,
which had been refused once for memory, was overtaken until its deadline in 4 of 4 runs. Before the change it completed in 4 of 4.

**Second attempt.** We extended only a deadline that was shorter than 1.25 times the predicted prefill. On busy CPUs both testers' scripts still failed
(one run each; a variant of the first passed). That is consistent with a prediction that is too high, so the condition is not safe.

**Result.** The agent gets the real deadline again (`RestartDeadline.IsNotExtendedForARefusedLocalPrefill`), and the bug is open
(`MovedLocalPrefillNeedsTheAdmissionMargin`). A fix has to make the agent waive its margin for the admission only.
