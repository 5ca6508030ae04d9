# An independent check of the library alone

## Problem

The other checks go through the gateway and the fake model. An engine uses only the library, with its own
memory, which is now sent by reference and [revoked](revocable-sends.md) from a lost consumer. This check
uses the Python module as an engine would. Its harness shares no code with the library or its tests.

## Promises and rules

| Promise of the manual or the headers | The record fails if |
|---|---|
| A load ends once, and a successful one has the published bytes. | A load ends twice or never, or a byte differs from the generated content. |
| A source buffer is not reused while a consumer might read it. | The destination of a failed load holds a byte of another request, or the unread bytes in a paused consumer's socket change. |
| Late bytes are discarded. | A destination changes within 250 ms after its load fell back. |
| A stall ends within 2 s. | A load stays open for 2 s while a fault blocks its source. |
| A dead pod is excluded within 2 s. | No verdict comes within 2 s, or a transfer starts 2 s after it. |
| A fault affects only its domain. | A load between two unaffected nodes falls back, or a healthy pod gets a verdict. |
| A fault of the trackers ends no running load. | A load falls back for a reason other than `no_lease`. |
| A lost consumer, a cancel or a decline frees the blocks. | The release takes more than 3 s. |
| Another prompt is refused. | A load with another `content_digest` starts. |
| A pod that returns is used again. | A load falls back 2.5 s after the fault. |

The refusal of overload is the gateway's promise, and is not checked here.

## Method

Three or four sources in two pods and two loaders run as processes, with or without three trackers. Each has a paged
cache of 4 layers in private, pinned, locked, shared or forked memory. A source overwrites a page as soon as its offer is
done. Half of the tickets are created by the loader, 30% of the loads skip a prefix, and 30% of the requests hold, decline,
cancel, withdraw or name another prompt. Options are the defaults, except in the two scenarios that race a resumption
against a revocation with a `consumer_timeout` of 200 ms.

- **41 scenarios under load** run on loopback, between routed network namespaces, and behind a relay that splices. The
  faults are SIGKILL, SIGSTOP from 0.1 to 3.2 s, resets, drops, an MTU black hole, 8% loss, a 4 Mbit/s link, a restart at
  a new address, a hung engine, lost trackers and DNS answers that take 6 s.
- **20 single offers** have a consumer that is paused before it reads. The offer ends by timeout, cancel, `close` or SIGKILL
  of the source, with and without packets waiting in the sender's qdisc.
- One of the 41 is a **control** whose source ignores the release. The harness must find its overwritten bytes, and does.

A destination alone is weak evidence, because a resumed consumer abandons its load after the first read. So the harness
also duplicates the paused consumer's sockets with `pidfd_getfd` and peeks at what it could read.

## Is a revocation a proof?

Yes, while the source lives. On one kernel, the reset of the consumer's own socket empties its queues under the socket's
lock, and a packet that is still on its way finds no socket. To another namespace or a relay, the kernel copies a
`MSG_ZEROCOPY` page before it queues it for a reader, and the release waits for the completions. A relay on loopback
does not own the consumer's socket, so the source copies. No run showed a changed byte after a `revoked` release.

The wait for completions is not bounded by `consumer_timeout`. Behind a qdisc at 100 kbit/s the release took 5.8 to 6.1 s,
and `close` retained the memory. That is the safe side, and the manual now says it.

## Findings

| Finding | Evidence | Change |
|---|---|---|
| A killed source revokes nothing. If its blocks were in a shared mapping that another process then reused, a resumed consumer read the other request's bytes. | 4 of 4 routes, 20,272 to 131,072 bytes in the destination. No such load succeeded, but only the checksum or a timeout stopped it. | "Copy blocks that lie in a shared mapping". Private memory that a forked child overwrites is safe. |
| A load of a created ticket that ended before its offer existed left that offer in memory for the 30 s of `claim_timeout`. | 1 to 6 offers in most scenarios, also without a fault. The unit test passed because its fixture sets 2.5 s. | The end of an early read declines the offer: `EndedLoad.OfferCreatedAfter*`. |
| A consumer that was paused for longer than `consumer_timeout` took the source's reset as evidence, and refused loads from the healthy pod until a probe passed. | 6 of 8 scenarios with one paused loader. | A close just after the consumer's own pause is no evidence: `EndedLoad.*SuspectsNoPod`. The first fix missed a load that starts on the old connection, which the next run found. |

