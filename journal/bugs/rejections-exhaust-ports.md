# Requests that the gateway rejected after their dispatch exhausted its ports

**Found by** a language model that tested the core. With HTTP/1.1 engines and 400 `timeout_too_short` requests a second, valid requests got 429 after 41 s.

**Cause.** The gateway closed the open API connections, and each then held a local port in TIME_WAIT for 60 s.

**Fix.** It resets the connection of a dispatch that it also cancels through the agent, with the new hint `Stream::abort_connection`. A running request
keeps the orderly close, because only that connection cancels it, and a lost reset is not sent again.

**Tests.** `AbortedConnection.*`. In the tester's script, 594 of 594 valid requests complete, and 35 sockets are in TIME_WAIT instead of 16,000 (one run).

**Cost.** One more method in `Stream`. Clients that cancel running requests at such a rate still use up the ports.

**Regression.** An independent tester of this fix cancelled a beam search during 100 ms of packet loss, and vLLM ran it for another 35 to 45 s.
Its agent does not know a beam search, so only the lost reset could have cancelled it. The gateway now [refuses beam searches](aborted-beam-search.md).

**Second regression.** Another tester cancelled a request before its first token during 300 ms of packet loss, and it kept running in 5 of 5 runs. The reset was lost, and the
agent's cancellation arrived after the first token. The gateway now resets only a dispatch that has no assignment or was refused, and so cannot get a first token
(`AbortedConnection.DoesNotFollowTheCancellationOfAnAssignedRequest`). So clients that cancel admitted requests at a high rate can use up the ports too.
