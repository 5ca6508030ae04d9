"""Child processes, the clock of the event files, and small HTTP requests."""

import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Callable, Collection, Mapping, Sequence
from pathlib import Path
from typing import Any, TypeVar

Result = TypeVar("Result")

NON_EPHEMERAL_PORTS = range(10_000, 30_000)
# Every address here is on this machine, whatever the proxy variables say.
_opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def get_time_ms() -> float:
    return time.monotonic() * 1000


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0.0, time_ms - get_time_ms()) / 1000)


def wait_until(
    get_result: Callable[[], Result | None],
    description: str,
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> Result:
    """Returns the first truthy result. An OSError counts as a result that is not."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            if result := get_result():
                return result
        time.sleep(interval_s)
    raise TimeoutError(f"timeout after {timeout_s} s while waiting for {description}")


def find_free_port() -> int:
    """An engine binds its port many seconds later, when an ephemeral one may have been taken."""
    while True:
        port = random.SystemRandom().choice(NON_EPHEMERAL_PORTS)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port


def fetch_text(
    url: str, body: object = None, timeout_s: float = 5, headers: Mapping[str, str] | None = None
) -> str:
    """Sends GET, or POST if there is a `body`. Raises OSError unless the status is 200."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(
        url, data, {"Content-Type": "application/json", **(headers or {})}
    )
    with _opener.open(request, timeout=timeout_s) as response:
        return str(response.read().decode())


def fetch_json(
    url: str, body: object = None, timeout_s: float = 5, headers: Mapping[str, str] | None = None
) -> Any:
    return json.loads(fetch_text(url, body, timeout_s, headers))


def fetch_metric(base_url: str, name: str, label: str = "") -> float:
    """Returns the sum of the samples called `name` whose labels contain `label`."""
    samples = (line.rsplit(" ", 1) for line in fetch_text(base_url + "/metrics").splitlines())
    return sum(
        float(sample[1])
        for sample in samples
        if sample[0].partition("{")[0] == name and label in sample[0]
    )


def pin_process(pid: int, cpus: Collection[int]) -> None:
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(task.name), cpus)


class ProcessGroup:
    """A command and the processes that it starts."""

    def __init__(
        self,
        command: Sequence[object],
        log_path: Path,
        environment: Mapping[str, str] | None = None,
    ) -> None:
        self.log_path = log_path
        with log_path.open("ab") as log_file:
            self._process = subprocess.Popen(
                [str(argument) for argument in command],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, **(environment or {})},
                process_group=0,
            )
        self.pid = self._process.pid

    def is_running(self) -> bool:
        return self._process.poll() is None

    def wait_for_url(self, url: str, timeout_s: float = 60) -> None:
        def is_answering() -> bool:
            if not self.is_running():
                raise RuntimeError(f"{self.log_path}:\n{self.log_path.read_text()[-4000:]}")
            return fetch_text(url) is not None

        wait_until(is_answering, url, timeout_s, interval_s=0.2)

    def list_processes(self) -> dict[int, str]:
        """Maps the id of each process to its name."""
        names = {}
        for directory in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if os.getpgid(int(directory.name)) == self.pid:
                    names[int(directory.name)] = (directory / "comm").read_text().strip()
        return names

    def send_signal(self, signal_number: signal.Signals) -> None:
        os.killpg(self.pid, signal_number)

    def kill(self) -> None:
        if self._process.returncode is None or self.list_processes():
            with contextlib.suppress(ProcessLookupError):
                self.send_signal(signal.SIGKILL)
        self._process.wait()
