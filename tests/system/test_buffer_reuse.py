"""A source buffer is never reused under a reader, and abandoned transfers leak no block."""

import pytest

from support.promises import PROMISE_MS, assert_no_verdict
from support.socket_queues import peek_largest_receive_queue
from support.waiting import get_time_ms, sleep_until, wait_until

LEASE_MS = 1500
CONSUMER_TIMEOUT_MS = 2000
# Smaller writes are copied into the socket, so they would show nothing.
MIN_UNREAD_BYTES = 64 << 10
POOL_BYTES = 12 << 20
SMALL_POOLS = {"pods": 1, "ranks_per_pod": 1, "pool_bytes": POOL_BYTES}


def count_transferred_bytes(cluster, after_ms):
    return sum(end["bytes"] for end in cluster.events.find("transfer_end", after_ms))


def get_loading_workers(cluster):
    """Does not flush: each caller has waited for the events, and a prefill may be running."""
    return {start["node"] for start in cluster.events.find_written("transfer_start")}


def connect_workers(cluster):
    """A request goes to the second worker only while the first one is busy."""
    for warm_up in [cluster.start_completion(token_count=2000) for _ in range(2)]:
        cluster.assert_succeeded(warm_up)
    cluster.events.flush()
    return len(get_loading_workers(cluster))


@pytest.mark.parametrize("phase", ["before_the_read", "during_the_read"])
@pytest.mark.parametrize("connection", ["open", "new"])
def test_consumer_paused_past_its_lease_never_uses_reused_blocks(
    start_cluster, transport, phase, connection
):
    """https://github.com/aws-samples/aws-do-eks/pull/84: requests read released blocks.

    The gateway is paused together with the consumer. Otherwise it would move the request to the
    other worker, and whatever the paused one reads would never reach a client.
    """
    cluster = start_cluster(**SMALL_POOLS, gateways=2, transport=transport)
    # With its data connection already open, a worker claims an offer as soon as it has the ticket.
    if connection == "open":
        wait_until(lambda: connect_workers(cluster) == 2, "a transfer to each worker")
    # Queueing behind another prefill delays the read, so a new connection has time to open first.
    if phase == "before_the_read" or connection == "new":
        cluster.start_long_transfer(token_count=5000)
    connected_workers = get_loading_workers(cluster)
    completion = cluster.start_completion(token_count=3000, timeout_ms=60_000)
    phase_event = "transfer_start" if phase == "before_the_read" else "prefill_start"
    cluster.events.wait_for("transfer_start", request_id=completion.request_id)
    cluster.events.wait_for(phase_event, request_id=completion.request_id)
    worker = cluster.get_decode_worker(completion)
    pause_ms = cluster.send_signal("SIGSTOP", "gateway/0", worker)
    cluster.events.assert_absent("transfer_end", request_id=completion.request_id)
    assert (worker in connected_workers) == (connection == "open")

    # The rank gives up only after CONSUMER_TIMEOUT_MS, so these are the request's own bytes.
    sleep_until(pause_ms + CONSUMER_TIMEOUT_MS - 500)
    worker_pid = cluster.get_processes()[worker]["pid"]
    unread_bytes = peek_largest_receive_queue(worker_pid) if transport == "tcp" else b""
    sleep_until(pause_ms + max(LEASE_MS, CONSUMER_TIMEOUT_MS) + 500)
    reuse_ms = get_time_ms()
    while count_transferred_bytes(cluster, reuse_ms) < POOL_BYTES:
        cluster.complete_by_transfer(token_count=4000, gateway_index=1)
    if phase == "during_the_read":
        releases = cluster.events.find("release", request_id=completion.request_id)
        assert [release["reason"] for release in releases] == ["detached"]
    if phase == "during_the_read" and transport == "tcp":
        # A resumed worker may abandon the load before a checksum would show a reused block.
        assert len(unread_bytes) >= MIN_UNREAD_BYTES
        is_intact = peek_largest_receive_queue(worker_pid).startswith(unread_bytes)
        assert is_intact, "the bytes in the paused worker's socket changed"
    cluster.send_signal("SIGCONT", worker, "gateway/0")

    cluster.assert_all_succeeded()
    # A mismatch means that a worker has read a reused block.
    cluster.events.assert_absent("abandon", reason="checksum_mismatch")
    assert_no_verdict(cluster)
    cluster.assert_promises()


