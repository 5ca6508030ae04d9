"""A running cluster as a test sees it: processes, requests, events and metrics."""

import contextlib
import itertools
import os
import signal
from abc import ABC, abstractmethod
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from support import promises
from support.client import Completion, Traffic, create_prompt, fetch_text
from support.command import Binary
from support.events import Event, EventLog
from support.fake_model import FakeModel
from support.processes import get_process_state, is_process_active
from support.waiting import get_time_ms, sleep_until, wait_until

# Scaled bytes with about the default compute cost: 10,000 tokens are 10 MB and 1 s of prefill.
MODEL_SETTINGS = {"kv_bytes_per_token": 1024, "block_bytes": 65_536, "prefill_us_per_token": 100}
TRAFFIC_RATE_PER_S = 25
# A timed device's longest step. The first bytes of a long prompt leave after it.
PREFILL_STEP_MS = 100
# The gauges that are 0 on an idle node, by the first component of its target.
IDLE_GAUGES = {
    "pod": ("pool_blocks_used", "open_requests", "open_offers"),
    "decode": ("pool_blocks_used", "open_requests", "open_offers", "decode_cache_tokens_used"),
    "gateway": ("open_requests",),
    "tracker": (),
}


def get_device_settings(settings: Mapping[str, Any]) -> dict[str, Any]:
    """Devices are timed unless a test sets `device` or `config`, so CPU load does not slow them."""
    if "device" in settings or "config" in settings:
        return {}
    step_tokens = 1000 * PREFILL_STEP_MS / max(settings["prefill_us_per_token"], 1)
    return {"device": "timed", "prefill_step_tokens": min(int(step_tokens), 2048)}


