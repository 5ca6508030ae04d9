"""A dead, paused or frozen prefill pod, and its readmission."""

import socket

import pytest

from support.client import create_prompt
from support.promises import (
    PROMISE_MS,
    assert_fell_back,
    assert_no_verdict,
    assert_token_gaps,
)
from support.socket_queues import is_send_buffer_full, iterate_connections
from support.thread_stop import stop_thread
from support.waiting import get_time_ms, sleep_until, wait_until

RANK_COUNT = 8
IN_FLIGHT_COUNT = 400
MAX_BURST_COUNT = 4
STORM_SETTINGS = {
    "pods": 1,
    "ranks_per_pod": RANK_COUNT,
    "decode_workers": 4,
    "kv_bytes_per_token": 256,
    "prefill_us_per_token": 20,
    "max_queue_wait_ms": 60_000,
}


def try_accumulate_transfers(cluster, token_count):
    """Sends a burst. Returns True once enough transfers are in flight, or False after its end."""
    # They arrive at once, because a busy test process sends barely faster than that.
    burst = [
        cluster.start_completion(token_count, timeout_ms=120_000, withholds_last_byte=True)
        for _ in range(IN_FLIGHT_COUNT + 160)
    ]
    for completion in burst:
        completion.send_last_byte()

    def is_complete():
        return all(completion.is_complete for completion in burst)

    def has_enough_transfers():
        open_transfers = cluster.events.find_written_open_transfers(get_time_ms())
        return len(open_transfers) >= IN_FLIGHT_COUNT + 20

    wait_until(
        lambda: has_enough_transfers() or is_complete(),
        f"more than {IN_FLIGHT_COUNT} transfers in flight, or the end of the burst",
    )
    return not is_complete()


def kill_rank_zero_under_load(cluster):
    """Returns the fault's time and the `transfer_start` events of the transfers in flight then.

    The supervisor and the siblings are paused first, so that their sockets stay open as those of a
    vanished pod do. Killing all of them would reset every connection at once.
    """
    # The pod finishes 100 prefills a second, so that the requests accumulate.
    token_count = 500 * RANK_COUNT
    # A gateway queues deeply on the ranks only after it has seen them work in parallel.
    for completion in [cluster.start_completion(token_count) for _ in range(4 * RANK_COUNT)]:
        completion.wait_for_end()
    # A gateway holds the rest of a burst once its first requests are overdue, as on a busy CPU.
    assert any(try_accumulate_transfers(cluster, token_count) for _ in range(MAX_BURST_COUNT))
    siblings = [f"pod/0/rank/{rank}" for rank in range(1, RANK_COUNT)]
    fault_ms = cluster.send_signal("SIGSTOP", "pod/0/supervisor", *siblings)
    cluster.send_signal("SIGKILL", "pod/0/rank/0")
    in_flight = cluster.events.find_open_transfers(fault_ms, pod="pod/0")
    assert len(in_flight) >= IN_FLIGHT_COUNT
    return fault_ms, in_flight


@pytest.mark.heavy
def test_one_dead_rank_excludes_its_pod_with_400_transfers_in_flight(start_cluster):
    """Reproduces https://github.com/vllm-project/vllm/issues/56828."""
    cluster = start_cluster(**STORM_SETTINGS)
    fault_ms, in_flight = kill_rank_zero_under_load(cluster)
    with cluster.generate_traffic(timeout_ms=120_000):
        verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict="dead")
        sleep_until(verdict["time_ms"] + PROMISE_MS + 500)

    cluster.assert_all_succeeded()
    assert verdict["time_ms"] - fault_ms <= PROMISE_MS
    cluster.events.assert_absent("dispatch", verdict["time_ms"] + PROMISE_MS, pod="pod/0")
    ends = cluster.events.find("transfer_end") + cluster.events.find("fallback")
    for start in in_flight:
        # A transfer whose last bytes were already in the socket may still complete.
        (end,) = (end for end in ends if end["request_id"] == start["request_id"])
        assert end["time_ms"] - fault_ms <= PROMISE_MS
    cluster.send_signal("SIGKILL", "pod/0/supervisor")
    cluster.assert_promises()


