"""The keys of `kv_connector_extra_config`."""

import socket
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from kvhandoff._node import Transport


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
    # Rank i listens on `port + i`. 0 picks free ports.
    port: int = 0
    api_address: str | None = None
    transport: Transport = "tcp"
    event_file: Path | None = None
    # The decode instance claims a ticket when the request arrives, so this only has to cover the
    # router and one step of that instance.
    claim_timeout: float = 2.5
    progress_timeout: float = 1.5
    # For each rank. None means 4 GiB, or one prompt of the maximum length if that is larger.
    staging_bytes: int | None = None

    def read_secret(self) -> bytes | None:
        return self.secret_file.read_bytes().strip() if self.secret_file else None

    def get_source_arguments(self, rank: int, worker_count: int) -> dict[str, Any]:
        """Returns the arguments of `Source`. Rank `worker_count` is the engine core process."""
        host = f"[{self.listen_host}]" if ":" in self.listen_host else self.listen_host
        return {
            "listen_address": f"{host}:{self.port + rank if self.port else 0}",
            "pod": self.name,
            "host": self.host,
            "rank": rank,
            "rank_count": worker_count + 1,
            "trackers": self.trackers,
            "secret": self.read_secret(),
            "advertised_host": self.advertised_host,
            "service_address": self.api_address,
            "claim_timeout": self.claim_timeout,
            "progress_timeout": self.progress_timeout,
            "transport": self.transport,
        }
