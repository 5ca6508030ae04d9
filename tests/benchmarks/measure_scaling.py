"""Follows kvhandoff_required_instances through a load step, with real processes on timed devices.

The rate is low, high and low again. It prints each change of a role's size, and then the refusals
and the TTFT of every 15 s. It needs 2 cores, and about 5 minutes.
"""

import argparse
import collections
import contextlib
import json
import re
import socket
import statistics
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

SETTINGS = {
    "device": "timed", "kv_bytes_per_token": 256, "block_bytes": 16384, "ranks_per_pod": 1,
    "prefill_us_per_token": 110, "decode_step_us": 20000, "pool_bytes": 64 << 20,
}  # fmt: skip
# A prefill instance computes 9,091 tokens a second, and a stream gets 20.
CASES = {
    "prefill": ({"max_streams": 64}, {"mean_input_length": 2400, "mean_output_length": 20}),
    "streams": ({"max_streams": 16}, {"mean_input_length": 200, "mean_output_length": 80}),
    "memory": (
        {"decode_cache_tokens": 6000},
        {"mean_input_length": 200, "mean_output_length": 80},
    ),
}
RATES_PER_S = (8, 24, 8)
GATEWAY_COUNT = 2
POLL_INTERVAL_S = 5
REPORT_INTERVAL_S = 15


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return server.getsockname()[1]


def format_flags(options):
    return [f"--{name.replace('_', '-')}={value}" for name, value in options.items()]


class Fleet:
    def __init__(self, binary, settings, stack):
        self.instances = {"prefill": [], "decode": []}
        self._stack = stack
        self._started_count = 0
        tracker_ports = [find_free_port() for _ in range(3)]
        trackers = ",".join(f"127.0.0.1:{port}" for port in tracker_ports)
        self._binary = binary
        self._options = settings | {"trackers": trackers, "log_level": "error"}
        for port in tracker_ports:
            self._start_role("tracker", port=port)
        gateway_ports = [find_free_port() for _ in range(GATEWAY_COUNT)]
        for port in gateway_ports:
            self._start_role("gateway", port=port)
        self.urls = [f"http://127.0.0.1:{port}" for port in gateway_ports]

    def set_size(self, role, size):
        """Each instance has a host of its own. The newest ones drain first."""
        instances = self.instances[role]
        while len(instances) < size:
            name = f"{role}/{self._started_count}"
            labels = {"pod": name, "host": name} if role == "prefill" else {"name": name}
            instances.append(self._start_role(role, **labels))
        while len(instances) > size:
            instances.pop().terminate()

    def fetch_samples(self, name, label):
        """Returns the value of `label` and that of the sample, for each gateway's samples."""
        texts = (urllib.request.urlopen(url + "/metrics").read().decode() for url in self.urls)
        pattern = rf'^kvhandoff_{name}{{.*\b{label}="(\w+)".*}} (\S+)$'
        return [(key, float(value)) for key, value in re.findall(pattern, "".join(texts), re.M)]

    def _start_role(self, role, **options):
        self._started_count += 1
        command = [self._binary, role, *format_flags(self._options | options)]
        process = self._stack.enter_context(subprocess.Popen(command))
        self._stack.callback(process.kill)
        return process


def follow_signal(fleet, bench, start_delay_s):
    """An instance starts `start_delay_s` after the signal first asks for it."""
    start_time = time.monotonic()
    history = {role: [] for role in fleet.instances}
    while bench.poll() is None:
        time.sleep(POLL_INTERVAL_S)
        time_s = time.monotonic() - start_time
        samples = fleet.fetch_samples("required_instances", "role")
        for role, instances in fleet.instances.items():
            if not (counts := [int(value) for key, value in samples if key == role]):
                continue
            history[role].append((time_s, max(counts)))
            earlier = [count for when, count in history[role] if when <= time_s - start_delay_s]
            size = min(max(counts), max([len(instances), *earlier[-1:]]))
            if size != len(instances):
                print(f"{time_s:4.0f} s  {role} {len(instances)} -> {size}  {counts}", flush=True)
                fleet.set_size(role, size)


def print_requests(path):
    requests = [json.loads(line) for line in path.read_text().splitlines()]
    start_ms = min(request["sent_ms"] for request in requests)
    intervals = collections.defaultdict(list)
    for request in requests:
        intervals[(request["sent_ms"] - start_ms) // (1000 * REPORT_INTERVAL_S)].append(request)
    for index, sent in sorted(intervals.items()):
        times = [each["first_token_ms"] - each["sent_ms"] for each in sent if each["status"] == 200]
        refused_count = sum(each["status"] == 429 for each in sent)
        print(
            f"{index * REPORT_INTERVAL_S:4.0f} s  sent {len(sent):4}  refused {refused_count:4}  "
            f"median TTFT {statistics.median(times or [0]):5.0f} ms"
        )
    failed = [each for each in requests if each["status"] != 429 and not each["correct"]]
    print(f"{len(failed)} of {len(requests)} requests failed or were wrong")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES, help="the resource that the step exhausts")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/kvhandoff"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--start-delay-s", type=float, default=10)
    parser.add_argument("--durations-s", type=int, nargs=3, default=(45, 150, 120))
    arguments = parser.parse_args()
    settings, traffic = CASES[arguments.case]
    phases = [
        {"duration_ms": 1000 * duration_s, "requests_per_second": rate}
        for duration_s, rate in zip(arguments.durations_s, RATES_PER_S, strict=True)
    ]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        fleet = Fleet(arguments.binary, SETTINGS | settings, stack)
        for role in fleet.instances:
            fleet.set_size(role, 4 if (role == "prefill") == (arguments.case == "prefill") else 2)
        time.sleep(3)
        scenario = SETTINGS | {"traffic": traffic | {"phases": phases, "seed": arguments.seed}}
        (directory / "scenario.json").write_text(json.dumps(scenario))
        options = {"scenario": directory / "scenario.json", "output_dir": directory / "run"}
        command = [arguments.binary, "bench", *format_flags(options)]
        command += [f"--gateway={url}" for url in fleet.urls]
        output = stack.enter_context((directory / "bench.log").open("w"))
        bench = stack.enter_context(subprocess.Popen(command, stdout=output, stderr=output))
        stack.callback(bench.kill)
        follow_signal(fleet, bench, arguments.start_delay_s)
        if bench.returncode != 0:
            print((directory / "bench.log").read_text()[-2000:])
        print_requests(directory / "run" / "requests.jsonl")
        causes = collections.Counter()
        for cause, count in fleet.fetch_samples("request_errors_total", "cause"):
            causes[cause] += int(count)
        print("causes:", dict(+causes))


if __name__ == "__main__":
    main()
