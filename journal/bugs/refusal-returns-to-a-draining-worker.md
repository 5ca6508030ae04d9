# After one refusal, a response returned to a draining worker and failed (open)

**Found by** a language model that tested the gateway. About 55 responses of 3 s left a draining worker at once, and the other worker refused a few. Responses with timeouts
of up to 4.7 s failed. After a kill, only those up to 3.8 s did, which is the time that a restart needs.

**Cause.** A refused response goes back to the draining worker, although it cannot end there, and stays for at least 2 s.

**Test.** `OneRefusalKeepsAResponseOnADrainingInstanceUntilARestartIsTooLate` is expected to fail. No fix was attempted.
