# A cold burst on shared CPUs failed accepted requests

**Found by** an independent check of the cluster, and by `test_overload_of_more_ranks_than_cpus_fails_no_accepted_request` on few CPUs.

**How it showed.** A new gateway started 16 prefills on 16 ranks that shared one CPU. Each worker had admitted by its idle speed, and up to all 16 got 503.

**Cause.** The first device limit assumed that 16 devices run in parallel, which nothing had measured.

**Fix.** The first limit is the number of such prefills that one device would finish in half of the request's timeout, from 2 to 16.
Each first token that is on time raises it by one, as before.

**Tests.** `BurstOnSharedCpus.*`. In 27 simulated bursts (1 to 3 CPUs, 1,500 to 3,000 tokens, timeouts of 2 to 4 s), 2 accepted requests
failed and 592 completed, against 155 and 397 before.

**Cost.** A new gateway with tight deadlines needs up to three more prefill times to reach 16 devices, and can refuse requests meanwhile.

**A regression.** An independent tester of the fix found that three long prompts on a new gateway got up to 35 of 40 short requests
refused. The default timeout gave every long prompt a limit of 2, and all later requests waited behind the third. The lower limit
now needs a client's timeout, and much shorter requests pass (`NewGateway.*`). Letting any request with a higher limit pass
raised the failures of a warm burst from 9 to 22.

**What failed.** Keeping a slow load instead of a fallback on an equally slow device left 152 failures, fewer probes 155, and both 141.
The admitted work itself did not fit.

**What remains.** Requests that are on time one by one raise the limit too, so a burst after light load still fails
(`KnownIssueOfSharedCpus.BurstAfterLightLoadFailsAcceptedRequests`). A limit that follows only the measured concurrency would hold
the first burst of every fleet whose devices are independent. That was not built.

**What no admission can prevent.** Let a request need a time T on any device, and have a timeout D. If every device becomes more than D / T
times slower just after the admission, no path is in time. Until then the run is the same as one without the slowdown, so a rule that
refuses it refuses that one too. Only a rule that admits nothing avoids the failure. The request then gets a retryable error by its
deadline (`KnownIssueOfAdmission.SlowdownAfterAdmissionFailsARequest`).
