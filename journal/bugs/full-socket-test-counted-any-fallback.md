# The full-socket test failed on a fallback that was not from its pod

**Found by** CI. While `test_full_socket_to_a_paused_pod_delays_no_stream_or_other_transfer` fills the socket, it asserts that no fallback
has closed it. Since [the route estimate](../route-estimate.md) learns intake times, a busy gateway can prefill one of its prompts
locally, with the reason `short_prefill` and no pod. That does not touch the socket. It happened in 2 of 114 runs on oversubscribed CPUs.

**Fix.** The guard ignores that reason. A first fix ignored all other pods too, which a reviewer found weaker. The workload and the bounds are unchanged.

**A second cause.** The gateway could hold the last requests, or avoid the silent pod, before 14 had gone there. Then the set-up failed.

| Workload | Failed, with two or three runs for each CPU or pair | With two CPUs for each run |
|---|---|---|
| 30 prompts of 131,072 tokens, as kept | 5 of 114 | 1 of 160 |
| 6 prompts of 1,000,000 tokens, of which two fill it | 38 of 93, mostly by refusals | |
| The 30 prompts with 390 kB of padding, of which seven do | 6 of 114 | |
| With 1 MB of padding, of which four do | 44 of 214 runs, 40 of which were not oversubscribed | |

**Its fix.** The test limits the send buffers of the gateway's sockets to that pod to 64 KiB, through `pidfd_getfd`. So the first dispatch fills one, and the test
observes that with `poll`. A first version passed 27 of 28 runs with the wrong sockets: a relay thread opens its own connection for its first large body.
