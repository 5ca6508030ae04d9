# A hung decode engine kept the prefill instance's blocks

**Found by** two language models that tested the connector and signals. After SIGSTOP to a decode instance's engine
core, 160 of the prefill instance's 181 blocks were still held 45 s later.

**Cause.** A worker's I/O thread renews the holds of waiting requests, and only a step ended them. A gateway now
cancels the prefill of a request that it moves, but another router does not.

**Fix.** `ReceiverOptions::hold_timeout`. The worker reports each step and layer. Without a report for
`progress_timeout`, the receiver fails the loads that have not started and releases their offers. If the engine
returns, it finds the failure and computes the prompt. The timer is on the I/O thread, so it needs no GIL.
Merely ending the hold would start the claim timeout again, and take 4 s in all.

**Tests.** `test_hung_decode_engine_core_releases_the_offers` fails without the fix.
`test_long_decode_step_keeps_the_offers` shows that a slow engine loses nothing. An older test had kept a ticket
for 2.5 s on an engine that ran no step, which is this bug; its engine now runs.
With real engines and no gateway, 50 blocks were held 1 s after SIGSTOP, and none after 2 s.

**Cost.** A decode instance that is paused, or compiles a kernel, for over 1.5 s computes its waiting prompts.
