# A pause of under 200 ms discarded seconds of prefill

**Found by** the system tests under stolen CPU time, as what [an earlier fix](short-silence-ends-a-long-handoff.md) had left. To reproduce it, each process of a
fleet with 64 ranks was stopped for 20 to 200 ms every 3 s on average. No pause reached a timeout, but 19 of 1,732 requests fell back. One lost 4.7 s of prefill.

**Causes.** A build that printed each forecast showed two, which usually coincided.

- A silent link has a rate of 0. The gateway projected that rate, and so expected a remaining time of minutes or a year. Any alternative beats that.
- One pause counted twice. The prefill agent reports it as a delay of its device once it runs again, while the decode agent's last report still shows a
  silent link. So a pause of 170 ms lost the 250 ms that a rescue needs.

**Fix.** A report of a silent link leaves the projection as it was. Like any silence, this one is expected to last twice as long again, which bounds the progress that it
can discard at about a second. That replaces the two exceptions in which the rate was ignored. A delay of the device during a silence is subtracted from the silence.

**Result.** See [fault-goodput-misses.md](../fault-goodput-misses.md#fallbacks-without-a-fault), which also has the cost.

**Tests.** `LinkForecast.SilenceDelaysTheEndByAMultipleOfTheLostTime`, `SilenceWithinALongStepDoesNotDiscardTheProgress` and
`PauseOfTheInstanceCountsOnceForItsDeviceAndItsLink`. An older test required the projection of over a minute, and lost that assertion.

**What remains.** A silence of 300 ms is a timeout, and ends a handoff whatever the alternative costs. `BusySharedCpusCauseFallbacks` and
`UniformPacketLossCausesFallbacks` still fail as expected.
