# `fault` reported an error for a fault that it had applied

**Found by** a language model that followed up leads, with the run directory on a full tmpfs.

**Cause.** The launcher applied the fault, and then passed the failure to write `cluster.json` to the client.

**Fix.** That failure goes to the launcher's output. `cluster.json` is stale until a later write succeeds.

**Test.** `test_fault_succeeds_although_cluster_json_cannot_be_written`. **Cost.** None.
