# A tool ran twice behind another router without the proxy

**Found by** a language model in [an earlier test](../requests-with-side-effects.md#the-proxy). The manual only warned against `NO_PROXY`.

With vllm-router 0.2.0, the `openai` client and SIGKILL during the call, the tool ran twice and the client got `completed`. It now runs once with the
proxy (424), and not at all without it (400).

**Cause.** If the decode instance crashes after a tool call, the router answers 502, and the client library retries on another instance.
The crashed instance cannot influence that status.

**Fix.** An instance runs tools only for a request with a gateway's dispatch, or with the header `X-KV-No-Retry`. The proxy sets that header exactly
when it will answer a failure with 424. Any other request whose tools the instance would run gets 400 before any generation. Direct clients are
refused too: a router's request looks like theirs if its prefill returned no handoff, and they also retry after a lost connection.

**Tests.** `test_tool_request_that_bypasses_the_proxy_is_refused`, `test_tool_runs_for_the_proxy`, and with real instances
`test_tool_runs_behind_another_router_only_with_the_proxy`.

**Cost.** `--tool-server` needs a gateway or its proxy, and proxies must be upgraded before the instances.

**Not covered.** If the gateway itself is killed, the client gets a connection error or the router's 502, and may retry. The API has no idempotency
key with which an instance could tell that retry from a new request.
