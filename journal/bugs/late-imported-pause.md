# `check` fails a correct run if an imported pause takes effect late

**Found by** a language model that tested the operator's tools. With a lag of 0.6 s, 3 of 3 runs failed with `missing_verdict`.

**Cause.** An imported fault has only the time before its injection. `dead` takes 1.5 s, which leaves 0.5 s of the 2 s bound.

**Fixed for a pod with traffic.** A rank that wrote an event had not been paused or killed yet. So the bound begins at the earliest of
the targeted ranks' last events within 2 s of the imported time. That is never later than the real outage, so no late verdict passes.
With lags of 0.6 and 1 s, 4 of 4 runs passed.

**Still open** for an idle pod, a partition, or a lag of over 2 s. There the record cannot tell a late injection from a late verdict. A wider
bound would pass late verdicts, and so could the trackers' own time of the last heartbeat.

**Tests.** `ImportedFaultTest`. `LateInjectionLooksLikeALateVerdict` is an expected failure for an idle pod.
