# Requests waited for a paused prefill scheduler

**Found by** a language model that tested the fix for [stalled workers](gateway-ignores-stalled-workers.md).

**Symptoms.** Under vLLM's `/pause?mode=keep`, requests waited until `/resume`, for up to 23 s. With requests in flight, the
pause itself did not return within 11 s.

**Cause.** A request's offers keep the engine running empty steps, and each step counted as progress. vLLM completes a pause only
when those steps end.

**Fix.** A step is no progress if the scheduler is paused while a handoff needs prefill. The stall makes gateways cancel those requests.

A tester of this fix found that with data parallelism and experts, the paused step still got the 30 s timeout of a dummy step. It no longer
does, and 48 requests of three pauses of such a group ended within 2 s.

**Tests.** `test_paused_scheduler_gets_no_longer_timeout_for_dummy_steps` and `test_paused_prefill_scheduler_is_a_stall_until_it_resumes`. With the tester's script, all 48 requests of three pauses
ended within 2.7 s, and each pause returned within 1.7 s.

**Cost.** None. The step that cancels the requests ends the stall, so later ones can wait 1.5 s again.
