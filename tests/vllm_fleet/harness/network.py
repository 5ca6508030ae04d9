"""A private network with one namespace for each engine. The host's network is not changed."""

import ctypes
import itertools
import subprocess
from collections.abc import Collection
from pathlib import Path

from harness.processes import wait_until

CLONE_NEWNET = 0x40000000
BRIDGE_HOST = "10.204.0.1"


def _run_command(command: list[str], script: str = "") -> None:
    subprocess.run(command, input=script, text=True, check=True)


class Link:
    """One namespace and its link to the bridge. It exists until this process exits."""

    def __init__(self, index: int) -> None:
        self.host = f"10.204.0.{index}"
        # UCX looks for its devices in /sys, which shows those of the namespace that mounted it.
        script = "mount -t sysfs sysfs /sys && exec cat"
        self._holder = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", script], stdin=subprocess.PIPE
        )
        pid = self._holder.pid
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "cat\n", "a namespace")
        self.command_prefix = ["nsenter", f"--target={pid}", "--net", "--mount"]
        _run_command(
            ["ip", "-batch", "-"],
            f"link add veth{index} type veth peer name link0 netns {pid}\n"
            f"link set veth{index} master bridge0 up\n",
        )
        _run_command(
            [*self.command_prefix, "ip", "-batch", "-"],
            f"address add {self.host}/24 dev link0\nlink set link0 up\nlink set lo up\n",
        )
        self.megabits_per_second: float | None = None

    def get_received_bytes(self) -> int:
        return self._read_counter(0)

    def get_sent_bytes(self) -> int:
        return self._read_counter(8)

    def _read_counter(self, index: int) -> int:
        counters = Path(f"/proc/{self._holder.pid}/net/dev").read_text().partition("link0:")[2]
        return int(counters.split()[index])

    def set_rate(self, megabits_per_second: float | None) -> None:
        """Limits everything that the namespace sends. None removes the limit."""
        command = [*self.command_prefix, "tc", "qdisc"]
        if megabits_per_second is not None:
            limit = f"tbf rate {megabits_per_second}mbit burst 512k latency 50ms"
            _run_command([*command, *f"replace dev link0 root {limit}".split()])
        elif self.megabits_per_second is not None:
            _run_command([*command, "del", "dev", "link0", "root"])
        self.megabits_per_second = megabits_per_second

    def drop_packets(self, kept_ports: Collection[int] = (), percent: int = 100) -> None:
        """Silently drops, both ways, `percent` of the TCP packets without any of `kept_ports`."""
        ports = "{" + ",".join(map(str, [0, *kept_ports])) + "}"
        match = f"link0 tcp sport != {ports} tcp dport != {ports}"
        match += f" numgen random mod 100 <= {percent - 1} drop"
        _run_command(
            [*self.command_prefix, "nft", "-f", "-"],
            "table inet fault {\n"
            f"chain input {{ type filter hook input priority 0; iifname {match}; }}\n"
            f"chain output {{ type filter hook output priority 0; oifname {match}; }}\n}}\n",
        )

    def restore_packets(self) -> None:
        _run_command([*self.command_prefix, "nft", "delete", "table", "inet", "fault"])


class Network:
    """Moves the calling thread, and so its later threads and children, into a new namespace."""

    def __init__(self) -> None:
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), "cannot create a network namespace; it needs root")
        _run_command(
            ["ip", "-batch", "-"],
            f"link add bridge0 address 02:00:00:00:00:01 type bridge\n"
            f"address add {BRIDGE_HOST}/24 dev bridge0\nlink set bridge0 up\nlink set lo up\n",
        )
        self._indices = itertools.count(2)

    def create_link(self) -> Link:
        return Link(next(self._indices))
