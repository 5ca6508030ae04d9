# A decode worker with both the address and the name of another was ready

**Found by** a developer who read the fix for shared addresses. A test in virtual time confirmed it.

**How it showed.** The duplicate was registered, although the gateway's requests went to the address's owner.

**Cause.** The two advertisements were equal, so the gateway saw one consumer, and its confirmation counted for both.

**Fix.** A router confirms no advertisement that a tracker lists twice. The agent's `Hello` needs no name for that.

**Test.** `SharedAddress.ConsumerWithTheAddressAndNameOfAnotherIsRegisteredOnlyAsItsSuccessor`.

**Cost.** After a power loss, a successor with the same name and address is ready only once its predecessor is unlisted, up to 1 s later.

**Limit.** A duplicate is still confirmed if the owner answers gateways while no tracker lists it.
