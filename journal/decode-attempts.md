# The parts of a gateway's request

[decode-hedging.md](decode-hedging.md) has replaced `MoveRules`.

## Problem
`ClientRequest` had 402 conditions (`if`, `&&`, `||` and `?:`) in two files. It held the state of its one decode dispatch, read
vLLM's errors, decided on moves and wrote to the client. So it could not own a second attempt, which hedging needs.

## The split
| Part | Conditions before | After |
|---|---|---|
| `ClientRequest` | 402 | 208 |
| `MoveRules` | | 97 |
| `DecodeAttempt` | | 48 |
| `classify_response` | | 29 |
| `ClientResponse`, `AttemptSequence` | | 9 |
| `Handoff`, formerly `Attempt` | 127 | 126 |
| `StreamParser`, formerly `StreamFilter`, and `StreamHistory` | 183 | 187 |

The sum fell only from 712 to 704, and `switch` cases, which replaced some conditions, are not counted. The split removes no rule. It
puts the rules into one class that returns decisions, so that one change can replace them.

- A refusal replaces the attempt and passes its `Handoff` on. The alternative, an attempt that changes its instance, needed a reset of each field.
- `MoveRules` keeps the last arrival's estimates across attempts, because the rules used them that way.
- Each parser has its own offsets in the shared history. A copy of the history for each attempt would double a stream's memory.
  A parser that diverges still forbids continuation for all, which a second live attempt must not do.

## Checks
`simulate --trace` printed the same events as 0.3.0 for seeds 1 to 2,000.

| Gateway CPU time for each request, three alternating runs on a busy machine | 0.3.0 | After |
|---|---|---|
| 3 output tokens, 500 requests/s | 0.67, 0.55, 0.54 ms | 0.69, 0.60, 0.62 ms |
| 100 output tokens, 400 requests/s | 1.88, 1.86, 1.80 ms | 1.85, 1.80, 1.79 ms |

The first row looks 8% worse, but the two programs had different linkers. Callgrind counted 1.1% more instructions for 12
simulated seeds, spread over functions that had not changed, because mold's calls into shared libraries take more instructions.
With one linker the difference is 0.09%, or 3,300 instructions for each turn, which is about 1 µs. The timed runs were not repeated.

## A dispatch outlives its connection
A gateway replaces a control connection that is silent for 1.35 s, and the agent then cancelled every request without a first token. To keep a
prefill that could not restart in time, the gateway kept the silent connection, which returns only with TCP's back-off.

| Option | Result |
|---|---|
| Keep the silent connection | On real sockets, a request with 4 s to spare failed after a partition of 3.4 s. Hedging would keep silent connections for much longer. |
| Number all reports and assignments, and resend them | It needs acknowledgements and a log for each dispatch on both sides. Not built. |
| **Chosen:** keep admitted requests, reattach them at the next poll, and repeat their last state | Only a fallback and the first token need repeating. |

A lost assignment needs no repetition: the agent's load ends when its source is cancelled, and it then prefills locally and says so.
A request that is not admitted has no progress to lose, so it is still cancelled. A response can end before its gateway is back, so the
agent remembers the first tokens of its last 4,096 responses.

The gateway still leaves at once if a connection ends without a preceding silence, since the process has usually died. The rule that decides
who stays beyond 1.35 s is unchanged.

The simulated network has no back-off, so `LostControlConnection.*` passes on 0.3.0 too. The gain after a real partition is not measured, and
the response's own connection still backs off.

All of 20,000 simulated seeds passed. Of 1.39 million requests, 1,508 failed, against 1,505 before; the runs differ because the timing does.
In 8,000 seeds with faults of decode workers, 2,444 accepted requests failed against 2,443, and the same 309 of them avoidably.
