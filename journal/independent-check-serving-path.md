# Independent check of the promises on the single serving path

A language model that wrote none of the serving code listed the five promises and those of the user documents,
recorded what a separate client sent and received under faults, and checked that record with a separate
program. Its reference for the fake model was written from docs/fake-model.md. For vLLM, the reference
was one instance's response to the same body, with a new `cache_salt`.

## The promises, and the test of each
| Promise | Test of the record |
|---|---|
| One response, equal to the reference | Text, finish reason, `usage`, role and token ids are equal, and log probabilities within 0.0005. An incomplete response is a prefix, and has an error or a broken connection. One `finish`. |
| A stream survives its decode worker, and resumes on another gateway | The same, for moved streams and with `Last-Event-ID`. Event ids have no gap. |
| A dead pod is excluded | A verdict follows within 2 s of the fault. The time of the last `transfer_start` is taken from the fault too. |
| A stalled transfer is abandoned | No load has 2 s without payload, and no request hangs. |
| Buffers are safe | No wrong answer, and no checksum failure without `corrupt_data`. |
| Overload is refused | Each error is a 429 or 503 with `Retry-After`, by the deadline. An accepted request fails only with its decode worker or gateway. |
| Recovery | Afterwards no block or request is held, and every pod is healthy. |
| The API | `X-Request-Id` and `X-KV-Path` are present, and no dispatch string is. |

## The runs
- **Fake model:** 4 pods of 2 ranks, 3 decode workers, 2 gateways, about 55 requests/s, and bursts of 300
  long prompts. Each role was killed, paused and cut off, all trackers at once too, and pods and workers
  were slowed, moved and reset. One run used `http`, and one `multiplexed` with striping.
- **vLLM:** 2 prefill and 2 decode instances of SmolLM2 in float32, 2 gateways, about 1.2 requests/s, and
  a burst of 80. The traffic had greedy streams of multi-byte text, conversations, aborts, `stop`, `echo`
  and `min_tokens`. In the third run, each fault hit a stream's decode instance just after its first token.

The first round shared its CPUs with other work, at a load average of 35 to 70 on 32 cores.

| Run | Requests | Faults | Complete | Moved streams | Wrong | Failures that break promise 5 |
|---|---|---|---|---|---|---|
| Fake, `http` | 8,687 | 33 | 7,138 | 63 | 0 | 8 |
| Fake, `multiplexed` | 8,932 | 34 | 7,612 | 83 | 0 | 0 |
| vLLM | 371 | 32 | 283 | 10 | 0 | 3 |
| vLLM, after the first fix below | 369 | 33 | 284 | 2 | 0 | 0 |
| vLLM, decode faults | 276 | 26 | 192 | 13 | 0 | 0 |

Log probabilities differed by at most 0.00005 in 291 responses. 150 streams had their first token from the
prefill instance, and 15 of those moved. The last transfer started 276 ms after a fault, and the longest
stall was 1.0 s. Four more requests failed with their decode worker or gateway, which the promise allows.
In the burst of the first run, 11 answers came up to about 0.5 s late by the client's clock. The gateway had read
the four that were examined that much later, and the client's clock then still included its own queue.

The second round ran on 4fa87c8, after the last product change, at a load average of 4 to 13.

| Run | Requests | Faults | Complete | Moved streams | Wrong | Failures that break promise 5 |
|---|---|---|---|---|---|---|
| Fake, `http` with striping | 9,771 | 37 | 8,707 | 94 | 0 | 0 |
| Fake, `multiplexed` | 9,934 | 36 | 8,771 | 82 | 0 | 0 |
| vLLM | 345 | 30 | 264 | 5 | 0 | 0 |
| vLLM, decode faults | 226 | 16 | 148 | 9 | 0 | 0 |

Every promise held. Log probabilities differed by at most 0.00005 in 154 responses. 118 streams had an early
first token, and 9 of those moved. The last transfer started 297 ms after a fault, and the longest stall
was 0.8 s. 13 accepted requests got an error after a fault of their decode worker or gateway. Neither round
covered `/v1/responses`, `/v1/messages`, adapters, another router, UCX, parallel vLLM ranks or a GPU.

## Findings
| Finding | Evidence | Result |
|---|---|---|
| The gateway abandoned a healthy vLLM instance. A poll between a step's end and the intake of new requests saw a step age of 0, so the whole step counted as lost time. | Without a fault, 12 requests of a burst fell back within 1 ms. A trace of the polls showed ages of 309, 359 and 0 ms, and then the rescue. | A finished step counts for 100 ms more. `slow` fallbacks went from 57 to 16, in runs with different seeds and load. |
| Admission trusts a speed that shared CPUs do not keep. | The 11 failures above. In vLLM's case the false rescues had filled one instance's schedule to its deadline. | Open, and stated in docs/guarantees.md. |
| Six of the eight mutations no longer matched the sources. | `make mutation-test` failed. | Ported, with the same traces and expected violations. |
| `check` read only the first part of a vLLM load, and took several parts for stripes. | It could miss a stall or an early first token. It reported 15 false violations for prefix hits. | Fixed. |
| Clock alignment assumed that every offer precedes its load. | Untrue for 1,154 of 5,614 striped loads, and for 20 of 281 with vLLM, by up to 8 ms. | It uses the first offer. With vLLM even that one may be late, which matters only on several machines. |

