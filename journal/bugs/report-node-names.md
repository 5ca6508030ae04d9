# `report --events` required the names that `up` gives

**Found by** a language model that tested the operator's tools: a run without faults had 4 `missing_node` violations, because
its trackers and its gateway had their default names.

**Cause.** The rule expected `tracker/0` and so on.

**Fix.** Unless `bench` started the cluster, a node with another name counts for its role, or for any role but a rank if
its name shows none. A node that a fault affects still needs its name, because nothing else relates the two.

**Tests.** `RunningClusterTest.NodeWithAnotherName*` and `TargetOfAFaultNeedsItsName`. **Cost.** A predecessor's file can hide
the absence of an idle node's file. The absence of a node that served a request is still a `missing_event`.
