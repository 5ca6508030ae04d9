"""The keys of `kv_connector_extra_config`."""

import codecs
import socket
from dataclasses import dataclass, field
from pathlib import Path

from kvhandoff._node import Transport

# The engine core listens for heartbeat probes, and for the agent of each role.
ENGINE_CORE_PORT_COUNT = 3
# A dummy step reports no layers, and lasts as long as the longest step of its group. The instance
# that runs that step detects a hang within `progress_timeout`, so the others allow a multiple.
DUMMY_STEP_TIMEOUT_FACTOR = 20


@dataclass(frozen=True)
class DataParallelRank:
    """One of the instances of a deployment with `--data-parallel-size`."""

    index: int = 0
    # Its index among the instances of its API server. None without data parallelism.
    api_index: int | None = None
    # The instances of a model with experts run each step together, so they are one pod.
    step_group: str = ""
    step_group_size: int = 1


@dataclass(frozen=True)
class Options:
    """docs/vllm-connector.md describes each key. Timeouts are in seconds."""

    # Unique in the fleet. `create_options` defaults it to the host name and vLLM's engine id.
    name: str
    host: str = field(default_factory=socket.gethostname)
    trackers: tuple[str, ...] = ()
    secret_file: Path | None = None
    listen_host: str = "127.0.0.1"
    advertised_host: str | None = None
    # Rank i listens on `port + i`, and the engine core on the next three ports. 0 picks free ports.
    port: int = 0
    api_address: str | None = None
    # The engine core serves /readyz on it, plus its data parallel rank. None disables that.
    admin_port: int | None = None
    transport: Transport = "tcp"
    # Empty means the active port that is nearest to each rank's accelerator.
    rdma_device: str = ""
    rdma_traffic_class: int = 0
    event_file: Path | None = None
    # Only behind another router. The decode instance claims the offers when the request arrives, so
    # this has to cover that router, and the tokenizer and one step of that instance.
    claim_timeout: float = 2.5
    progress_timeout: float = 1.5
    # For each rank. None means 4 GiB, or one prompt of the maximum length if that is larger.
    staging_bytes: int | None = None
    # A prefill instance makes enough offers for decode instances with this many ranks.
    max_decode_ranks: int = 8
    # Further architectures to accept, from `python -m kvhandoff.vllm.compare`.
    comparison_file: Path | None = None
    # Whether prefill instances load cached prefixes from other instances. A worker resets it if the
    # instance's configuration does not support that.
    history_transfer: bool = True
    # Not a key: `resolve_options` sets it.
    data_parallel_rank: DataParallelRank = field(default_factory=DataParallelRank)

    def __post_init__(self) -> None:
        if not 0 <= self.rdma_traffic_class <= 255:
            raise ValueError(f"rdma_traffic_class is {self.rdma_traffic_class}, expected 0 to 255")

    def get_instance_name(self) -> str:
        rank = self.data_parallel_rank
        return self.name if rank.api_index is None else f"{self.name}/dp/{rank.index}"

    def get_pod_name(self) -> str:
        return self.name if self.data_parallel_rank.step_group else self.get_instance_name()

    def get_pod_rank(self, rank: int, worker_count: int) -> int:
        """`rank` counts within the instance, whose engine core is rank `worker_count`."""
        instance_index = self.data_parallel_rank.index if self.data_parallel_rank.step_group else 0
        return instance_index * (worker_count + 1) + rank

    def get_node_name(self, rank: int, worker_count: int, is_producer: bool) -> str:
        if is_producer:
            return f"{self.get_pod_name()}/rank/{self.get_pod_rank(rank, worker_count)}"
        # A decode instance's requests and the loads of its first rank are events of one node.
        return self.get_instance_name() + ("" if rank in (0, worker_count) else f"/rank/{rank}")

    def read_secret(self) -> bytes | None:
        if not self.secret_file:
            return None
        lines = [line.strip() for line in self.secret_file.read_bytes().rstrip().split(b"\n")]
        if any(line.startswith(codecs.BOM_UTF8) for line in lines):
            raise ValueError(
                f"a secret in {self.secret_file} must not start with a byte order mark"
            )
        return b"\n".join(lines)

    def get_internal_hosts(self, is_on_one_host: bool) -> tuple[str, str]:
        """Returns the listen host and the advertised host for connections within the instance."""
        if is_on_one_host:
            return "127.0.0.1", ""
        return self.listen_host, self.advertised_host or ""

    def get_listen_address(self, port_offset: int, worker_count: int) -> str:
        port_offset += self.data_parallel_rank.index * (worker_count + ENGINE_CORE_PORT_COUNT)
        host = f"[{self.listen_host.strip('[]')}]" if ":" in self.listen_host else self.listen_host
        return f"{host}:{self.port + port_offset if self.port else 0}"
