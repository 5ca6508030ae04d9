"""Runs one machine's part of a scenario: its nodes, its load generator and their faults.

Start it on every machine of the layout (see fleet_plan.py) with the same arguments except
--machine, and with $KVHANDOFF_SECRET and $KVHANDOFF_API_KEY set. The wall clocks must agree within
tens of milliseconds. A partition needs root and nft, and cuts off the target's whole machine.
merge_records.py then turns the output directories into one record.
"""

import argparse
import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

from fleet_plan import GATEWAY_PORT, TRACKER_PORT, Fault, FleetPlan
from machine_sampler import MachineSampler

SAMPLE_INTERVAL_S = 2
FIRST_POD_PORT = 10000
REPLACEMENT_PORT_OFFSET = 2000
FIRST_DECODE_PORT = 9000
#: The CPUs of a load generator that shares its machine with a gateway.
LOAD_CPU_COUNT = 2
PARTITION_RULES = """table inet kvhandoff_partition {
  chain input { type filter hook input priority 0; ip daddr ADDRESS drop; }
  chain output { type filter hook output priority 0; ip saddr ADDRESS drop; }
}"""


class Machine:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.plan = FleetPlan(options.scenario, options.layout)
        self.address = socket.gethostbyname(options.machine)
        self.nodes = self.plan.list_nodes(options.machine)
        self.directory: Path = options.output_directory
        self.processes: dict[str, asyncio.subprocess.Process] = {}
        self.replaced_nodes: set[str] = set()
        self.is_partitioned = False
        self.has_load = options.machine in self.plan.layout["load"]

    def append_line(self, file_name: str, line: dict[str, Any]) -> None:
        with (self.directory / file_name).open("a") as file:
            print(json.dumps(line), file=file)

    async def sleep_until(self, time_ms: float) -> None:
        await asyncio.sleep(self.options.start_unix_s + time_ms / 1000 - time.time())

    def list_node_arguments(self, node: str) -> list[str]:
        role, index = node.split("/")
        slot = [name for name in self.nodes if name.startswith(role)].index(node)
        is_replaced = node in self.replaced_nodes
        name = node + ("-r1" if is_replaced else "")
        event_name = f"{role}-{index}"
        if role == "pod":
            rank_count = self.plan.settings["ranks_per_pod"]
            port = FIRST_POD_PORT + 4 * rank_count * slot + is_replaced * REPLACEMENT_PORT_OFFSET
            api_ports = ",".join(str(port + 3 * rank_count + rank) for rank in range(rank_count))
            arguments = ["prefill", f"--pod={name}", f"--host=host/{index}"]
            arguments += [f"--base-port={port}", f"--api-ports={api_ports}"]
            event_name += "-rank-{rank}"
        elif role == "decode":
            port = FIRST_DECODE_PORT + 3 * slot
            arguments = [role, f"--name={name}", f"--port={port}"]
            arguments += [f"--api-port={port + 1}", f"--data-port={port + 2}"]
        else:
            port = TRACKER_PORT if role == "tracker" else GATEWAY_PORT
            arguments = [role, f"--name={name}", f"--port={port}", f"--admin-port={port + 1}"]
            if role == "tracker":
                arguments.append(f"--group={int(index) // 3 + 1}")
        return [
            *arguments,
            f"--config={self.directory / 'settings.toml'}",
            f"--listen-host={self.address}",
            f"--trackers={self.plan.format_trackers()}",
            f"--event-file={self.directory / 'events' / event_name}.jsonl",
            "--log-level=error",
        ]

    async def start_process(self, name: str, arguments: list[str]) -> None:
        command = [self.options.binary, *arguments]
        if self.has_load and self.nodes:
            cpus = sorted(os.sched_getaffinity(0))
            cpus = cpus[-LOAD_CPU_COUNT:] if name == "load/0" else cpus[:-LOAD_CPU_COUNT] or cpus
            command = ["taskset", "-c", ",".join(map(str, cpus)), *command]
        with (self.directory / "output.log").open("a") as log:
            self.processes[name] = await asyncio.create_subprocess_exec(
                *command, stdout=log, stderr=log, process_group=0
            )

    async def start_node(self, node: str) -> None:
        await self.start_process(node, self.list_node_arguments(node))

    def signal_node(self, node: str, signal_number: int) -> None:
        """SIGTERM goes to a pod's supervisor, and any other signal to its ranks too."""
        process = self.processes[node]
        if process.returncode is None:
            send = os.kill if signal_number == signal.SIGTERM else os.killpg
            with contextlib.suppress(ProcessLookupError):
                send(process.pid, signal_number)

    async def partition_machine(self, duration_s: float) -> None:
        if self.is_partitioned:
            return
        self.is_partitioned = True
        rules = PARTITION_RULES.replace("ADDRESS", self.address)
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        await asyncio.sleep(duration_s)
        subprocess.run(["nft", "delete", "table", "inet", "kvhandoff_partition"], check=True)
        self.is_partitioned = False

    async def apply_fault(self, fault: Fault) -> None:
        await self.sleep_until(fault.at_ms)
        line: dict[str, Any] = {"action": fault.action, "target": fault.target}
        line["at_unix_ms"] = round(time.time() * 1000)
        if fault.duration_ms:
            line["duration_ms"] = fault.duration_ms
        self.append_line("faults.jsonl", line)
        node, duration_s = fault.get_node(), (fault.duration_ms or 0) / 1000
        if fault.action == "partition":
            await self.partition_machine(duration_s)
        elif fault.action == "pause":
            self.signal_node(node, signal.SIGSTOP)
            await asyncio.sleep(duration_s)
            self.signal_node(node, signal.SIGCONT)
        elif fault.action == "drain":
            self.signal_node(node, signal.SIGTERM)
        elif fault.action in ("kill", "replace", "graceful_restart"):
            is_graceful = fault.action == "graceful_restart"
            self.signal_node(node, signal.SIGTERM if is_graceful else signal.SIGKILL)
            await asyncio.gather(self.processes[node].wait(), asyncio.sleep(duration_s))
            if fault.action == "replace":
                self.replaced_nodes.add(node)
            await self.start_node(node)
        else:
            raise ValueError(f"the fault action {fault.action} is not supported")

    async def run_load(self) -> None:
        scenario_path = self.directory / "load.json"
        scenario = self.plan.create_load_scenario(self.options.machine, self.options.seed)
        scenario_path.write_text(json.dumps(scenario))
        await self.sleep_until(0)
        arguments = ["bench", f"--scenario={scenario_path}"]
        arguments.append(f"--output-dir={self.directory / 'record'}")
        arguments += [
            f"--gateway={url}" for url in self.plan.list_gateway_urls(self.options.machine)
        ]
        await self.start_process("load/0", arguments)
        await self.processes["load/0"].wait()

    async def sample_periodically(self) -> None:
        sampler = MachineSampler()
        while True:
            roles_by_pid = {
                process.pid: name.split("/")[0]
                for name, process in self.processes.items()
                if process.returncode is None
            }
            sample = await asyncio.to_thread(sampler.take_sample, roles_by_pid)
            self.append_line("machine.jsonl", sample)
            await asyncio.sleep(SAMPLE_INTERVAL_S)

    async def run_scenario(self) -> None:
        (self.directory / "events").mkdir(parents=True)
        (self.directory / "settings.toml").write_text(
            "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.plan.settings.items())
        )
        sampling = asyncio.create_task(self.sample_periodically())
        try:
            for node in self.nodes:
                await self.start_node(node)
            faults = [fault for fault in self.plan.list_faults() if fault.get_node() in self.nodes]
            await asyncio.gather(
                *map(self.apply_fault, faults),
                *([self.run_load()] if self.has_load else []),
                self.sleep_until(self.options.duration_s * 1000),
            )
        finally:
            sampling.cancel()
            for name in self.processes:
                self.signal_node(name, signal.SIGKILL)
            await asyncio.gather(*(process.wait() for process in self.processes.values()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    for name in ("--scenario", "--layout", "--output-directory"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--machine", required=True, help="this machine's name in the layout")
    parser.add_argument("--start-unix-s", type=float, required=True, help="when the traffic starts")
    parser.add_argument("--duration-s", type=float, required=True, help="when the nodes stop")
    parser.add_argument("--seed", type=int, default=1, help="the first load generator's seed")
    asyncio.run(Machine(parser.parse_args()).run_scenario())


if __name__ == "__main__":
    main()
