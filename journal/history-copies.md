# Restoring the second copy of a history

## Problem

A turn leaves its history on a prefill and a decode instance, and the next turn replaces a lost copy. With 1.5 s between turns, a roll
cost only 4 of 5,300 turns their history. With 20 s, as in `agents_idle_roll`, it cost 8%, and the fleet computed 3.3 tokens for each new one.

## Options

| Option | Verdict |
|---|---|
| A draining instance pushes its histories | vLLM rejects new requests from the start of its shutdown, and [offers a history only to a request](history-transfer.md). It would not cover a crash either. Not built. |
| The drain lasts until its conversations have returned | The same objection, and an idle device for minutes. Not built. |
| A third copy of every history | Half as much cache again for all conversations, to cover the simultaneous loss of both holders. That is 1 in 640 of them for a pod and a decode worker of `agents_pod_loss`. Not built. |
| **The remaining holder is the source, after a drain or a failure** | The gateway has to keep the prompts. |

A prompt has about 4 bytes for each token, and shares them with the body that the client sent. So 256 MiB hold about 900 conversations of 70,000 tokens.
Older ones get no copy, and a gateway that restarts forgets all. A copy is an ordinary prefill with a history load and no decode instance.
It costs one transfer, which the next turn then saves if the lost node was its pod. For a conversation that has ended, it is wasted.

## Measurements

Each cell is one run on [the reduced fleet](conversation-overload.md#method), whose gateways do not restart.

| Run | Without copies | With them |
|---|---|---|
| `agents_idle_roll`, seed 1, before the pacing: good turns; computed over new | 91.4%; 3.30 | 99.7%; 1.19, with 610 copies |
| The same, seed 7 | 90.7%; 3.43 | 99.9%; 1.12 |
| `agents_roll`, seed 1, before the pacing: turns that computed their history again; good turns | 4; 99.8% | 0; 99.7% |
| `agents_mass_loss` on real links, seed 1, before the pacing: affected turns within 1 s | 95.8% | **84.3%** |

## Wrong guesses

- **I took the copies for free.** On real links they started at the moment of the loss, beside the turns that needed the same sources.
  A copy now needs a source without open offers, and the next one starts four load times later.
- **The first pacing used the plan's load time,** which includes the source's tokenization. That allowed 158 copies instead of 600, and gained almost nothing: 92.6%.

## What is left

On vLLM, [one test](vllm-fault-phases.md#two-other-checks) has made a copy. [planned-rolls.md](planned-rolls.md) has the later design, which paces the copies for each source.
