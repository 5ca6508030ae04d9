# The collapse of a fleet with long histories

## Problem

A fleet with agent sessions refused most turns without any fault, and never recovered. `simulate_sessions agents 1` shows it:
160 sessions of about 55,000 tokens start within 200 s on 16 ranks, and their turns need a third of the capacity. After 80 s, 78% of
the attempts were refused, and then 94% to the end. The devices were busy with 10 times the new tokens. A complete [index](prefix-index.md) changed little: 89%.

## Cause

1. A cold history takes a rank for 6 s. Shorter prompts could delay it by only half of the wait limit, which is about four turns.
   The agent did not even publish it as overtakable once a quarter of its remaining time exceeded that budget.
2. The rank's other conversations then saw a wait beyond the limit of 1 to 3 s.
3. To avoid a refusal, the gateway sent each to an idle rank, where it was a cold history. That rule was written for hot system prompts.

Each cold history thus caused more than one other. A refused turn comes back, so the backlog never ended.

## Changes

- **Overtaking.** A turn that is at least half cached may delay a long prompt by three quarters of the delay that its deadline allows.
  Other prompts keep the old bound, so traffic without caches is unchanged.
- **Staying.** An idle rank still gets the request admitted. But the request waits for its own rank if that ends sooner, and that rank's agent
  extends the wait limit by the time that the hit saves. A hot prefix now spreads when its queue is longer than its own prefill.

Prototypes of each, on top of the index, in `agents` (one run each). A good turn has its first token within 1 s of its new tokens' prefill time.

| Change | Good turns in the last 40 s | In the worst 20 s after the first | Computed over new, last 40 s |
|---|---|---|---|
| None | 9% | 8% | 9.5 |
| Overtaking | 98.8% | 85% | 2.01 |
| Staying | 99.7% | 84% | 1.17 |
| Both | 99.7% | 97% | 1.18 |
| [The suffix in place](history-in-place.md) alone | 99.9% | 97% | 1.08 |
| All three | 99.7% | 98% | 1.10 |

Any one of them breaks the chain at this load. I had expected the index to be the cause, and then that cold prompts would need a queue of their own.
`cold-start` starts the same sessions within 40 s, which is a real overload. Before, 93% were refused to the end. Now the refusals
stop once the histories are computed, and from 100 s on every turn is good.

## Each commit by itself

`bench --paired` on timed devices: 32 ranks and 10 decode workers at half load, with histories of about 12,000 tokens. A pod and a decode
worker are killed in turn. Each row adds one commit, and has two seeds, with 36 to 54 affected turns each.

| Commit | Turns served | Affected turns within 1 s | Other turns | Computed over new |
|---|---|---|---|---|
| Baseline, c28a088 | 48%, 69% | 29%, 54% | 25%, 43% | 3.01, 2.61 |
| The directory, 8a30dfe | 67%, 100% | 51%, 78% | 46%, 97% | 2.70, 1.25 |
| The suffix in place, a659227 | 100%, 100% | 94%, 90% | 98.8%, 99.2% | 1.08, 1.11 |
| Overtaking, 6ad0c83 | 100%, 100% | 93%, 88% | 98.4%, 98.4% | 1.12, 1.11 |
| Staying, 5277c8b | 100%, 100% | 92%, 95% | 99.0%, 99.5% | 1.11, 1.06 |

In the first two rows, the first seed also collapsed without faults, so its paired waits mean little. The last two commits gain nothing
measurable here. They matter when the decode instances lack the history: over two seeds of `cold-start-small-caches`, 9% of the attempts were good with the suffix
in place, 48% with overtaking, and 47 and 59% with staying and the retraction of cancelled prompts. So staying has the weakest evidence.

## At full size

One run of each scenario at 169b8f4, with seed 71. No output was wrong, and no verdict false. **The fleet still overloads itself at 56% load.**

| Scenario | Served | Within 1 s of the new tokens' prefill | Affected turns; others | Computed over new |
|---|---|---|---|---|
| `agents_cold_start.json` | 99.6% | 96% | | 1.08 |
| `agents_pod_loss.json` without faults | 93% | 87% | | 1.31 |
| `agents_pod_loss.json` | 84% | 73% | 35% of 406; 76% | 1.70 |
| `agents_mass_loss.json` | 57% | 43% | 15% of 408; 30% | 1.68 |
| `chat_conversations.json` | 100% | 100% | | 1.46 |

The run without faults served too few turns, so both session goodputs are void. I did not isolate the cause of its refusals. These fleets have 40 decode workers for
128 ranks, against 8 for 16 in the simulator, so their spare compute probably cannot take a lost pod's turns. The chats' excess is probably the answers,
which a prefill instance computes again, and which are almost as long as the messages. A history transfer would address both. [history-failover.md](history-failover.md) has the causes, and later runs.

## What is left

- With caches smaller than the sessions, LRU thrashes: in `cold-start-small-caches` about half of the attempts are still refused.
  The fleet would have to refuse the cold conversations and keep the others resident.
- A new gateway uses few devices until first tokens arrive on time, which delays a cold start of long prompts.
