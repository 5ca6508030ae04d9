# A draining gateway cut its streams without an error

**How it showed.** In a rollout, 32 of 35 streams of a gateway ended with a broken connection after 30 s.

**Cause.** All roles had one default drain timeout, although only a gateway's streams cannot move. At the exit, the
server closed its connections without writing to them.

**Fix.** A gateway's default is 30 minutes, which covers 32,768 tokens at 20 tokens/s. It exits after its last
response, so a rollout takes as long as the longest open answer. A request that the server destroys at its exit first
writes the error `shutting_down`. That covers a second signal too. A client whose socket is full still gets only a broken connection.

**Tests.** `GatewayExit.*`, `DrainTimeout.*` and `test_drain_timeout.py`.
