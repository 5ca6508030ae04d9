"""A prefill instance loads the history of a conversation from an instance that caches it."""

import re
from pathlib import Path

import pytest

from support.client import create_prompt
from support.waiting import get_time_ms, wait_until

KV_BYTES_PER_TOKEN = 64
BLOCK_TOKENS = 64
HISTORY_TOKENS = 100 * BLOCK_TOKENS
MESSAGE_TOKENS = 2000
HISTORY_ATTEMPT_OFFSET = 1_000_000
# A decode worker reserves the time for local prefill, which is 375 s for the longest prompt.
TIMEOUT_MS = 6_000_000
MAX_FIRST_TURN_COUNT = 3
SETTINGS = {
    "kv_bytes_per_token": KV_BYTES_PER_TOKEN,
    "block_bytes": BLOCK_TOKENS * KV_BYTES_PER_TOKEN,
    "prefix_cache_tokens": 1_000_000,
    "ranks_per_pod": 1,
    # Local prefill gets a fifth of the device, so a handoff is faster.
    "decode_step_us": 40_000,
}
for_each_sharding = pytest.mark.parametrize(
    "sharding", [{}, {"sharding": "striped", "ranks_per_pod": 3}], ids=["single", "striped"]
)


def start_next_turn(cluster, turn, message_tokens=MESSAGE_TOKENS, **options):
    prompt = turn.body["prompt"] + create_prompt(message_tokens)
    return cluster.start_completion(prompt=prompt, timeout_ms=TIMEOUT_MS, **options)


def complete_first_turn(cluster, pause_monitor, token_count=HISTORY_TOKENS):
    """Returns a turn that exactly one pod caches, and the decode worker that caches it.

    After CPU pauses, a gateway can rescue a turn as slow, which a second pod then caches in part.
    """
    for _ in range(MAX_FIRST_TURN_COUNT):
        turn = cluster.complete(token_count=token_count, timeout_ms=TIMEOUT_MS)
        rescues = cluster.events.find("rescue", request_id=turn.request_id)
        if not rescues or rescues[0]["reason"] != "slow":
            break
        assert pause_monitor.get_paused_ms(turn.sent_ms, rescues[0]["time_ms"]) > 0, rescues
    assert (turn.path, rescues) == ("transfer", []), turn
    return turn, cluster.get_decode_worker(turn)


def kill_holder(cluster, target):
    cluster.inject_fault("kill", target)
    verdict = "verdict" if target.startswith("pod/") else "decode_verdict"
    cluster.events.wait_for(verdict, pod=target, verdict="dead")


def prevent_copies(cluster):
    """A new gateway lacks the earlier prompts, so only a turn can load their histories."""
    cluster.inject_fault("graceful_restart", "gateway/0")


def wait_for_gauge(cluster, name, value):
    wait_until(
        lambda: cluster.get_metrics("gateway/0")[f"kvhandoff_{name}"] == value,
        f"the gateway's {name} to be {value}",
    )


def get_pod(event):
    return event["node"].partition("/rank/")[0]


def count_computed_tokens(cluster, turn, pod):
    return cluster.events.wait_for("compute_end", request_id=turn.request_id, pod=pod)["tokens"]


def assert_loaded(cluster, turn, source, after_ms=0):
    """The pod that served `turn` loaded all of its history, and computed only its message."""
    cluster.assert_succeeded(turn)
    assert turn.path == "transfer", turn
    end = cluster.events.wait_for(
        "history_load_end", after_ms, request_id=turn.request_id, reason="loaded"
    )
    assert (end["pod"], end["tokens"]) == (source, HISTORY_TOKENS), end
    message_tokens = len(turn.body["prompt"]) - HISTORY_TOKENS
    assert count_computed_tokens(cluster, turn, get_pod(end)) == message_tokens
    return end


def count_moved_bytes(cluster, turn, attempt):
    ends = cluster.events.find("transfer_end", request_id=turn.request_id, attempt=attempt)
    return sum(end["bytes"] for end in ends)


