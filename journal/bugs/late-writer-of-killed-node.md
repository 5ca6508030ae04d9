# `check` failed a run whose killed gateway had a late event writer

**Found by** the system tests, with 35% of the CPU time taken in bursts of 300 ms: `admit has no dispatch event`, 253 ms before a `move` of the gateway.

**Cause.** The rule let a killed node lose only the events of its last 250 ms. Its writer thread had been off the CPU for longer.

**Fix.** An event file is a prefix of the node's events. So up to 2 s before the kill, an event may also be missing if the node
wrote no later one. The same rule is now stricter for `dispatch`: any earlier kill of a gateway had excused its absence for the
rest of the run, and now only one after the request was sent does.

**Tests.** `AcceptsEarlierEventOfKilledNodeOnlyIfItWroteNoLaterOne` and `RejectsMissingDispatchAfterAnEarlierKillOfAGateway`.
**Cost.** A node that stops writing events less than 2 s before it is killed goes unnoticed.
