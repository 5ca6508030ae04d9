# A decode worker with another worker's address was ready, and could remove that worker

**Found by** a language model that tested readiness.

**Symptom.** A rollout in which every worker advertised the first worker's address passed, and all requests failed once that
worker drained. If such a worker was stopped, a later outage of 13 s removed the address's owner from the gateway permanently.

**Cause.** `InstancePool` kept one listing for each address. It confirmed every consumer whose address had an available instance.
The newest consumer replaced the listing, so its removal unlisted the instance, which was then erased after 10 s of silence.

**Fix.** The pool keeps all listed consumers of an address. The instance is listed while any remains, and has the oldest one's name.
A consumer is confirmed only while no other lists its address.

**Tests.** `SharedAddress.*`.

**Cost.** A successor with a new name at the same address is ready only once its predecessor is unlisted, up to 1 s after a power
loss. If the owner of an address restarts while a duplicate runs, it serves, but is not ready until the duplicate stops.

**Not done.** The agent's `Hello` has no name, which would take a new option in the public API. So a duplicate is still confirmed
if it also has the owner's name, or if the owner answers while no tracker lists it.