## Checks and fault tests, against b104c65
These are as strict as before, or stricter: the wording of the promises, the fault timeline, the count of
affected requests, the simulator's checks and recovery wait, the liveness tests, the relayed-source and
buffer tests, and the connector's and the vLLM fleet's tests. These changes follow a new behaviour, and were accepted:
- A pod that answers probes while its lookups hang is quarantined, and a worker behind an MTU black hole is
  degraded. The limits on their requests are unchanged.
- `short_prefill` is no fallback. The storm test still limits local prefill of any kind to 2%.
- The stall check ends at a cancelled load, but only for that attempt.
- `Rescue.SecondAttemptSkipsHostsThatFailedAtTheSameTime` allows 500 ms beyond an unstriped prefill of 2 s.
  The user waits up to 1.3 s longer than with the striped second attempts of b104c65.
- A hung step late in a prompt may take 500 ms to rescue. That test is new, and first had 400 ms.
- The simulator's new check of the idle fleet first waits for one retransmission. An earlier refusal breaks no promise.

Two are looser. The new test of adapters allows one rescue without a fault, which is a defect of the product:
the work model has no cost for an adapter.
`Rescue.ShortRequestOvertakesLongWorkOnItsRank` still takes 701 ms against 350 ms, because a
much earlier deadline no longer overtakes. Its replacement tests the present rule, of twice the remaining work.

## Third round, on 1b39dc0
Another language model that wrote none of the code repeated the check, with a stricter harness. Prompts of token ids had repeated
one id, and vLLM had got none. Now the ids vary, as do the order and spacing of the JSON. A decode fault
now exempts only the requests that were dispatched to that worker. "Busy loops" are 4 to 16 processes on
the cluster's 4 CPUs, which run for 8 to 14 s and then stop for 3 to 7 s. Each row is one run.

| Run | Requests | Faults | Complete | Moved streams | Wrong | Break promise 5: failed, ended late |
|---|---|---|---|---|---|---|
| Fake, `http` | 11,172 | 48 | 10,085 | 113 | 0 | 0, 0 |
| Fake, `multiplexed` with striping | 11,001 | 45 | 9,773 | 102 | 0 | 0, 0 |
| vLLM | 292 | 22 | 210 | 3 | 0 | 0, not tested |
| Fake, `http`, busy loops | 11,599 | 42 | 5,928 | 64 | 0 | 0, 1 |
| The same on fcbef2d, before the [changes to admission](unmeasured-reserve.md) | 11,223 | 42 | 6,381 | 100 | 0 | 100, 11 |
| A trial on 651e0f2, after them: 3 CPUs, busy loops and the Python tests | 2,599 | 8 | 1,379 | 0 | 0 | 6, 8 |

Promises 1 to 4 and recovery held. The last transfer started 506 ms after a fault, and the longest stall was 1.7 s.
Log probabilities differed by at most 0.00003 in 91 responses. On 1b39dc0, 6 accepted requests failed after a fault
of their decode worker or gateway. What the earlier rounds did not cover, this one did not either.

**Promise 5 still breaks beside busy loops**, though less often. The one late response took 6.6 s of 6 s. It was sent 2.2 s
after the loops began, and overlapped a pause of the trackers and one of another decode worker. In the trial, responses ended up to 3 s late,
and the affected requests were sent from 1.3 s before the loops began to 1.2 s after. Beside busy loops, 1b39dc0 completed 7% fewer
requests than fcbef2d.

### Review of the changes since fcbef2d
These tests ran on 651e0f2. The new body parser agreed with the general one on 1.5 million mutated bodies under ASan and UBSan.
204 unusual or invalid requests got the same responses as on fcbef2d. A build with thread checks saw no timer or TCP
call outside its event loop's thread, in the trial and the Python tests.

Two changes to tests are looser:
- The burst of `test_overload.py` now encodes its prompts first. Its assertions are the same, but the client no longer
  competes for the CPUs. That competition is the open defect of promise 5, and was no error of the test.
- Three mutation scenarios now pause the gateway and raise `silence_timeout_ms`. They expect the same violations, but
  `check` exempts a paused gateway's requests from `lost_response` and promise 5, so the unmodified run proves less.

## Fourth round, on afe3d02
An interrupted check on e083ba5, whose records are lost, had no wrong answer or leak in 24,714 fake requests with
93 faults and 92 vLLM requests with 13 faults. One failure of promise 5 was not examined. It found that streams with
`return_token_ids` had become non-resumable, which c679ef6 fixes.

