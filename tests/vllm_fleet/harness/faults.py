"""Faults that are made from outside an engine, and the moments at which they begin."""

import contextlib
import signal
from collections.abc import Iterator, Sequence
from typing import Any

from harness.engine import Engine
from harness.fleet import Fleet
from harness.processes import get_time_ms, wait_until

FAULTS = ("kill", "pause", "pause_core", "drop_data", "slow_link")
# A transfer of 500 tokens then takes about 200 ms, so that a fault can begin in its middle.
LINK_MEGABITS = 500
SLOW_LINK_MEGABITS = 10
# More than the trackers' probes send at a time, and far less than one transfer.
TRANSFER_START_BYTES = 1 << 20


@contextlib.contextmanager
def apply_fault(fleet: Fleet, engine: Engine, fault: str) -> Iterator[float]:
    """Yields the time at which the fault was in effect. A killed engine starts again afterwards."""
    with contextlib.ExitStack() as undo:
        if fault == "kill":
            engine.group.send_signal(signal.SIGKILL)
            undo.callback(engine.restart)
        elif fault == "pause":
            engine.group.send_signal(signal.SIGSTOP)
            undo.callback(engine.group.send_signal, signal.SIGCONT)
        elif fault == "pause_core":
            engine.signal_core(signal.SIGSTOP)
            undo.callback(engine.signal_core, signal.SIGCONT)
        elif fault == "drop_data" and engine.link:
            engine.link.drop_packets(kept_ports=[engine.port, *fleet.tracker_ports])
            undo.callback(engine.link.restore_packets)
        elif fault == "slow_link" and engine.link:
            engine.link.set_rate(SLOW_LINK_MEGABITS)
            undo.callback(engine.link.set_rate, LINK_MEGABITS)
        else:
            raise ValueError(f"fault {fault!r} is unknown, or needs a network namespace")
        yield get_time_ms()


def wait_for_request(engines: Sequence[Engine], timeout_s: float = 60) -> Engine:
    """Returns the first of `engines` that has a request."""
    return wait_until(
        lambda: next((engine for engine in engines if engine.count_open_requests()), None),
        "a request on an instance",
        timeout_s,
        interval_s=0.03,
    )


def wait_for_transfer(engines: Sequence[Engine], timeout_s: float = 60) -> Engine:
    """Returns the first of `engines` whose link carries a transfer."""
    links = [(engine, engine.link) for engine in engines if engine.link]
    history: list[list[int]] = []

    def find_sender() -> Engine | None:
        history.append([link.get_sent_bytes() for _, link in links])
        counts = zip(links, history[-1], history[max(-len(history), -15)], strict=True)
        return next(
            (engine for (engine, _), new, old in counts if new - old > TRANSFER_START_BYTES), None
        )

    return wait_until(find_sender, "a transfer", timeout_s, interval_s=0.002)


def list_fallback_delays_ms(
    events: Sequence[dict[str, Any]], pod: str, fault_ms: float, end_ms: float
) -> list[tuple[float, float]]:
    """Returns two delays for each request that `pod` had at `fault_ms` and that fell back.

    Both end with the `fallback` event. The first starts with the fault. The second starts with the
    request's transfer instead if that is later, because a fault of the data path harms nothing
    until then.
    """
    times: dict[tuple[str, int], dict[str, float]] = {}
    for event in events:
        key = event.get("request_id", ""), event.get("attempt", 0)
        if event["event"] == "dispatch" and event.get("pod") == pod:
            if event["time_ms"] <= fault_ms:
                times[key] = {}
        elif key in times:
            times[key].setdefault(event["event"], event["time_ms"])
    return [
        (end - fault_ms, end - max(fault_ms, min(request.get("prefill_end", 0), end)))
        for request in times.values()
        if fault_ms <= (end := request.get("fallback", -1)) <= end_ms
    ]
