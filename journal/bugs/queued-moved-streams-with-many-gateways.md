# With many gateways, moved streams that queue for blocks were cut

**Found by** a language model that tested the gateway.

**How it showed.** After a worker's kill, 30 moved streams queued for the other worker's blocks, and one resumed every 0.9 s. With 8 gateways
2 were cut, with 16 gateways 8, and with one gateway none.

**Cause.** A waiting stream's deadline is extended when another moved request resumes, but a gateway sees only its own requests.

**Fix.** Each decode agent publishes how many moved requests it has resumed, and a gateway extends the deadlines when any count grows.

**Test.** `WaitingStream.OutlastsTheDefaultTimeoutWhileThoseOfOtherGatewaysResume`. The tester's script completes 64 of 64 with 16 gateways (one run).

**Cost.** One field in the agent's load, `resumed_count`.

**Regression.** An independent tester of this fix ran the new gateway with older workers, which lack that field, and 6 and 3 of 56 streams were cut. The gateway now also
counts its own moves, as it did before (`OlderAgent.RefusedRequestWaitsWhileAnotherOfItsGatewayResumes`).
