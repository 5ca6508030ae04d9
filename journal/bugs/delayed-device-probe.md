# One delayed probe made an idle decode worker skip handoffs

**Found by** a language model that investigated intermittent test failures.

**How it showed.** After one stall of 100 ms in a 13 ms probe, an idle worker of 0.2.0 answered 429 or prefilled locally. The limit on
each sample in the rewritten meter hid that case, but a 300 ms stall still made a request with a tight deadline skip its handoff.

**Cause.** An idle worker has one probe a second, and eight of them make a sample. A stalled probe counted as four times its expected
time, which dominated the estimate until later probes had diluted it. One stalled step of local prefill also multiplied the speed on
which deadlines rely.

**Fix.** A short step on an idle device counts as late only as far as the step before it was late. A probe that takes twice the expected
time is repeated at once, so a real slowdown is measured sooner than before. A normal probe is repeated while the estimate is twice
as high, so the estimate ends with its cause. Deadlines use the confirmed speed of `device-stall-extrapolation.md`.

**Test.** `ProbeStall.*` in `tests/unit/serving/device_stall_test.cpp`.

**Cost.** Up to 64 further probes after a change of speed.

**What failed.** Repeating every probe that was 25% late ran about five times as many on shared CPUs, and contributed to refusals at 96% load.