@pytest.mark.heavy
def test_per_connection_liveness_keeps_waiting_for_the_siblings_of_a_dead_rank(start_cluster):
    """The control of the test above: the same fault reproduces the reported bug in the baseline.

    A unit test shows in virtual time that the wait lasts for the whole 30 s timeout.
    """
    cluster = start_cluster(**STORM_SETTINGS, liveness="connection")
    fault_ms, _ = kill_rank_zero_under_load(cluster)
    with cluster.generate_traffic(timeout_ms=120_000):
        sleep_until(fault_ms + PROMISE_MS + 1000)
        kill_ms = cluster.inject_fault("kill", "pod/0")

    cluster.assert_all_succeeded()
    late_dispatches = cluster.events.find("dispatch", fault_ms + PROMISE_MS, pod="pod/0")
    assert late_dispatches
    assert 0 not in {dispatch["rank"] for dispatch in late_dispatches}
    stalled_loads = cluster.events.find_open_transfers(kill_ms, pod="pod/0")
    assert sum(start["time_ms"] < fault_ms for start in stalled_loads) >= IN_FLIGHT_COUNT / 2


def test_frozen_data_path_is_detected_through_the_default_gateway(start_cluster):
    cluster = start_cluster(pods=1)
    completion, prefill = cluster.start_long_transfer()
    fault_ms = cluster.inject_fault("freeze_data", prefill["node"])

    assert_fell_back(cluster, completion, fault_ms)
    verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict="quarantined")
    assert verdict["time_ms"] - fault_ms <= PROMISE_MS


def test_frozen_data_path_is_detected_behind_healthy_heartbeats(start_cluster, transport):
    """Reproduces https://github.com/sgl-project/sglang/issues/23342."""
    cluster = start_cluster(pods=1, transport=transport)
    completion, prefill = cluster.start_long_transfer()
    fault_ms = cluster.inject_fault("freeze_data", prefill["node"])

    assert_fell_back(cluster, completion, fault_ms)
    verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict="quarantined")
    assert verdict["time_ms"] - fault_ms <= PROMISE_MS
    with cluster.generate_traffic():
        sleep_until(verdict["time_ms"] + PROMISE_MS + 1000)

    # Heartbeats have continued, and they alone readmit no pod.
    cluster.events.assert_absent("verdict", verdict="dead")
    cluster.events.assert_absent("readmit", verdict["time_ms"])
    cluster.events.assert_absent("transfer_start", verdict["time_ms"] + PROMISE_MS)
    cluster.events.wait_for("release", request_id=completion.request_id)
    cluster.inject_fault("heal", prefill["node"])
    cluster.wait_for_transfer("pod/0")
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def test_requests_behind_hung_compute_fall_back_and_later_ones_avoid_the_rank(start_cluster):
    cluster = start_cluster(device="cpu", pods=1, ranks_per_pod=1)
    running, prefill = cluster.start_long_transfer()
    with stop_thread(cluster.get_processes()[prefill["node"]]["pid"], "compute"):
        fault_ms = get_time_ms()
        short = cluster.start_completion()
        queued = cluster.start_completion(token_count=3000)
        # The gateway may give so short a prompt to the worker at once, because the rank is busy.
        assert assert_fell_back(cluster, short, fault_ms)["reason"] in ("slow", "short_prefill")
        for completion in (running, queued):
            assert assert_fell_back(cluster, completion, fault_ms)["reason"] == "slow"
        sleep_until(fault_ms + PROMISE_MS)
        later = cluster.complete()
        assert (
            cluster.events.wait_for("fallback", request_id=later.request_id)["reason"] == "no_pod"
        )

    cluster.wait_for_transfer("pod/0")
    assert_no_verdict(cluster)
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def test_idle_rank_with_a_frozen_data_path_is_found_by_probes(start_cluster):
    cluster = start_cluster()
    cluster.inject_fault("freeze_data", "pod/1/rank/1")

    cluster.events.wait_for("verdict", pod="pod/1", verdict="quarantined")
    cluster.events.assert_absent("request")
    assert_no_verdict(cluster, pod="pod/0")


