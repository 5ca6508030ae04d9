"""A gateway whose drain timeout expires while it has open requests."""

import contextlib
import http.client
import itertools

from support.client import fetch_text
from support.waiting import wait_until


def is_probe_successful(url):
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        return fetch_text(url)[0] == 200
    return False


def test_stream_cut_by_the_drain_timeout_is_recorded_as_failed(start_role_cluster):
    cluster = start_role_cluster(drain_timeout_ms=100)
    gateway_indexes = itertools.count()

    def start_stream():
        completion = cluster.start_completion(10, max_tokens=500, timeout_ms=120_000)
        wait_until(lambda: completion.event_ids or completion.error, "a token or an error")
        return None if completion.error else completion

    def cut_stream():
        """Returns its `finish` events. A starved gateway can exit before it has written them."""
        if index := next(gateway_indexes):
            cluster.start_gateway(index)
        target = f"gateway/{index}"
        cluster.events.wait_for("node_start", node=target)
        readiness_url = cluster.get_processes()[target]["admin_url"] + "/readyz"
        wait_until(lambda: is_probe_successful(readiness_url), f"the /readyz of {target}")
        completion = wait_until(start_stream, "an accepted stream")
        cluster.send_signal("SIGTERM", target)
        assert not completion.wait_for_end().is_complete
        assert completion.error["code"] == "shutting_down"
        wait_until(lambda: not cluster.is_running(target), f"{target} to exit")
        return cluster.events.find_written("finish", request_id=completion.request_id)

    [finish] = wait_until(cut_stream, "the finish event of a cut stream")
    assert finish["reason"] == "failed"
