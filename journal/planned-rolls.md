# Histories in a rolling replacement

## Problem

In `large_agents`, a turn streams for 30 s and every node is replaced within 128 s. So a quarter of the turns lose their prefill instance, and a quarter
their decode instance. [History copies](history-copies.md) were built for short answers and small fleets, and three of their assumptions fail here.

- **The gateway's 256 MiB held the wrong prompts.** They are the last 11 s of one of 12 gateways' turns. A stream lost its protection a third of the way through,
  although its body was in memory anyway. With more room, a gateway kept copying prompts whose conversation had continued on another gateway.
- **A draining vLLM takes no request,** and an instance offered a history only to a new one. The API server stops its tokenizer at SIGTERM, so no hook can admit one.
  The fake engines accept such requests, which hid the loss. Even there, a third source costs a sixteenth of the prefill time in the estimate. So a stream of
  over 70,000 tokens without its prefill instance never moved, and was cut at the drain's timeout.
- **Copies were paced for each gateway,** although the links that they load belong to their sources. At 25 GB/s that allowed one in 1.6 s.

**The least work.** Each conversation must cross the network once for each role, by a turn, a move or a copy, and no token has to be computed twice.
In the runs below that is 1,900 moves and 1,900 loads, beside 7,900 turns.

## Method

`large_agents_roll` has a sixteenth of the fleet and the traffic, with the same times. Most runs used a build with three changes for the measurement:

- Ranks treat the preload as cached, which shortens it from 450 s to 40 s.
- Each of the 4 gateways keeps 64 MiB of prompts. That is the share for each conversation that 16 gateways have at full size.
- *As vLLM* means that a draining agent refuses offer-only requests.

A turn is *good* if its first token comes within 1 s of its new tokens' prefill time. A history is *lost* if its turn computed over 9,000 tokens beyond the new ones.
The figures cover the turns from the first drain on. Each row is one run, on 7 CPUs of a busy machine, and no output was wrong.

## Design

| Part | Removes |
|---|---|
| **A running request is a source.** The offer names the dispatch of the stream, and no request is uploaded or tokenized. A moved stream has the prompt of its predecessor, so their digests are equal. | The need for a new request on a draining instance, and the price of a third source. |
| **The prompt of an open request is always kept,** and counts against the 256 MiB only from its end. | The eviction of streams. |
| **Each turn of a chat records a successor key** of the previous turn. A gateway that finds it in the index drops that prompt. | Copies of outdated prompts, and their memory. |
| **A prompt names its holders,** and is checked within 100 ms of the drain of one. If all of them drain, the copy starts at once. | The delay of 2 s, and of a scan that took 700 ms. |
| **Pacing is for each source.** | The limit for each gateway. |

Copies still need an idle rank without cache pressure, and the upper half of the recovery budget. A draining gateway now goes on making them.
No drain waits for anything new: an offer from a running request ends with that request.

| Option | Verdict |
|---|---|
| A draining instance stays until its conversations have returned | Not built. vLLM could not answer them, and 30 s for each of three workers a second idles a quarter of the decode fleet. |
| Copy a stream only when its decode instance drains | Built first, and measured below. It makes half as many copies. But a turn that ends with one holder has 2 s in which a drain of vLLM loses it, which cost 0.2% of the turns. It also gives up the second copy against a crash. |
| **Copy a stream 2 s after the loss of its prefill instance, from the running request** | Chosen. The copy is the load that the next turn would have needed. |
| A draining gateway stays until its conversations have returned | Not built. It cannot tell a pause from an end, so every exit would take its whole timeout. |
| Instances keep the token ids of what they cache | Not built. It would survive a gateway's restart, but needs a request without a prompt in the protocol and in the connector. |

## Results

The parts were measured together, except the choice of when to copy. "Before" is 238bf2f, and for seed 2 the parent of this change, which ran beside it.

