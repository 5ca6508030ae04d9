# A stream could not move once one of its choices had ended

**Found by** a language model that tested operations, on real vLLM.

**How it showed.** A greedy batch of two prompts lost its decode instance after a stop string had ended the first choice.
The stream ended with an error event, although another instance was idle (3 of 3 runs).

**Cause.** A finish reason counted as output that cannot be compared with a repetition.

**Fix.** The stream's history records each choice's `finish_reason` and `stop_reason`. A repeated choice must end with the same
two, after exactly the same text, and the client does not get them again. Anything else ends the stream with an error event.

**Tests.** `FinishedChoice.*` and `DivergedChoice.*`. The tester's streams now equal a plain instance's (3 of 3). Under random resets,
all 37 moved streams of the completion and chat routes did, among them batches and `n` = 3.

**Cost.** A stream that lacks only its usage and `[DONE]` is generated again in full.

**What failed.** The first comparison under resets crashed the plain reference instance: vLLM's CPU sampler fails on a seeded request
in a chunked prefill. We repeated it with one request at a time.
