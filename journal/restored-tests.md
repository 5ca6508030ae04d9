# Restoring the weakened tests, and running them under stolen CPU time

## Problem
Reviews of 8f1c180 and of later work listed tests that had become weaker than those of b104c65. Five tests had failed now and then.
The suites had not run under stolen CPU time since [their move to timed devices](system-tests-on-timed-devices.md).

## The tests of 8f1c180
| Finding | Now |
|---|---|
| A quarter of the admitted requests could fail in an overload, and all of the first 2 s on starved CPUs | None may. |
| A deadline of 3 s passed at 6 s | It grows only by measured pauses, and by at most 1 s. |
| 18 tests had a gateway without rescues, and 34 a longer silence timeout | One each, as in b104c65: the control with `liveness=connection`, and the full socket, which must stay full for longer than a token gap. |
| Three assertions accepted 429 | None does. |
| The simulator accepted any failure after a fault of a decode worker | The [failover oracle](failover-oracle.md) judges each. |
| Eight expected failures were not strict | All are. |

## The later findings
| Finding | Change, or why there is none |
|---|---|
| Only one file ran gateways with one thread | `up` defaults to one thread on a small machine, and `gateway` to relay threads. The overload tests now run both too, and `--gateway-threads 1` runs the rest. |
| The burst test | It has the assertions of b104c65, for its workload and for bodies that are encoded beforehand. |
| Three overloads ran only on timed devices | `--idle-machine` runs the workloads of b104c65 on CPU devices. Each passed 4 of 4 runs on two quiet CPUs. With 30% stolen, one of the 12 failed an admitted request, which is the first known issue. So CI omits them. |
| The slow link has slower local prefill | `LinkThatBarelyKeepsUpWithPrefillCausesNoFallback` has the original workload, in virtual time. In real time, each pause makes a rescue correct. |
| The test of late bytes pauses its gateway | The promise is the decode worker's, and every assertion is unchanged. To leave the throttled link is the gateway's job. |
| The longest prompt needed only an offer, with a longer timeout | It needs both transfers again, with the default timeouts. Slow local prefill and a single pod leave no better route. |
| Three stalls instead of two | The documented budget `max_failed_attempts` is 3, so that a bystander of two stalls succeeds. A test with a budget of 2 has the old assertions. |
| A 503 after 71 s instead of 11 | A response without a timeout waits 60 s for its last instance, as documented. It may not fail sooner, and a spare instance must get it within 11 s. |
| One new request beside a draining worker, instead of two | The drained stream takes a slot. With one more slot, the counts are the old ones. |
| The oracle excused any overtaken request, and counted any fault of a rank as a crash | The overtaking attempt is judged instead. A crash needs a fault of that pod, and a first token clears the count. Without the first exemption, failover seeds 3539 and 8898 fail, although only knowledge of the next fault would save them. |
| `missing_failover` counted any fallback from a faulted pod | It counts the reasons that a gateway counts. |
| One skipped stripe excused all unread ones in `stall_not_detected` | It excuses as many as are skipped. `release_without_proof` already did. |
| The simulator started no stall clock for a partial handoff | It starts at the end of prefill. Before that, the rank may compute only skipped blocks. |
| The hung model runner was a stub that returned | It blocks, before or after its first call of the connector. Another test checks the calls of vLLM's runner. |
| `importorskip` could hide a broken import | The conditions are explicit. CI had always skipped the test of bfloat16 tensors, which now runs in the connector's environment. |
| Three dependencies of vLLM had no pin | Each release requires them with `==`. Under the constraints, nothing else is unpinned for either release. |

The stricter simulator passed 12,000 failover seeds but one, which the old oracle fails too (7856), 4,000 general ones, and 2,000 of each other kind.

## Runs under stolen CPU time
A real-time loop took 30% of each CPU in bursts of 5 to 150 ms, and [kept the threads on it](stolen-cpu-time.md#method). Other work loaded the rest of the machine.
Each run of the system tests had two CPUs for one test at a time, and took 22 to 24 minutes.

| Suite | Seed | Code | Failed |
|---|---|---|---|
| System | 4101 | 7201f8f | 7 of 446: A, 3 of B, C, 2 of D |
| System | 4102 | 7201f8f | 4 of 446: A, B, C, D |
| System, one gateway thread | 4103 | With the changes for A to C, and long steps | 7 of 458: E, and 6 by the long steps |
| System | 4104 | The same | 5 of 458, all by the long steps |
| System | 4105 | With those for A to E | 0 of 458 |
| System, one gateway thread | 4106 | The same | 0 of 458 |
| Connector with vLLM 0.36, one CPU | 4107 | The same | 0 of 776 |
| Python module, one CPU | 4108 | The same | 0 of 188 |
| Nine unit suites, one CPU | 4109 | 7201f8f | 0 of 627 |
| System, two tests at once on four CPUs | 4110 | 3049e4f, with narrower allowances for B, D and E | 5 of the first 252 |

A benchmark of the trackers saturated the CPUs of the last run too, by mistake, so it was stopped. Healthy pods were rescued as slow there, and in 2 of 69 tests
beside that benchmark without stolen time. **So only two seeds have passed, not three,** and both before the allowances were narrowed and before some changes of placement.

The package, chart, RDMA, mutation and sanitizer suites did not run this way.

| | Cause | Change |
|---|---|---|
| A | One pause in a gateway's only sample of a handoff made 15 ms of local prefill the faster route of a moved request. | The test's local prefill takes 1 s. |
| B | A rank that had just met a pause reported a longer prefill, and the gateway moved the second attempt within 2 ms. | The fault matrix permits one move after a measured pause, within the same 2 s. |
| C | [A bug of the gateway](bugs/short-silence-ends-a-long-handoff.md). | Fixed in part. |
| D | A history test's first turn was rescued as slow, so a second pod had part of its history. | After a measured pause, the set-up takes a new prompt, at most twice. |
| E | A second attempt lost 250 ms, and was rescued. | As for B. b104c65 permitted it without a pause. |

Repetitions of single tests, mostly with one CPU for each, found these:

| Test | Failed | Cause |
|---|---|---|
| The history tests | 3 of 26 | One refusal, because local prefill of the longest prompt needed 375 s of its timeout of 600 s, which is now 6,000 s. Two were rescues of the later turn: **the rest of C remains.** |
| [The full socket](bugs/full-socket-test-counted-any-fallback.md) | 2 of 133, none in its set-up | One request waited longer than `max_queue_wait_ms` behind the test's long timeouts, so that is raised too. One got `decode_reserve` after a pause within a step of 13 ms: **that known issue remains.** |
| The longest prompt; ignored fields | 0 of 30; 0 of 72 | |
| `test_paired_run_counts...[on]` | 0 of 99 | Not found. It needs an affected turn of the killed decode worker, and had as few as 3. |
| `test_failover_stays_within_the_model` | 0 of 215 | Not found. |
| `test_slow_steps_of_a_new_adapter...` | 0 of 60, with up to 60% stolen | Not found. By reading, a pause of 0.7 s in its second step would do it. |
| `test_mock_llm_d_sidecar...[2-None]`, with real vLLM and not in CI | Not run | By reading, the second instance can finish its prefill before the test has seen the request and paused it. |

## Wrong guess
Steps of 819 ms should have made the history tests immune, because a gateway tolerates a quarter of a step. They passed on one CPU, and were much worse on two:
a short pause of only the data connection counts the whole step as the link's delay.
