# The gateway rejected bodies that vLLM accepts

**Found by** a language model that tested the vLLM gateway. A byte order mark, `-Infinity` in `logit_bias` and an unpaired
surrogate got 400. `"stream": "false"` got 503, after the gateway had expected a stream from each instance.

**Cause.** Python's parser accepts more than standard JSON, and vLLM converts strings to booleans.

**Fix.** If a body does not parse, the gateway parses a copy with substitutes of equal length, and forwards the original
members. Boost.JSON 1.81 has no option for this. Strings that mean false are false.

**Test.** `RequestBody.ExtensionsOfPythonReachTheEngineUnchanged` and `StringFalseRequestsNoStream` failed before the fix.
With real vLLM, all these bodies now get one instance's status.

**Cost.** Such a body is parsed three times. A body in UTF-16 or UTF-32, which the API does not allow, still gets 400.
