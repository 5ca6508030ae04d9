# A key that no client could send gave a ready gateway, and a passing run

**Found by** a language model that tested the operator's tools. With a key file of two lines, or with a byte order
mark, the gateway was ready and answered 64 of 64 requests with 401. `bench`, `report` and `check` all exited with 0.

**Cause.** The key was only trimmed. `check` took every 4xx for the answer to an invalid request.

**Fix.** Start-up fails and names the cause. `not_retryable` reports a 401, 403 or 404.
A second tester saw that `bench --gateway` still exited with 0, because it has no events to check. It now exits
with 1 if no request succeeded (`test_bench_fails_if_no_request_to_its_gateway_succeeds`).

**Tests.** `SettingsFileTest.ApiKeyThatNoClientCanSendIsAnError` and
`OverloadRefusalTest.RejectsRequestThatFailedForItsCredentialsOrAddress`. **Cost.** None.
