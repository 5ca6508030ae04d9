# On a full disk, `fault graceful_restart` returned at once

**Found by** a language model that tested the operator's tools. The command returned after 25 ms, so a loop over two gateways drained
both together, and about 21 of 80 requests found no gateway, in 2 of 2 runs.

**Cause.** The command polled `cluster.json`. The launcher could not replace that file, so it still showed the old process as ready.
It also stayed outdated after the disk had space again, until the next change.

**Fix.** Every restart waits through the control socket. The launcher writes a pending `cluster.json` before it answers, because scripts
read that file as soon as the command returns, and it repeats a failed write every 250 ms.

**Tests.** `test_faults_on_full_disk.py`.

**Cost.** The control socket has a second request, so `fault` needs an `up` of the same version. `status` still takes its process ids
and faults from `cluster.json`, so these are outdated while the disk is full.
