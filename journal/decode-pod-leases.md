# Leases on the sources of decode instances

## Problem
A history load reads from a decode instance, so that source needs a failure domain and a lease. Everything that registered with a
tracker was a prefill pod: gateways would have sent it prefills, and its death could have excluded a host.

## Options
These were compared by reasoning, and nothing was measured.

| Option | Assessment |
|---|---|
| A flag in the registration | A tracker of 8f1c180 ignores it, and lists the pod for gateways. |
| A fingerprint that no gateway has | Gateways would list the pod as incompatible, and trackers would refuse it. |
| The consumer's listing as its lease | It has no incarnation, no probe and no final vote, so the 2 s bound would need a second argument. |
| A first message of its own, and reports only for watchers that ask (chosen) | The same votes and leases. An old tracker rejects the message, so there is no lease and the history is computed. |

An old tracker logs each rejection, so a source retries it only every 5 s. Votes on decode pods have their own event names, which keeps
them out of alerts and of the counts of false verdicts. Both kinds share one namespace, because a ticket names only the pod. A prefill
pod wins a collision, so a wrong name costs history loads and no prefill capacity. tracker-scaling.md has the cost for the trackers.
