# Throughput beyond the limit

It continues [admission-controller.md](admission-controller.md) and [recovery-budget.md](recovery-budget.md).

## Problem

Admission watched only first tokens, but a stream needs CPU time until its end. When a gateway or the decode workers' host ran out of it, the event loops' passes
grew, and every accepted stream got its tokens in batches, 200 to 500 ms apart. The base lateness rose with that delay, and so did the overdue limit.
The one rule for the gateway's own CPU, a start in each pass of the loop, watched the I/O thread, while the relay threads were the late ones.
And a refused body was read, parsed and hashed first.

## The final thresholds

**The curves below have thresholds of 8 ms for a gateway and 5 ms for an agent. The code has 25 and 12 ms,** because refusing a quarter of the turns to keep gaps near 100 ms is the worse service.
So pacing now guards against collapse, and does not keep turns good beyond the limit. Each row has one or two runs.

| Gateway; agent, ms | 16 gateways on four saturated CPUs: refused | Decode workers at 60% of their need, seed 3 | Gap at 2 to 3 times a gateway's limit, ms |
|---|---|---|---|
| 8; 5 | 26 to 31% | 26% of the tokens, and no failure | 72 |
| 40; 25 | none | 14%, ending at 2%, and 4 accepted requests failed | 350 |
| 25; 12 | 0, 8, 9 and 11%; 65e23bc beside it 1 and 11%, and 73 failed | 69, 48 and 62% with seeds 1 to 3. **Seed 2 ended at 2%, and one request failed** | not run |

The last row ran at a high priority beside compilers, so its CPUs were fuller than those of the first: its gap p99 was 194 to 262 ms, and the release's 493 and 1,012.

**Lateness that load does not cause still starts the pacing.** A tester stopped the processes of a nearly idle fleet periodically. With the final thresholds, a gateway that is stopped
for 30 ms of every 45 refuses nothing, nor do decode workers that are stopped for 35 of 50. At 40 of 50 for the gateway, or 70 of 100 for the workers, most new requests are refused until
about 2 s after the end, where 238bf2f served them all. We found no signal that tells this from a full host: in both cases a thread that uses little CPU time wakes late.

## Method

`bench` ran one gateway with two relay threads, 8 decode workers and 64 timed ranks on three CPUs. The bottleneck role had one CPU alone, of which a real-time
busy loop left it the stated share. Answers have 120 tokens. Chat is `large_chat.json`, and agents are the conversations of `large_agents.json`, with prompts of 90,000 tokens on average.
A turn is *good* if it is correct, waits at most 2 s beyond its prefill, and has a p99 gap of at most 100 ms. With 120 tokens that is nearly its longest gap.
Figures cover 15 s, from 6 to 8 s after the onset. No output was wrong.

**These figures are noisy.** Compilers of the lowest priority kept the machine's load above 100, and equal runs differed by up to 40%. Each cell is one run.

## Curves

The two builds ran side by side. "New" is 9d49d508, so it includes cheaper bodies and engines. The wait is the TTFT minus the prefill time. The gap is the median of the turns' p99.

| Traffic, bottleneck | Offered turns/s | 65e23bc: served; good | Wait p50; p99; gap, ms | New: served; good | Wait p50; p99; gap, ms |
|---|---|---|---|---|---|
| Chat, gateway at 0.4 | 113 | 113; 112 | 19; 119; 63 | 113; 113 | 26; 124; 64 |
| | 174 | 174; 16 | 163; 793; 141 | 91; 90 | 877; 2,013; 65 |
| | 362 | 176; 1 | 1,315; 2,246; 297 | 108; 108 | 479; 1,512; 72 |
| Chat, decode at 0.25 | 113 | 113; 113 | 5; 30; 59 | 113; 68 (a) | 8; 263; 83 |
| | 206 | 206; 75 | 48; 349; 108 | 206; 151 | 300; 727; 94 |
| | 398 | 145; 0 | 794; 4,902; 212 | 223; **76** | 948; **4,662**; 100 |
| Agents, gateway at 0.3 | 35 | 35; 9 | 197; 921; 124 | 36; 36 | 17; 76; 60 |
| | 65 | 47; 0 | 1,705; 2,999; 179 | 62; 55 | 650; 2,132; 80 |
| | 130 | 16; 0 | 2,897; 10,967; 287 | 45; **31** | 1,106; **3,252**; 76 |
| Agents, decode at 0.25 | 35 | 0, and 176 failed | | 36; 6 (a) | 36; 793; 163 |
| | 65 | 0, and 45 failed | | 48; **2** | 857; 2,004; 194 |
| | 130 | 0, and 97 failed | | 63; **1** | 1,075; 2,343; 203 |

(a) Another program shared a CPU, and the load generator was 200 to 570 ms late. The new build failed no request.

**The target of 90% of the peak is met for chat on a slow gateway (96%), and missed in the three other cases.** On slow decode workers the served turns stay level, and the gaps miss.
For agents they miss below the limit too, presumably because one long body occupies such a worker for over 50 ms. For agents on a slow gateway, another seed gave 57 good turns at 57 offered,
and 34 and 44 at 126. We did not find what is lost there. Conversations that have been refused need more loads and prefill, and the other CPUs were 70 to 80% busy.

