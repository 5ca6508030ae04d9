"""Two private network namespaces joined by a veth pair. The host's own network is not changed."""

import contextlib
import ctypes
import os
import shutil
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

import pytest

CLONE_NEWNET = 0x40000000
CURRENT_NAMESPACE_PATH = "/proc/thread-self/ns/net"
SERVING_HOST = "10.203.0.1"
POD_HOST = "10.203.0.2"
EMPTY_TABLE = """
table inet fault {
  chain input { type filter hook input priority 0; }
  chain output { type filter hook output priority 0; }
}
"""


@dataclass(frozen=True)
class Namespace:
    name: str

    def get_command_prefix(self) -> list[str]:
        return ["ip", "netns", "exec", self.name]

    def run_nft(self, script: str) -> None:
        _run_command([*self.get_command_prefix(), "nft", "-f", "-"], script)

    def drop_packets(self, incoming: str | None, outgoing: str | None) -> None:
        """Each argument is an nftables match for packets on the veth link, or None for none."""
        rules = {"input iifname": incoming, "output oifname": outgoing}
        self.run_nft(
            "".join(
                f"add rule inet fault {direction} link0 {match} drop\n"
                for direction, match in rules.items()
                if match is not None
            )
        )

    def shape_link(self, queue_discipline: str) -> None:
        """Applies a `tc` queue discipline, such as "pfifo", to outgoing packets."""
        command = f"tc qdisc replace dev link0 root {queue_discipline}"
        _run_command([*self.get_command_prefix(), *command.split()])

    def restore_traffic(self) -> None:
        self.run_nft("flush table inet fault")


def _run_command(command: list[str], stdin: str = "") -> None:
    subprocess.run(command, input=stdin, text=True, check=True, capture_output=True)


def _join_namespace(descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


@contextlib.contextmanager
def _enter_namespace(path: str) -> Iterator[None]:
    with open(CURRENT_NAMESPACE_PATH) as original:
        with open(path) as target:
            _join_namespace(target.fileno())
        try:
            yield
        finally:
            _join_namespace(original.fileno())


def _create_namespaces(serving: Namespace, pod: Namespace, stack: contextlib.ExitStack) -> None:
    for namespace in (serving, pod):
        _run_command(["ip", "netns", "add", namespace.name])
        stack.callback(_run_command, ["ip", "netns", "delete", namespace.name])
    veth = f"link add link0 type veth peer name link0 netns {pod.name}"
    _run_command(["ip", "-netns", serving.name, *veth.split()])
    for namespace, host in ((serving, SERVING_HOST), (pod, POD_HOST)):
        script = f"address add {host}/24 dev link0\nlink set link0 up\nlink set lo up\n"
        _run_command(["ip", "-netns", namespace.name, "-batch", "-"], script)
    pod.run_nft(EMPTY_TABLE)


@contextlib.contextmanager
def enter_test_network() -> Iterator[Namespace]:
    """Moves this thread to SERVING_HOST's namespace, and yields that of POD_HOST.

    New threads and child processes inherit the namespace. Skips the test if it is unsupported.
    """
    if os.geteuid() != 0 or not (shutil.which("ip") and shutil.which("nft")):
        pytest.skip("network namespaces need root, and the iproute2 and nftables packages")
    serving, pod = (Namespace(f"kvhandoff-{os.getpid()}-{role}") for role in ("serving", "pod"))
    with contextlib.ExitStack() as stack:
        try:
            _create_namespaces(serving, pod, stack)
        except subprocess.CalledProcessError as error:
            pytest.skip(f"`{' '.join(error.cmd)}` is unsupported here: {error.stderr.strip()}")
        stack.enter_context(_enter_namespace(f"/run/netns/{serving.name}"))
        yield pod


def enter_process_network(pid: int) -> contextlib.AbstractContextManager[None]:
    """Moves this thread to the network namespace of process `pid`."""
    path = f"/proc/{pid}/ns/net"
    is_current = os.path.samefile(path, CURRENT_NAMESPACE_PATH)
    return contextlib.nullcontext() if is_current else _enter_namespace(path)
