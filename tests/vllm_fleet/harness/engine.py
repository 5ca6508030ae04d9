"""One vLLM instance on the CPU."""

import json
import os
import signal
import subprocess
import sys
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness.network import Link
from harness.processes import (
    ProcessGroup,
    fetch_json,
    fetch_metric,
    fetch_text,
    find_free_port,
    pin_process,
)

MODEL = "HuggingFaceTB/SmolLM2-135M-Instruct"
START_TIMEOUT_S = 900
CACHE_BYTES = 512 << 20
ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "VLLM_HOST_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    "VLLM_NO_USAGE_STATS": "1",
    "HF_HUB_OFFLINE": "1",
    # Despite --enforce-eager, the first request for log probabilities would run a C++ compiler.
    "TORCH_COMPILE_DISABLE": "1",
}
# A fallback starts between two steps, so a step is kept short.
FLAGS = (
    "--enforce-eager --max-model-len 4096 --max-num-batched-tokens 256 "
    "--enable-server-load-tracking --disable-uvicorn-access-log"
)


def download_model() -> Path:
    from huggingface_hub import snapshot_download

    return Path(snapshot_download(MODEL, allow_patterns=["*.json", "*.txt", "model.safetensors"]))


@dataclass(frozen=True)
class CpuPlan:
    # For the thread that runs the model.
    compute: Sequence[int]
    # For every other thread, including those that transfer. One of NIXL's never sleeps.
    shared: Sequence[int]


class Engine:
    """`name` is "pod/N" for a prefill instance and "decode/N" for a decode instance."""

    def __init__(self, name: str, log_path: Path, cpus: CpuPlan, link: Link | None) -> None:
        self.name = name
        self.link = link
        self.host = link.host if link else "127.0.0.1"
        self.port = 8100 if link else find_free_port()
        self.url = f"http://{self.host}:{self.port}"
        self.group: ProcessGroup
        self._log_path = log_path
        self.cpus = cpus
        self._command: list[object] = []
        self._environment = dict(ENVIRONMENT)
        self._core_pid = self._worker_pid = 0

    def configure(
        self,
        connector: Mapping[str, Any],
        environment: Mapping[str, str],
        model: str,
        flags: Sequence[str],
    ) -> None:
        """`flags` override the defaults."""
        role = "kv_producer" if self.name.startswith("pod/") else "kv_consumer"
        self._environment |= environment
        self._command = [
            *(self.link.command_prefix if self.link else ()),
            *(
                "taskset",
                "--cpu-list",
                ",".join(map(str, {*self.cpus.compute, *self.cpus.shared})),
            ),
            *(Path(sys.executable).with_name("vllm"), "serve", model, *FLAGS.split()),
            *("--served-model-name", MODEL, "--kv-cache-memory-bytes", CACHE_BYTES, *flags),
            *("--host", self.host, "--port", self.port),
            *("--kv-transfer-config", json.dumps({**connector, "kv_role": role})),
        ]

    def start(self) -> None:
        self.group = ProcessGroup(self._command, self._log_path, self._environment)
        self._core_pid = 0
        self._idle_server_load = 0

    def restart(self) -> None:
        self.group.kill()
        self.start()

    def is_starting(self) -> bool:
        return self._core_pid == 0

    def has_crashed(self) -> bool:
        if self.is_starting():
            return not self.group.is_running()
        try:
            fetch_text(self.url + "/health", timeout_s=30)
        except OSError:
            return True
        return False

    def wait_until_ready(self) -> None:
        """Also pins the processes, which undoes NIXL's choice of one core for all instances."""
        self.group.wait_for_url(self.url + "/health", START_TIMEOUT_S)
        for pid, process_name in self.group.list_processes().items():
            pin_process(pid, self.cpus.shared)
            if process_name.startswith("VLLM::Worker"):
                os.sched_setaffinity(pid, self.cpus.compute)
                self._worker_pid = pid
            elif process_name.startswith("VLLM::EngineCor"):
                self._core_pid = pid

    def signal_core(self, signal_number: signal.Signals) -> None:
        assert self._core_pid, f"{self.name} has no engine core process"
        os.kill(self._core_pid, signal_number)

    def signal_worker(self, signal_number: signal.Signals) -> None:
        assert self._worker_pid, f"{self.name} has no worker process"
        os.kill(self._worker_pid, signal_number)

    def abort_requests(self) -> None:
        """It needs VLLM_SERVER_DEV_MODE."""
        for path in ("/pause?mode=abort&clear_cache=false", "/resume"):
            fetch_text(self.url + path, {}, timeout_s=120)

    def list_control_ports(self) -> list[int]:
        """Returns the ports on which the API server and the engine core listen."""
        command = [*(self.link.command_prefix if self.link else ()), "ss", "-Hltnp"]
        lines = subprocess.check_output(command, text=True).splitlines()
        addresses = (line.split()[3] for line in lines if f"pid={self._core_pid}," in line)
        return [self.port, *(int(address.rpartition(":")[2]) for address in addresses)]

    def count_open_requests(self) -> int:
        """vLLM decrements its counter twice if a client disconnects as its response ends, so the
        lowest value so far stands for 0. Call it once while the engine is idle."""
        server_load = int(fetch_json(self.url + "/load")["server_load"])
        self._idle_server_load = min(self._idle_server_load, server_load)
        return server_load - self._idle_server_load

    def count_scheduled_requests(self) -> float:
        """Returns the scheduler's running and waiting requests, as of its last step."""
        names = "vllm:num_requests_running", "vllm:num_requests_waiting"
        return sum(fetch_metric(self.url, name) for name in names)

    def get_cache_usage(self) -> float:
        """Returns the fraction of the blocks that requests or unreleased offers hold."""
        return fetch_metric(self.url, "vllm:kv_cache_usage_perc")
