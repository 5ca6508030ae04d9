"""Network namespaces for a benchmark's processes, in which all connections use Reno."""

import ctypes
import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection
from pathlib import Path

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SET_UP_NAMESPACE = (
    "export PATH=$PATH:/usr/sbin && ip link set lo up && "
    "echo reno > /proc/sys/net/ipv4/tcp_congestion_control"
)


def restart_in_namespace() -> None:
    """Runs the program again with `--in-namespace`, as root of a namespace with only loopback."""
    script = f'{SET_UP_NAMESPACE} && exec "$@" --in-namespace'
    command = ["unshare", "--net", "--map-root-user", "sh", "-c", script, "sh"]
    os.execvp("unshare", [*command, sys.executable, *sys.argv])


def connect_namespaces(peer: Connection, is_source: bool) -> tuple[str, str]:
    """Moves this process and its peer to a namespace each, which a veth pair connects, as for two
    containers of one host. Returns this side's address and device. Call it before any thread."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed")
    host = "192.0.2.1" if is_source else "192.0.2.2"
    # NIXL finds the device in /sys, which shows the namespace of the process that mounted it.
    script = f"mount --make-rprivate / && mount -t sysfs sysfs /sys && {SET_UP_NAMESPACE}"
    if is_source:
        script += f" && ip link add veth0 type veth peer name veth0 netns {peer.recv()}"
    else:
        peer.send(os.getpid())
        peer.recv()
    script += f" && ip address add {host}/24 dev veth0 && ip link set veth0 mtu 9000 up"
    subprocess.run(script, shell=True, check=True)
    if is_source:
        peer.send(None)
    while Path("/sys/class/net/veth0/operstate").read_text() != "up\n":
        time.sleep(0.01)
    return host, "veth0"
