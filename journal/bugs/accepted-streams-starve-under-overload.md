# Accepted streams starved under overload

**Found by** raising the load on a gateway, or on decode workers, with a limited CPU. At twice the limit, no turn had token gaps within 100 ms.

**Cause.** Admission watched first tokens only, and tolerated lateness that all of them shared. Its rule for the gateway's CPU did not see the relay threads.

**Fix.** Gateways and decode agents measure the delay of their event loops, and starts are paced while that is long. [The design](../throughput-limit.md) has the figures and costs.

**Tests.** `Overload.Starved*`, `Overload.NewRequestsArePacedOnlyWhileMostLiveDecodeInstancesAreStarved` and `Decode.ReportsStarvationOnlyAfterSeveralLateChecks`.
