"""Measures real trackers under the ranks, decode workers and routers of a large fleet.

It prints one line of JSON with a cold start, the idle load, the time to a verdict and the restart
of one tracker. Each tracker has one CPU, and the clients share the others: 640 pods need about 16.
Build the targets `tracker_clients` and `kvhandoff_cli` first. It runs in a network namespace of
its own, so it needs root or user namespaces. docs/benchmarks.md has the figures.
"""

import argparse
import collections
import contextlib
import json
import os
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

GROUP_SIZE = 3
FIRST_PORT = 800
ADMIN_PORT_OFFSET = 100
FAULT_SIGNALS = (signal.SIGKILL, signal.SIGKILL, signal.SIGSTOP, signal.SIGSTOP)
# The clients of one tracker use about half of the ports, and a default range makes `connect` slow.
NAMESPACE_SETUP = (
    'ip link set lo up && echo 1024 65535 > /proc/sys/net/ipv4/ip_local_port_range && exec "$@"'
)
# The first tracker gets a group id, by which nftables finds the packets that it receives.
LIMITED_GROUP_ID = 4711
LINK_SETUP = """
nft 'add table ip limit_link
     add chain ip limit_link output {{ type filter hook output priority 0; }}
     add rule ip limit_link output meta skgid {group_id} ct mark set 1 accept
     add rule ip limit_link output ct mark 1 meta priority set 1:1'
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:1 htb rate {mbit_s}mbit burst 128k quantum 65536
tc qdisc add dev lo parent 1:1 pfifo limit 10000
"""


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def read_peak_mib(process):
    lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024


def read_loopback_bytes():
    lines = Path("/proc/net/dev").read_text().splitlines()
    return next(int(line.split(":")[1].split()[0]) for line in lines if "lo:" in line)


def withhold_cpu_time(process, share, stop_event):
    """Stops `process` for `share` of the time, in bursts of up to 200 ms, as a hypervisor can."""
    while not stop_event.wait(random.uniform(0, 0.2) * (1 - share) / share):
        process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0, 0.2))
        process.send_signal(signal.SIGCONT)


def is_tracker_ready(port):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError):
        opener.open(f"http://127.0.0.1:{port + ADMIN_PORT_OFFSET}/readyz", timeout=1).close()
        return True
    return False


