# A fake rank did not cache a prompt that it had delivered

**Found by** a language model that tested the serving changes.

**How it showed.** On busy CPUs, a second turn took the whole 5 s of its history again, and 52 of 84 turns got 429 at half load.

**Cause.** The compute thread publishes the last bytes before it reports the step's end. If it lost its CPU in between, the gateway got the
first token and closed the prefill request. The cancelled request never reached the code that cached its prompt.

**Fix.** A prompt is cached when its last step is submitted. Submitted steps always run, in order.

**Test.** `CachedPrompt.IncludesOneThatIsDeliveredBeforeItsLastStepEnds`. The tester's script now completes 84 of 84 turns without a cold prefill (one run).

**Cost.** None.
