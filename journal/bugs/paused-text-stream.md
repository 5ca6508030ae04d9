# A healthy text completion stream was moved

**Found by** a language model that tested the gateway. Without any fault, greedy `/v1/completions` streams were repeated
on other instances. They took up to four times as long, and in bfloat16 one failed because its repetition differed.

**Cause.** The gateway took 1.5 s without output for a hung API server, except on routes with a parser. But vLLM also
pauses a stream when it preempts it, and with `stream_interval`.

**Fix.** On every route, a vLLM stream that has begun stays while its agent answers, makes steps and has the request.

**Test.** `MovedStream.TextCompletionStaysWhileItsEngineHasPreemptedIt` failed before the fix.

**Cost.** If only the API server hangs, a text completion moves when the engine has finished it, as a chat does.