class Fleet:
    def __init__(self, options, directory, exit_stack):
        self.options, self.directory, self.exit_stack = options, directory, exit_stack
        self.cpus = sorted(os.sched_getaffinity(0))
        self.environment = os.environ | {"KVHANDOFF_SECRET": secrets.token_hex(16)}
        self.ports = range(FIRST_PORT, FIRST_PORT + GROUP_SIZE * options.groups)
        self.addresses = ",".join(
            f"127.0.0.1:{port}" + (f"/{index // GROUP_SIZE + 1}" if options.groups > 1 else "")
            for index, port in enumerate(self.ports)
        )
        self.trackers = [self.start_tracker(index) for index in range(len(self.ports))]
        self.clients = []

    def start_process(self, name, cpus, *command):
        with (self.directory / name).open("w") as output:
            process = subprocess.Popen(
                ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)],
                stdout=output,
                stderr=output if name.startswith("tracker") else None,
                env=self.environment,
                group=LIMITED_GROUP_ID
                if name == "tracker-0" and self.options.link_mbit_s
                else None,
            )
        self.exit_stack.callback(process.wait)
        self.exit_stack.callback(process.kill)
        return process

    def start_tracker(self, index):
        port = self.ports[index]
        return self.start_process(
            f"tracker-{index}", [self.cpus[index]], self.options.kvhandoff, "tracker",
            "--trackers", self.addresses, "--port", port,
            "--admin-port", port + ADMIN_PORT_OFFSET, "--log-level", "warning",
            *(["--group", index // GROUP_SIZE + 1] if self.options.groups > 1 else []),
        )  # fmt: skip

    def start_clients(self):
        """The first processes have one pod each, which the faults target."""
        options = self.options
        for role, first_index, end_index, step in [
            ("pods", 0, len(FAULT_SIGNALS), 1),
            ("pods", len(FAULT_SIGNALS), options.pods, 32),
            ("workers", 0, options.decode_workers, 250),
            ("routers", 0, options.routers, 4),
        ]:
            for index in range(first_index, end_index, step):
                process = self.start_process(
                    f"clients-{len(self.clients)}", self.cpus[len(self.ports) :],
                    options.clients, "--trackers", self.addresses, "--pod-count", options.pods,
                    "--worker-count", options.decode_workers,
                    f"--{role}", index, min(index + step, end_index),
                    *(["--history"] if options.history else []),
                )  # fmt: skip
                self.clients.append(process)

    def starve_trackers(self):
        stop_event = threading.Event()
        for tracker in self.trackers:
            arguments = (tracker, self.options.withheld_share, stop_event)
            thread = threading.Thread(target=withhold_cpu_time, args=arguments)
            thread.start()
            self.exit_stack.callback(thread.join)
        self.exit_stack.callback(stop_event.set)

    def read_events(self, start_time):
        for path in self.directory.glob("clients-*"):
            for line in path.read_text().split("\n")[:-1]:
                event_time, *fields = line.split()
                if float(event_time) >= start_time:
                    yield float(event_time), *fields

    def measure_phase(self, start_time, is_done, settle_seconds=0):
        """Also counts the leases that end until `settle_seconds` after `is_done` returns true."""
        processes = [*self.trackers, *(each for each in self.clients if each.poll() is None)]
        first_cpu_seconds, first_bytes = (
            list(map(read_cpu_seconds, processes)),
            read_loopback_bytes(),
        )
        while not (has_ended := is_done()) and time.monotonic() < start_time + self.options.timeout:
            time.sleep(0.1)
        seconds = time.monotonic() - start_time
        cores = [
            (read_cpu_seconds(process) - first) / seconds
            for process, first in zip(processes, first_cpu_seconds, strict=True)
        ]
        megabytes = (read_loopback_bytes() - first_bytes) // 10**6
        time.sleep(settle_seconds)
        fault_pods = tuple(f"prefill-{index}-" for index in range(len(FAULT_SIGNALS)))
        losses = collections.defaultdict(set)
        for event_time, name, *fields in self.read_events(start_time):
            if name == "lapse":
                losses["lapse"].add(event_time)
            elif name == "view" and not fields[1].startswith(fault_pods):
                losses[fields[2]].add(fields[1])
        return {
            "seconds": round(seconds, 1) if has_ended else None,
            "tracker_cores": round(max(cores[: len(self.trackers)]), 2),
            "client_cores": round(sum(cores[len(self.trackers) :]), 1),
            "megabytes": megabytes,
            "losses": {name: len(members) for name, members in losses.items()},
        }

    def measure_verdict(self, pod_index, signal_number):
        """Returns the milliseconds until the last watcher of each kind has excluded the pod,
        and until the first has seen it dead."""
        start_time = time.monotonic()
        self.clients[pod_index].send_signal(signal_number)
        time.sleep(4 if self.options.withheld_share else 2)
        events = sorted(self.read_events(start_time))
        self.clients[pod_index].kill()
        delays = {}
        for event_time, name, *fields in events:
            delay_ms = round(1000 * (event_time - start_time))
            if name == "view" and fields[1].startswith(f"prefill-{pod_index}-"):
                delays[fields[0]] = delay_ms
            elif name == "dead" and fields[0].startswith(f"prefill-{pod_index}-"):
                delays.setdefault("dead", delay_ms)
        return delays


def measure_fleet(fleet):
    def are_trackers_ready():
        return all(map(is_tracker_ready, fleet.ports))

    def are_clients_ready():
        return sum(event[1] == "ready" for event in fleet.read_events(0)) == len(fleet.clients)

    fleet.measure_phase(time.monotonic(), are_trackers_ready)
    start_time = time.monotonic()
    fleet.start_clients()
    result = {"cold_start": fleet.measure_phase(start_time, are_clients_ready, settle_seconds=2)}
    if result["cold_start"]["seconds"] is None:
        return result
    start_time = time.monotonic()
    result["idle"] = fleet.measure_phase(start_time, lambda: time.monotonic() > start_time + 3)
    result["descriptors"] = len(list(Path(f"/proc/{fleet.trackers[1].pid}/fd").iterdir()))

    if fleet.options.link_mbit_s:
        setup = LINK_SETUP.format(group_id=LIMITED_GROUP_ID, mbit_s=fleet.options.link_mbit_s)
        subprocess.run(["sh", "-ec", setup], check=True)
    fleet.trackers[0].kill()
    fleet.trackers[0].wait()
    start_time = time.monotonic()
    fleet.trackers[0] = fleet.start_tracker(0)
    result["restart"] = fleet.measure_phase(start_time, are_trackers_ready, settle_seconds=2)
    if fleet.options.withheld_share:
        fleet.starve_trackers()
    start_time = time.monotonic()
    for index, signal_number in enumerate(FAULT_SIGNALS):
        name = "kill_ms" if signal_number == signal.SIGKILL else "pause_ms"
        result.setdefault(name, []).append(fleet.measure_verdict(index, signal_number))
    result["other_losses"] = fleet.measure_phase(start_time, lambda: True)["losses"]
    result["peak_mib"] = max(map(read_peak_mib, fleet.trackers))
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kvhandoff", default="build/bin/kvhandoff")
    parser.add_argument("--clients", default="build/bin/tracker_clients")
    parser.add_argument("--pods", type=int, default=640, help="of 8 ranks each")
    parser.add_argument("--decode-workers", type=int, default=2000)
    parser.add_argument("--groups", type=int, default=1, help="of three trackers each")
    parser.add_argument("--routers", type=int, default=64)
    parser.add_argument(
        "--history", action="store_true", help="decode workers are sources, and ranks watch them"
    )
    parser.add_argument(
        "--withheld-share", type=float, default=0, help="of the trackers' time during the faults"
    )
    parser.add_argument(
        "--link-mbit-s", type=int, help="limits the input of the tracker that restarts; needs root"
    )
    parser.add_argument("--timeout", type=float, default=30, help="seconds for each phase")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= GROUP_SIZE * options.groups:
        parser.error(f"it needs more than {GROUP_SIZE * options.groups} CPUs")
    if not options.in_namespace:
        unshare = ["unshare", "--net", *(["--map-root-user"] if os.getuid() else [])]
        setup = ["sh", "-c", NAMESPACE_SETUP, "sh"]
        os.execvp("unshare", [*unshare, *setup, sys.executable, *sys.argv, "--in-namespace"])
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as exit_stack:
        print(json.dumps(measure_fleet(Fleet(options, Path(directory), exit_stack))))


if __name__ == "__main__":
    main()
