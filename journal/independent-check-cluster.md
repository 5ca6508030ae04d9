# The independent check of the cluster under external faults

Done by a language model that wrote none of the serving code, after admission, reservations and
second attempts were rewritten. Its harness is kept outside this repository. The client is C++ with
its own implementation of `docs/fake-model.md`, and the checker is Python. Neither shares code with
`bench` or `check`.

## Method

Each scenario starts 3 trackers, 3 pods, 3 decode workers and 2 gateways by hand, unless it needs
another shape, each in its own network namespace. Only sizes differ from the defaults: 8 KiB of state
for each token, and pools of 2 GiB. All of them and the client share 3 CPUs, which serve about 110
requests a second. The usual load is 40 a second, with log-normal prompts (median 1,000 tokens), and
a tenth of the clients cancel. Faults are signals, `ptrace`, nftables, `tc`, `ss -K` and a DNS server.

| Promise | Source | Rule |
|---|---|---|
| Exactly once | `guarantees.md` | Every text, partial or resumed, equals the second implementation. Event ids have no gap, and nothing follows `[DONE]`. Each request and admission ends once. |
| Exclusion | the same | A majority votes within 2 s of a fault, by the checker's own count. No transfer starts 2 s after the fault or the vote. |
| Stalls | the same | No load stays open for 2 s under a fault that blocks it, and none records a 2 s stall. |
| Buffers | the same | One release for each offer, no checksum failure, no token from an unverified load, and empty pools afterwards. |
| Overload | the same, `http-api.md` | Errors are 429 or 503 with `Retry-After`. They and complete responses come by the deadline. No accepted request fails after one fault, and nothing is refused without overload. |
| Trackers | `guarantees.md`, `architecture.md` | Their faults fail nothing and cause no verdict. Without them, workers prefill locally. |
| Recovery | `architecture.md`, `operations.md` | A pod serves again within seconds, also at a new address or under a new name. Slowness is never `dead`. |
| Operations | `operations.md` | Drains, rolling upgrades and a rotation of the secret lose nothing. A node that cannot work is not ready and names the cause. Blocked output stops neither heartbeats nor an exit. |
| Streams | `http-api.md` | `Last-Event-ID` resumes on another gateway. A cut stream is an error, also through nginx. |

The 49 scenarios cover kills, pauses, repeated short pauses, hung compute threads, partitions in one
or both directions, 2% and 15% loss, MTU black holes, blocked data or RPC ports, slow links, resets,
moves, new names, scale-downs, slow DNS, the loss of all trackers or all workers, another model,
striping, UCX, busy loops, bursts, 4 and 15 times the capacity, and prompts of 131,072 tokens.

To show that the harness can fail, 19 of them also ran on the first release. It failed 15, one with
38 wrong texts. It passed the two for starved CPUs, the overload after a drain and the stalled
handoffs, so those four are weak evidence.

## Counts

The main runs were 336 scenarios on five builds and three machines: 430,337 requests, of which
156,345 completed. Nearly all others were refused in the overload scenarios, or cancelled. There was
no wrong byte, late transfer, missed stall, leak or crash. Every finding concerns overload.

| Offered, requests/s | 100 | 130 | 450 | 1,500 |
|---|---|---|---|---|
| Completed a second, in seconds 7 to 14, on two machines | 91, 91 | 116, 98 | 110, 118 | 115, 97 |

In the first 3.5 s of the highest rate, the p99 of the time to first token was 5.5 to 6 s, and then
about 2 s.

## Finding: long work locked out short work

Beside 600 prompts with 10-minute timeouts, or four prompts of 50,000 tokens, 30-token requests were
refused or waited for seconds. The unit tests passed, because their long prompts never fell back.

| Build, cumulative | Runs with a refusal | Worst run | Runs with a p99 above 2.5 s |
|---|---|---|---|
| As found | 18 of 20 | 68 of 136 | 2 |
| A short request's forecast leaves out long work | 2 of 20 | 112 of 119 | 1 |
| A long reservation tolerates a delay of 1% | 2 of 20 | 22 of 131 | 5 |
| Short jobs pass urgent ones and older fallbacks | 2 of 16 | 2 of 126 | 0 |

The remaining refusals come from both workers at once, when first touches and CPU contention have
raised their measured slowdown.

## Finding: accepted requests failed beside busy loops

With a busy loop on each CPU, all ranks were equally slow, so none was an outlier. The workers'
devices idled for 9 s, and the fallbacks began at the last moment. But the loops had slowed those
devices too, by more than an idle device's probes showed. An earlier build did not fail; the absolute
threshold for an outlier had been removed in between.

| Design | Runs with a failed or late request | Mean completed | p99 of the first token |
|---|---|---|---|
| As found | 4 of 8 | 132 | 8.7 to 10.1 s |
| A: fall back when a handoff has lost a quarter of its slack | 0 of 8 | 146 | 5.5 to 8.4 s |
| B: a rank that is 20 times slower is always an outlier | 0 of 6 | 195 | 3.2 to 4.1 s |
| A and B | 0 of 6 | 189 | 3.2 to 4.9 s |