class Cluster(ABC):
    """Subclasses start the processes. A target is a process name such as "pod/0/rank/3"."""

    # The command `gateway` has relay threads on two or more CPUs. `up` would have none on so few.
    default_gateway_threads = 2

    def __init__(self, binary: Binary, run_directory: Path, settings: Mapping[str, Any]) -> None:
        self.binary = binary
        self.run_directory = run_directory
        threads = {} if "config" in settings else {"gateway_threads": self.default_gateway_threads}
        settings = {**get_device_settings(settings), **threads, **settings}
        self.settings = {name: value for name, value in settings.items() if value is not None}
        sizes = self.settings.keys() & {"kv_bytes_per_token", "block_bytes"}
        self.model = FakeModel(**{name: self.settings[name] for name in sizes})
        self.events = EventLog(run_directory / "events", self.get_admin_urls)
        self.gateways: list[str] = []
        # Sent with each completion, such as an API key.
        self.request_headers: dict[str, str] = {}
        self.completions: list[Completion] = []
        # Each target of an injected fault or a signal. It may be a pod or a host.
        self.faulted_targets: set[str] = set()
        self._request_numbers = itertools.count()

    @abstractmethod
    def get_processes(self) -> dict[str, dict[str, Any]]:
        """Maps each target to its latest `pid` and, if it serves metrics, its `admin_url`."""

    @abstractmethod
    def stop(self) -> None: ...

    def get_targets(self, prefix: str = "") -> list[str]:
        return sorted(target for target in self.get_processes() if target.startswith(prefix))

    def get_admin_urls(self, fault_target: str | None = None) -> dict[int, str]:
        """Maps the pid of each node, or of each that `fault_target` affects, to its `admin_url`."""
        return {
            process["pid"]: process["admin_url"]
            for target, process in self.get_processes().items()
            if "admin_url" in process
            and (fault_target is None or self.is_affected(target, fault_target))
        }

    def is_affected(self, node: str, fault_target: str) -> bool:
        """Whether `fault_target` is `node`, or any process of its pod, or its host."""
        role, index = node.split("/")[:2]
        domains = {f"{role}/{index}"}
        if role == "pod":
            domains.add(f"host/{int(index) // self.settings.get('pods_per_host', 1)}")
        return "/".join(fault_target.split("/")[:2]) in domains

    def is_running(self, target: str) -> bool:
        process = self.get_processes().get(target)
        return process is not None and get_process_state(process["pid"]) is not None

    def send_signal(self, signal_name: str, *targets: str) -> float:
        """Returns the time just before the first signal."""
        processes = self.get_processes()
        self.faulted_targets.update(targets)
        for target in targets if signal_name == "SIGKILL" else ():
            self.events.flush(self.get_admin_urls(target))
        time_ms = get_time_ms()
        for target in targets:
            os.kill(processes[target]["pid"], signal.Signals[signal_name])
        return time_ms

    def get_metrics(self, target: str) -> dict[str, float]:
        """Maps each sample of the node's /metrics, with its labels, to its value."""
        _, text = fetch_text(self.get_processes()[target]["admin_url"] + "/metrics")
        samples = (line.rsplit(" ", 1) for line in text.splitlines() if line and line[0] != "#")
        return {name: float(value) for name, value in samples}

    def start_completion(
        self,
        token_count: int = 150,
        max_tokens: int = 3,
        *,
        prompt: list[int] | str | None = None,
        timeout_ms: int | None = None,
        last_event_id: str | None = None,
        gateway_index: int = 0,
        gateway_url: str | None = None,
        withholds_last_byte: bool = False,
        **body_fields: object,
    ) -> Completion:
        """Sends `prompt`, or else `token_count` new tokens, and returns without the response."""
        body = {
            "model": "fake-model",
            "prompt": prompt or create_prompt(token_count),
            "max_tokens": max_tokens,
            "stream": True,
            "include_event_ids": True,
            **body_fields,
        }
        headers = {
            "X-Request-Id": f"request-{next(self._request_numbers)}",
            "X-Request-Timeout-Ms": timeout_ms,
            "Last-Event-ID": last_event_id,
            **self.request_headers,
        }
        completion = Completion(
            gateway_url or self.gateways[gateway_index],
            body,
            {name: str(value) for name, value in headers.items() if value is not None},
        )
        self.completions.append(completion)
        if not withholds_last_byte:
            completion.send_last_byte()
        return completion

    def complete(self, **options: Any) -> Completion:
        """Like `start_completion`, but waits and asserts a complete and correct response."""
        completion = self.start_completion(**options).wait_for_end()
        self.assert_succeeded(completion)
        return completion

    def complete_by_transfer(self, **options: Any) -> Completion:
        completion = self.complete(**options)
        assert completion.path == "transfer", completion
        return completion

    def generate_traffic(self, **options: Any) -> Traffic:
        return Traffic(lambda: self.start_completion(**options), TRAFFIC_RATE_PER_S)

    def start_long_transfer(
        self, token_count: int = 8000, timeout_ms: int = 60_000
    ) -> tuple[Completion, Event]:
        """Returns a request whose state is being computed and transferred, and `prefill_start`."""
        completion = self.start_completion(token_count, timeout_ms=timeout_ms)
        self.events.wait_for("transfer_start", request_id=completion.request_id)
        prefill = self.events.wait_for("prefill_start", request_id=completion.request_id)
        sleep_until(prefill["time_ms"] + PREFILL_STEP_MS)
        return completion, prefill

    def wait_for_transfer(self, pod: str, **options: Any) -> Completion:
        """Sends requests until one is served by a transfer from `pod`."""

        def send_request() -> Completion | None:
            completion = self.start_completion(**options).wait_for_end()
            return completion if (completion.path, completion.pod) == ("transfer", pod) else None

        return wait_until(send_request, f"a transfer from {pod}")

    def get_decode_worker(self, completion: Completion) -> str:
        """Returns the target that first admitted the request."""
        return str(self.events.wait_for("admit", request_id=completion.request_id)["node"])

    def assert_succeeded(self, completion: Completion) -> None:
        assert completion.wait_for_end().is_complete, completion
        promises.assert_correct_output(self, completion)

    def assert_all_succeeded(self) -> None:
        assert self.completions
        for completion in self.completions:
            self.assert_succeeded(completion)

    def wait_until_idle(self) -> None:
        """Waits until every node that runs has a full pool and no open request or offer."""
        for target, process in self.get_processes().items():
            if "admin_url" in process and is_process_active(process["pid"]):
                # A rank exits by itself when another process of its pod was killed.
                with contextlib.suppress(ConnectionError):
                    wait_until(lambda target=target: self._is_idle(target), f"{target} to be idle")

    def assert_promises(self) -> None:
        """Waits for every request to end, and checks the whole run so far against each promise."""
        for completion in self.completions:
            promises.assert_correct_output(self, completion.wait_for_end())
        self.wait_until_idle()
        promises.assert_recorded_promises(self)

    def _is_idle(self, target: str) -> bool:
        metrics = self.get_metrics(target)
        return not any(metrics[f"kvhandoff_{name}"] for name in IDLE_GAUGES[target.split("/")[0]])
