"""Counts the CPU time and the packets of each role under chat traffic. It prints one line of JSON.

In a large fleet, each gateway has only a few streams on each decode worker. Many workers reproduce
that for a gateway, and many gateways for a worker. See journal/periodic-traffic.md.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

SETTINGS = {
    "ranks_per_pod": 8, "device": "timed", "prefill_us_per_token": 110, "decode_step_us": 20000,
    "kv_bytes_per_token": 16, "block_bytes": 4096, "prefix_cache_tokens": 500_000,
    "pool_bytes": 1 << 24, "decode_pool_bytes": 1 << 24,
}  # fmt: skip
TOKENS_PER_SECOND = 20
WINDOW_S = 8
SOCKET_PATTERN = re.compile(
    r"(\S+) +(\S+) +users:\(\(\"[^\"]*\",pid=(\d+).*\n.*?segs_out:(\d+)(?:.*?data_segs_out:(\d+))?"
)


def get_roles(directory: Path, bench_pid: int) -> dict[int, str]:
    """By process id. Any other process in the sockets' list is a client."""
    processes = json.loads(next(directory.rglob("cluster.json")).read_text())["processes"]
    children = Path(f"/proc/{bench_pid}/task/{bench_pid}/children").read_text().split()
    roles = dict.fromkeys(map(int, children), "client")
    return roles | {each["pid"]: each["target"].split("/")[0] for each in processes}


def read_cpu_seconds(roles: dict[int, str]) -> dict[str, float]:
    """A gateway's last event loop places the requests, and counts as `gateway_main`."""
    seconds = dict.fromkeys([*roles.values(), "gateway_main"], 0.0)
    for pid, role in roles.items():
        tasks = sorted(Path(f"/proc/{pid}/task").iterdir(), key=lambda task: int(task.name))
        loops = [task for task in tasks if (task / "comm").read_text() == "kvhandoff-io\n"]
        for task in tasks:
            time_s = int((task / "schedstat").read_text().split()[0]) / 1e9
            seconds[role] += time_s
            if role == "gateway" and task == loops[-1]:
                seconds["gateway_main"] += time_s
    return seconds


def read_sockets(roles: dict[int, str]) -> dict[tuple[str, str], tuple[str, int, int]]:
    """The role, and the packets with and without data that it has sent, by both addresses."""
    text = subprocess.check_output(["ss", "-Htinp", "state", "established"], text=True)
    sockets = {}
    for local, peer, pid, sent, with_data in SOCKET_PATTERN.findall(text):
        data_count = int(with_data or 0)
        sockets[local, peer] = (roles.get(int(pid), "client"), data_count, int(sent) - data_count)
    return sockets


def measure_window(roles: dict[int, str]) -> dict[str, Any]:
    """It omits the packets of connections that close within the window, such as the clients'."""
    start_time, old_sockets = time.monotonic(), read_sockets(roles)
    cpu_start_time, old_seconds = time.monotonic(), read_cpu_seconds(roles)
    time.sleep(WINDOW_S)
    cpu_duration_s, seconds = time.monotonic() - cpu_start_time, read_cpu_seconds(roles)
    duration_s, sockets = time.monotonic() - start_time, read_sockets(roles)
    packets: Counter[str] = Counter()
    for (local, peer), (role, *counts) in sockets.items():
        peer_role = sockets.get((peer, local), ("client",))[0]
        old_counts = old_sockets.get((local, peer), (role, 0, 0))[1:]
        for kind, count, old_count in zip(("data", "ack"), counts, old_counts, strict=True):
            if "client" not in (role, peer_role):
                packets[f"{role}>{peer_role} {kind}"] += count - old_count
    return {
        "cores": {
            role: round((seconds[role] - old_seconds[role]) / cpu_duration_s, 3) for role in seconds
        },
        "packets_per_s": {
            name: round(count / duration_s) for name, count in packets.most_common() if count
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("build/bin/kvhandoff"))
    parser.add_argument("--streams", type=int, default=1600)
    parser.add_argument("--output-tokens", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    options, settings = parser.parse_known_args()
    stream_s = options.output_tokens / TOKENS_PER_SECOND
    ramp_s = 1.2 * stream_s + 2
    traffic = {
        "requests_per_second": options.streams / stream_s, "seed": options.seed,
        "duration_ms": int(1000 * (ramp_s + WINDOW_S + 3)), "max_input_length": 16384,
        "mean_output_length": options.output_tokens, "output_length_sigma": 0.2,
        "max_output_length": int(1.2 * options.output_tokens),
        "conversation_count": 3 * options.streams,
    }  # fmt: skip
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        (directory / "scenario.json").write_text(json.dumps(SETTINGS | {"traffic": traffic}))
        command = [options.binary, "bench", "--scenario", directory / "scenario.json"]
        command += ["--output-dir", directory / "output", *settings]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
            while not any('"request"' in path.read_text() for path in directory.rglob("gateway*l")):
                if bench.poll() is not None:
                    raise RuntimeError(f"kvhandoff bench exited with {bench.returncode}")
                time.sleep(0.2)
            time.sleep(ramp_s)
            result = measure_window(get_roles(directory, bench.pid))
        report = json.loads((directory / "output" / "report.json").read_text())
    keys = ("request_count", "succeeded", "refused", "failed", "wrong_output", "fallback_count")
    result |= {key: report[key] for key in (*keys, "false_verdict_count", "peak_open_streams")}
    print(json.dumps(result | {"inter_token_p99_ms": report["inter_token_ms"]["p99"]}))


if __name__ == "__main__":
    main()
