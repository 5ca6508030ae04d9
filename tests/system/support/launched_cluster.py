"""A cluster that `kvhandoff up` starts, with the faults of `kvhandoff fault`."""

import contextlib
import itertools
import json
import signal
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from support.cluster import MODEL_SETTINGS, Cluster
from support.command import Binary, wait_for_exit
from support.role_cluster import FIRST_PORT, get_loopback_host
from support.waiting import get_time_ms, wait_until

START_TIMEOUT_S = 120
KILLING_ACTIONS = ("kill", "restart", "move", "replace")
GATEWAY_SETTING_NAMES = [*MODEL_SETTINGS, "silence_timeout_ms", "max_queue_wait_ms"]
READINESS_GAUGES = [
    f"kvhandoff_{name}" for name in ("ready", "prefill_instances", "connected_workers")
]
DEFAULT_SETTINGS = {
    **MODEL_SETTINGS,
    "pods": 2,
    "ranks_per_pod": 2,
    "pods_per_host": 1,
    "decode_workers": 2,
    "port": 0,
    "enable_fault_injection": True,
}

# Each gateway that `up` does not start takes two ports, above those of a RoleCluster.
_gateway_ports = itertools.count(FIRST_PORT + 100, 2)


class LaunchedCluster(Cluster):
    """`settings` are flags of `up`, with underscores. They override DEFAULT_SETTINGS."""

    def __init__(self, binary: Binary, run_directory: Path, settings: Mapping[str, Any]) -> None:
        super().__init__(binary, run_directory, {**DEFAULT_SETTINGS, **settings})
        self.log_path = run_directory.with_suffix(".log")
        self._baseline_gateways: dict[str, dict[str, Any]] = {}
        self._children: list[subprocess.Popen[bytes]] = []
        self.launcher = binary.start("up", self.log_path, run_dir=run_directory, **self.settings)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            assert self.launcher.poll() is None, self.log_path.read_text()
            return (self.run_directory / "cluster.json").exists()

        wait_until(is_ready, "cluster.json", START_TIMEOUT_S)
        self._update_gateways()

    def start_baseline_gateway(self) -> int:
        """Adds a gateway that lets a handoff lose 30 s, and returns its `gateway_index`.

        A long prefill on a busy machine can be rescued under any `silence_timeout_ms`. Only this
        gateway has `liveness=connection`, so ranks and decode workers detect faults as always.
        """
        index, host, port = len(self.gateways), get_loopback_host(0), next(_gateway_ports)
        target, processes = f"gateway/{index}", self.get_processes()
        flags = {
            **{name: self.settings.get(name) for name in GATEWAY_SETTING_NAMES},
            "liveness": "connection",
            "name": target,
            "listen_host": host,
            "port": port,
            "admin_port": port + 1,
            "trackers": ",".join(processes[t]["address"] for t in self.get_targets("tracker/")),
            "event_file": self.run_directory / "events" / f"gateway-{index}.jsonl",
        }
        log_path = self.run_directory / f"gateway-{index}.log"
        child = self.binary.start("gateway", log_path, **flags)
        self._children.append(child)
        admin_url, url = f"http://{host}:{port + 1}", f"http://{host}:{port}"
        self._baseline_gateways[target] = {"pid": child.pid, "admin_url": admin_url, "url": url}
        self._update_gateways()

        def has_every_instance() -> bool:
            assert child.poll() is None, log_path.read_text()
            with contextlib.suppress(ConnectionRefusedError):
                metrics, expected = self.get_metrics(target), self.get_metrics("gateway/0")
                return all(metrics[name] == expected[name] for name in READINESS_GAUGES)
            return False

        wait_until(has_every_instance, f"{target} to use the instances that gateway/0 uses")
        return index

    def get_processes(self) -> dict[str, dict[str, Any]]:
        launched = {process["target"]: process for process in self._read_manifest()["processes"]}
        return launched | self._baseline_gateways

    def inject_fault(self, action: str, target: str, **options: object) -> float:
        """Returns the time just before the command. `options` are flags, such as `duration_ms`."""
        self.faulted_targets.add(target)
        if action in KILLING_ACTIONS:
            self.events.flush(self.get_admin_urls(target))
        time_ms = get_time_ms()
        self.binary.run("fault", action, target, run_dir=self.run_directory, **options)
        self._update_gateways()
        return time_ms

    def get_name(self, target: str) -> str:
        """Returns the name that a pod or a running node has now, which `replace` changes."""
        pods = {pod["target"]: pod["pod"] for pod in self._read_manifest()["pods"]}
        return str(pods.get(target) or self.get_processes()[target]["name"])

    def get_status(self) -> Any:
        return json.loads(self.binary.run("status", run_dir=self.run_directory, json=True).stdout)

    def run_reference(self, body: Mapping[str, object]) -> str:
        return self.binary.run(
            "reference", stdin=json.dumps(body), run_dir=self.run_directory
        ).stdout

    def stop(self) -> None:
        for child in self._children:
            child.send_signal(signal.SIGQUIT)
            child.send_signal(signal.SIGCONT)
        self.launcher.terminate()
        with contextlib.ExitStack() as stack:
            for process in (self.launcher, *self._children):
                stack.callback(wait_for_exit, process)

    def _update_gateways(self) -> None:
        baseline_urls = [gateway["url"] for gateway in self._baseline_gateways.values()]
        self.gateways = self._read_manifest()["gateways"] + baseline_urls

    def _read_manifest(self) -> Any:
        return json.loads((self.run_directory / "cluster.json").read_text())
