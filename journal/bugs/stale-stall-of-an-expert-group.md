# A stall outlasted its cause by 30 s in a group with experts

**Found by** a language model that tested the fix for [stalled workers](gateway-ignores-stalled-workers.md), which exposed it.

**Symptoms.** After a pause of one engine core for 2.5 s, a healthy data parallel group got no request for about 30 s, in 5 of 12 trials.

**Cause.** The gateway had cancelled the requests, so the only step after the pause was empty. It queued the task that extends the
timeout for dummy steps, and a step reports no progress while a task is queued. The stall then lasted for the extended timeout.

**Fix.** That task reports progress once the device has finished the step.

**Tests.** `test_empty_step_after_a_stall_ends_it`. With the tester's script, 12 consecutive pauses had 10 stalls, and the group was back after
1 to 20 s. That time grew from pause to pause, as the trackers' back-off does; we did not confirm that it was the only cause.

**Cost.** None.
