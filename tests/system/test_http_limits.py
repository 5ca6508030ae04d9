"""Bad requests, limits and slow clients on a real gateway. tests/unit/http has the full tables."""

import contextlib
import json

import pytest

from support.client import fetch_text, open_connection
from support.waiting import wait_until


def post_bytes(cluster, body, headers=None):
    with contextlib.closing(open_connection(cluster.gateways[0])) as connection:
        connection.request("POST", "/v1/completions", body, headers or {})
        response = connection.getresponse()
        return response, json.load(response)


BAD_REQUESTS = {
    "truncated_json": (b'{"prompt":', {}, 400, "at byte 10"),
    "deep_json": (b"[" * 1_000_000, {}, 400, "64 levels"),
    "bad_token": (b'{"prompt":[1,128000]}', {}, 400, "prompt[1]"),
    "long_prompt": (json.dumps({"prompt": "a " * 1_048_577}), {}, 400, "1048576"),
    "bad_timeout": (b'{"prompt":"a"}', {"X-Request-Timeout-Ms": "x"}, 400, "X-Request-Timeout-Ms"),
    "large_header": (b"{}", {"Cookie": "x" * 20_000}, 431, "16384 bytes"),
    "large_body": (b" " * (33 << 20), {}, 413, "33554432 bytes"),
    "large_body_not_sent": (None, {"Content-Length": str(10**12)}, 413, "33554432 bytes"),
}


@pytest.mark.parametrize("name", BAD_REQUESTS)
def test_bad_request_is_explained_and_not_retryable(shared_cluster, name):
    body, headers, expected_status, expected_fragment = BAD_REQUESTS[name]
    response, content = post_bytes(shared_cluster, body, headers)

    assert response.status == expected_status
    assert expected_fragment in content["error"]["message"]
    assert "Retry-After" not in response.headers
    shared_cluster.complete()


def test_prompt_that_fits_no_pool_is_not_retryable(start_cluster):
    completion = start_cluster(pool_bytes=1 << 20).start_completion(token_count=2000).wait_for_end()

    assert (completion.status, completion.error["param"]) == (413, "prompt")


def test_clients_that_stop_sending_or_reading_harm_no_other(shared_cluster):
    cluster = shared_cluster
    body = json.dumps({"prompt": "a", "max_tokens": 10_000, "stream": True})
    with contextlib.ExitStack() as stack:
        for _ in range(20):
            non_reader, non_sender = (
                stack.enter_context(contextlib.closing(open_connection(cluster.gateways[0])))
                for _ in range(2)
            )
            non_reader.request("POST", "/v1/completions", body)
            non_sender.request("POST", "/v1/completions", "{", {"Content-Length": "1000"})
        wait_until(
            lambda: cluster.get_metrics("gateway/0")["kvhandoff_open_requests"] == 20,
            "20 unread streams",
        )
        cluster.complete(max_tokens=10)

    cluster.wait_until_idle()
    assert len(cluster.events.wait_for_count(20, "finish", reason="cancelled")) == 20


def test_api_key_protects_all_but_the_health_routes(start_cluster, secret_file):
    cluster = start_cluster(api_key_file=secret_file)
    paths = ["/health", "/healthz", "/readyz", "/metrics", "/v1/models", "/health_generate"]
    statuses = [fetch_text(cluster.gateways[0] + path)[0] for path in paths]
    body = b'{"prompt":"a","max_tokens":1}'

    assert statuses == [200, 200, 200, 401, 401, 401]
    assert post_bytes(cluster, body)[0].status == 401
    cluster.events.assert_absent("request")
    authorization = {"Authorization": f"Bearer {secret_file.read_text()}"}
    assert post_bytes(cluster, body, authorization)[0].status == 200
