"""The five promises as assertions on what clients received and nodes recorded."""

from __future__ import annotations

import functools
import itertools
from collections import Counter
from dataclasses import replace
from typing import TYPE_CHECKING, Any

from support.events import DUE_TIMEOUT_S, Event, get_attempt_key
from support.waiting import wait_until

if TYPE_CHECKING:
    from support.client import Completion
    from support.cluster import Cluster
    from support.pause_monitor import PauseMonitor

# The bound on both a transfer without progress and a transfer start after a verdict.
PROMISE_MS = 2000
RELEASE_PROOFS = {"unread", "acknowledged", "copied", "revoked", "detached"}


def assert_correct_output(cluster: Cluster, completion: Completion) -> None:
    """Whatever arrived is a prefix of the reference, and a complete response is all of it."""
    if not completion.text and not completion.is_complete:
        return
    model = replace(cluster.model, name=completion.body.get("model", cluster.model.name))
    expected_text = model.compute_text(completion.body, completion.first_token_index)
    assert completion.event_ids == sorted(set(completion.event_ids)), completion
    assert expected_text.startswith(completion.text), completion
    if completion.is_complete:
        assert completion.text == expected_text, completion
        assert completion.event_ids[-1] == completion.body["max_tokens"] - 1, completion


def assert_fell_back(
    cluster: Cluster,
    completion: Completion,
    fault_ms: float,
    limit_ms: float = PROMISE_MS,
    pause_monitor: PauseMonitor | None = None,
) -> Event:
    """The request fell back once, within `limit_ms` of `fault_ms`. Returns that `fallback`.

    A gateway moves a second attempt whose rank has met a CPU pause: at its arrival as
    `prefill_refused`, or later as `slow`. Only a pause that `pause_monitor` has measured permits
    one such move, which counts towards `limit_ms`.
    """
    cluster.assert_succeeded(completion)
    request_id = completion.request_id
    cluster.events.wait_for("fallback", request_id=request_id)
    first_token = cluster.events.wait_for("first_token", request_id=request_id)
    fallback, *moves = cluster.events.find("fallback", request_id=request_id)
    assert len(moves) <= 1, moves
    for move in moves:
        assert move["reason"] in ("prefill_refused", "slow"), move
        assert pause_monitor, move
        assert pause_monitor.get_paused_ms(completion.sent_ms, move["time_ms"]) > 0, move
    second_attempts = cluster.events.find("second_attempt", request_id=request_id)
    assert all(each["host"] != fallback["host"] for each in second_attempts), second_attempts
    if completion.path != "local_prefill":
        assert len(second_attempts) == 1 + len(moves), second_attempts
        assert first_token["attempt"] == second_attempts[-1]["attempt"] != fallback["attempt"]
    for event in (fallback, *moves):
        assert 0 <= event["time_ms"] - fault_ms <= limit_ms, event
    return fallback


def assert_token_gaps(pause_monitor: PauseMonitor, stream: Completion, limit_ms: float) -> None:
    for earlier_ms, later_ms in itertools.pairwise(stream.event_times_ms):
        allowance_ms = pause_monitor.get_allowance_ms(earlier_ms, later_ms)
        assert later_ms - earlier_ms <= limit_ms + allowance_ms, stream


def assert_no_verdict(cluster: Cluster, **fields: Any) -> None:
    cluster.events.assert_absent("verdict", **fields)


def assert_recorded_promises(cluster: Cluster) -> None:
    """Checks the events of an idle cluster."""
    cluster.events.flush()
    _assert_no_unexpected_exit(cluster)
    _assert_ends_once(cluster, "request", "finish")
    _assert_ends_once(cluster, "admit", "decode_end")
    _assert_ends_once(cluster, "transfer_start", "transfer_end", "abandon")
    _assert_ends_once(cluster, "offer", "release")
    _assert_dead_pods_are_excluded(cluster)
    _assert_stalls_are_bounded(cluster)
    _assert_abandoned_state_is_unused(cluster)
    assert {
        release["reason"] for release in cluster.events.find_written("release")
    } <= RELEASE_PROOFS


def _is_faulted(cluster: Cluster, node: str) -> bool:
    return any(cluster.is_affected(node, target) for target in cluster.faulted_targets)


def _assert_no_unexpected_exit(cluster: Cluster) -> None:
    for node in {start["node"] for start in cluster.events.find_written("node_start")}:
        assert cluster.is_running(node) or _is_faulted(cluster, node), f"{node} exited"


def _assert_ends_once(cluster: Cluster, start_name: str, *end_names: str) -> None:
    """A faulted node may have lost an end, but no node may record one twice."""

    def count_events(*names: str) -> Counter[tuple[str, str, int]]:
        return Counter(
            (
                event["node"],
                event["request_id"],
                event.get("attempt", 0) * (start_name != "request"),
            )
            for name in names
            for event in cluster.events.find_written(name)
        )

    def has_every_end() -> bool:
        cluster.events.flush()
        # A node writes a start before its end, so reading the ends first misses no start.
        ends, starts = count_events(*end_names), count_events(start_name)
        assert not ends - starts, f"{end_names} without {start_name}"
        return all(_is_faulted(cluster, node) for node, _, _ in starts - ends)

    wait_until(has_every_end, f"{end_names} of each {start_name}", DUE_TIMEOUT_S)


def _assert_dead_pods_are_excluded(cluster: Cluster) -> None:
    find_dead = functools.partial(cluster.events.find_written, verdict="dead")
    for verdict in find_dead("verdict") + find_dead("decode_verdict"):
        late_ms = verdict["time_ms"] + PROMISE_MS
        for start in cluster.events.find_written("transfer_start", late_ms, pod=verdict["pod"]):
            assert start["incarnation"] > verdict["incarnation"], (start, verdict)


def _assert_stalls_are_bounded(cluster: Cluster) -> None:
    for end in cluster.events.find_written("transfer_end") + cluster.events.find_written("abandon"):
        # A paused decode worker runs no timer.
        assert end.get("longest_stall_ms", 0) <= PROMISE_MS or _is_faulted(cluster, end["node"]), (
            end
        )


def _assert_abandoned_state_is_unused(cluster: Cluster) -> None:
    first_tokens = cluster.events.find_written("first_token", reason="transfer")
    verified = {get_attempt_key(end) for end in cluster.events.find_written("transfer_end")}
    for first_token in first_tokens:
        assert get_attempt_key(first_token) in verified, first_token
    abandoned = {get_attempt_key(end) for end in cluster.events.find_written("abandon")}
    for end in cluster.events.find_written("history_load_end", reason="loaded"):
        assert get_attempt_key(end) in verified - abandoned, end