| Seed, engines | Code | Good turns | Lost histories | Refused | Longest token gap | Copies | Nodes' CPU time |
|---|---|---|---|---|---|---|---|
| 1, as vLLM | Before | 96.27% | 175 | 66 | 69 s | 791 | 550 s |
| | Copy only at the decode instance's drain | 99.27% | 28 | 5 | 0.72 s | 1,397 | 479 s |
| | Now | 99.65% | 7 | 0 | 0.75 s | 2,869 | 431 s |
| 2, fake | Before | 99.13% | 13 | 9 | 29 s | 1,044 | 442 s |
| | Now | 99.45% | 9 | 0 | 0.94 s | 2,741 | 435 s |
| 3, as vLLM | Before | 97.00% | 173 | 35 | 33 s | 868 | 539 s |
| | Now | 99.66% | 15 | 0 | 0.71 s | 2,854 | 403 s |

Only seed 2 compares the CPU time of this change alone. The other builds also have cheaper turns.

One run of the scenario itself, without the three changes, lost 2 histories, both after a refused turn. Of its first 4,948 turns in the roll, 5 were slow. Then other runs
took its CPUs, the gateways held and refused requests, and it ended at 86%. So it is void as a measurement.

**The shipped scenarios** ran at a quarter of their size, with 16 pods of 2 ranks and 10 decode workers. Six runs shared 7 CPUs, as vLLM and with seed 5.
*Real links* are as in [history-plans.md](history-plans.md).

| Good turns; lost histories; copies | The parent | Now |
|---|---|---|
| `agents_idle_roll` | 96.1%; 30; 584 | 97.1%; 23; 457 |
| The same on real links | 85.8%; 86; 136 | 94.5%; 28; 455 |
| `agents_mass_loss` on real links | 98.8%; 0; 50 | 98.7%; 0; 71 |

An earlier pair of the idle roll gave 97.4% for 238bf2f and 96.9% for the first form of this change, so its first row shows no gain.

The session goodput of `agents_roll` at that size was 100%, **98.8%** and 99.1% for seeds 11 to 13, with one lost history in all. 4 of the 7 misses of seed 12 were turns
that no decode instance would admit for its reserve. 65e23bc ran beside each, and had 95.5%, 76.6% and 75.5%. But it lacked CPU time, with 2, 26 and 19 false verdicts,
so those figures do not isolate this change.

**On vLLM 0.33** on the CPU, a stream's successor loaded 2,240 tokens from the draining instance in 204 ms, and the answer was right.
**With 65e23bc** as the engines or as one of two gateways, all 84 turns of a small roll were correct in each direction, and copies were made.

## Wrong guesses

- **I expected the scaled scenario to show the problem by itself.** With 256 MiB for a sixteenth of the conversations, and fake engines, the old code had 99.65%.
  One gateway has the right share of memory, but its thread was saturated, and so was a run on 3 CPUs. Both are void.
- **I counted only the loss of a prompt's own holders.** On real links many turns are computed on their decode instance and have one holder from the start.
  As before, any outage now gets those a copy. Without that rule, the idle roll on real links lost 54 histories instead of 28.

## What is left

- **A gateway's restart still forgets its idle conversations.** That is over half of the losses in the idle roll, whose four gateways all restart within the minute of the engines.
  Restart gateways before or after the engines.
- **A conversation that pauses beyond the 256 MiB** gets no copy. Nearly all remaining losses in the large scenario are preloaded conversations that had been idle for 35 s and more.
- **Both holders of an idle conversation drain within about 0.3 s,** or its only one does. vLLM is then no source.
- **Most slow turns are no longer lost histories.** Of the 28 in the run with seed 1, 8 are first turns that cached turns overtook. Another 6 are long prompts whose decode agent
  fell back to local prefill for its deadline, and which got a second attempt 1 s later. In 4, a drain came before the first token, and the second attempt computed the prompt beside the first.
  3 turns waited behind such urgent prompts.
- **A tenth of the moves repeat,** and copies go to ranks that the roll has yet to reach. Preferring young instances would save about a quarter of the copies, but no agent publishes its age.
