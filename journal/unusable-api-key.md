# A key that no client could send gave a ready gateway, and a passing run

**Found by** an independent tester of the operator's tools. With a key file of two lines, or with a byte order
mark, the gateway was ready and answered 64 of 64 requests with 401. `bench`, `report` and `check` all exited with 0.

**Cause.** The key was only trimmed. `check` took every 4xx for the answer to an invalid request.

**Fix.** Start-up fails and names the cause. `not_retryable` reports a 401, 403 or 404.

**Tests.** `SettingsFileTest.ApiKeyThatNoClientCanSendIsAnError` and
`OverloadRefusalTest.RejectsRequestThatFailedForItsCredentialsOrAddress`. **Cost.** None.
