# A moved vLLM stream had text that no instance generates

**Superseded** for most streams by [stream-replay.md](stream-replay.md).

**Found by** language models that tested the gateway and HTTP clients, with real vLLM, on 0.2.0.

**How it showed.** A moved chat lost the `<` that a tool parser had buffered. A stream continued with other
weights. `"max_tokens": null` gave 16 further tokens, and `"logprobs": false` restarted `text_offset`. Earlier,
a resume inside a character had printed the system prompt, and server defaults had changed the text.

**Cause.** The gateway resumed with the output's token ids at the end of the prompt, and so assumed that they are
all of an engine's state. The API server's detokenizer and parsers have more, and the connector cannot see it.
[stream-resume.md](stream-resume.md) had answered each case with a further check or a list of fields. The testers'
scripts for the parser, the null limit and the split character already passed with those checks. But matching text
does not show that a new parser has the old one's state, so nothing was proved for the next case.

**Fix.** A stream resumes by token ids only if the engine reports that this is exact, which only the fake model
does. Otherwise the gateway repeats the original request on an instance with the same weights and adapter, and
compares each text field of each choice with what the client has. If that is a prefix, the whole response is the
second instance's output, whatever its parsers, tokenizer and defaults are. Whether a stream can move depends on
what the client has received, and no longer on a list of request fields. Both lists, the connector's detokenizer
and the correction of resume points are gone.

| Option | Result |
|---|---|
| Keep the resume for `/v1/completions`, which has no parser | Not built. It still needs an argument about each tokenizer and each sampling parameter. |
| Give sampled requests a seed | Not built. It changes the client's request, and vLLM on the CPU crashes on a seed with chunked prefill. |
| Repeat sampled streams too | Correct, but it nearly always fails, and gives up an instance that may only be paused. |

**Tests.** `Resume.*` moves seeded streams at every event, with parsers that withhold text, a detokenizer that
drops the first space, and null or false fields. `MovedStream.*` checks the gateway's decisions.

**Cost.** A sampled stream without a seed no longer survives its decode instance. A moved stream pauses for as long
as its text took to generate. In bfloat16 a repetition can differ, and the stream then fails, even if the first
instance was only paused. A chat whose API server alone hangs is noticed only when the engine has finished it,
because a silent parser looks the same and a needless move could fail. In return, greedy streams with `stop`,
penalties, reasoning or images can move.

**Wrong guess.** The first version compared only the first choice. A tester then found that a streamed batch of
the fake model never survived its worker, and comparing each choice fixed that too.
