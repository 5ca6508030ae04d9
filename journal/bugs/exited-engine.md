# A stream waited 60 s for an engine that had exited

**Found by** a language model that tested the vLLM integration. After SIGTERM of a decode instance, streams that
cannot move were silent for 60 s before their error event.

**Cause.** vLLM's API server ends the engine core and then waits for its open connections, so the response stayed
open. The gateway saw only that the agent answered no poll, and waited as for a paused instance.

**Fix.** The control client records whether its last connection attempt was refused, which a paused process never
causes. A request whose output is silent and whose agent's port is closed treats the instance as lost. A closed
control connection alone is no proof, because a reset also closes it.

**Tests.** `DecodeLoss.StreamThatCannotMoveEndsOnceItsEngineHasExited` and
`ResponseLeavesAnExitedEngineAndWaitsForAnotherInstance` failed before the fix.

**Cost.** A firewall that rejects connections to the agent looks like an exit, if the output has stopped too.

Three runs with SIGTERM did not reach the race again. Pausing the API server and killing the engine core forces it:
two streams ended after 63 s before the fix, and two after 3 s with it, with the fault at 2.5 s.
