# During an upgrade, the gateway answered 429 beside idle decode instances

**Found by** a language model that tested operations. With one of two decode instances on a new checkpoint, 27 to 35 requests
in 20 s got 429, and that instance got none.

**Cause.** The prefill instance was chosen first, and fixed the request's fingerprint.

**Fix.** If that fingerprint has no room, or refuses a new request, it goes to a decode instance with another one and room.

**Test.** Both cases of `MixedFingerprints.*` failed before the fix. With real vLLM, 17 of 17 requests now succeed.

**Cost.** A refused request discards the prefill that it has started.
