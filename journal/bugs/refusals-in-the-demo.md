# The demo refused requests on a machine that stalled

**Found by** language models that ran the system tests with 35% of each CPU taken in bursts of up to 300 ms.

**How it showed.** 7 and 31 of the demo's 915 requests got 429, and its test failed. So did
`test_wrong_outputs_exit_with_1`, with up to 3 of 20 requests refused.

**Cause.** Both need every request to complete, but ran with the wait limit of 1 s, above which a refusal is
correct. The second test also offered about 3 s of prefill in 300 ms.

**Fix.** Both set `max_queue_wait_ms` to 10,000, and the second one has a cheaper prefill.

**Test.** `test_demo_reports_the_wait_and_correct_outputs` and that test, with unchanged assertions.

**Cost.** On a machine that is too slow for the demo, first tokens take longer before any request is refused.

**What failed.** Nothing.
