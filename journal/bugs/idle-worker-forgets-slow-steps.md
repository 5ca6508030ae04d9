# A slow worker forgot its step time, and admitted requests that failed

**Found by** a language model that tested the core cluster.

**How it showed.** One of four fake workers was five times slower for 40 s. It kept admitting, and 8 of about 140 requests got 503.

**Cause.** The agent measures the step interval only while a stream runs. While the worker refused, that figure returned to its prior.

**Fix.** A fake worker whose last four steps were all too slow runs a step every 500 ms while it is idle, and passes the result as
`DecodeArrival::min_step_interval`. One step in time ends that.

**Test.** `SlowWorker.RemembersItsStepTimeWhileItIsIdleAndSlow`. In the tester's script, no request sent over 10 s after the slowdown fails or is late (one run).

**Cost.** Two steps a second on an idle, slow worker.

**What remains.** A vLLM instance has no such step, and keeping its figure without one would make it refuse for ever
(`KnownIssueOfDecode.IdleEngineWithoutAProbeForgetsItsSlowSteps`). Slow tokens do not degrade a worker.
