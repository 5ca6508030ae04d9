# Caches that hold only a part of the sessions

## Problem

With 700,000 tokens in each cache, the loss of a quarter of the pods had left 14% of the affected turns and 68% of the others
[timely](conversation-overload.md#what-is-left). Was that real work, or misses that cause further misses?

## Method

Unless stated, a run is `bench` on an `agents_` scenario at half size (64 ranks, 20 decode workers, 2 gateways), on 6 CPUs of a busy guest, which two runs
shared. Each cell is one run, and no output was wrong. A turn is *good* within 1 s of its new tokens' prefill, and *warm* if the previous turn was served.
*Strict affinity* is a patch that keeps each turn on the rank with most of its prompt, without loads or planned local prefill, and with the same admission.

## It is real overload

The sessions have about 35 million tokens, and the ranks' caches 45 million. A decode worker's running streams fill most of its cache, so it
has the history of only one turn in eight. Without a fault, new tokens take 38 of the 64 ranks, and misses 8 more. The loss leaves 48 ranks and
34 million tokens of cache, and about 115 histories of 8 s each have no copy. So an affected turn cannot be timely.

| `agents_mass_loss --prefix-cache-tokens 700000`, seed 906 | 7201f8f | 7acf015 | Strict affinity |
|---|---|---|---|
| Affected turns within 1 s of the run without faults | 15% of 228 | 16% of 266 | 6% of 247 |
| Other turns | 75% | 74% | 72% |
| Timely turns, of 11,775; 11,152 without the faults | 9,089 | 9,016 | 8,817 |
| Good warm turns | 91.2% | 90.4% | 90.5% |
| The same in the 10 s of the first loss, and in each further 10 s | 80, 90, 93, 95 | 79, 88, 91, 93 | 83, 94, 92, 92 |
| Refused; of those, turns whose conversation had been refused before | 1,417; 983 | 1,409; 1,029 | 1,591; 1,123 |

The fleet does not collapse. It refuses the cold histories, keeps about nine tenths of the warm turns timely, and works off the backlog after
the pods return. The *other* turns look worse because a refused conversation counts again at each of its turns. Session goodput is void here, since
the run without faults refused 0.25%.

**One accepted request failed with 7acf015,** 0.3 s before the end of its local prefill. It and a request from another lost host had fallen back to one decode worker,
whose reserve covers one host. Its second attempt would have been in time, but was declined because it left no time for a further fallback.

## One miss did cause another

An agent's directory ordered a prompt by its arrival, and an engine orders it by the end of its prefill. Turns overtake a long prompt, so the directory forgot it
first, although it was the newest in the cache. Its next turn was then computed on another rank. In one run, 70 of 259 misses had changed ranks.
A gateway now publishes a prompt again after a prefill of 1 s or more.

| `simulate_sessions large-small-caches-quarter-loss`, seeds 1, 2, 3 | Good turns | Computed over new |
|---|---|---|
| Before | 5,052; 5,098; 5,081 | 1.65; 1.58; 1.66 |
| A prototype of this change alone | 5,146; 5,104; 5,324 | 1.58; 1.59; 1.56 |
| The change, with the [fix for cold prompts](bugs/refusals-beside-idle-ranks.md) | 5,170; 5,554; 5,371 | 1.52; 1.49; 1.52 |
| Strict affinity, seed 1 | 4,805 | 1.60 |

**The real runs above show no gain from it,** and neither does `cold-start-small-caches`: 969 to 1,012 good turns before, 970 to 995 after, and 962 to 991 with strict affinity.

**Wrong guess:** overtaken prompts that fall back for their deadline waste 2 to 5 devices. Subtracting the local prefill from the delay that turns may add
gave 5,064 good turns against 5,052, because the turns then wait instead.

## What a second copy costs and gains

With 1,200,000 tokens in each cache, the ranks could hold every session twice, and the decode workers have the history of about 60% of the turns. A prototype
copied each prompt to a second host unless a rank there had it, or a decode worker without cache pressure.

| `agents_pod_loss`, seed 902 | Copies only after a loss | Standing copies | The same, also to busy and fuller ranks |
|---|---|---|---|
| Affected turns within 1 s | 60% of 210 | 74% of 202 | 79% of 225 |
| Timely turns, of 11,130 | 10,831 | 10,879 | 10,826 |
| Copies; their bytes at 128 KiB a token | 543; 4.4 TB | 1,984; 14 TB | 3,463; 18 TB |
| CPU-seconds of all nodes | 250 | 266 | 281 |

The turns themselves move about 40 TB. The copies gain 14 to 19 points for the affected turns and nothing for the whole traffic, and on real links
their pacing would allow a twentieth of them. An earlier variant, which copied whenever one holder was left, went on copying ended conversations after the traffic.
**Neither is in the product.** Only larger decode caches reach the target.

## Real links

At 25 GB/s, a conversation whose decode worker is lost needs its whole history from one rank, which takes up to 2 s. A reservation's expected end omits that
transfer. So the deadline's fallback discarded transfers shortly before their end, and computed the history for 15 to 43 s.
A late load could already finish within 100 ms. It may now take a tenth of its local prefill, which the reservation's margin covers.

| `agents_decode_loss`, full size, seed 904 | Before | After |
|---|---|---|
| Affected turns that computed their history again | 13 | 1 |
| Affected turns within 1 s; their median paired wait | 81.9% of 376; 192 ms | 84.6% of 369; 148 ms |
| Computed over new | 1.068 | 1.024 |
| CPU-seconds that the hypervisor withheld | 26 | 2 |

The remaining misses are those transfers: 190,000 tokens take 1 s of the link, and half as many if two share it.
