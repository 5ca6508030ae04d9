# A request that crashes engines stopped three prefill instances in each attempt

**Found by** the fixer of [the same problem on decode instances](crashing-request-replay.md), by reading the code.

**How it showed.** With scripted instances, the request got two second attempts, and three more handoffs after each loss of a decode instance.

**Cause.** The limit on second attempts belonged to the attempt, and not to the request.

**Fix.** The request counts the prefill instances that had its unfinished prompt and then lost a connection, died or answered 500.
After two, it uses only local prefill until its next first token.

**Tests.** `CrashingPrefill.*`. No request that crashes a real engine was run.

**Cost.** A bystander of two such failures gets local prefill instead of a third handoff.

**A second fix.** An engine that crashed before its agent had reported the request's arrival was not counted, so such a request still stopped
three instances in each attempt. Now every such failure counts unless the API refused the connection (`CrashingPrefill.CountsCrashesBeforeTheArrivalReport`).
