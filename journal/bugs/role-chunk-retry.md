# The role chunk of an aborted chat prevented its retry

**Found by** a language model that tested the gateway, with a vLLM engine core that was shutting down.

**How it showed.** Chats got status 200 and an error event without a token, although another instance was healthy.

**Cause.** vLLM announces the role with its first result, even if that is an abort. The gateway passed the role on
before it acted on the abort, and a stream with output could not start again.

**Fix.** Output that arrives together with its attempt's failure does not start the response. A stream whose
client has only the role can also be repeated, even if it is sampled.

**Tests.** `MovedStream.RoleOfAnAbortedChatDoesNotStartTheResponse` and
`Resume.ASampledStreamMovesOnlyBeforeItsFirstText`. The fix costs nothing.