Prefill devices as the bottleneck needed no change. These runs are of 65e23bc, with 16 ranks. Turns that are served get shorter under overload, so tokens rise less.

| Traffic | Offered; good turns/s | Wait p50; p99 at the highest load, ms |
|---|---|---|
| Chat | 67; 67. 105; 95. 142; 115. 227; 142 | 156; 2,016 |
| Conversations with a tenth of the tokens | 37; 37. 53; 48. 77; 48. 106; 52 | 390; **6,222** |

## Pacing

Each thread of a gateway, and each decode agent, measures how late its periodic task runs. It is *starved* while most samples are over 8 ms late, or 5 ms for an agent, which reports it in `Load`.
After about 0.6 s in which a gateway or over half of the decode instances were starved, the gateway paces its starts: at half of its throughput while that lasts, and at 1.5 times in between.
The excess is held, and the existing limit on the hold time refuses it. A gateway with under 32 running requests paces nothing. The start in each pass was removed, and later [restored](bugs/burst-of-starts-delays-tokens.md).

By itself, pacing took agents at 130 turns/s from 86 served and none good to 60 and 44. Chat at 360 had 333 and none without it, with gaps of 497 ms, against the table's 108 with another seed.

| Option | Result |
|---|---|
| A window of requests that await their arrival report | Not built. It needs a size for each fleet, and a slower network would look like load. |
| Token gaps as the signal | Not built. A real engine's steps may be longer than any fixed bound. |
| A median delay over 10 ms | Decode workers had gaps of 133 ms. |
| A quarter of the samples over 10 ms | Gaps of 70 and 102 ms. But it took long tasks at 40% load for starvation: 28,277 completed in 40 simulated overloads, against 29,055 without pacing, and seed 25 failed. |
| A median over 5 ms everywhere | 29,305 completed. A gateway served only 70 turns/s, with gaps of 62 ms. |
| 25 ms of starvation for each tick | Ticks that were 150 ms apart never reached the threshold, and one run stayed at gaps of 333 ms. It now counts real time. |
| A sample at each tick while a probe waits | One pause of a relay thread counted as many. Found by reasoning: 30% of stolen time refused nothing with either version. |
| At least 8 starts a second | That was all that the starved workers below could serve: 38% of the tokens. With 2, the same seed had 51%. |

**Decode workers at 60% of their need,** the case of the recovery budget, **miss the target of 45% of the tokens in two seeds of three.** From 15 s after the onset, seeds 1 to 3
delivered 46%, 37% and 26%, where the recovery budget had 58%, 46% and 14% with seeds of its own. No accepted request failed. With the detector of the fourth row and dearer bodies, seeds 1 and 2 had 51% and 46%.
In seed 3 the workers stayed at their CPU limit with a quarter of the tokens, so fewer starts freed no time. We suppose that their steps and timers take most of it, and have no profile.
If so, pacing lowers the throughput there without shortening any delay.

## Refusals

While the queue is too long for every model, a request is refused at its header. Its body is read and dropped, so the connection stays usable, and the response and events are unchanged.
That state ends when the queue has fallen to three quarters of its limit. Otherwise each start would let several bodies be parsed. Refusals that depend on the prompt still parse it.

| Gateway CPU time, us; one run | 10 KB | 280 KB | 1 MB |
|---|---|---|---|
| A turn with one token, before the cheaper bodies | 493 to 625 | 2,200 | 7,025 to 7,875 |
| A refusal in 65e23bc: new connection; kept alive | 148; 62 | 503; 320 | 2,029; 1,514 |
| Now | 146; 74 | 358; 215 | 738; 452 |

**A tenth of such a turn is met only at 1 MB,** and cheaper turns raise the ratio. The floor is one connection and one receive. At 280 KB, 70% is the kernel's, and its copy is 16%,
which is all that `MSG_TRUNC` could save. A turn with 600 tokens costs about 12 ms more.

## Jitter

A full-size chat run refused 2.6% beside idle devices, while a busy link and stolen time made many first tokens 100 to 400 ms late. The overdue limit tolerated only the lateness that
nine tenths of the requests had. It now also tolerates the mean of the latenesses up to 500 ms, and longer ones count as before. With 500 scripted requests a second that are 0 to 420 ms late,
refusals fell from 2,996 of 6,000 to none. No real delayed link has been tried. A gateway that starts cold under that load still refuses.

## Costs, and what remains

- **A saturated fleet now refuses turns that it used to serve with long gaps.** Batches of tokens are cheaper, so the release served up to twice as many.
  16 gateways on four saturated CPUs refused 26 to 31% instead of none, for a gap p99 of 93 to 116 ms instead of 123 to 176. Their TTFT p99 was 5.2 s instead of 1.4:
  at 5 turns/s for each gateway, the allowance for bursts probably keeps returning.
- Lateness that load does not cause, in most samples, would reduce a gateway to 32 running requests.
- A burst of long bodies is still forwarded before any instance has admitted one. Pacing begins too late for that.
- `ClientRequest`, `DecodeAttempt` and `select_action` have as many conditions as before.
