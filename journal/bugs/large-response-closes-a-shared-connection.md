# A response over 64 MiB closed a shared connection

**Found by** two testers, without any fault. A valid batch with `return_token_ids` got 503 after ten attempts, and so did other clients' requests.

**Cause.** The multiplexed server queued a whole response in its channel, which closes at 64 MiB of unsent output.

**Fix.** Output that does not fit waits in its exchange. The exchanges take turns with frames of 60 KiB as the socket drains, and short events
pass them. Clients of the last release already accept alternating frames. A connection whose backlog makes no progress for an idle timeout is closed.
The gateway checks a whole response without its token ids, and writes it without moving its rest after each partial write.

**Cost.** One more copy of a long response in the engine. A response of 77 MB still occupies the gateway's thread for about 0.1 s.

**Test.** `ClientTest.AResponseBeyondTheOutputLimitOfAChannelDelaysNoOtherStream`. The tester's batch now gets 200 at its first admission.
