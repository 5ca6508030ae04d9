"""A gateway restores the second copy of a history whose holder is lost."""

from support.client import create_prompt

MAX_REQUEST_ID_BYTES = 256


def test_prompt_with_the_longest_request_id_is_copied(start_cluster):
    cluster = start_cluster(
        pods=3, ranks_per_pod=1, kv_bytes_per_token=64, block_bytes=4096, prefix_cache_tokens=10**6
    )
    request_id = "a" * MAX_REQUEST_ID_BYTES
    cluster.request_headers = {"X-Request-Id": request_id}
    turn = cluster.complete(prompt=create_prompt(30_000), timeout_ms=600_000)
    cluster.inject_fault("kill", cluster.get_decode_worker(turn))

    suffix = "-copy-1"
    cluster.events.wait_for("history_load_end", request_id=request_id[: -len(suffix)] + suffix)
