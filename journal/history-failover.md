# Failover of long conversations at full size

## Problem

The first runs on 128 ranks and 40 decode workers [refused 7% of the turns without a fault](cache-collapse.md#at-full-size), and up to 43% with one.
The first figure did not recur once the preload was complete: 256bf28 served all 22,392 turns, 97% in time, with 1.02 computed tokens for each new one.
My guesses were wrong too. The device limit and the decode agents' reserve caused almost no refusal. The records showed these causes:

| Cause | Change |
|---|---|
| A turn was refused when its history's decode instance had a queue of 1 to 3 s. Only prefill instances allowed for a hit. After a refusal, the conversation often came back cold. | **Net wait.** Admission subtracts the time that the hit saves, for either role. This replaces the rule called staying. |
| After the loss of over a tenth of the pods, no prompt overtook another, so turns waited behind cold histories. | **Overtaking** now continues for cached turns. |
| If the holder refused a local prefill, the next decode instance computed the whole history. | **A new plan** on each decode instance. |
| The wait for a decode instance counted three times, as if it delayed the streams. Turns left it for a cold rank too soon. | **The wait counts once.** |
| A rank cancels a handoff whose consumer exits. If its 503 reached the gateway first, the next attempt avoided the only remaining copy. | **The same host** is eligible again once the decode instance is known to be lost. |

## Each change

Each cell is one run: turns served; affected turns within 1 s; other turns within 1 s; computed over new tokens. No output was wrong.
Rows add up. Each run had 5 or 6 CPUs of a busy machine.

| Seed | Changes | `agents_pod_loss` | `agents_mass_loss` |
|---|---|---|---|
| 71 | None | 99.8%; 88%; 96.5%; 1.11 | 90.8%; 67%; 73%; 1.48 |
| | The first three | | 99.95%; 73%; 93%; 1.24 |
| | The wait counts once | 100%; 89%; 96.6%; 1.07 | |
| 9, not tuned to | None | | 90.6%; 64%; 68%; 1.52 |
| | The first four | 99.99%; 88%; 96.6%; 1.05 | 100%; 74%; 95%; 1.08 |

With the fifth change, `agents_decode_loss` went from 88.8% to 97.6% of the affected turns, and their p99 paired wait from 15 s to 1.5 s (seed 9).

The variants below shared 32 CPUs and saturated them, so their runs without faults were void. Compare them only within a group. All have seed 71.

| Runs at once | Changes | `agents_pod_loss` | `agents_mass_loss` |
|---|---|---|---|
| 8 | None | 96.1%; 58%; 81%; 1.58 | 80.3%; 51%; 50%; 1.88 |
| | Overtaking alone | | 91.9%; 50%; 73%; 1.65 |
| | The first three | 99.0%; 69%; 88%; 1.30 | 98.6%; 55%; 86%; 1.42 |
| | Also, no cold prompt on a decode instance (not adopted) | | 98.3%; 66%; 88%; 1.47 |
| | Also, the wait counts 7 times (not adopted) | | 96.7%; 52%; 78%; 1.54 |
| 6 | The first three | 99.7%; 79%; 95%; 1.26 | |
| | The wait counts once | 99.9%; 82%; 95%; 1.15 | 99.9%; 75%; 94%; 1.17 |
| | Also, no affinity of ranks to decode instances (not adopted) | 99.9%; 85%; 96%; 1.13 | 99.8%; 78%; 94%; 1.21, without cold prompts there too |

The new plan was not measured by itself. Without affinity a fleet needs more connections, whose cost I did not measure.

## What only a history transfer can fix

- **A lost pod.** Of 428 affected turns, 52 missed. 10 were first turns whose progress was lost. 25 waited for a decode instance, which keeps
  its conversations for good: after seven losses, decode instances computed 13 devices' worth of prefill, of the 24 that their steps leave. The other 17 computed
  history on a rank instead.
- **Chats.** At a quarter of the size of `chat_conversations`, the ratio was 1.45. Of the excess, 0.38 is answers that a rank computes again, and
  0.04 probably the rounding to pages. Turns on a rank without a copy add 0.003. So placement cannot reach 1.05.
- **A roll** replaces both copies within about a minute. `agents_roll` served 83% with the first four changes, at 2.3 computed tokens for each new one.
  Its 210 failed turns were refused connections: the load generator keeps trying a gateway that drains, twice a second.

## What is left

**A restarted pod gets almost no work.** It lacks the system prompts, so a new conversation prefers any rank that has one and is idle at that moment.
That rank's other conversations then overtake the prompt, and queue behind each other. Seven restarted pods got 36 first turns in all, two of them none, and
`check` reported `pod_not_used` for one. Runs without these changes also left pods unused.

A prototype multiplied a cold prompt's prefill time by 1 / (1 - u), where u is the share of the last 20 s that the rank spent on cached turns. Those pods then
got 210 first turns, and the last one still none. With seed 9, `agents_pod_loss` gave 100%; 91%; 97.7%; 1.04, and `agents_mass_loss` 99.99%; 84%; 96%; 1.05. It assumed four gateways, so
it is not in the product. The agent has to publish u.
