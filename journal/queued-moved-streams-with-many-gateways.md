# With many gateways, moved streams that queue for blocks are cut (open)

**Found by** an independent tester of the gateway.

**How it showed.** After a worker's kill, 30 moved streams queued for the other worker's blocks, and one resumed every 0.9 s. With 8 gateways
2 were cut, with 16 gateways 8, and with one gateway none.

**Cause.** A waiting stream's deadline is extended when another moved request resumes, but a gateway sees only its own requests.

**No fix was tried.** The agent's answer to a renewal would have to report the progress of its queue.

**Test.** `KnownIssueOfMoves.QueuedStreamsOfManyGatewaysAreCut`, an expected failure.