def test_late_bytes_of_an_abandoned_load_do_not_reach_the_next_request(start_cluster, transport):
    """https://github.com/sgl-project/sglang/issues/24527: a late write hit another request."""
    cluster = start_cluster(**SMALL_POOLS, decode_workers=1, transport=transport)
    # Unlike a frozen link, a slow one keeps the connection open, with the rest of a chunk on it.
    abandoned, prefill = cluster.start_long_transfer()
    cluster.inject_fault("throttle_data", prefill["pod"], bytes_per_second=4000)
    abandon = cluster.events.wait_for("abandon", request_id=abandoned.request_id)
    cluster.assert_succeeded(abandoned)

    # The pool is too small for both requests, so this one uses the same blocks.
    successor = cluster.start_completion(8000, timeout_ms=60_000)
    cluster.events.wait_for("transfer_start", request_id=successor.request_id)
    # The gateway would rightly rescue this request too, if the `fault` command starts slowly.
    cluster.send_signal("SIGSTOP", "gateway/0")
    cluster.inject_fault("heal", prefill["pod"])
    cluster.events.wait_for("transfer_end", request_id=successor.request_id)
    cluster.send_signal("SIGCONT", "gateway/0")
    cluster.assert_succeeded(successor)
    late_bytes = cluster.events.wait_for("late_bytes", after_ms=abandon["time_ms"])
    assert late_bytes["bytes"] > 0
    assert successor.path == "transfer"
    successor_end = cluster.events.wait_for("transfer_end", request_id=successor.request_id)
    assert late_bytes["time_ms"] < successor_end["time_ms"]
    cluster.wait_for_transfer(prefill["pod"])
    cluster.assert_promises()


def test_cancelled_loads_from_a_pod_that_then_dies_return_their_blocks(start_cluster, transport):
    """https://github.com/vllm-project/vllm/issues/46283: aborted loads were held permanently."""
    cluster = start_cluster(**SMALL_POOLS, decode_workers=1, transport=transport)
    # Each request takes two thirds of the pool, so one leak would refuse the next request.
    for _ in range(4):
        completion, _ = cluster.start_long_transfer()
        cluster.send_signal("SIGSTOP", "pod/0/rank/0")
        completion.cancel()
        cluster.events.wait_for("abandon", request_id=completion.request_id)
        kill_ms = cluster.send_signal("SIGKILL", "pod/0/rank/0")
        cluster.wait_until_idle()
        assert get_time_ms() - kill_ms <= PROMISE_MS
        cluster.inject_fault("restart", "pod/0")
        cluster.wait_for_transfer("pod/0")

    cluster.events.assert_absent("refuse", reason="memory")
    cluster.assert_promises()


def test_exit_of_a_paused_consumer_releases_its_blocks(start_cluster, transport):
    cluster = start_cluster(**SMALL_POOLS, transport=transport)
    completion, _ = cluster.start_long_transfer(token_count=4000)
    worker = cluster.get_decode_worker(completion)
    cluster.send_signal("SIGSTOP", worker)
    cluster.events.wait_for("worker_lost", peer=worker)
    kill_ms = cluster.send_signal("SIGKILL", worker)

    release = cluster.events.wait_for("release", request_id=completion.request_id, attempt=1)
    assert release["time_ms"] - kill_ms <= PROMISE_MS
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def test_oldest_live_offer_does_not_delay_the_release_of_100_newer_ones(start_cluster):
    """https://github.com/vllm-project/vllm/issues/58222: expiry stopped at the first live lease."""
    cluster = start_cluster(pods=1, ranks_per_pod=1, max_queue_wait_ms=60_000)
    oldest, _ = cluster.start_long_transfer(token_count=60_000, timeout_ms=120_000)
    newer = [cluster.start_completion(token_count=1000, timeout_ms=120_000) for _ in range(100)]
    for completion in newer:
        cluster.events.wait_for("offer", request_id=completion.request_id)
    cancel_ms = get_time_ms()
    for completion in newer:
        completion.cancel()

    wait_until(lambda: len(cluster.events.find("release")) >= len(newer), "100 releases")
    assert cluster.events.find("release")[-1]["time_ms"] - cancel_ms <= PROMISE_MS
    cluster.events.assert_absent("release", request_id=oldest.request_id)
    oldest.cancel()
    cluster.assert_promises()
