# Four slow decode workers got most requests refused

**Found by** a language model that tested the core: 131 of 187 requests got 429 beside eight healthy workers.

**Cause.** A slow worker refuses, stays empty, and so is asked first. Four refusals ended the request.

**Fix.** The refusal of a worker whose device is over three times slower than a typical one does not count.

**Test.** `ErrorClass.RefusalsOfSlowInstancesAreNoOverload` failed before the fix. The tester's script now completes 187 of 187.

**Cost.** Requests still ask the slow workers first, which takes a round trip for each.
