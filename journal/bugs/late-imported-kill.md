# `check` failed a correct run if an external kill took effect late

**Found by** a language model that tested the tools. A gateway was killed 0.5 s after the `at_unix_ms` of its fault line, as through
ssh. `report` said `admit has no dispatch event`.

**Cause.** An imported fault has only the time before its injection, which the rule took for the time of the kill. The gateway
served on, and lost the last events of a request that was sent later.

**Fix.** An imported kill may take effect until 2 s after the later of its time and the process's last event, but before the
node's next `node_start`. An event may be missing only if that process wrote none after it was due.

**Tests.** `LostEventTest.ImportedKill*`, and `KillThatBenchInjectedExcusesNoLaterRequest` for the other side.

**Cost.** The event file of a node with an imported kill may end up to 2 s early. If the kill is more than 2 s late and the node
was idle until its last request, a correct run still fails.
