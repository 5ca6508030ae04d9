# A stream that waited for the pages of a load counted as a stall

**Found by** an independent tester with vLLM 0.33 and 0.36, without a fault. The only stream of an instance was preempted while a handoff
waited for a long prefill, and the healthy engine reported `engine_stall`.

**Cause.** vLLM cannot preempt a load, so it ran empty steps. They recorded no progress, but the agent counted the stream as work. The same
held for a local prefill or a loaded request that needed those pages.

**Fix.** An engine that is not paused reports its empty steps. While it does, and a load runs, the other requests are no work. An empty step
alone is no progress: a hung device also completes empty steps, and its loads still count once they have all their bytes.

**Cost.** An engine that runs only empty steps for another reason is reported when its loads have ended.

**Tests.** `test_stream_that_waits_for_the_pages_of_a_load_is_no_stall`, with `test_engine_that_hangs_or_pauses_beside_a_load_is_stalled` as
the control.
