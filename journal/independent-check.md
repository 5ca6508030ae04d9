# The independent promise check

Done by a language model that wrote none of the code, with its own client and checker. They are
Python, are kept outside this repository, and share nothing with `bench` or `check`.

## What was checked

The client records each request and every byte of its response while nodes fail. Faults come from
`fault` and from raw signals to the pids in `cluster.json`. Each cluster has 2 CPUs.

| Promise | Rule |
|---|---|
| Exactly once | Every text, partial or resumed, equals `reference` or a second implementation of `docs/fake-model.md`. Event ids have no gap. Each request and admission ends once. No accepted request fails unless a decode worker or several hosts did. |
| Exclusion | A verdict comes within 2 s of the fault, and no transfer starts 2 s after either. |
| Stalls | No load stays open for 2,250 ms under a fault that blocks it, and none records a 2 s stall. |
| Buffers | One release for each offer, no checksum failure without corruption, no token from an unverified load, and empty pools afterwards. |
| Overload | Errors are 429 or 503 with `Retry-After`, and they and complete responses come by the deadline. |
| Others | No false verdict, every pod serves again, no process outlives `up`, and the headers, files and exit statuses are as documented. |

The 31 scenarios cover every action and every kind of target, overlapping faults, striping, the
host domain, UCX, one tracker, 300 MiB handoffs, blocks of 101 to 2,097,152 bytes, prompts of 1 to
131,072 tokens, 0 to 1 s of prefill for each token, deadlines from 1 ms to a day, cancellation,
`Last-Event-ID`, throttling from 1 B/s to 50 MB/s, and a killed worker with a third of 3,000 to 4,000 streams.
In four `bench` runs, `check` and this checker agreed, and both failed `--liveness connection`.

Outside overload, nothing was violated: no wrong byte, late transfer, missed stall, leak or false verdict.

## Finding: accepted requests failed when ranks outnumbered CPUs

Admission assumed that a device keeps its recent speed. On a shared machine every rank looks idle
when a burst is admitted, and then they all slow each other down. The workers' reserve for fallback
is on the same CPUs, so it does not help. The existing overload tests had a CPU for each rank.

Each cell is failed accepted requests / succeeded, from one run on 2 CPUs.

| Change, cumulative | A | B | C | D |
|---|---|---|---|---|
| None | 437 / 91 | 18 / 483 | 5 / 44 | |
| Limit busy devices to the slowdown that every open deadline tolerates | 173 / 154 | 2 / 489 | 12 / 37 | |
| Use the gateway's own count of queued work, and add the costs of I/O and first touches | 0 / 243 | 2 / 516 | 0 / 63 | |
| Lower the speed estimate's prior from 0.1 s to 0.02 s | | 0 / 524 | | 105 / 372 |
| Count waiting connections | 0 / 186 | | | 0 / 439 |
| Also admit whatever drains before the earliest deadline | 0 / 197 | 0 / 552 | 0 / 46 | 0 / 433 |

- A: 64 ranks, 16 workers, 48 ms prefills at 120/s, a 5 s deadline, no fault.
- B: 12 ranks, 3 workers, uneven prompts at 150/s, deadlines of 1.5 to 10 s, one pod killed.
- C: the default cluster, 300 MiB handoffs at 25/s, one pod paused.
- D: as A, but striped, with 3 gateways, 8 ms prefills at 200/s and a paused host.

The result is `ContentionLimit`. It acts only under `up`, and only while more devices are busy than
there are CPUs.

- **Wrong guess: compute gets the CPUs.** In A, `perf` showed 39% compute and 51% I/O threads.
- **Wrong guess: the ranks' reported backlog is enough.** It is near 0 for the first second of a burst.
- **The prior hid slowdowns.** By the formula, a device that ran 7 times slower read as 4.5 times.
- **The slowdown rule alone refused too much.** One 8,192-token prompt caused 4 refusals in
  `full_size.json` while its deadline was still 28 s away. The last row is the remedy.
- **Rejected without a run:** assuming the worst slowdown always. It would refuse tight deadlines
  on an idle cluster.

The cost is smaller bursts. With 4 ranks on 2 CPUs, a case that had failed nothing admitted 64
requests instead of 77.

## Finding: the default deadline of a very long prefill could not be met

It allowed 10 s over the prefill time, but admission requires 25% over. So a prefill of more than
40 s was refused with 429 even by an idle cluster. This came from reading the code. The default now
includes that slack.

## After the fixes

All 31 scenarios passed in one run: 25,271 outputs, 189 dead-verdict events, 182 blocked loads, 36,097
releases and 3,357 refusals, under 130 faults.

## Repeated at 47fe7a7

A second reader, also a language model that wrote none of the code, ran the check once on 6 CPUs. All
31 scenarios passed: 26,325 outputs, 189 exclusion cases, 215 stall cases and 38,401 buffer cases.
It also reviewed two test changes by reading them.

