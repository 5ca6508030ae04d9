# Degraded pods

## Problem

On release 554d556 a pod that limps was never excluded, because every probe of it passed. With one
pod of three 5 times too slow, 17% of all requests still went to it. A host whose link was cut to
20 Mbit/s kept 19% of the traffic, although none of those transfers succeeded: each was abandoned
quickly, so its queue looked empty and attracted the next request.

## Where the decision is made

| Option | Verdict |
|---|---|
| Trackers vote on slowness, from larger probes | Not built. A probe does not run the engine, so it cannot see slow compute, and probes as large as handoffs would load the link that they test. |
| Ranks report their own rate | Not built. It sees neither a slow link nor blocked RPC ports, and vLLM reports no rate. |
| Each gateway times the handoffs that it places | Chosen. It needs no message, and covers every cause and both engines. Its limit is that each gateway needs its own six or more samples of the pod. |

## The test

The requirements pull in opposite directions: find a pod within 2 s from about 7 samples a second
(64 pods and 8 gateways at peak), and never exclude a pod that is only twice as slow, or any pod when
all are slow, over millions of handoffs on a machine whose scheduling noise exceeds a handoff's time.

- **A fixed count of consecutive failures**, as in Envoy, has no notion of noise. With 20% of
  handoffs late under load, five in a row happen once in 3,000.
- **One threshold at 3 times the typical time, against the peers' rate at that threshold**, fails the
  2x requirement on paper: a pod that is twice as slow is late for 30% of its handoffs where its
  peers are for 2%, which is overwhelming evidence of a difference that does not matter.
- **Chosen:** the null hypothesis is "at most twice as slow". The pod's rate at one level of slowdown
  is compared with the peers' rate at half that level. Four levels run side by side, so a pod whose
  handoffs are all abandoned is compared with the rare handoffs that are 12 times late, and is found
  from five samples, while a mildly slow one takes more.

The peers' rate is the larger of a recent average and the rate during the pod's own run of late
handoffs. The second term is what keeps the onset of an overload from excluding whichever pod
reports first.

Evidence is capped at the threshold, and the late handoffs must have started over 750 ms. Without
that, one 100 ms pause of a pod that gets 300 requests a second would be 30 late samples.

## Proportion and return

A first design lowered the share continuously with the evidence. It defeats itself: at an eighth of 7
samples a second, the next sample takes over a second. So there are three steps. Significant evidence
limits the pod to a quarter of its share, persistent evidence to a twentieth, and each trial on time
doubles the share again. A late trial quarters it, which is the back-off. Trials are real requests of
about the median size, because a short prompt passes on a slow link, and a long one costs its user most.

Scoring hosts as well as pods would find a slow link four times sooner, but one failed pod then
counts against three healthy ones, which is a false verdict. Pods are scored alone.

## A wrong guess: a new incarnation is not a new pod

The first version forgot its evidence with each incarnation. On 8 real prefill hosts, one link was
cut to a tenth for 12 s. Heartbeats queued behind payload, so the trackers voted against the pod five
times, and each time its ranks took a new incarnation in place and passed a probe on the link that
had just drained. The pod was never degraded, and kept 19% of its fair share against a target of 10%.
The evidence now belongs to the ranks' processes, and a second verdict within 3 s of a readmission
degrades the pod by itself.

## A wrong guess: late handoffs are not independent

At three times the capacity, with 3 pods of 2 ranks on 8 CPUs, one of two runs degraded a healthy
pod. One starved job held up both of its queues, and the workers abandoned nine handoffs within
100 ms. They had started over 850 ms, which passed for persistence. The deciding handoff must now
also have started after the first late one ended. That costs nothing for a real fault, whose first
handoff is abandoned within about 400 ms.

## A wrong guess: a random start is a random choice

The search for an idle pod started at a random index and went on in name order, as it had in 554d556.
So the pod after 16 lost ones got 17 shares. On loopback that cost nothing. On 140 machines with
half-used links, that pod's link saturated, it was degraded, and the hot spot moved on to the next
name without end: 605 false verdicts in one run. Shuffling during the search left 3, and cut the
busiest pod from 172 requests a second to 41.

The new order also failed a test of the vLLM gateway, by 36 ms. That exposed a second defect: each
prefill that was abandoned as slow entered the fleet's cost estimate, so the slow instance raised the
threshold by which it was judged, and successive requests waited from 951 ms up to 2,036 ms. Such a
sample now counts only if no other was taken meanwhile, and the same requests wait 951 to 1,113 ms.
