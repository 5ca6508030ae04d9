# A worker's loss just before a response's deadline removed its timeout

**Found by** a language model that tested the core. Non-streaming requests whose deadline was 25 to 50 ms after a kill answered 5 s late.

**Cause.** The rule that a stream is late rather than cut applied to every running request, even if the client had received nothing.

**Fix.** It applies only once the client has output.

**Test.** `RestartDeadline.StillAppliesIfTheInstanceIsLostJustBeforeIt`. In two runs of the tester's script, none of 1,200 requests is late.

**Cost.** None.
