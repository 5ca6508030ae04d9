# The simulator accepted every relayed 500

**Found by** the second reader of a changed check. When the gateway began to relay an error that every engine gives, the
simulated client accepted any 500 from an engine, so one broken instance's 500 would no longer have failed a seed.

**Fix.** A 500 must have no `Retry-After`, and needs an injected 500. It also fails if a decode worker without a fault was
known to the gateway, unless the request has used all its attempts.

**Test.** `internal_error_check.cpp` runs in every seed. **Cost.** None.
