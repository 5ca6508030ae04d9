"""Asks running nodes how many events they have emitted."""

import contextlib
import http.client
import re
import select
from collections.abc import Mapping

from support.client import open_connection
from support.network_namespace import enter_process_network
from support.processes import is_process_active
from support.waiting import wait_until

SAMPLE = re.compile(r"^kvhandoff_(lost_)?events_total\S* (\S+)$", re.MULTILINE)


def fetch_event_counts(admin_urls: Mapping[int, str]) -> dict[int, int]:
    """Maps each pid of `admin_urls` to the number of lines that it has queued for its event file.

    A node answers on the thread that emits its events, so the count includes every event of a
    callback whose effect the caller has seen. Omits the processes that are paused or have exited.
    """
    counts: dict[int, int] = {}

    def has_every_count() -> bool:
        pids = list(filter(is_process_active, admin_urls.keys() - counts.keys()))
        # A node that is starting or exiting refuses or closes the connection.
        ignore_errors = contextlib.suppress(OSError, http.client.HTTPException)
        with contextlib.ExitStack() as stack:
            connections = {}
            for pid in pids:
                connection = open_connection(admin_urls[pid])
                stack.callback(connection.close)
                # A partition or a shaped link does not affect the node's own namespace.
                with ignore_errors, enter_process_network(pid):
                    connection.request("GET", "/metrics")
                    connections[pid] = connection
            for pid, connection in connections.items():
                with ignore_errors:
                    if _wait_for_response(pid, connection):
                        counts[pid] = _parse_event_count(connection.getresponse())
        return all(pid in counts for pid in pids)

    wait_until(has_every_count, f"/metrics of each running node of {admin_urls}")
    return counts


def _wait_for_response(pid: int, connection: http.client.HTTPConnection) -> bool:
    """Returns False if process `pid` is paused or exits first."""
    poller = select.poll()
    poller.register(connection.sock, select.POLLIN)
    wait_until(lambda: poller.poll(50) or not is_process_active(pid), f"/metrics of process {pid}")
    return bool(poller.poll(0))


def _parse_event_count(response: http.client.HTTPResponse) -> int:
    samples = SAMPLE.findall(response.read().decode())
    assert samples, f"/metrics has status {response.status} and no event counter"
    return sum(int(float(value)) * (-1 if is_lost else 1) for is_lost, value in samples)
