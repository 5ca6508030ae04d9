# Pooling the gateways' evidence against a pod

**The records of the runs behind this design are lost.** This entry was written afterwards from commits c7152b7 and
67a8733, their comments and their tests. So it cannot say which other options were tried, how the constants were
chosen, or what each change gains by itself.

## Problem

[The runs with many gateways](many-gateways.md) left these problems open.

- One of 32 gateways sent a pod a request every 2 s, and a degradation takes about four failures. Gateways shared
  degradations and trials, but one of them still had to collect the failures. That took 2 to 13 s, and a slow link
  kept 41% of its share.
- Short prompts passed their trials during the fault.
- When every link was slow, full queues dropped packets, and the trackers' probes failed.

The commit names one more. Most handoffs of a host that loses packets are in time, although each risks a long delay.
Their times cannot tell such a host from a busy one.

That entry also ruled out the two simple ways to share results. Sharing all of them costs 32,000 messages a second.
Sharing only failures counts them 32 times as much as successes.

## Design

### Gateways share a failure and the results that follow it

A gateway tells the others of each failure and of the next five successes, through the instance's agent. A pod without
failures costs no message.

| Rule | Reason in the code |
|---|---|
| A token bucket allows one shared result in 50 ms, and 128 at once. Results of a degraded pod are exempt. | An overload must cause few messages. |
| Failures may use only half of that bucket. | Failures alone would degrade a healthy pod, so successes need a reserve. |
| Other gateways' successes count only if another gateway has seen the fault too. | Otherwise they say nothing about it. |
| For a shared fault, the peers' failure share is at least the share of peers whose last result failed. | Shared results of one pod arrive faster than a gateway's own results of the peers. Their sum would overstate failures, but each peer's last result is a fair sample. |
| Only a gateway's own failure completes the evidence. That gateway then announces the degradation. | All gateways agree. |

### A result has six values instead of two

| `Outcome` | When | Effect on the evidence |
|---|---|---|
| `kSuccess` | The handoff was in time. | It counts for the pod. |
| `kInconclusive` | Noise can explain the delay, or the device was slow within the healthy range. | None. As a trial it raises the share by about a fifth, where a success doubles it. |
| `kSlowDevice` | The device took over three times as long as a typical one. | One failure. The next success refutes all of these, because a slow device is slow for every request. |
| `kLate` | The state was delivered late. | One failure in a quiet fleet, and a quarter in a noisy one. Any busy machine has bursts of these. |
| `kError` | An error, or a rescue that the device did not cause. | One failure. |
| `kReportedFault` | The agent reports packet loss. | Four failures, because it rests on many samples. |

The score is a log-likelihood ratio, and 12 degrades a pod: about four failures while its peers have none. These rules
keep healthy pods in use.

- Noisy machines fail in bursts, far above the mean of their peers. So the tolerated failure share rises from 2% to
  42% with the *noise level*, which is highest when about half of the other hosts have had a failure in the last 3 s.
  One such host is a fault, and no noise.
- One short pause fails all open requests. So at most two of those count, and the deciding failure must have started
  750 ms after the first. Four errors of the gateway's own need no such time. Nor does a pod that was restored
  within the last 2 s.
- The score saturates, so a few successes end the evidence of a short burst of any size.

A trial is now a prompt of at least the recent mean length, because a short one is in time even on a slow link.

### A prefill agent measures packet loss

The agent reads `TCP_INFO` on its connections to the gateways, and `LossMeter` keeps a cumulative sum of the
log-likelihood ratio of 15% loss against 1.5%. The sum rises above about 6% loss. While it is high, the agent publishes
`is_lossy`, and each delivered handoff is a `kReportedFault`.

| Rule | Reason in the code |
|---|---|
| Retransmissions that the peer reports as duplicates are subtracted. | A pause of either machine causes retransmissions too. |
| A loss needs a second reading. | The report of a duplicate follows the acknowledgement. |
| One reading counts at most two losses. | One outage or full queue loses all that a connection has in flight. |
| After a loss, the agent sends two more messages every 25 ms until the sum is 0. | An instance with short prefills, or a degraded one, sends only a few packets a second by itself. |

The agent degrades nothing itself. Its report goes through the comparison with the peers, so no pod is degraded when
all are lossy. It does not see loss on a separate data network.

### Trackers defer large probes

A full queue drops large packets first, as an MTU black hole does. So a report causes only small probes while over a
third of the hosts, and at least four, have a report from the last 2 s. Small probes still find a frozen data path. The
cost is that the trackers find a real black hole only after the congestion. A pod without a lease still has to pass a
large probe.

## Tests

`tests/unit/serving/degradation_test.cpp` simulates 16 gateways, 12 pods of 5 ranks and 20 decode workers. Each test
runs with a mean prefill of 2 ms and of 264 ms. These are the tests' limits, and no measurements.

| Fault | Requirement |
|---|---|
| One pod has a slow link, packet loss, slow compute or repeated pauses | From 2 s after the onset it gets at most a tenth of its fair share, and no other pod is degraded. Every gateway has restored it 10 s after the end. |
| The whole network has 1% loss and a 20 ms round trip; all pods are slow; all are lossy; one is twice as slow; machines pause now and then | No pod is degraded. |

`Outliers.OnlyAFailureAndTheNextSuccessesAreSharedAtALimitedRate` and
`PodHealthTableTest.LargeProbesWaitWhileManyHostsAreReported` cover the rate limit and the probes. The simulator has
its own packet counts, so none of these tests reads `TCP_INFO`.

## One unverified note

The only surviving note is of one run of c7152b7 on 144 machines. **It has no record, and nothing has verified it.** So the
manual does not use it.

| Figure | Unverified value |
|---|---|
| Requests | 204,170, of which none was refused, failed or wrong |
| Fair share that the slow link kept | 6.8% |
| Fair share that the lossy host kept | 2.5% |
| Within 500 ms, for a slow link, packet loss, a partition and a kill | 70%, 97%, 100% and 100% |
| False degradations | 1 |