One limit remains. If the offer of a created ticket never comes, because the request was lost or the source restarted at
the same address, the load waits for its whole `timeout` while the engine makes progress on other work. The source cannot
tell that from a queued request. An id of the source's process in the ticket would cover the restart. [A later change](missing-offers.md) removed
this limit.

## Results

| Code | Scenarios passed | Failures |
|---|---|---|
| Before the check | 13 of 39, and 12 of 16 single offers | The late release in 25, loads without an offer, and the killed source. The wrong suspicion had no rule yet. |
| After the first fixes | 52 of 57 | The killed source, and the rest of the wrong suspicion. |
| After all three | 61 of 61 | None. |

The last run took 137 s on 4 cores. Of its 18,749 loads, 14,099 succeeded, and none of those had a wrong byte. Only the control
saw another request's bytes. 201 releases were revocations. The longest stall was 1.76 s (a hung engine), the latest verdict came
0.53 s after its fault, and no transfer started after a verdict. A lost consumer's blocks were free within 2.1 s, except behind the
throttled qdisc. At most 282 loads were open when a fault began. 137 loads whose request the harness had lost were still
waiting for an offer at the end; since the first run, those are counted and are no failure.

Not covered: a real network card (every `MSG_ZEROCOPY` send here ended in a kernel copy), UCX, `BlockPool`, striped loads,
and kernels other than Linux 7.3.

## The slow rule at 1% loss

[The rule's entry](slow-transfers.md) counts 1.6% needless fallbacks, and suspects BBR's periodic minimal window. We repeated
its case (10 MB, 264 ms, a 20 ms round trip, a kept connection) and sampled the sender with `ss`. Four or eight such links shared
two or three cores.

| | Loads | Result |
|---|---|---|
| Rule on | 1,593 | 25 fallbacks, 1.6% |
| Of those, in BBR's `PROBE_RTT` | 47 | 1 fallback |
| Rule off, the series with traces | 1,199 | 11 outside `PROBE_RTT` took 0.71 to 1.41 s. A fallback ends after about 0.61 s. |

So the rate is confirmed, but not the cause. In 21 of 22 traced fallbacks, BBR's bandwidth estimate had dropped from 360 to
510 Mbit/s to between 2 and 57, at the start of the load. It then grows by about a quarter in each 100 ms. With the rule
off, the 7 loads that had at most 2.3 MB after 300 ms took 0.83 to 1.41 s. Most of these fallbacks therefore save time, and
a more tolerant rule would make them worse. The rule is unchanged. The target of 0.1% is still missed if every fallback counts, and
meeting it needs a sender whose rate does not collapse. We did not find what triggers the drop; a lost last packet of the
previous load is a guess.

## Review of changed tests

Where the table names a mutation, we applied it to the library and ran the unit tests.

| Test | As strict? |
|---|---|
| `AnnouncementStartsTheStallClock`, removed with its call | Yes. The pong has replaced the announcement, and ignoring it fails `PongsAreNoProgressForAReadWithPublishedBytes`. |
| `LinkMonitorTest.*`, now `SlowRead.*` | Yes. Each of the two old behaviours fails a new test when it is removed. The exact rate is now checked only through time bounds. |
| `WaitingForPrefillIsNoStall`, `TimeoutEndsTheLoad*`, `PausedConsumerSuspectsNoPod`, `VoteOfOneCutOffTracker*` | Yes. Their engines now report progress, as the new contract requires, and the assertions are the same. |
| `ClaimedOfferDoesNotHideNewerExpiredOnes` | No. A working engine keeps its unpublished offer even if a claim does not stop the claim timer. `ClaimTimeoutDoesNotEndARunningLoad` restores that half. |
| `PayloadOfAnotherReadIsNoProgress` | Yes. Counting late bytes as progress fails it. |
| `test_pongs_and_irrelevant_chunks_are_not_progress` | Yes, by reading. Its forged pongs name no read and now have no effect, but the relay also forwards the real ones. |

## Repeat on the code of release 0.2.0

All 61 scenarios pass, with 13,828 loads compared byte for byte. The harness changed in one place, and
no rule did. It had sent all its requests from one datagram socket, so a paused pod filled that
socket's buffer and requests to the healthy pod were dropped too. It now has one socket for each peer.