@for_each_sharding
def test_turn_after_the_loss_of_its_pod_loads_its_history(start_cluster, pause_monitor, sharding):
    cluster = start_cluster(**SETTINGS | sharding)
    first_turn, worker = complete_first_turn(cluster, pause_monitor)
    kill_holder(cluster, first_turn.pod)

    turn = start_next_turn(cluster, first_turn)
    end = assert_loaded(cluster, turn, worker)
    history_bytes = count_moved_bytes(cluster, turn, end["attempt"])
    assert history_bytes == HISTORY_TOKENS * KV_BYTES_PER_TOKEN
    handoff_bytes = count_moved_bytes(cluster, turn, end["attempt"] - HISTORY_ATTEMPT_OFFSET)
    assert handoff_bytes == MESSAGE_TOKENS * KV_BYTES_PER_TOKEN
    metrics = cluster.get_metrics(end["node"])
    assert metrics['kvhandoff_history_load_seconds_count{outcome="loaded"}'] == 1
    labels = 'event="history_load_end",reason="loaded"'
    assert metrics[f"kvhandoff_event_tokens_total{{{labels}}}"] == HISTORY_TOKENS

    # The loaded pages are in the pod's cache now.
    next_turn = start_next_turn(cluster, turn)
    cluster.assert_succeeded(next_turn)
    assert count_computed_tokens(cluster, next_turn, turn.pod) == MESSAGE_TOKENS
    cluster.events.assert_absent("history_load", request_id=next_turn.request_id)
    cluster.assert_promises()


@for_each_sharding
def test_second_attempt_loads_the_history(start_cluster, pause_monitor, sharding):
    cluster = start_cluster(**SETTINGS | sharding, pods=3, decode_workers=1)
    first_turn, worker = complete_first_turn(cluster, pause_monitor)
    # So the second attempt's pod lacks the history, wherever the gateway places the first.
    kill_holder(cluster, first_turn.pod)
    turn = start_next_turn(cluster, first_turn, 30_000 * cluster.settings["ranks_per_pod"])
    start = cluster.events.wait_for("prefill_start", request_id=turn.request_id)
    kill_ms = cluster.inject_fault("kill", start["pod"])

    end = assert_loaded(cluster, turn, worker, after_ms=kill_ms)
    second_attempt = cluster.events.wait_for("second_attempt", request_id=turn.request_id)
    assert end["attempt"] == second_attempt["attempt"] + HISTORY_ATTEMPT_OFFSET
    cluster.assert_promises()


@pytest.mark.parametrize("action", ["kill", "pause", "freeze_data", "corrupt_data", "partition"])
def test_failure_of_the_source_during_a_load_keeps_the_output(start_cluster, pause_monitor, action):
    cluster = start_cluster(**SETTINGS)
    history_tokens = 40_000
    first_turn, worker = complete_first_turn(cluster, pause_monitor, history_tokens)
    kill_holder(cluster, first_turn.pod)
    # The load takes 3 s, which is still less than computing the history.
    bytes_per_second = history_tokens * KV_BYTES_PER_TOKEN // 3
    cluster.inject_fault("throttle_data", worker, bytes_per_second=bytes_per_second)
    turn = start_next_turn(cluster, first_turn, message_tokens=20_000)
    start = cluster.events.wait_for("transfer_start", request_id=turn.request_id, pod=worker)
    peer = {"peer": start["node"]} if action == "partition" else {}
    cluster.inject_fault(action, worker, **peer)
    fault_ms = get_time_ms()

    end = cluster.events.wait_for(
        "history_load_end", request_id=turn.request_id, attempt=start["attempt"]
    )
    # On a busy machine, the load can end before the fault.
    assert end["reason"] != "loaded" or end["time_ms"] < fault_ms, end
    assert end["reason"] != "checksum_mismatch" or action == "corrupt_data", end
    cluster.assert_succeeded(turn)
    cluster.events.assert_absent("verdict", pod=get_pod(start))
    cluster.inject_fault("heal", worker)
    cluster.assert_promises()