def limit_send_buffers(cluster, rank, options):
    """Limits those of the gateway to `rank` to 64 KiB, and returns the pids of both.

    A gateway can avoid a silent pod before it has filled Linux's default of 4 MiB. `options` give a
    request with a large body.
    """
    pids = [cluster.get_processes()[target]["pid"] for target in ("gateway/0", rank)]
    # The first two go to the agent and the API. Each relay thread opens one for a large body.
    thread_count = cluster.settings["gateway_threads"]
    connection_count = 2 + (thread_count if thread_count > 1 else 0)

    def has_every_connection():
        for completion in [cluster.start_completion(**options) for _ in range(3)]:
            completion.wait_for_end()
        return len(list(iterate_connections(*pids))) >= connection_count

    wait_until(has_every_connection, f"{connection_count} connections to {rank}")
    for connection in iterate_connections(*pids):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32_768)
    return pids


@pytest.mark.heavy
def test_full_socket_to_a_paused_pod_delays_no_stream_or_other_transfer(
    start_cluster, pause_monitor
):
    """https://github.com/sgl-project/sglang/pull/31144: a blocked send froze the decode worker."""
    # With these timeouts, the socket stays full for longer than the permitted token gap.
    cluster = start_cluster(
        ranks_per_pod=1,
        decode_workers=1,
        kv_bytes_per_token=4,
        prefill_us_per_token=0.1,
        silence_timeout_ms=1500,
        heartbeat_timeout_ms=1500,
        # The gateway can hold new requests until those timeouts end.
        max_queue_wait_ms=3000,
    )
    # Each takes over 390 kB on the wire, so the first to pod/0 fills a limited buffer.
    prompt = create_prompt(131_072)
    # Encoding them during the fault could take longer than the timeouts.
    options = {"prompt": prompt, "timeout_ms": 60_000}
    pids = limit_send_buffers(cluster, "pod/0/rank/0", options)
    held = [cluster.start_completion(**options, withholds_last_byte=True) for _ in range(30)]
    stream = cluster.start_completion(max_tokens=60)
    stream.wait_for_tokens(1)
    fault_ms = cluster.inject_fault("pause", "pod/0")
    for completion in held:
        completion.send_last_byte()

    def is_socket_full():
        # A fallback would close the socket before it is full, unless it has had no pod.
        for fallback in cluster.events.find_written("fallback"):
            assert (fallback["reason"], fallback.get("pod")) == ("short_prefill", None), fallback
        return any(map(is_send_buffer_full, iterate_connections(*pids)))

    wait_until(is_socket_full, "a full socket to pod/0")
    verdict = cluster.events.wait_for("verdict", pod="pod/0", verdict="dead")
    cluster.assert_all_succeeded()

    # These timeouts leave only 500 ms of the bound.
    allowance_ms = pause_monitor.get_allowance_ms(fault_ms, verdict["time_ms"])
    assert verdict["time_ms"] - fault_ms <= PROMISE_MS + allowance_ms
    blocked_id = cluster.events.wait_for("dispatch", fault_ms, pod="pod/0")["request_id"]

    def has_left_paused_pod():
        fallbacks = cluster.events.find_written("fallback", request_id=blocked_id, pod="pod/0")
        dispatches = cluster.events.find_written("dispatch", request_id=blocked_id, pod="pod/1")
        return fallbacks or dispatches

    wait_until(has_left_paused_pod, "a fallback or a new dispatch of the blocked request")
    assert cluster.events.wait_for_count(1, "transfer_end", fault_ms, pod="pod/1")
    assert_token_gaps(pause_monitor, stream, 500)
    assert_no_verdict(cluster, pod="pod/1")


