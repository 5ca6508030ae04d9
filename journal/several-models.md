# Several models, and several versions of one

## The problem

A gateway had one pool of instances for each role. Instances of a second model became ready, and a quarter of the valid
requests got 404 from the other model. A filter on the name would have ended that, and left everything else shared: the
typical speed, the outlier comparison, the share of lost pods, the hold queue, the rescue budget and the cost of a load.
A model that is four times slower would have been degraded as a whole.

Placement also chose the prefill instance first, and then a decode instance with its fingerprint. In a rollout the smaller
prefill deployment finishes first, so the one new decode instance of four got every stream.

## Options

| Option | Why not |
|---|---|
| One pool, with a model in each statistic | Each of about ten estimates, and each future one, would need the key |
| One context for each fingerprint | A request without output could no longer move to the other version. Two tenants with the same weights would share admission |
| The name in the trackers' registrations, or in the fingerprint | The first needs new trackers before anything works. The second stops transfers between releases |
| The gateway reads `/v1/models` | It has no API key of its own |
| **One `Context` for each first served name, from the agent's hello** | chosen |

A gateway learns the name only after it has connected, and an `Instance` belongs to its pool. So a new instance starts in the
context that its fingerprint had before, and reconnects from another one if that was wrong. The first context takes the first name that it
hears. A fleet with one model therefore has no further connection, and older agents, which state no name, work as before.

vLLM's configuration keeps only the first served name. The plugin passes the list in the environment, because
`vllm.config.utils.replace` expects every attribute of a configuration to be a field.

## Versions

`select_group` gets the best route within each fingerprint, and takes the one whose decode instance has the fewest streams.
Choosing the decode instance first would only mirror the bug: the last old prefill instance would get the load of all old
decode instances. So a version whose prefill wait exceeds a quarter of the limit loses to any other. A prefix hit is worth up to
twice the streams, which keeps conversations where they are, and still lets a shared system prompt spread.
Models with a common alias use the same function, with their mean streams.

With vLLM on CPUs, 40 users and one new decode instance of four, one run of 25 s each gave these shares of the tokens, without a refusal:

| Prefill instances | New decode instance | The old ones |
|---|---|---|
| One old, one new | 26% | 35, 26 and 14% |
| Only the new one | 22% | 31, 29 and 19% |

## Limits

An unknown name goes to one model. So an adapter that only a resolver plugin knows works for that model, until an instance has loaded it.
