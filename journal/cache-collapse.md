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

## What is left

- With caches smaller than the sessions, LRU thrashes: in `cold-start-small-caches` about half of the attempts are still refused.
  The fleet would have to refuse the cold conversations and keep the others resident.
- While every rank's queue is beyond the limit, a cached turn that cannot overtake is refused like a cold one.
- A new gateway uses few devices until first tokens arrive on time, which delays a cold start of long prompts.
