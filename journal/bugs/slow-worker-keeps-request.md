# A slowed worker kept a request that another could have finished

**Found by** a language model that separated the avoidable cases of [a slowdown after admission](cold-burst-on-shared-cpus.md) from the others.

**How it showed.** In the simulator, a worker became five times slower during a local prefill. The request got 503 at its deadline, while another worker was idle.

**Cause.** A gateway left a decode instance only if it was silent or stalled. Nothing compared a local prefill's progress with its deadline.

**Fix.** An agent whose device is persistently slow answers a poll with `late` if the prefill will miss its deadline. The gateway then moves the
request, once, if another instance has room and time for it.

**Tests.** `SlowWorker.LosesARequestThatAnotherCanFinishInTime` and `KeepsARequestThatItWillFinishInTime`.

**Cost.** If all workers share the cause and the other has not measured it, the move discards the work so far.

**What remains.** A response whose decode steps slow down after its first token does not move.
