"""Prefill and decode instances with one connector, and what routes requests to them."""

import contextlib
import json
import os
import secrets
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

from harness.client import create_body, create_prompt
from harness.engine import MODEL, CpuPlan, Engine
from harness.network import BRIDGE_HOST, Network
from harness.processes import (
    ProcessGroup,
    fetch_metric,
    fetch_text,
    find_free_port,
    pin_process,
    wait_until,
)

DEFAULT_BINARY = Path(__file__).parents[3] / "build" / "bin" / "kvhandoff"
TRACKER_COUNT = 3

Connector = Literal["kvhandoff", "nixl", "nixl_tuned"]
# UCX would bypass the network between namespaces through shared memory.
NIXL_ENVIRONMENT = {"UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "link0"}
# A read from a silent peer then fails after about 2 s. The kernel's timers count whole seconds.
TUNED_NIXL_ENVIRONMENT = {
    "UCX_TCP_KEEPIDLE": "1s",
    "UCX_TCP_KEEPINTVL": "1s",
    "UCX_TCP_KEEPCNT": "1",
    "UCX_TCP_USER_TIMEOUT": "2s",
    "UCX_KEEPALIVE_INTERVAL": "1s",
}


@dataclass(frozen=True)
class FleetOptions:
    directory: Path
    connector: Connector = "kvhandoff"
    prefill_count: int = 2
    decode_count: int = 1
    # The data parallel ranks behind each API server.
    instances_per_engine: int = 1
    # Makes the engines of each role the data parallel ranks of one deployment.
    has_external_balancer: bool = False
    connector_class: str = "kvhandoff.vllm.KvHandoffConnector"
    # Additions to the kv_connector_extra_config of kvhandoff.
    connector_options: Mapping[str, object] = field(default_factory=dict)
    dtype: str = "bfloat16"
    model: str = MODEL
    # Additions to the flags and the environment of `vllm serve`.
    prefill_flags: Sequence[str] = ()
    decode_flags: Sequence[str] = ()
    # Further flags by engine name.
    engine_flags: Mapping[str, Sequence[str]] = field(default_factory=dict)
    environment: Mapping[str, str] = field(default_factory=dict)
    binary: Path = DEFAULT_BINARY
    # Without one, everything listens on loopback.
    network: Network | None = None
    cpus: Sequence[int] = field(default_factory=lambda: sorted(os.sched_getaffinity(0)))


def plan_cpus(options: FleetOptions) -> list[CpuPlan]:
    """Gives each model a CPU of its own if at least one is left for everything else."""
    engine_count = options.prefill_count + options.decode_count
    cpus = options.cpus
    if len(cpus) <= engine_count:
        return [CpuPlan(cpus, cpus)] * engine_count
    return [CpuPlan([cpu], cpus[engine_count:]) for cpu in cpus[:engine_count]]


class Fleet:
    """Starts the trackers and the engines, and returns before they are ready."""

    def __init__(self, options: FleetOptions, stack: contextlib.ExitStack) -> None:
        self.options = options
        self.directory = options.directory
        self.tracker_ports = [find_free_port() for _ in range(TRACKER_COUNT)]
        self.trackers: list[ProcessGroup] = []
        self._stack = stack
        self._tracker_host = BRIDGE_HOST if options.network else "127.0.0.1"
        self._tracker_addresses = [f"{self._tracker_host}:{port}" for port in self.tracker_ports]
        self._secret_path = self.directory / "secret"
        cpu_plans = plan_cpus(options)
        self.shared_cpus = cpu_plans[0].shared
        (self.directory / "events").mkdir(parents=True)
        self._secret_path.touch(mode=0o600)
        self._secret_path.write_text(secrets.token_hex(32))
        if options.connector == "kvhandoff":
            for index, port in enumerate(self.tracker_ports):
                flags = ("--listen-host", self._tracker_host, "--port", port)
                self.trackers.append(self._start_role("tracker", f"tracker/{index}", *flags))
                stack.callback(self.trackers[-1].kill)
        names = [f"pod/{index}" for index in range(options.prefill_count)]
        names += [f"decode/{index}" for index in range(options.decode_count)]
        self._rpc_ports = {"pod": find_free_port(), "decode": find_free_port()}
        self.engines = list(map(self._start_engine, names, cpu_plans))
        self.prefill_engines = self.engines[: options.prefill_count]
        self.decode_engines = self.engines[options.prefill_count :]

    def wait_until_ready(self) -> None:
        """Also sends a first request to each new engine, which takes several times as long."""
        for engine in [engine for engine in self.engines if engine.is_starting()]:
            engine.wait_until_ready()
            body = create_body(create_prompt(300)) | {"model": None}
            fetch_text(engine.url + "/v1/completions", body, 120)

    @contextlib.contextmanager
    def run_gateway(self, index: int = 0, flags: Sequence[object] = ()) -> Iterator[str]:
        """Yields the URL of a gateway that can use every engine."""
        url = f"http://127.0.0.1:{(port := find_free_port())}"
        gateway = self._start_role(
            "gateway", f"gateway/{index}", "--backend", "vllm", "--port", port, *flags
        )
        try:
            gateway.wait_for_url(url + "/readyz")
            self.wait_for_full_service(url)
            yield url
        finally:
            gateway.kill()

    @contextlib.contextmanager
    def run_proxy(self, index: int = 0) -> Iterator[str]:
        """Yields the URL of a gateway's proxy for another router."""
        with self.run_gateway(index, ("--proxy-port", port := find_free_port())):
            yield f"http://127.0.0.1:{port}"

    def wait_for_full_service(self, gateway_url: str) -> None:
        def is_complete() -> bool:
            names = ("prefill_instances", "degraded_pods", "connected_workers")
            count = sum(fetch_metric(gateway_url, f"kvhandoff_{name}") for name in names)
            return count >= len(self.engines) * self.options.instances_per_engine

        wait_until(is_complete, "the gateway to see every engine")

    @contextlib.contextmanager
    def run_router(self, flags: Sequence[str] = (), proxy_url: str = "") -> Iterator[str]:
        """Yields the URL of a vllm-router in front of the engines."""
        url = f"http://127.0.0.1:{(port := find_free_port())}"
        command: list[object]
        command = [sys.executable, "-m", "vllm_router.launch_router", "--vllm-pd-disaggregation"]
        command += ["--port", port, "--prometheus-port", find_free_port(), *flags]
        for engine in self.engines:
            command += ["--prefill" if engine in self.prefill_engines else "--decode", engine.url]
        environment = {"HTTP_PROXY": proxy_url, "NO_PROXY": "", "no_proxy": ""} if proxy_url else {}
        router = ProcessGroup(command, self._get_path("router", ".log"), environment)
        try:
            router.wait_for_url(url + "/health")
            pin_process(router.pid, self.shared_cpus)
            yield url
        finally:
            router.kill()

    def count_transfers(self) -> int:
        """Returns the number of successful transfers, from the decode instances' metrics."""
        metric = (
            ("kvhandoff_requests_total", 'path="transfer"')
            if self.options.connector == "kvhandoff"
            else ("vllm:nixl_xfer_time_seconds_count", "")
        )
        return int(sum(fetch_metric(engine.url, *metric) for engine in self.decode_engines))

    def read_events(self, start_ms: float = 0) -> list[dict[str, Any]]:
        lines = (
            line
            for path in (self.directory / "events").iterdir()
            for line in path.read_text().splitlines(keepends=True)
        )
        events = (json.loads(line) for line in lines if line.endswith("\n"))
        recent_events = (event for event in events if event["time_ms"] >= start_ms)
        return sorted(recent_events, key=lambda event: event["time_ms"])

    def _get_path(self, name: str, suffix: str) -> Path:
        directory = self.directory / "events" if suffix == ".jsonl" else self.directory
        return directory / (name.replace("/", "-") + suffix)

    def _start_role(self, role: str, name: str, *flags: object) -> ProcessGroup:
        command = [
            *("taskset", "--cpu-list", ",".join(map(str, self.shared_cpus))),
            *(self.options.binary, role, "--name", name, *flags),
            *("--trackers", ",".join(self._tracker_addresses)),
            *("--secret-file", self._secret_path, "--event-file", self._get_path(name, ".jsonl")),
        ]
        return ProcessGroup(command, self._get_path(name, ".log"))

    def _start_engine(self, name: str, cpus: CpuPlan) -> Engine:
        link = self.options.network.create_link() if self.options.network else None
        engine = Engine(name, self._get_path(name, ".log"), cpus, link)
        options = self.options
        connector, environment = self._get_connector(engine)
        flags = options.prefill_flags if name.startswith("pod/") else options.decode_flags
        flags = [*flags, *options.engine_flags.get(name, ())]
        if options.has_external_balancer:
            role, index = name.split("/")
            flags = [*flags, "--data-parallel-rank", index]
            flags += ["--data-parallel-rpc-port", str(self._rpc_ports[role])]
        environment.update(options.environment)
        engine.configure(connector, environment, options.model, ["--dtype", options.dtype, *flags])
        engine.start()
        self._stack.callback(lambda: engine.group.kill())
        return engine

    def _get_connector(self, engine: Engine) -> tuple[dict[str, Any], dict[str, str]]:
        """Returns the --kv-transfer-config without its role, and environment variables."""
        if self.options.connector == "kvhandoff":
            module_name, _, class_name = self.options.connector_class.rpartition(".")
            return {
                "kv_connector": class_name,
                "kv_connector_module_path": module_name,
                "kv_load_failure_policy": "recompute",
                "kv_connector_extra_config": {
                    "name": engine.name,
                    "host": engine.name.replace("pod/", "host/"),
                    "trackers": self._tracker_addresses,
                    "secret_file": str(self._secret_path),
                    "listen_host": engine.host,
                    "api_address": f"{engine.host}:{engine.port}",
                    "event_file": str(self._get_path(engine.name, ".jsonl")),
                    **self.options.connector_options,
                },
            }, {}
        connector: dict[str, Any] = {"kv_connector": "NixlConnector", "kv_buffer_device": "cpu"}
        environment = NIXL_ENVIRONMENT | {
            "VLLM_NIXL_SIDE_CHANNEL_HOST": engine.host,
            "VLLM_NIXL_SIDE_CHANNEL_PORT": "5600",
        }
        if self.options.connector == "nixl_tuned":
            connector["kv_load_failure_policy"] = "recompute"
            connector["kv_connector_extra_config"] = {"kv_lease_duration": 6}
            environment |= TUNED_NIXL_ENVIRONMENT
        return connector, environment
