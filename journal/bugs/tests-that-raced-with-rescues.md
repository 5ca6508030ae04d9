# System tests raced with correct rescues

**Found by** CI, which refused two submissions on a machine that lost 23 to 35% of its CPU time, and
explained by an independent tester who imitated that loss.

**How it showed.** `'local_prefill' == 'transfer'` for a request without a fault, or a fallback with the
reason `slow` where the test expected the reason of its own fault.

**Cause.** A handoff that loses 250 ms may be rescued, whatever made it lose that time. Many tests needed a
transfer only as a precondition, and assumed one. The product's share is in
[device-stall-extrapolation.md](device-stall-extrapolation.md).

**Fix.** Each test now forces its precondition, with documented settings.

| Need | Means |
|---|---|
| A short handoff arrives | `silence_timeout_ms` of 1,700, or 1,000 if a fault must still end a load within 2 s |
| A long handoff arrives | It goes through a further gateway with `liveness=connection`, which lets it lose 30 s. Ranks and workers keep their detection. |
| One transfer before the fault, under the default timeouts | `wait_for_transfer` |
| A deadline is met | It is measured from the gateway's `request` to its `finish`, and not on the test's threads. |

**Test.** `tests/unit/serving/default_timeouts_test.cpp` requires in virtual time what those tests no
longer can: that the defaults rescue nothing when a tracker is lost, a queue is deep or a link is slow. It
also has three bounds that one pause of a thread breaks in real time: gaps of at most 100 ms in a stream, an
error that is due 50 ms before the deadline, and no `deadline` fallback in a burst on healthy pods.

**Still open.** Under a loss of CPU time, an admitted request can miss its deadline: in a cold burst on more
ranks than CPUs (4 of 6 runs with 30% of the time taken), when busy loops start, in a burst beside a paused
pod, and when first touches of 2 GiB are slow. Those four tests keep their deadlines, and expect only that
symptom.

**Cost.** Fewer tests on real processes run with the default silence timeout. Those of a silent, frozen,
paused or partitioned source still do, as do `demo` and the benchmark tests.

**What failed.** The longest silence timeout alone does not protect a long prefill, because lost time
includes a forecast. With it, 10 of the 23 buffer tests still failed under ThreadSanitizer with 35% of the
CPU time taken in bursts of up to 300 ms; one load was rescued 46 ms after its start. With the further
gateway none failed, on the same program and with the same seed. Stopping the rank's compute thread to hold
back a load did not help either, since that also counts as lost time.
