# A stream of /v1/responses could not move to an instance with another `--max-model-len`

**Found by** a language model that compared the replay's digest with the events of vLLM's API server.

**Symptoms.** Without `max_output_tokens` in the request, the replay counted as diverged, and the stream ended with an error event.

**Cause.** `response.created` states `max_output_tokens`, which by default is the context that the instance has left: 2042 and 4090 for
one prompt under two limits. The gateway compared that member.

**Fix.** The digest omits it, like the other members that describe an instance. As in a chat, the limit of the new instance then applies,
and the last event states it.

**Test.** `Replay.ResponseContinuesOnAnInstanceWithAnotherContextLength`.