Another language model that wrote none of the code then repeated the check, with a new client and checker and the
same topologies. The fake cluster had 7 CPUs and a burst of 200 long prompts every 20 s. vLLM had a burst of 70 every
4 minutes. Each row is one run. Steal time was seldom low, because the rest of the machine was busy.

| Commit | Run | Steal | Requests | Faults | Complete | Moved streams | Wrong | Break promise 5: failed, ended late |
|---|---|---|---|---|---|---|---|---|
| afe3d02 | Fake, `http` with striping | 25% | 10,409 | 43 | 8,260 | 91 | 0 | 0, 0 |
| afe3d02 | Fake, `multiplexed` | 15% | 10,459 | 49 | 8,454 | 108 | 0 | 0, 0 |
| afe3d02 | vLLM, 610 s | 20% | 879 | 74 | 621 | 31 | 0 | 0, 2 |
| c679ef6 | Fake, `multiplexed` with striping | 2% | 12,515 | 63 | 10,329 | 143 | 0 | 0, 0 |
| c679ef6 | Fake, `http` | 34% | 14,178 | 67 | 11,165 | 146 | 0 | 0, 0 |
| c679ef6 | Fake, `multiplexed` with prefix caches | 34% | 14,160 | 65 | 11,230 | 108 | 0 | 0, 0 |
| c679ef6 | Fake, `http`, beside compilers | 0% | 2,681 | 11 | 1,035 | 14 | 0 | 3, 2 by `check` |
| c679ef6 | vLLM, 90 s, possibly beside compilers | 2% | 173 | 8 | 132 | 3 | 0 | 0, 1 |
| c679ef6 | vLLM, 620 s | 3% | 891 | 80 | 675 | 26 | 0 | 0, 0 |

Promises 1 to 4 and recovery held. 237 of the moved streams had `return_token_ids`, and got each id once. The last
transfer started 489 ms after a fault, and the longest stall was 1.7 s. Log probabilities differed by at most 0.00003
in 462 responses. On afe3d02, 38 accepted requests failed after a fault of their decode worker or gateway. The
unexamined failure did not recur without compilers on the same CPUs. No gateway in front of vLLM had a fault, and
what the earlier rounds did not cover, this one did not either.

| Finding | Evidence | Result |
|---|---|---|
| A restarted vLLM decode instance got requests before its API server listened, and three refused connections ended an accepted request. | A stream failed 12.7 s before its deadline. After a kill of the only decode instance, 6 of 6 waiting requests failed. | Fixed in afe3d02, where 6 of 6 completed. |
| **Promise 5 still breaks when a decode device slows down.** | Two vLLM responses ended 2.0 and 4.9 s late without a fault of their worker, at about 18% steal time. Each overlapped faults of a prefill instance and of the other decode instance. | Open. |
| A `deadline` fallback can discard a load that is almost complete. | The load ended 96 ms later. Local prefill took 3.8 s, and the response ended 313 ms late. `check` exempts it, because a second host's fault had ended 69 ms before it was sent. | Open. |
| `check` reports false violations for cancelled vLLM requests. | `missing_fallback` for two requests that the gateway had already finished. `missing_event` for one that was cancelled between its early first token and the decode instance's. | Fixed afterwards. |

### Review of the changes to tests since 7517548
- `Race.LoadThatCompletesDuringItsRescueGivesOneCorrectResponse` has 900 rounds instead of 150. It is as strict about
  the product: the first 150 are unchanged, and each must complete. Only its check that the race occurred is easier to meet.
- The other changes add tests, cases or options, and remove no assertion.
- An earlier change, 9b45a9c, is **looser** than fcbef2d on fewer than 4 CPUs. The burst of `test_overload.py` then allows
  any number of `slow` and `deadline` fallbacks from a healthy pod, and its reviewer had proposed only `slow`. So it
  would miss admission that overfills a pod. Its assertions of promise 5 are unchanged, and its `encoded` form still
  allows no fallback. In 12 runs on 3 CPUs, neither reason occurred.
  `deadline` has since been removed.

### After the fourth round
The serving code has two later changes, which this check did not cover. Admission has [a shortcut](storms.md#admission-of-thousands-at-once) with
the same decisions, and a timeout under 100 ms gets status 400 even if it expires before the engine reports.

afe3d02's probe of the API shifted the simulator's random numbers, and seed 99607 then failed.
A gateway lost its only decode instance 0.4 s after a period of packet loss, and refused a request 1 s later. We inferred a segment in TCP's
back-off. Reconnecting sooner would hide that, but at 15% loss a new connection often loses a second in its handshake. So the check of the idle fleet
now waits for the last such retransmission, and the seed passes.

A further model reviewed that change and the two corrections of `check`. It agreed that the old rules were wrong, and found all three
changes too broad, so we narrowed them as it asked. The simulator still sends no probe during that wait, so it would miss a wrong refusal there.
The reviewer also noticed that clock alignment takes `first_token` to precede the client's first token. That is untrue for a token from
a vLLM prefill instance. It matters only for a vLLM record from several machines, and is not fixed.
