# `report --events` judged what happened before the run

**Found by** a language model that tested the operator's tools. Kills from 5 s before the run gave a false verdict, and once two
violations. After a pod had moved to a new machine under its old name, the clocks could not be aligned.

**Cause.** The record has only the run's own faults, but the rules read all events. Alignment paired a rank's start with every
`readmit` of its pod's name, also those of its predecessor.

**Fix.** The merge leaves out requests that other clients began before the run. An earlier verdict is false only if `bench`
started the cluster. A `readmit` is paired with the start of the process that made offers under the same incarnation.

**Tests.** `LeavesOutRequestsThatOtherClientsBeganBeforeTheRun`, `VerdictFromBeforeTheRunIsFalseOnlyIfBenchStartedTheCluster`
and `ClocksAlignAfterAPodWasReplacedUnderItsName`. **Cost.** None.
