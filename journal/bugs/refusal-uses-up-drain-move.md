# One refusal kept a request on a draining worker until it exited

**Found by** a language model that tested the core cluster.

**How it showed.** A non-streaming request of 35 s left a draining worker, was refused for memory, and returned. It stayed there although
the other worker was idle 2 s later, and got 503 at its deadline.

**Cause.** A request [left each drain only once](drain-discards-a-response.md), and the check for room counted only its prompt.

**Fix.** It leaves again once another instance seems to have room for its prompt and `max_tokens`. The interval between tries starts at 2 s
and doubles, and they end with the drain timeout.

**Tests.** `DrainingInstance.LosesARefusedResponseOnceAnotherHasRoomForItsOutput` and `RestartsAResponseRarelyIfTheOtherKeepsRefusing`.
The tester's request now completes after 39.6 s (one run).

**Cost.** Up to four more restarts in a drain of 30 s, if the others refuse it for another reason than memory.
