# Conversations in the load generator

The report counted only handoffs in flight. A lost pod also costs each of its conversations a history, and about 95% of an
agent's prompt is history. A throwaway comparison of two replayed traces had shown waits of 6 s that no figure contained.
It was an open loop, so a turn could arrive before the answer that it quoted.

## What a client does after a refusal

A paired wait needs the same turn in a run with faults and in one without.

| Option | Why not |
|---|---|
| Retry until served | The number of requests then depends on the cluster, and a refusal becomes a long TTFT instead of a miss. |
| End the conversation | It sheds the most expensive sessions, so a collapse would look like a recovery. |
| Continue without the answer | Every later prompt differs from that of the other run. |
| **Continue with the reference answer** | Chosen. The model is deterministic, so this is the received text whenever the response was correct. |

The references are computed before the run, and each takes 8 bytes. A request body is then a function of the trace alone. It is
copied from ranges of one corpus, so the workers keep no history, and a wrong output cannot make later turns look wrong.

A refused turn counts as lasting its generation time. Otherwise refusals would speed a conversation up, and add load to
an overloaded fleet. A conversation that falls behind has to stop somewhere: its unsent turns are misses.

## Reaching the steady state

By Little's law, computing the open histories takes *load x time between turns x prompt / new tokens* of the whole fleet. That is
about 60 s for the agent scenarios, whatever the fleet's size. Three shortcuts were rejected without building them:

- Histories that share a long prefix are quick to compute, but then no pod's loss loses one.
- Devices that run faster during a warm-up would miscalibrate the agents' meters.
- Filling the caches through a side channel bypasses the placement and the prefix index, which are under test.

So the preload sends the histories through the gateways, at a constant token rate and longest first. Which conversations are open
comes from simulating the earlier arrivals, so long ones are overrepresented as they should be.

The first preload failed. On an idle fleet of 32 ranks, 3 prompts a second of 40,000 to 110,000 tokens waited 10 to 20 s, and then
every request was refused. A new gateway uses two devices for such prompts, and one more for each first token. The preload now
begins with 3 s of short requests. The cold-start scenarios have none, and keep showing this.

## Which turns are affected

Only the pod that prefilled the *last* turn counts as a holder. A pod that prefilled an earlier one also holds a prefix, but counting
it would add turns that never needed it, and raise the goodput. Other turns are reported for a window around each fault, for the same reason.

Added TTFT used to subtract the prefill time of the whole prompt. With caches that forgave a 70,000-token miss 7.7 s. It now subtracts the
tokens that the run without faults computed.
