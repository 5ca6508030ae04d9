"""Faults that are made from outside an engine, and the moments at which they begin."""

import contextlib
import math
import signal
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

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


class FallbackDelays(NamedTuple):
    """Until the decode instance has a request and no longer waits for its state."""

    from_fault_ms: float
    # From the end of prefill if that is later, because a fault of the data path harms no prefill.
    from_exposure_ms: float
    # From the same moment, until vLLM's scheduler learns of a failed load at the end of its step.
    until_step_end_ms: float


def list_fallback_delays(
    events: Sequence[dict[str, Any]], pod: str, fault_ms: float, end_ms: float
) -> list[FallbackDelays]:
    """Returns one entry for each request that `pod` had at `fault_ms` and that then fell back."""
    times: dict[tuple[str, int], dict[str, float]] = {}
    for event in events:
        key = event.get("request_id", ""), event.get("attempt", 0)
        if event["event"] == "dispatch" and event.get("pod") == pod:
            if event["time_ms"] <= fault_ms:
                times[key] = {}
        elif key in times:
            times[key].setdefault(event["event"], event["time_ms"])
    delays = []
    for request in (request for request in times.values() if "fallback" in request):
        fallback_ms = request["fallback"]
        abandon_ms = request.get("abandon", fallback_ms)
        prefill_end_ms = request.get("prefill_end", math.inf)
        exposure_ms = prefill_end_ms if fault_ms < prefill_end_ms < abandon_ms else fault_ms
        if fault_ms <= abandon_ms <= end_ms:
            delays.append(
                FallbackDelays(
                    abandon_ms - fault_ms, abandon_ms - exposure_ms, fallback_ms - exposure_ms
                )
            )
    return delays
