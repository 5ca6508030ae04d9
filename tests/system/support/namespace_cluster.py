"""A cluster that is operated as Kubernetes would: each node has a new name, its own network
namespace and a new address, which stops answering once the node has exited.
"""

import contextlib
import itertools
import secrets
import signal
import subprocess
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from support.client import Completion, fetch_text
from support.cluster import MODEL_SETTINGS, Cluster
from support.command import Binary, wait_for_exit
from support.network_namespace import Namespace
from support.waiting import get_time_ms, sleep_until, wait_until

SUBNET = "10.204.0"
TRACKER_HOSTS = [f"tracker-{index}.kvhandoff.test" for index in range(3)]
RANK_COUNT = 2
PORT = 7000
# Rank r has the ports from PORT + 3r on, of which the third is its admin port.
ADMIN_PORT = PORT + 2
# How long the load balancer keeps using a gateway after its SIGTERM.
LOAD_BALANCER_LAG_MS = 400
# Replaces two files in the node's own mount namespace, so that only the hosts file resolves names.
MOUNT_SCRIPT = (
    'mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/nsswitch.conf" /etc/nsswitch.conf'
    ' && exec "$@"'
)


@dataclass
class Node:
    role: str
    name: str
    address: str
    namespace: Namespace
    process: subprocess.Popen[bytes]

    def get_admin_urls(self) -> dict[str, str]:
        if self.role != "prefill":
            return {self.name: f"http://{self.address}:{ADMIN_PORT}"}
        return {
            f"{self.name}/rank/{rank}": f"http://{self.address}:{ADMIN_PORT + 3 * rank}"
            for rank in range(RANK_COUNT)
        }


def _run_ip(script: str, *arguments: str) -> None:
    subprocess.run(["ip", *arguments, "-batch", "-"], input=script, text=True, check=True)


class NamespaceCluster(Cluster):
    """Create it inside `enter_test_network`, in whose first namespace it adds a bridge."""

    def __init__(
        self, binary: Binary, run_directory: Path, name_prefix: str, settings: Mapping[str, Any]
    ) -> None:
        super().__init__(binary, run_directory, {**MODEL_SETTINGS, **settings})
        (run_directory / "events").mkdir(parents=True)
        (run_directory / "nsswitch.conf").write_text("hosts: files\n")
        (run_directory / "hosts").touch()
        api_key = secrets.token_hex(16)
        (run_directory / "api-key").write_text(api_key)
        self.request_headers = {"Authorization": f"Bearer {api_key}"}
        # The secrets that the next nodes start with.
        self.secrets = [secrets.token_hex(32)]
        self.nodes: list[Node] = []
        self._trackers: dict[str, Node] = {}
        self._name_prefix = name_prefix
        self._node_numbers = itertools.count(2)
        self._gateway_numbers = itertools.count()
        _run_ip(
            "link add bridge0 address 02:00:00:00:00:01 type bridge\n"
            f"address add {SUBNET}.1/24 dev bridge0\nlink set bridge0 up\n"
        )

    def start_all_roles(self) -> None:
        """Starts three trackers, and two nodes of each other role."""
        for host in TRACKER_HOSTS:
            self._start_tracker(host)
        for role in ("prefill", "decode", "gateway") * 2:
            self._start_node(role)
        for node in self.nodes:
            self._wait_until_ready(node)

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def add_node(self, role: str) -> Node:
        node = self._start_node(role)
        self._wait_until_ready(node)
        return node

    def remove_node(self, node: Node) -> None:
        """Sends SIGTERM, waits for an orderly exit, and removes the node's address."""
        node.process.terminate()
        if node.role == "gateway":
            sleep_until(get_time_ms() + LOAD_BALANCER_LAG_MS)
            self.gateways = [url for url in self.gateways if f"//{node.address}:" not in url]
        wait_for_exit(node.process)
        assert node.process.returncode == 0, node.name
        self.nodes.remove(node)
        _run_ip(f"netns delete {node.namespace.name}\n")

    def replace_all_nodes(self) -> None:
        """A rolling update. A tracker stops before its successor starts, as in a StatefulSet."""
        for host in TRACKER_HOSTS:
            self.remove_node(self._trackers[host])
            self._wait_until_ready(self._start_tracker(host))
        for node in [node for node in self.nodes if node.role != "tracker"]:
            self.add_node(node.role)
            self.remove_node(node)

    def start_completion(self, *arguments: Any, **options: Any) -> Completion:
        """Uses the gateways in turn."""
        gateway_urls = self.gateways
        options["gateway_url"] = gateway_urls[next(self._gateway_numbers) % len(gateway_urls)]
        return super().start_completion(*arguments, **options)

    def get_processes(self) -> dict[str, dict[str, Any]]:
        return {
            name: {"pid": self.events.wait_for("node_start", node=name)["pid"], "admin_url": url}
            for node in self.nodes
            for name, url in node.get_admin_urls().items()
        }

    def stop(self) -> None:
        for node in self.nodes:
            node.process.send_signal(signal.SIGQUIT)
        with contextlib.ExitStack() as stack:
            for node in self.nodes:
                stack.callback(_run_ip, f"netns delete {node.namespace.name}\n")
                stack.callback(wait_for_exit, node.process)

    def _start_tracker(self, host: str) -> Node:
        self._trackers[host] = self._start_node("tracker")
        (self.run_directory / "hosts").write_text(
            "".join(f"{node.address} {name}\n" for name, node in self._trackers.items())
        )
        return self._trackers[host]

    def _start_node(self, role: str) -> Node:
        number = next(self._node_numbers)
        name = f"{'pod' if role == 'prefill' else role}/{number}"
        address, namespace = f"{SUBNET}.{number}", Namespace(f"{self._name_prefix}-{number}")
        _run_ip(
            f"netns add {namespace.name}\n"
            f"link add node{number} type veth peer name link0 netns {namespace.name}\n"
            f"link set node{number} master bridge0 up\n"
        )
        _run_ip(
            f"address add {address}/24 dev link0\nlink set link0 up\nlink set lo up\n",
            "-netns",
            namespace.name,
        )
        secret_file = self.run_directory / f"{number}.secret"
        secret_file.write_text("\n".join(self.secrets))
        pod_options = {"pod": name, "host": f"host/{number}", "base_port": PORT}
        process = self.binary.start(
            role,
            self.run_directory / f"{role}-{number}.log",
            [*namespace.get_command_prefix(), "sh", "-c", MOUNT_SCRIPT, str(self.run_directory)],
            **self.settings,
            **(
                pod_options
                if role == "prefill"
                else {"name": name, "port": PORT, "admin_port": ADMIN_PORT}
            ),
            ranks_per_pod=RANK_COUNT,
            listen_host=address,
            trackers=",".join(f"{host}:{PORT}" for host in TRACKER_HOSTS),
            secret_file=secret_file,
            api_key_file=self.run_directory / "api-key",
            event_file=self.run_directory / "events" / f"{role}-{number}-{{rank}}.jsonl",
        )
        self.nodes.append(Node(role, name, address, namespace, process))
        return self.nodes[-1]

    def _wait_until_ready(self, node: Node) -> None:
        def is_ready() -> bool:
            assert node.process.poll() is None, f"{node.name} exited"
            with contextlib.suppress(OSError):
                urls = node.get_admin_urls().values()
                return all(fetch_text(url + "/readyz")[0] == 200 for url in urls)
            return False

        wait_until(is_ready, f"/readyz of {node.name}")
        if node.role == "gateway":
            self.gateways = [*self.gateways, f"http://{node.address}:{PORT}"]
