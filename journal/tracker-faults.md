# What a closed heartbeat connection proves

## Problem
A tracker voted against a pod as soon as a rank's heartbeat connection closed. That made the verdict
on a killed pod take one network delay. But a fault of the tracker closes connections too: resetting
the connections of two trackers declared every pod dead, and 62 to 85 of 1,600 accepted requests
failed. Watchers made it worse, because they dropped a tracker's lease when its connection closed.

## Options
The first three were compared by reasoning. The times are from the simulated network, which has a
one-way delay of 0.1 ms.

| Option | Assessment |
|---|---|
| Always wait for the heartbeat timeout | Safe, but the verdict on a killed pod takes 550 ms instead of under 1 ms, and its paused siblings get new requests meanwhile. |
| Ignore closes when many come at once | The first closes of a burst look like a kill, and a lost rack looks like a reset. |
| Run a data probe after the close | The same reset breaks the probe's connection. |
| Connect to the rank's data port, and vote if it refuses twice (chosen) | Only a host whose process has exited refuses. A killed pod is still dead within 5 ms. |

A firewall in front of the tracker can produce refusals as well. So a refusal counts only once a rank
or a watcher has reached the tracker after it. Heartbeats come in bursts 150 ms apart, so the tracker
pings four watchers instead of waiting. A reset of a probe's connection counts only the second time,
and only if the heartbeat connection has lasted.

A lease never depended on its connection: the argument in `fleet_view.cpp` uses only the time at which
the request was sent. So a watcher now keeps it until it expires, and reconnects at once. With 90
resets of all three trackers, down to 30 ms apart, there is no vote and no lease lapses.

## A majority that is cut off together
A tracker thought itself connected if it saw a majority of the trackers. Two trackers in one lost rack
are such a majority, and declared every pod dead. When all ranks are silent, a tracker now also needs
input from a gateway or decode worker. Those renew only every 450 ms, which is too late for a 550 ms
timeout, so the tracker pings them after 183 ms without input. While any rank sends heartbeats, that never happens.

Trackers that are cut off from the ranks alone still vote. Nothing that they can see tells that case
from the loss of all ranks. The loader covers it: a verdict does not end a load that makes progress.

## Slowness is not death
On real machines, a host's link was cut to 4 MB/s, and its pod was declared dead five times in 12 s.
Heartbeats queued behind payload, and behind our own probes, which had just grown from 8 to 64 KiB to
find MTU black holes. Three trackers and eight ranks made 1.5 MB for each round, up to ten times a
second. **Wrong guess:** we had checked the cost of the larger probe only for an idle fleet.

| Change | Effect by itself |
|---|---|
| Only a pod's first rank gets the large probe, at most twice a second after reports | A storm of reports costs an 8-rank pod 0.6 MB/s instead of 15.7 MB/s, by calculation. |
| Probes without a report are small | Large ones from three trackers, each with two hedges, had starved a load on a 320 kB/s link for over a second. A black hole is now found only once a load has met it. |
| An overdue rank is probed, and a probe that passes postpones its timeout, up to 1.5 s | A delay of the heartbeat connection alone no longer causes a vote within that time. A paused rank answers no probe, so its verdict is no later. |
| Control sockets ask for low delay | It helps only in queues with priorities. We did not measure it. |

## An early signal that is no verdict
A gateway in front of vLLM has no connection to a rank during prefill, and needs to react within
400 ms. A shorter heartbeat timeout would have made each 300 ms pause a verdict, with a new incarnation
and a readmission. Instead, routers see `is_overdue` when a majority has had no heartbeat for 275 ms.
It costs no message in a healthy fleet, and it ends with the next heartbeat.

## The trackers' CPU time
With 128 ranks, 50 decode workers and 2 gateways idle, three trackers used 0.076 cores before these
changes and 0.073 after them, in one run of 6 s each on a busy machine. That is no difference. System
calls are 62% of it, and no function of ours reaches 3%. Only fewer messages would help, and
idle-cost.md has the reasons for the present intervals, so we left them.
