"""The fake engines behind a gateway: their protocols, their caches and their API."""

import pytest

from support.client import create_prompt, fetch_text

PROTOCOLS = ["multiplexed", "http"]


@pytest.mark.parametrize("protocol", PROTOCOLS)
@pytest.mark.parametrize("sharding", ["single", "striped"])
def test_stream_with_ignored_fields_resumes_from_a_transfer(start_cluster, protocol, sharding):
    # A moved request takes the faster route. No CPU pause in the gateway's few samples of a handoff
    # outweighs 1 s of local prefill on a fifth of a device.
    cluster = start_cluster(engine_protocol=protocol, sharding=sharding, decode_step_us=40_000)
    beginning = cluster.complete(token_count=2000, max_tokens=3)
    fields = beginning.body | {"max_tokens": 30, "stop": ["x"], "seed": 1}
    stream = cluster.start_completion(**fields, last_event_id=beginning.last_event_id)
    stream.wait_for_tokens(3)
    cluster.inject_fault("kill", cluster.get_decode_worker(stream))

    cluster.assert_succeeded(stream)
    assert stream.event_ids == list(range(3, 30))
    assert cluster.events.wait_for("first_token", attempt=2)["reason"] == "transfer"
    cluster.assert_promises()


@pytest.mark.parametrize("protocol", PROTOCOLS)
def test_resumed_stream_has_each_requested_token_id_once(start_cluster, protocol):
    cluster = start_cluster(engine_protocol=protocol)
    fields = {"prompt": create_prompt(150), "max_tokens": 30, "return_token_ids": True}
    expected_ids = cluster.complete(**fields).token_ids
    stream = cluster.start_completion(**fields)
    stream.wait_for_tokens(3)
    cluster.inject_fault("kill", cluster.get_decode_worker(stream))

    cluster.assert_succeeded(stream)
    cluster.events.wait_for("first_token", attempt=2)
    assert len(expected_ids) == 150 + 30
    assert stream.token_ids == expected_ids


def test_http_api_of_an_engine_requires_the_cluster_secret(start_cluster, secret_file):
    cluster = start_cluster(engine_protocol="http", secret_file=secret_file)

    assert cluster.complete().path == "transfer"
    for target in ("pod/0/rank/0", "decode/0"):
        address = cluster.get_processes()[target]["api_address"]
        assert fetch_text(f"http://{address}/v1/models")[0] == 401


def test_full_decode_cache_refuses_requests_until_a_response_ends(start_cluster):
    cluster = start_cluster(decode_workers=1, decode_cache_tokens=1000)
    stream = cluster.start_completion(token_count=600, max_tokens=300)
    stream.wait_for_tokens(1)

    assert cluster.get_metrics("decode/0")["kvhandoff_decode_cache_tokens_used"] == 900
    assert cluster.start_completion(token_count=98).wait_for_end().status == 429
    assert cluster.start_completion(token_count=998).wait_for_end().status == 413
    cluster.complete(token_count=97)
    stream.cancel()
    cluster.wait_until_idle()
    cluster.complete(token_count=997)
    cluster.assert_promises()


@pytest.mark.parametrize("kv_bytes_per_token", [1024, 4096], ids=["io_thread", "kernel_thread"])
def test_timed_devices_take_the_prefill_time_on_both_paths(start_cluster, kv_bytes_per_token):
    cluster = start_cluster(device="timed", pods=1, kv_bytes_per_token=kv_bytes_per_token)
    transferred = cluster.complete_by_transfer(token_count=5000)
    cluster.inject_fault("kill", "pod/0")
    cluster.inject_fault("throttle_compute", "decode/0", slowdown=2)
    cluster.inject_fault("throttle_compute", "decode/1", slowdown=2)
    recomputed = cluster.complete(token_count=5000)

    assert transferred.event_times_ms[0] - transferred.sent_ms >= 500
    assert recomputed.event_times_ms[0] - recomputed.sent_ms >= 1000
    cluster.assert_promises()


@pytest.mark.parametrize(
    ("protocol", "sharding", "word"),
    [("multiplexed", "striped", "w" * 16), ("http", "single", "w")],
)
def test_stream_with_the_longest_prompt_resumes_from_a_transfer(
    start_cluster, protocol, sharding, word
):
    cluster = start_cluster(
        kv_bytes_per_token=16,
        prefill_us_per_token=0.5,
        # Parsing the body counts as lost time. Local prefill takes 2.6 s, so no rescue gains.
        decode_step_us=40_000,
        pods=1,
        engine_protocol=protocol,
        sharding=sharding,
    )
    prompt = "first" + f" {word}" * (1_048_576 - 1)
    stream = cluster.start_completion(prompt=prompt, max_tokens=60)
    stream.wait_for_tokens(3)
    cluster.inject_fault("kill", cluster.get_decode_worker(stream))

    cluster.assert_succeeded(stream)
    assert stream.path == "transfer"
    assert cluster.events.wait_for("first_token", attempt=2)["reason"] == "transfer"
    assert cluster.run_reference(stream.body) == stream.text


def test_repeated_prefix_costs_no_prefill_time(start_cluster):
    cluster = start_cluster(prefix_cache_tokens=100_000)
    prompt = create_prompt(20_000)
    first = cluster.complete_by_transfer(prompt=prompt)
    second = cluster.complete(prompt=prompt + create_prompt(100))

    assert second.end_ms - second.sent_ms < (first.end_ms - first.sent_ms) / 2
    cluster.assert_promises()
