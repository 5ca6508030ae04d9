# A move built a JSON array of the whole prompt

**Found by** a tester, at the system's limits. A graceful roll under chats of 150,000 tokens took a gateway from 2.6 to 7 GiB, past the chart's
limit. The loss of half of the decode workers blocked its thread for 6 to 15 s.

**Cause.** `set_resume_point` created a JSON value of 24 bytes for each token, kept the array, and copied and serialized it for each request.
A chat also sent its `messages` again. The limit counted only the client's body. The fake engine parsed the ids into JSON values again,
and formatted them for its first event as soon as the request arrived, also for attempts that were cancelled or refused.

**Fix.** The ids are formatted once into a text that all requests of the move share. It replaces the client's prompt, which is freed, and is
itself freed at the successor's first output. It and the history's ids count against the limit. The engine parses them without JSON values,
and formats the prompt only with its first output. The wire format is unchanged.

**Not done.** A request could carry the original body and only the output tokens, and the first event could then omit the prompt. An engine of
the last release cannot resume that way, so the gateway would need both forms for an upgrade and a rollback. On a resumed attempt, the
repeated prompt is also the gateway's proof that the engine continues from the client's tokens.

**Cost.** The limit for open requests now counts 4 bytes for each token of a stream that can move. It is 3 GiB instead of 2, which is about
1.6 GiB of such bodies at 5 bytes a token. An accepted request may exceed it during a move; new ones are then refused.

**Test.** `RequestMemory.ResumedStreamReplacesItsPromptWithOneSharedText`.
`EngineRequests.TokenIdsOfAStreamCountAgainstTheLimitAndAMoveAddsNothing` tests the limit. Together with paced moves, the tester's roll under
1,400 MiB of bodies raises the peak RSS from 2,707 to 3,059 MiB, with a longest gap of 0.9 s. After the loss of half of the workers the longest
gap was 1.3 s, and no lease was lost. Each is one run.
