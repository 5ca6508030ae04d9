# Data parallelism

## Problem

24 of 49 published vLLM recipes use data parallelism, and the connector refused it. Each rank has its
own scheduler and connector, but all get the same configuration, and most share one API server.

## What a pod is

Without experts, vLLM makes each rank an independent engine. With experts, every forward pass is a
collective of all ranks, and a rank without tokens runs a dummy pass. We considered three mappings.

| Mapping | Result |
|---|---|
| One pod for each rank | When one rank with experts pauses, the others keep their heartbeats. Each must get a request and stall for 1.5 s before it is excluded. |
| One pod for each deployment | A paused rank without experts takes healthy ranks with it. |
| **One pod for the workers of one process group** | It is exactly the set that a fault blocks. |

That group also gives the workers a channel at start-up. They take the first worker's name and host,
because the defaults differ between machines, and the ranks of a machine now divide the hashing of the
checkpoint. The cost is that a pod on several machines has only one host label.

A pod was not enough. Decode instances have none, and a stall is a signal of one rank. An idle decode
rank of a hung group is also the one that placement prefers. So each agent names a step group, and a
gateway avoids the whole group while one member has failed. The name is random for each start, so that a
dead predecessor, which a gateway remembers for 10 s, cannot exclude its successor.

## Dummy steps

vLLM calls no connector hook in a dummy pass, so one never counts as progress or as a speed sample. But
it lasts as long as the longest step of the group, and a rank can have pending work meanwhile: a request
that lacks blocks, or with asynchronous scheduling one whose last output is still to be processed.

| Option | Why not |
|---|---|
| Report progress from a timer | A hung group would look healthy. |
| Hook the layers of the dummy pass | Module hooks do not run in compiled graphs, and the custom operators differ between releases. |
| Clear the pending work | Unpublished offers are pending work by themselves. |

We chose a 20 times longer progress timeout after a step without tokens. The rank that has the real
step still detects a hang in 1.5 s, and its step group does the rest. The timeout changes in the
device's order, or an empty step would hide a hang of the real step before it. A decode agent allows
for one step of the whole token budget on another rank.

## A gap that this exposed

A decode engine that hung while it had only a load did not count as stalled, until the deadline forced
local prefill. With experts, any rank's hang leads there. A load that is not started, or no longer
reported, now counts as work.

That first covered only a command that the engine had not taken. But a rank takes it at the end of an
empty step, and then blocks in the dummy step. We paused one worker of two ranks and then sent a request,
16 times for each build:

| A load without a report counts as work | Both ranks excluded within 4 s |
|---|---|
| Until the engine takes its command | 0 |
| Unless the engine keeps reporting its free memory, as one does that lacks blocks | 15, after 1,159 to 1,439 ms |

The gateway's polls, its check of step groups and the batching of events were suspected, and were not involved.

In the other trial, the pause began during the dummy steps that follow a group's last request. Both engine
cores were blocked, no agent had work, and the request moved from one rank to the other. A hung API server
that the ranks share looks the same. A request has few moves, so it now prefers an instance that shares
neither steps nor an API server with one that has failed it. The group is still not excluded in that case,
so a new request can go there first. In this trial, the move came after 377 ms.

## Wrong guesses

- The header is not the global rank. With hybrid and external load balancing it is the index within
  the API server. A multi-port rank knows neither that index nor its port, so it counts the earlier
  ranks that have the same `api_address`.
- We expected `--enable-expert-parallel` to run on a CPU once two collectives were added. The kernel
  ignores the expert map and crashes. Experts that are divided by tensor use the same engine loop.

## Not solved

A short prompt that shares a step with another rank's long chunk looks like a slow device to its
agent. Placement does not try to give the ranks equal steps. We measured neither effect.
