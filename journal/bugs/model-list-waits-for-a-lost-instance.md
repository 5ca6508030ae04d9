# `/v1/models` waited for a decode instance that had just hung

**Found by** a language model that tested operations: 5 or 6 of 60 requests waited 10 s and got 503.

**Cause.** Requests that run no model went to one instance, and nothing watched it. That included `/tokenize`.

**Fix.** `Query` polls the instance, and repeats the request on up to two others if it is lost. A request with a body does
not leave an API server that is only unresponsive, because it may be the cause.

**Test.** `ApiReachability.ModelListLeavesALostInstance` and `TokenizationLeavesALostInstanceButNotABusyOne` failed before
the fix. The tester's script now has 60 of 60 answers.

**Cost.** The gateway keeps a copy of the body.
