"""Faults that are made from outside an engine, and the moments at which they begin."""

import contextlib
import math
import signal
import subprocess
import threading
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from harness.engine import Engine
from harness.fleet import Fleet
from harness.processes import get_time_ms, pin_process, wait_until

FAULTS = ("kill", "pause", "pause_core", "drop_data", "slow_link")
# A run record has no action for the additional ones.
ALL_FAULTS = (*FAULTS, "pause_worker", "partition", "packet_loss", "slow_compute", "repeated_pause")
# A transfer of 500 tokens then takes about 200 ms, so that a fault can begin in its middle.
LINK_MEGABITS = 500
SLOW_LINK_MEGABITS = 10
PACKET_LOSS_PERCENT = 15
COMPUTE_SLOWDOWN = 5
# Each pause is shorter than the silence timeout.
REPEATED_PAUSE_S = 0.2
REPEATED_RUN_S = 0.05
# More than the trackers' probes send at a time, and far less than one transfer.
TRANSFER_START_BYTES = 1 << 20


def _pause_repeatedly(engine: Engine, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        engine.group.send_signal(signal.SIGSTOP)
        stop_event.wait(REPEATED_PAUSE_S)
        engine.group.send_signal(signal.SIGCONT)
        stop_event.wait(REPEATED_RUN_S)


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
        elif fault == "pause_worker":
            engine.signal_worker(signal.SIGSTOP)
            undo.callback(engine.signal_worker, signal.SIGCONT)
        elif fault == "repeated_pause":
            stop_event = threading.Event()
            thread = threading.Thread(target=_pause_repeatedly, args=(engine, stop_event))
            thread.start()
            undo.callback(thread.join)
            undo.callback(stop_event.set)
        elif fault == "slow_compute":
            for _ in range(COMPUTE_SLOWDOWN - 1):
                process = undo.enter_context(subprocess.Popen(["sh", "-c", "while :; do :; done"]))
                undo.callback(process.kill)
                pin_process(process.pid, engine.cpus.compute)
        elif fault in ("partition", "packet_loss") and engine.link:
            engine.link.drop_packets(percent=100 if fault == "partition" else PACKET_LOSS_PERCENT)
            undo.callback(engine.link.restore_packets)
        elif fault == "drop_data" and engine.link:
            engine.link.drop_packets([*engine.list_control_ports(), *fleet.tracker_ports])
            undo.callback(engine.link.restore_packets)
        elif fault == "slow_link" and engine.link:
            undo.callback(engine.link.set_rate, engine.link.megabits_per_second)
            engine.link.set_rate(SLOW_LINK_MEGABITS)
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
