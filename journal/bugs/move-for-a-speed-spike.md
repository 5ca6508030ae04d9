# A brief slowdown moved a local prefill that was in time, and made it late

**Found by** CI: `test_no_accepted_request_is_late_while_other_programs_take_every_cpu` failed with "late without CPU loss".

**How it showed.** Beside a busy loop on each of 4 CPUs, an admitted request was late or got 503 in 9 of 18 runs.
Every such request had moved to the other worker. No request that stayed took over 6.7 s of its 8 s.

**Cause.** An agent answered a poll with `late` as soon as one forecast missed the deadline. That forecast extrapolates the last 80 ms
over seconds of work. On a shared CPU it went from 3.6 s to 6.9 s and back within 150 ms. The move discarded the prefill,
and the other worker was as slow. No such forecast that ended by itself lasted over 300 ms.

**Fix.** The forecast must miss the deadline at every check and poll for 500 ms.

**Test.** `SlowWorker.KeepsARequestThatOnlyABriefSlowdownMakesSeemLate`. In 84 simulated cold bursts (1 or 2 shared CPUs, 1,500 to 3,000 tokens,
timeouts of 1.8 to 8 s), 2 accepted requests failed and 1,368 completed, against 56 and 1,303 before. Without any move, 1 failed.

**Cost.** A request leaves a worker that stays slow 500 ms later, which can be too late for a tight deadline.

**What remains.** A longer spike still moves a request. The system test took `PauseMonitor` as its evidence of a loss of CPU time, but a
sleeping thread preempts a busy loop, so it sees none. The two tests with busy loops now read the run-queue wait of the
worker's compute thread. They fail if more requests are late than in time. They do not detect a worker whose admission is 4 or 20 times
too optimistic, which made at most 2 of 14 admitted requests late. Eleven tests in virtual time fail with the factor 4, among them `SuddenSlowdown.*`.

**What failed.** A confirmation of a tenth of the time to the deadline left 17 failures in those bursts, 300 or 400 ms left 9 or 10, and 500 ms without
the samples of the polls left 14. These counts are sensitive to small changes of timing.

**Wrong guess.** That admission had believed a lucky speed sample. The mean speed left each of these requests over 1 s of slack.