B stays. A also shortens a simulated slowdown of 18 times from 7.2 to 4.9 s, but adds nothing on real
processes. With it, 2 of 6 runs of the four long prompts refused short requests, against 0 of 6. It
is the commit "Fall back before a late handoff has used up its slack", which the next one removes.

## Not fixed: short deadlines on saturated CPUs

In 3 of 32 runs with 1.2 s timeouts beside 30,000-token prompts, 7 accepted requests in all got a
retryable 503 at their deadline, although at most one host or tracker had a fault. In those that were
traced, the worker's device had become 9 or more times slower after the admission, because the other
nodes on its CPUs were busy or touched new memory. At 6,000 requests a second, 3 streams in 1 of 6
runs ended up to 442 ms late. `guarantees.md` counts a sudden slowdown as a fault of the worker, so
the promise is narrower than the original one.

On a machine that other programs also loaded, one run refused 5 of 96 requests beside 100,000-token
prompts and a paused pod, and one abandoned 4 healthy handoffs of a burst of 20 as `slow`.

## The last run

After these fixes, 47 scenarios ran once more on the loaded machine: 63,618 requests, of which 20,219
completed. 44 passed. Both scenarios of long work still refused short requests, 15 of 131 and 15 of
119, and 3 accepted requests with 1.2 s timeouts failed during faults of one host.

## Wrong guesses of the harness

- A quarantine keeps the incarnation, so later transfers from it are no violation.
- Three trackers may vote on three incarnations. Each vote covers the lower ones.
- UCX connects no two nodes that share an IPC namespace but not a network namespace.
- Two decode workers may share a name. `operations.md` said otherwise, and was corrected.

## Review of the tests that changed with the rewrite

| Change | As strict? |
|---|---|
| The baseline's system test waits 3 s instead of 30 | No: only the library's timeout was still tested. `Baseline.*` now tests the worker's 30 s. |
| A killed node may lose its last events | Yes. On a record with 64 kills and other faults, `check` raised no false alarm when each target lost its last 2, 20, 100 or 240 ms. It cannot see a violation inside that time. |
| A full disk loses 1 event instead of 2 | Yes. The header is now retried, and the count is still exact. |
| A cut last line of the merged file is a warning | No, on purpose. Any other bad line is still an error, and a missing event of a response is still a violation. |
| Prometheus may show a pending alert at first | Yes. No alert may ever have fired. |
| `EventLog.find` sleeps 2 ms | Nearly. An assertion that an event is absent can miss the last milliseconds. |
| `SeedsReachTheFailurePaths` uses up to 1,000 seeds instead of 150 | Yes. It requires more paths, and the build runs those seeds. |
| `assert_fell_back` accepts a second attempt | Yes. It requires one fallback, another host and the matching attempt. |
| The late bytes of an abandoned load | Stricter, except that the next request could prefill locally. Restored. |
| The paused consumer, and the pinned receive buffer | Stricter. |
| The simulator's pools are unpinned | Yes, as in the cluster. 500 seeds also pass with default pools, but none reaches the proof `revoked`. |
| The simulator's stall check | No: it had lost the bound on the wait for tickets and on the reported stall. Restored. |
| The simulator's lifecycle check | No: a second attempt needed no open admission. Restored. |
| The simulator excuses a request after a lost packet on its own path | Stricter after the first token, and looser before it. `guarantees.md` states the exception. |
| Overload is refused within 520 ms instead of 20 | No, because the gateway now holds requests. Tightened to 270 ms. |
| The 400-transfer tests warm the gateway up | Yes for the fault. A cold gateway no longer starts 400 at once. |

The review also found that `check` did not follow a second attempt to its admission. It reported
`missing_fallback` when a client cancelled during one, and missed such a load if it never ended.
`SecondAttemptTest.*` covers both.

## Repeat on the code of release 0.2.0

The unchanged harness passed 47 of 49 scenarios, on 8 cores while clang-tidy and two vLLM instances
ran on the others. It sent 63,964 requests, with no wrong output. Both scenarios of long prompts
beside short ones passed. The two failures break promise 5, and were not rerun or fixed:

| Scenario | Result |
|---|---|
| 10 times the capacity, from a cold start, with 4 s timeouts | 2 accepted requests got a 503 at their deadline, beside 668 that completed. |
| 6,000 requests/s | 22 accepted requests got a 503, one response ended 789 ms late and one error came 272 ms late, beside 2,422 that completed. |

The two requests of the first row were traced. They were admitted 250 ms into the overload, fell back
from a starved rank at 1.5 s, and then did not finish local prefill in the remaining 2.5 s. The likely
cause is that refusing the overload takes the CPUs that the fake devices share, so a device is several
times slower than the speed at which it reserved time. A larger margin would only move that limit.
A fix needs either devices that do not share the gateway's CPUs, or a reservation that a gateway can
move to another worker.
