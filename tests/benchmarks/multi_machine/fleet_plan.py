"""Distributes a scenario's nodes, traffic and faults over machines.

A layout is a JSON object that lists the machines of each role:

    {"tracker": ["a", "b", "c"], "pod": ["d"], "decode": ["e"], "gateway": ["f"], "load": ["g"]}

Each tracker and gateway has a machine of its own, so the layout replaces the scenario's counts of
both. Every three trackers form a group. A load generator on a gateway's machine sends only to that
gateway, and any other sends to all.
"""

import copy
import json
from dataclasses import dataclass
from pathlib import Path
from typing import Any

GROUP_SIZE = 3
TRACKER_PORT = 7000
GATEWAY_PORT = 8000
POOL_BYTES = 64 << 20
COUNT_KEYS = {
    "pod": "pods",
    "decode": "decode_workers",
    "gateway": "gateways",
    "tracker": "trackers",
}


@dataclass(frozen=True)
class Fault:
    at_ms: float
    action: str
    target: str
    duration_ms: float | None

    def get_node(self) -> str:
        """Each pod has its own host, as in the large scenarios."""
        return self.target.replace("host/", "pod/")


class FleetPlan:
    def __init__(self, scenario_path: Path, layout_path: Path) -> None:
        self.scenario = json.loads(scenario_path.read_text())
        self.layout: dict[str, list[str]] = json.loads(layout_path.read_text())
        self.settings: dict[str, Any] = {"pool_bytes": POOL_BYTES} | {
            key: value
            for key, value in self.scenario.items()
            if key not in ("description", "traffic", "faults")
        }
        self.settings["gateways"] = len(self.layout["gateway"])
        self.settings["trackers"] = len(self.layout["tracker"])

    def list_nodes(self, machine: str) -> list[str]:
        """Consecutive indices share a machine, so the first pods fill whole machines."""
        return [
            f"{role}/{index}"
            for role, key in COUNT_KEYS.items()
            for index in range(self.settings[key])
            if self.layout[role][index * len(self.layout[role]) // self.settings[key]] == machine
        ]

    def format_trackers(self) -> str:
        return ",".join(
            f"{machine}:{TRACKER_PORT}/{index // GROUP_SIZE + 1}"
            for index, machine in enumerate(self.layout["tracker"])
        )

    def list_faults(self) -> list[Fault]:
        """A tracker's fault hits the same member of every group."""
        faults = []
        for entry in self.scenario.get("faults", []):
            kind = entry["target"].removesuffix("/*")
            count = self.settings[COUNT_KEYS[kind.replace("host", "pod")]]
            period = GROUP_SIZE if kind == "tracker" else count
            for repeat in range(entry.get("repeat_count", period)):
                at_ms = entry["at_ms"] + repeat * entry.get("repeat_interval_ms", 0)
                faults += [
                    Fault(at_ms, entry["action"], f"{kind}/{index}", entry.get("duration_ms"))
                    for index in range(repeat % period, count, period)
                ]
        return sorted(faults, key=lambda fault: fault.at_ms)

    def create_load_scenario(self, machine: str, seed: int) -> dict[str, Any]:
        traffic = copy.deepcopy(self.scenario["traffic"])
        for part in traffic.get("phases", [traffic]):
            part["requests_per_second"] /= len(self.layout["load"])
        traffic["seed"] = seed + self.layout["load"].index(machine)
        return self.settings | {"traffic": traffic}

    def list_gateway_urls(self, machine: str) -> list[str]:
        gateways = self.layout["gateway"]
        if machine in gateways:
            gateways = [machine]
        # Each load generator begins at another gateway.
        offset = self.layout["load"].index(machine) % len(gateways)
        return [f"http://{name}:{GATEWAY_PORT}" for name in gateways[offset:] + gateways[:offset]]
