# Two tests of `bench` acted before its cluster had started

**Found by** a run of the system tests with 30% of the CPU time stolen.

**How it showed.** `test_earlier_record_stays_if_the_events_cannot_be_merged` opened a tracker's event file that did not exist yet.

**Cause.** The test was wrong. Its fixture `start_bench` took `token_gaps.jsonl` as the sign of running traffic. Since `bench` reserves that file's
space at its start, the file precedes the cluster. `test_running_bench_keeps_the_earlier_record_and_excludes_others` had the same race: its SIGTERM could
arrive before `bench` handles signals, which leaves a staging directory without data.

**Fix.** For a local run, the fixture also waits until `bench` reports that the processes are ready.

**Test.** With a preloaded library that delays the first `fork` by 2 s, both tests failed in 3 of 3 runs before the fix, and in 0 of 3 after it.

**Cost.** None.

**Also.** The same run warned of an exception in a relay's thread. After `FrameSocket.reset`, a `send` can take the socket's ECONNRESET, and `recv` then
fails with ENOTCONN. That now ends the frames too.
