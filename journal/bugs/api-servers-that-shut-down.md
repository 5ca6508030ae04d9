# A scale-down of idle vLLM decode instances failed requests

**Found by** a language model that tested operations. After SIGTERM to three of four instances, up to 26 of 40 chats got 503.
One instance was enough for `/tokenize` to get 500.

**Cause.** An idle engine announces its drain only after some seconds, while its API server already answers 500. Three
such answers ended a request, and queries were not repeated after any answer.

**Fix.** A 500 that precedes the agent's report counts as a crash only if an outage follows. The request, or a query, tries
up to ten instances.

**Test.** `ErrorClass.RequestPassesTheApiServersThatShutDown` failed before the fix. With real vLLM, 40 of 40 chats
and 40 of 40 queries now succeed.

**Cost.** A request that every API server answers with 500 reaches up to ten of them. The drain is still announced late.
