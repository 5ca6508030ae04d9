# A decode worker with both the address and the name of another is ready

**Found by** a language model that read the fix for shared addresses. A test in virtual time confirmed it.

**How it shows.** The duplicate is registered, although the gateway's requests go to the address's owner.

**Cause.** The two advertisements are equal, so the gateway sees one consumer, and its confirmation counts for both.

**Test.** `KnownIssueOfReadiness.ConsumerWithTheAddressAndNameOfAnotherIsRegistered`, an expected failure.

**What failed.** Routers confirmed no advertisement that a tracker listed twice. An independent tester showed that this also
made the owner unready, if both workers started before the first gateway. So we undid the change. A fix needs an id of the
process in both the advertisement and the agent's `Hello`.
