# vLLM's own status 500 became a retryable 503

**Found by** a language model that tested the vLLM gateway, with `tools` in the wrong format. Clients then repeat the request.

**Cause.** Every status 500 counted as a failure of the instance, also for the outlier detector.

**Fix.** The last answer reaches the client if every instance [that was asked](api-servers-that-shut-down.md)
gave status 500 and is still up. An error before
admission counts against its instance only once another one has taken the request.

**Test.** `InternalError.*` and `ErrorClass.InternalErrorAfterEveryGenerationReachesTheClient` failed before the fix. With
real vLLM, the status and body now equal one instance's.

**Cost.** If the only decode instance answers everything with 500, clients get that instead of 503.

**A regression.** Simulator seed 6688 relayed one broken instance's 500 after the two healthy ones had refused the request, because
no other could take it just then. Every listed instance with the model must now have given it, unless the attempts are used up
(`InternalErrorOfOneInstanceIsRetryableIfAnotherHasRefused`). The simulator's client also took any relayed 500 for a violation, in
about one seed of 1,300 in which every worker had that fault. It now accepts an injected 500 as it does an injected 404.
