# The library's real-time tests assumed a CPU that is never lost

**Found by** an independent analysis of intermittent test failures.

**Symptom.** A virtual machine can lose a CPU for 300 ms, which equals the default `silence_timeout`. Tests in
`tests/python` and `tests/unit/transport` had no more slack than that, or slept to let another thread win.

**Cause.** If only the source's CPU is lost, the loader rightly sees a silent peer. The tests also measured
bounds in wall time, although the library subtracts its own pauses.

**Fix.** The nodes of a test share one CPU, so they are paused together, and waits with a bound count only
the time in which that CPU ran. The bounds are unchanged. Sleeps became conditions. The tests of memory
release no longer use timeouts that are too short for a healthy peer, and tests of parallelism keep all CPUs.

**Cost.** On one CPU, those tests see fewer interleavings.
