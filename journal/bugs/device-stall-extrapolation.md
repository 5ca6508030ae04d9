# One stall of a rank was extrapolated over the whole prompt

**Found by** a language model that investigated intermittent test failures, and again by one that ran the system tests with CPU time taken away.

**How it showed.** Fault-free requests fell back as `slow`. An 800 ms prefill was given up with 80 ms of work left, after one stall of
268 ms, and local prefill then took 1.3 s. A prompt that was still queued was given up after two stalls.

**Cause.** The prefill agent forecast all remaining work at the speed of the last 80 ms, including the open step. One stall
multiplied that figure by 4 or more, also for some steps after the device had resumed.

**Fix.** `DeviceMeter` has a *confirmed* speed, in which a step's delay counts only as far as the steps just before it were late too.
Three consecutive late steps are extrapolated over all the work. With fewer, the forecast adds at most three times their delay. A step
that is still running 375 ms late is extrapolated as before, because the device may hang. Published waits use the same speed.

A related case: a decode agent gave up a load as `deadline` however little of it was missing. A load that needs under 100 ms at its
mean rate now gets that time, once. The 300 ms that the agent allows for starting a fallback cover it.

**Tests.** `DeviceStall.*` in `tests/unit/serving/device_stall_test.cpp`, and `LateLoad.*` in `tests/unit/agent/late_load_test.cpp`.

**Cost.** Late in a long prompt, a hung device is left after 375 ms at the earliest, and not after 250 ms.

**What remains by design.** A stall of over 250 ms early in a prompt still causes a rescue, if starting again costs no more than the
stall has. Until the stall ends, nothing tells it from a hang.

**What failed.** Counting the open step only as its own delay left a hung device for 1.4 s. Limiting every forecast to a multiple of the
accrued delay left a device that was 30 times too slow after 474 ms, against a limit of 400. Existing tests caught both.
