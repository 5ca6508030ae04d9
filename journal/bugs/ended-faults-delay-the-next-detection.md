# Faults that have ended delay the detection of the next one

**Found by** a tester of the change in [congested-gateways.md](../congested-gateways.md), on real processes.

**Symptom.** Two of four decode workers were paused for 1.2 s, and a third was lost 0.3 s later. Its streams stopped for
1.1 to 2.1 s instead of 0.5 s, and new requests with a timeout of 1 s got 429 beside idle workers. Lost pods were detected
late in the same way after a short partition of the gateway.

**Cause.** `CommonDelay` took the late answers after the pause for the gateway's own delay. The allowance, twice the
pause, lasted for 1 to 2 s although all answers were timely again.

**Fix.** The allowance does not apply to a silence once a poll that was sent 200 ms after the last late answer has a
timely one. A gateway with an overdue poll already polls other instances, so this needs no further messages. Discarding a
late sample when another host answered in time was the alternative. It would not cover the partition, and would discard
the samples of a link whose connections have different delays.

**Test.** `DecodeFault.EndedPauseOfOtherWorkersDoesNotDelayTheNextDetection`.
