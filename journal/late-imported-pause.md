# `check` fails a correct run if an imported pause takes effect late

**Found by** an independent tester of the operator's tools. With a lag of 0.6 s, 3 of 3 runs failed with `missing_verdict`.

**Cause.** An imported fault has only the time before its injection. `dead` takes 1.5 s, which leaves 0.5 s of the 2 s bound.

**Not fixed.** The record cannot tell a late injection from a late verdict. The pod's last event would bound a pause under
traffic, but neither an idle pod's nor a partition. A wider bound would pass late verdicts. The manual states the limit.

**Test.** `LateInjectionLooksLikeALateVerdict` is an expected failure.