def test_restarted_pod_serves_transfers_under_a_new_incarnation(start_cluster, transport):
    """https://github.com/vllm-project/vllm/issues/49238: the consumer kept a stale handshake."""
    cluster = start_cluster(pods=1, decode_workers=1, transport=transport)
    completion, _ = cluster.start_long_transfer()
    old_start = cluster.events.wait_for("transfer_start")
    fault_ms = cluster.inject_fault("restart", "pod/0")

    assert_fell_back(cluster, completion, fault_ms)
    recovered = cluster.wait_for_transfer("pod/0")
    (new_start,) = cluster.events.wait_for_count(
        1, "transfer_start", request_id=recovered.request_id
    )
    assert new_start["incarnation"] > old_start["incarnation"]
    assert {cluster.complete().path for _ in range(8)} == {"transfer"}
    cluster.assert_promises()


def test_pod_returns_after_a_pause_and_flapping_lengthens_its_back_off(start_cluster):
    """https://github.com/sgl-project/sglang/pull/25287: one error excluded a peer permanently."""
    cluster = start_cluster(pods=1)
    readmission_delays_ms = []
    for pause_ms in (3000, 0, 0, 0, 0):
        fault_ms = cluster.send_signal("SIGSTOP", "pod/0/rank/0")
        cluster.events.wait_for("verdict", fault_ms, pod="pod/0", verdict="dead")
        sleep_until(fault_ms + pause_ms)
        resume_ms = cluster.send_signal("SIGCONT", "pod/0/rank/0")
        readmit = cluster.events.wait_for("readmit", resume_ms, pod="pod/0")
        readmission_delays_ms.append(readmit["time_ms"] - resume_ms)
        cluster.wait_for_transfer("pod/0")

    assert readmission_delays_ms[0] <= PROMISE_MS
    assert readmission_delays_ms[-1] > 2 * max(readmission_delays_ms[:2])
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def test_host_failure_domain_excludes_every_pod_of_the_host(start_cluster):
    cluster = start_cluster(pods=4, pods_per_host=2, ranks_per_pod=1, failure_domain="host")
    with cluster.generate_traffic():
        cluster.events.wait_for("transfer_end", pod="pod/1")
        fault_ms = cluster.inject_fault("kill", "pod/0")
        sleep_until(fault_ms + PROMISE_MS + 1000)

    late_starts = cluster.events.find("transfer_start", fault_ms + PROMISE_MS)
    assert {start["pod"] for start in late_starts} == {"pod/2", "pod/3"}
    cluster.assert_all_succeeded()
    cluster.inject_fault("restart", "pod/0")
    cluster.wait_for_transfer("pod/1")


def test_pod_failure_domain_keeps_the_other_pod_of_the_host(start_cluster):
    cluster = start_cluster(pods=2, pods_per_host=2)
    cluster.inject_fault("kill", "pod/0")
    cluster.events.wait_for("verdict", pod="pod/0", verdict="dead")

    cluster.wait_for_transfer("pod/1")
    assert_no_verdict(cluster, pod="pod/1")


@pytest.mark.parametrize("action", ["kill", "pause", "freeze_data", "corrupt_data"])
def test_striped_handoff_falls_back_when_one_of_8_ranks_fails(start_cluster, action):
    """https://github.com/vllm-project/vllm/issues/49250: recomputation changed the output."""
    cluster = start_cluster(pods=1, ranks_per_pod=RANK_COUNT, sharding="striped")
    healthy = cluster.complete_by_transfer(token_count=1000)
    offers = cluster.events.wait_for_count(RANK_COUNT, "offer", request_id=healthy.request_id)
    assert len(offers) == RANK_COUNT

    completion, _ = cluster.start_long_transfer(token_count=20_000)
    fault_ms = cluster.inject_fault(action, "pod/0/rank/5")
    assert_fell_back(cluster, completion, fault_ms)
    cluster.assert_promises()
