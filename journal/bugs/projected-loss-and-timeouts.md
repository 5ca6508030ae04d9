# A longer `silence_timeout_ms` did not delay a rescue for slowness

**Found by** a language model that ran the system tests with 30% of each CPU taken in bursts of up to 150 ms.

**How it showed.** With `silence_timeout_ms` of 1,000, a healthy second attempt was rescued as `slow` after
343 ms in one run, and after 370 ms in another. Both failed `test_fault_matrix.py`.

**Cause.** The gateway compares a handoff's lost time with the timeout, but that time includes a projection
over the rest of the prompt. A device's loss was projected after 250 ms of delay, and a link's after 125 ms,
whatever the timeout was. The projection of a long prompt exceeds any timeout. The events do not say which
of the two rules fired.

**Fix.** The prefill agent reports the projected part separately. The gateway counts a projection only once
the device has lost the amount by which the timeout exceeds its default, or the link has had a backlog for
that long.

**Test.** `SlowHandoffTimeout.*` and `SlowdownProjection.ReportSeparatesTheProjectedLossFromTheAccruedLoss`.

**Cost.** None with the default. With a longer timeout, a request leaves a slow device or link later by the
difference. One field was added to the agents' protocol; with an older agent, a device's loss is projected
as before.

**What failed.** An earlier change raised the timeout in these tests, and expected that to be enough. The
first version of this fix required that loss of the link too. A link's loss is measured against the end of the
prefill, so on busy CPUs a throttled load was then rescued only after 2.1 and 2.5 s.
