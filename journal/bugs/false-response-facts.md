# Responses stated a false path and a false prefix hit

**Found by** language models that tested the connector, with real vLLM.

**How it showed.** After a move, `cached_tokens` counted the prompt of a new request as cached. `X-KV-Path` said
`transfer` for a request whose load failed.

**Causes.** The second attempt hit the blocks that the first had computed, and its count replaced the first one.
The header left with the prefill instance's first token, before the load had ended. That token was also a move:
if rounding made the decode instance choose another one, the stream resumed by token ids, which
[is not exact](../repeated-streams.md).

**Fix.** A moved request reports the smallest prefix hit of its attempts. The first token comes from the decode
instance, after its agent has said where the state came from. Keeping the early token with a repetition was
rejected: rounding would then fail streams without any fault, and the header would still be a guess.

**Tests.** `MovedUsage.*` and `MovedStream.HeaderWaitsForTheOutcomeOfTheLoad`.

**Cost.** A greedy stream's first token is about two decode steps later: 59 ms in [chat-turn.md](../chat-turn.md).
The second token is not delayed.