@for_each_sharding
def test_draining_pod_offers_its_history(start_cluster, pause_monitor, sharding):
    cluster = start_cluster(**SETTINGS | sharding, shutdown_delay_ms=0)
    first_turn, worker = complete_first_turn(cluster, pause_monitor)
    prevent_copies(cluster)
    other_pod = "pod/1" if first_turn.pod == "pod/0" else "pod/0"
    for target in (worker, other_pod):
        kill_holder(cluster, target)
    # This keeps the holder running during its drain.
    long_turn = start_next_turn(cluster, first_turn, 250_000 * cluster.settings["ranks_per_pod"])
    cluster.events.wait_for("prefill_start", request_id=long_turn.request_id)
    cluster.inject_fault("restart", other_pod)
    wait_for_gauge(cluster, "prefill_instances", 2)
    cluster.inject_fault("drain", first_turn.pod)
    cluster.events.wait_for("view", node="gateway/0", pod=first_turn.pod, verdict="draining")

    turn = start_next_turn(cluster, first_turn)
    assert_loaded(cluster, turn, first_turn.pod)
    assert turn.pod == other_pod
    long_turn.cancel()
    cluster.assert_promises()


def test_draining_decode_worker_offers_its_history(start_cluster, pause_monitor):
    cluster = start_cluster(**SETTINGS, shutdown_delay_ms=0)
    first_turn, worker = complete_first_turn(cluster, pause_monitor)
    prevent_copies(cluster)
    long_requests = []

    # A long response keeps the worker running during its drain. It shares no prefix with the
    # conversation, because its second attempt would otherwise load the history before the turn.
    def has_started_on_worker():
        request = cluster.start_completion(max_tokens=1000, stream=False, timeout_ms=TIMEOUT_MS)
        long_requests.append(request)
        first_token = cluster.events.wait_for("first_token", request_id=request.request_id)
        return first_token["node"] == worker

    wait_until(has_started_on_worker, f"a long response on {worker}")
    kill_holder(cluster, first_turn.pod)
    cluster.inject_fault("drain", worker)
    wait_for_gauge(cluster, "connected_workers", 1)

    turn = start_next_turn(cluster, first_turn)
    assert_loaded(cluster, turn, worker)
    assert cluster.get_decode_worker(turn) != worker
    for request in long_requests:
        request.cancel()
    cluster.assert_promises()


def test_history_is_computed_again_if_its_transfer_is_off(start_cluster, pause_monitor):
    cluster = start_cluster(**SETTINGS, history_transfer="off", decode_workers=1)
    first_turn, _ = complete_first_turn(cluster, pause_monitor)
    kill_holder(cluster, first_turn.pod)

    turn = start_next_turn(cluster, first_turn, HISTORY_TOKENS)
    cluster.assert_succeeded(turn)
    assert count_computed_tokens(cluster, turn, turn.pod) == 2 * HISTORY_TOKENS
    handoff_end = cluster.events.wait_for("transfer_end", request_id=turn.request_id)
    assert handoff_end["bytes"] == HISTORY_TOKENS * KV_BYTES_PER_TOKEN
    cluster.events.assert_absent("history_load")
    cluster.events.assert_absent("decode_readmit")
    cluster.assert_promises()


@pytest.mark.heavy
def test_gateway_keeps_no_unused_part_of_a_body_with_a_history(start_cluster):
    cluster = start_cluster(**SETTINGS, prefill_us_per_token=500)
    status_path = Path(f"/proc/{cluster.get_processes()['gateway/0']['pid']}/status")
    request_count, member_bytes = 24, 16_000_000
    history = create_prompt(HISTORY_TOKENS)
    for _ in range(request_count):
        cluster.complete(
            prompt=history + create_prompt(500),
            timeout_ms=TIMEOUT_MS,
            kv_transfer_params={"padding": "x" * member_bytes},
        )
    resident_kib = int(re.search(r"VmRSS:\s*(\d+)", status_path.read_text())[1])
    assert resident_kib * 1024 < request_count * member_bytes / 2
