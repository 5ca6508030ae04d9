"""A cluster that `kvhandoff up` starts, with the faults of `kvhandoff fault`."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from support.cluster import MODEL_SETTINGS, Cluster
from support.command import Binary, wait_for_exit
from support.waiting import get_time_ms, wait_until

START_TIMEOUT_S = 120
KILLING_ACTIONS = ("kill", "restart", "move", "replace")
DEFAULT_SETTINGS = {
    **MODEL_SETTINGS,
    "pods": 2,
    "ranks_per_pod": 2,
    "pods_per_host": 1,
    "decode_workers": 2,
    "port": 0,
    "enable_fault_injection": True,
}


class LaunchedCluster(Cluster):
    """`settings` are flags of `up`, with underscores. They override DEFAULT_SETTINGS."""

    def __init__(self, binary: Binary, run_directory: Path, settings: Mapping[str, Any]) -> None:
        super().__init__(binary, run_directory, {**DEFAULT_SETTINGS, **settings})
        self.log_path = run_directory.with_suffix(".log")
        self.launcher = binary.start("up", self.log_path, run_dir=run_directory, **self.settings)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            assert self.launcher.poll() is None, self.log_path.read_text()
            return (self.run_directory / "cluster.json").exists()

        wait_until(is_ready, "cluster.json", START_TIMEOUT_S)
        self._update_gateways()

    def get_processes(self) -> dict[str, dict[str, Any]]:
        return {process["target"]: process for process in self._read_manifest()["processes"]}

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
        self.launcher.terminate()
        wait_for_exit(self.launcher)

    def _update_gateways(self) -> None:
        self.gateways = self._read_manifest()["gateways"]

    def _read_manifest(self) -> Any:
        return json.loads((self.run_directory / "cluster.json").read_text())
