"""A cluster started with the role commands, as on several machines, and without fault injection."""

import contextlib
import ipaddress
import os
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from support.client import fetch_text
from support.cluster import MODEL_SETTINGS, Cluster
from support.command import Binary, wait_for_exit
from support.waiting import wait_until

TRACKER_COUNT = 3
# Below the ephemeral range. They cannot collide, because each test process has its own addresses.
FIRST_PORT = 21_000
PORTS_PER_RANK = 3


def get_loopback_host(index: int) -> str:
    """Returns one of the two addresses in 127.0.0.0/8 that only this process uses."""
    return str(ipaddress.IPv4Address("127.1.0.0") + 2 * os.getpid() + index)


class RoleCluster(Cluster):
    """`settings` are flags for every role. Nodes listen on `host` unless a call overrides it."""

    def __init__(
        self,
        binary: Binary,
        run_directory: Path,
        host: str,
        settings: Mapping[str, Any],
        tracker_group_count: int = 1,
    ) -> None:
        super().__init__(binary, run_directory, {**MODEL_SETTINGS, **settings})
        (run_directory / "events").mkdir(parents=True)
        self.host = host
        self._next_port = FIRST_PORT + TRACKER_COUNT * tracker_group_count
        self.tracker_addresses = [(host, port) for port in range(FIRST_PORT, self._next_port)]
        self._has_tracker_groups = tracker_group_count > 1
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        self._admin_urls: dict[str, str] = {}

    def start_serving_roles(self) -> None:
        """Starts the trackers, one decode worker and one gateway."""
        for index, (_, port) in enumerate(self.tracker_addresses):
            flags = {"group": index // TRACKER_COUNT + 1} if self._has_tracker_groups else {}
            self._start_node("tracker", f"tracker/{index}", self.host, port, **flags)
        self.start_decode_worker(0)
        self.start_gateway(0)

    def start_gateway(self, index: int, **options: Any) -> None:
        """Clients then use only this gateway."""
        gateway_port = self._allocate_ports(1)
        # On any other address, the gateway would require an API key.
        gateway_host = get_loopback_host(0)
        self._start_node("gateway", f"gateway/{index}", gateway_host, gateway_port, **options)
        self.gateways = [f"http://{gateway_host}:{gateway_port}"]

    def start_decode_worker(self, worker_index: int, **options: Any) -> None:
        port = self._allocate_ports(1)
        self._start_node("decode", f"decode/{worker_index}", self.host, port, **options)

    def start_pod(
        self, pod_index: int, rank_count: int = 1, prefix: Sequence[str] = (), **options: Any
    ) -> list[int]:
        """Returns each rank's data port. Its agent's port is one higher."""
        pod = f"pod/{pod_index}"
        base_port = self._allocate_ports(rank_count * PORTS_PER_RANK)
        data_ports = [base_port + rank * PORTS_PER_RANK for rank in range(rank_count)]
        for rank, data_port in enumerate(data_ports):
            listen_host = options.get("listen_host", self.host)
            self._admin_urls[f"{pod}/rank/{rank}"] = f"http://{listen_host}:{data_port + 2}"
        options |= {"host": f"host/{pod_index}", "pod": pod, "ranks_per_pod": rank_count}
        options.setdefault("event_file", self._get_path(pod + "/rank/{rank}", ".jsonl"))
        self._start_process("prefill", f"{pod}/supervisor", prefix, base_port=base_port, **options)
        return data_ports

    def wait_until_ready(self, *pods: str) -> None:
        """Waits until the gateway serves, and both it and the decode worker can use `pods`."""

        def is_gateway_ready() -> bool:
            for target, child in self._children.items():
                assert child.poll() is None, self._get_path(target, ".log").read_text()
            with contextlib.suppress(ConnectionRefusedError):
                return fetch_text(self.gateways[0] + "/readyz")[0] == 200
            return False

        wait_until(is_gateway_ready, "the gateway's /readyz")
        for pod in pods:
            for node in ("gateway/0", "decode/0"):
                self.events.wait_for("view", node=node, pod=pod, verdict="healthy")
        wait_until(
            lambda: self.get_metrics("gateway/0")["kvhandoff_prefill_instances"] >= len(pods),
            "the gateway's connections to the pods",
        )

    def get_processes(self) -> dict[str, dict[str, Any]]:
        processes = {target: {"pid": child.pid} for target, child in self._children.items()}
        for start in self.events.find_written("node_start"):
            node = start["node"]
            processes[node] = {"pid": start["pid"], "admin_url": self._admin_urls[node]}
        return processes

    def stop(self) -> None:
        """Returns once the ranks have exited too, so that the next test can bind their ports."""
        for child in self._children.values():
            child.send_signal(signal.SIGQUIT)  # Stops without a drain.
        for child in self._children.values():
            wait_for_exit(child)
        wait_until(lambda: not any(map(self.is_running, self.get_targets())), "the ranks to exit")

    def _allocate_ports(self, port_count: int) -> int:
        self._next_port += port_count
        return self._next_port - port_count

    def _get_path(self, target: str, suffix: str) -> Path:
        directory = self.run_directory / "events" if suffix == ".jsonl" else self.run_directory
        return directory / (target.replace("/", "-") + suffix)

    def _start_node(self, role: str, target: str, host: str, port: int, **options: Any) -> None:
        admin_port = self._allocate_ports(1)
        self._admin_urls[target] = f"http://{host}:{admin_port}"
        options |= {"name": target, "listen_host": host, "port": port, "admin_port": admin_port}
        self._start_process(role, target, (), **options)

    def _start_process(self, role: str, target: str, prefix: Sequence[str], **options: Any) -> None:
        flags = {
            **self.settings,
            "listen_host": self.host,
            "trackers": ",".join(
                f"{host}:{port}"
                + (f"/{index // TRACKER_COUNT + 1}" if self._has_tracker_groups else "")
                for index, (host, port) in enumerate(self.tracker_addresses)
            ),
            "event_file": self._get_path(target, ".jsonl"),
            **options,
        }
        log_path = self._get_path(target, ".log")
        self._children[target] = self.binary.start(role, log_path, prefix, **flags)