- **Full socket (5923d89): as strict.** Timeouts and assertions are unchanged, 14 dispatches must
  still follow the pause, and the 30 prepared requests must succeed too.
- **Cancellation storm (0dfffd1): as strict.** The seed, counts and assertions are unchanged. Prefill
  costs the same on 2 CPUs and up to twice as much on more. On 1 CPU it costs half.
- **`time_exclusion` (5923d89) can omit a late transfer from the report's figure.** One informed
  node's healthy view ends the scan for all nodes, without comparing incarnations. That is normally
  just before `readmit`, but a wrong healthy view would hide every later transfer. `check` does not
  use this code and still applies the promise by incarnation. `episodes_test.cpp` covers the change.

A third reader, also a model, read the remaining test changes. 122086e and 273b0bb are as strict,
although the buffer-reuse test no longer covers a newly opened connection. Two of the simulator's
corrected checks were weaker than simulator.md said:

- A verdict is timed only the first time for each pod, incarnation and kind, so a second false
  quarantine after a readmission escapes. The state should be reset at the readmission.
- In seeds with packet loss, `is_delayed_by_loss` also exempts failures after the first token. It
  should cover only first-token timeouts.

It did not review the changes to the network model, or the unit test that accepts any fallback reason
for an old ticket.

## Follow-up to those findings

By a fourth reader, also a model. The next section reviews these changes and the network model's.

