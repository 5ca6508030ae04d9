# UCX opened ports that the secret did not guard

**Found by** a language model that tested the library.

**Symptom.** With `transport="ucx"`, every source and loader listened on ephemeral ports of every network
device, whatever its listen address. Those ports did not ask for the secret.

**Cause.** Each UCX worker opens a listener for its TCP transport on each device. UCX has no authentication.
In the source of 1.13.1, `uct_tcp_ep_handle_put_req` copies received bytes to an address that the sender
names. `UCX_TCP_PUT_ENABLE=n`, which we set, only hides that capability from the local side. So, by
reading, whoever reached such a port could write to the process. We did not try it.

**Fix.** UCX uses System V shared memory only, whatever `UCX_TLS` says, and so opens no port. A source
refuses an address other than loopback. Keeping UCX's TCP transport on loopback was rejected, because it
would give every local user that access.

**Tests.** `Ucx.OpensNoPortButTheSourcesWhateverTheEnvironmentSelects` and
`Ucx.SourceRefusesAnAddressOtherThanLoopback`.

**Cost.** UCX no longer works between hosts, or over RDMA, on which it had never run.

**Related failures that this ends.** Without free ephemeral ports, UCX's `bind` loop blocked the I/O thread.
With exactly six free descriptors, the failure of that listener aborted the process
(`test_process_that_uses_ucx[descriptors]`). Containers that shared only their IPC namespace started
normally and delivered nothing; their sources are now refused.