- **Both simulator checks are tightened.** [simulator.md](simulator.md#checks-that-were-too-weak) has the results.
- **The relaxed unit test hid a bug.** After a pod's readmission, a ticket of its dead incarnation
  fell back as `no_lease`, although `loader.h` defines that case as `pod_dead`. The loader looked only
  at the pod's current verdict. The load was refused either way, so only the reason was wrong.
- **The buffer-reuse test runs on an open and on a new connection**, with the same assertions. For a
  new one, the request queues behind another prefill, so the connection opens before the read begins.
- **`time_exclusion` compares incarnations.** A transfer from an incarnation that was declared dead
  counts until the end of the run. A quarantine keeps the incarnation, so it still ends at the
  readmission, but a healthy view ends it only for its own node. Four of the eight tests in
  `episodes_test.cpp` fail on the old code.
- **The other figures were compared with their definitions, and one differed.** With
  `--failure-domain host`, requests on the other pods of the host were not counted as affected. They
  are now. No scenario in `scenarios/` uses that setting.

## Review of fbe9f64 to 9620075

By a fifth reader, also a model that wrote none of the code. It read the changes to the library, the
serving roles, the pool sizes and the fault tests, but not those to `bench`'s figures. It did not repeat
the 31 scenarios.

It found no wrong output, double free or reuse under a reader. Under ThreadSanitizer, all 23 cases of
`test_buffer_reuse.py` passed, as did three `bench` runs of 105 requests with two receive threads and two
faults: unstriped, striped, and striped over UCX. Three overload runs of 99502db, with 64 ranks on 2 CPUs,
failed no accepted request; two of them lost a pod.

| Finding at 9620075 | Reproduction |
|---|---|
| A `prefill_stalled` fallback is checked only against local requests, so it can use the reserve of another host's handoffs. | On `CommitmentSchedule` alone: two 1 s handoffs of two hosts, due in 3.2 s. After one falls back at 500 ms, `survives_loss_of` the other host is false. |
| `HandoffLimit` keeps refusing after a pause of the gateway, without any overload. | On the class alone, at 1,000 requests/s: 1,514 refusals in 3.2 s with 264 ms handoffs, and 5,770 in 12 s with 1 s handoffs. |
| Default capacities add up to more than 60% of memory, because workers get the share that ranks may still touch. | 19.6 of 24 GiB for the default cluster, and 59.3 of 64 GiB for 24 ranks and 2 workers. Computed; no run exhausted memory. |
| A healthy rank reports a stall if one byte of state takes over 500 ms to compute. | With 1 byte and 600 ms for each token, all 3 accepted requests fell back. |

| Changed test | Verdict |
|---|---|
| `test_buffer_reuse.py` | Stricter. With the call of `detach_blocks` removed, the new-connection case failed 5 of 5 runs. The open-connection case passed all 5; in the record that was read, the resumed worker abandoned the load as stalled. The test at fbe9f64 also missed that defect, in 4 of 4 runs. |
| `resources_test.cpp` | Weaker, and not a fault test. The 15 GiB bound moved from capacity to resident bytes, which hides the third finding. |
| `handoff_limit_test.cpp`, for `lateness_gate_test.cpp` | The trigger is tested as strictly. The assertion that admission resumes once the overdue handoffs end is gone, which hides the second finding. |
| The simulator's deadline check | Stricter: packet loss excuses a subset of what it did. |
| The simulator's verdict check | Stricter, except that any node with a fault in the last 2 s is exempt from the window, where only `tracker/0` was. The pod must still have had a fault. |
| `storm_8.json`, `storm_200.json` | As strict: the same burst, mean lengths and deadline, with more transfers in flight. The fault is 200 ms later, 4 gateways share the load, and outputs end at 150 tokens instead of 300. |
| The network model (71c73c4, bc490c1) | Sound, by reading. A window probe carries no bytes and obeys partitions, and downtime now counts only an unbroken halt. A probe is sent only when delivery is retried, not periodically. Each retry also reschedules a throttled pipe, which can let one segment through early. |

All four findings were fixed in 525f6e3, which also restored the two assertions.

## Repeated at 4dcd1ec

A sixth reader, also a model, ran the check once after the last product change, on two guests of 8
vCPUs. All 31 scenarios passed: 27,022 outputs, 189 exclusion cases, 216 stall cases and 39,567 buffer
cases. So did two new ones: recycled blocks under 11 worker pauses, and short prompts on a throttled
data path, whose slowest load was abandoned after 1,713 ms.

- With 64 ranks on 2 CPUs, starved ranks reported stalls, which caused 222 fallbacks and no violation.
- It found the simulator's changed exclusion check weaker for a replacement that adopts a drained pod's
  incarnation. As it suggested, the new exemption now applies only to a lower incarnation.

## Repeated at df1d4f9

A seventh reader, also a model that wrote none of the code, read the product changes since 92a665f and
ran the check once on guests of 8 vCPUs. All 31 scenarios passed: 25,355 outputs, 189 exclusion cases,
233 stall cases and 36,843 buffer cases. So did the sixth reader's two, simulator seeds 1,000,001 to
1,100,000, and ten new scenarios:

- Seven offer 900 requests/s to 32 ranks on 2 CPUs, so that the gateway refuses before parsing. Six of
  them also fail a pod, a worker, a gateway or two trackers. Every refusal was retryable, no accepted
  request failed, and nothing was refused from 2 s after the overload.
- Three starve one rank's compute thread with busy loops for 12 s. They had 4 to 13 `prefill_stalled`
  fallbacks and no failure, and the rank served again afterwards.

**An eleventh failed: df1d4f9 can refuse every request on an idle cluster.** When exactly 64 keep-alive
connections arrive in one batch, the listener reports a backlog until the next connection. After 600 ms
that starts `HandoffLimit` at a quarter of 0 waiting requests, and each refusal keeps it in force. Of 100
sequential requests, the last 81 got 429. With 16 or 32 connections, none did.

Its reading of ec553ea found four defects, which df1d4f9 addresses ([overload.md](overload.md)). Three
results were repeated on the classes alone:

| Case | At ec553ea | At df1d4f9 |
|---|---|---|
| Refusals of 6,000 local prefills after the limit has started | 4,218 | 68 |
| Refusals of 8,000 requests in bursts below capacity, after one refusal | 2,900 | 0 |
| Round trips until handoffs that always take 100 ms are all admitted | 54 | 17 |

| Changed test | Verdict |
|---|---|
| `handoff_limit_test.cpp` | Weaker at ec553ea, where it allowed 70 round trips instead of 20. df1d4f9 restores 20. |
| The simulator's deadline check | As strict. It skips shed requests, and since df1d4f9 fails if such a request is dispatched. |
| The network model (abf8ab6) | Stricter: a connection can no longer escape its server's faults. |

**3a2b033 fixes that failure.** An eighth reader, also a model that wrote none of the code, read the fix
and ran the unchanged check on guests of 8 vCPUs. All 44 scenarios passed, the first 31 in two full runs,
as did simulator seeds 1,100,001 to 1,200,000.

- `overload.json` with seeds 1, 2 and 3 had a goodput of 39.8, 44.5 and 37.4 turns/s from 8 to 20 s, and no
  failure or violation. Refusals took 2.3, 1.8 and 3.4 ms at p99, and ended within 1 s of the load.
- By reading, the listener's test keeps its assertions, and with 128 connections instead of 100 it covers
  the defect. It no longer covers a backlog that ends in a partial batch.

## What remains

- The three constants of `ContentionLimit` were fitted on one virtual machine.
- Admission cannot foresee other programs on the same CPUs. One of 7 runs of B after the fourth
  change had a quarter of the usual throughput and failed 46 accepted requests. Another benchmark had
  been seen on those CPUs, and the same seed passed later, but the cause was not proved. The checker
  now reports foreign CPU time.
- Pages that the hypervisor has not backed made a 264 ms prefill take 1.3 to 3 s. That breaks no
  promise, but added TTFT in `full_size.json` was then 3 to 5 s instead of 0.3 s.
- The record cannot show that a released page was really detached. `test_buffer_reuse.py` covers that.
