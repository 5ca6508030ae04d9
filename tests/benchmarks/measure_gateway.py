"""Measures one gateway on CPUs of its own. It prints one line of JSON for each case.

`kvhandoff bench` sends the traffic and checks all text. The engines and the clients need about
twice the gateway's CPUs. docs/benchmarks.md has the figures. The cases are:

  streams:COUNT        so many streams of 20 tokens/s
  turns:RATE:BYTES     so many chat turns a second, with one output token
  burst:COUNT:BYTES    so many turns at once, beside 1,200 streams
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

SETTINGS = {
    "pods": 4, "ranks_per_pod": 2, "kv_bytes_per_token": 4, "block_bytes": 16384,
    "device": "timed", "prefill_us_per_token": 0, "prefix_cache_tokens": 200_000,
    "decode_cache_tokens": 100_000_000, "pool_bytes": 1 << 28, "decode_pool_bytes": 1 << 28,
    "max_queue_wait_ms": 10_000,
}  # fmt: skip
TOKENS_PER_SECOND = 20
BYTES_PER_TOKEN = 4
BURST_STREAM_COUNT = 1200
STREAM_STARTS_PER_SECOND = 1500
WINDOW_S = 6


def read_cpu_seconds(pid: int) -> list[float]:
    """One value for each thread."""
    tasks = sorted(Path(f"/proc/{pid}/task").iterdir())
    return [int((task / "schedstat").read_text().split()[0]) / 1e9 for task in tasks]


class Cluster:
    """A running `kvhandoff up`, whose gateway has `gateway_cpus` to itself."""

    def __init__(self, binary: Path, directory: Path, gateway_cpus: list[int]) -> None:
        self.binary, self.directory = binary, directory
        description = json.loads((directory / "run" / "cluster.json").read_text())
        self.url: str = description["gateways"][0]
        processes = {process["target"]: process["pid"] for process in description["processes"]}
        self.gateway_pid: int = processes["gateway/0"]
        for task in Path(f"/proc/{self.gateway_pid}/task").iterdir():
            os.sched_setaffinity(int(task.name), gateway_cpus)

    def start_bench(
        self, name: str, scenario: dict[str, Any], *flags: str
    ) -> subprocess.Popen[bytes]:
        path = self.directory / f"{name}.json"
        path.write_text(json.dumps(SETTINGS | scenario))
        command = [str(self.binary), "bench", "--scenario", str(path), "--gateway", self.url]
        command += ["--output-dir", str(self.directory / name), *flags]
        with (self.directory / f"{name}.log").open("w") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_streams(self, count: int) -> subprocess.Popen[bytes]:
        """Returns when all have started. They end together, a few seconds after the window."""
        ramp_s = count / STREAM_STARTS_PER_SECOND
        trace_path = self.directory / "trace.jsonl"
        with trace_path.open("w") as trace:
            for index in range(count):
                start_s = index / STREAM_STARTS_PER_SECOND
                length = int(TOKENS_PER_SECOND * (ramp_s - start_s + WINDOW_S + 4))
                line = {"timestamp": 1000 * start_s, "input_length": 300, "output_length": length}
                trace.write(json.dumps(line) + "\n")
        bench = self.start_bench("streams", {}, "--trace", str(trace_path))
        self.wait_for_traffic()
        time.sleep(ramp_s + 1)
        return bench

    def start_turns(
        self, rate: float, duration_ms: int, body_bytes: int
    ) -> subprocess.Popen[bytes]:
        length = body_bytes // BYTES_PER_TOKEN
        traffic: dict[str, Any] = {"requests_per_second": rate, "duration_ms": duration_ms}
        for name, mean in (("input_length", length), ("output_length", 1)):
            traffic |= {f"mean_{name}": mean, f"max_{name}": mean, f"{name}_sigma": 0}
        traffic["conversations"] = {
            "mean_turn_count": 1, "max_turn_count": 1, "turn_count_sigma": 0,
            "system_prompt_count": 0, "max_prompt_length": length + 100,
        }  # fmt: skip
        return self.start_bench("turns", {"traffic": traffic})

    def fetch_answer(self, body: bytes) -> str | None:
        """Returns None for an error status."""
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        with contextlib.closing(connection):
            connection.request("POST", "/v1/chat/completions", body)
            response = connection.getresponse()
            if response.status != 200:
                return None
            return str(json.load(response)["choices"][0]["message"]["content"])

    def compute_reference(self, body: bytes) -> str:
        command = [str(self.binary), "reference", "--run-dir", str(self.directory / "run")]
        return subprocess.check_output(command, input=body).decode()

    def read_events(self) -> str:
        return "".join(map(Path.read_text, (self.directory / "run" / "events").glob("gateway*")))

    def wait_for_traffic(self) -> None:
        deadline = time.monotonic() + 60
        while not self.read_events().count('"first_output"'):
            if time.monotonic() > deadline:
                raise TimeoutError("the gateway has had no output within 60 s")
            time.sleep(0.05)

    def measure_cores(self) -> list[float]:
        """The load of each of the gateway's threads during `WINDOW_S`."""
        start_values = read_cpu_seconds(self.gateway_pid)
        time.sleep(WINDOW_S)
        pairs = zip(start_values, read_cpu_seconds(self.gateway_pid), strict=True)
        return [(end - start) / WINDOW_S for start, end in pairs]

    def read_report(self, name: str, bench: subprocess.Popen[bytes]) -> dict[str, Any]:
        if bench.wait() > 1:
            raise RuntimeError((self.directory / f"{name}.log").read_text())
        report = json.loads((self.directory / name / "report.json").read_text())
        keys = ("request_count", "succeeded", "wrong_output", "ttft_ms", "inter_token_ms")
        return {key: report[key] for key in keys}


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace, gateway_cpus: list[int]) -> Iterator[Cluster]:
    settings = SETTINGS | {"decode_workers": options.decode_workers}
    settings |= {"engine_protocol": options.engine_protocol, "port": 0}
    settings |= {"gateway_threads": options.threads} if options.threads else {}
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in settings.items()]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        command = [options.binary, "up", "--run-dir", directory / "run", *flags]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as launcher:
            try:
                while not (directory / "run" / "cluster.json").exists():
                    if launcher.poll() is not None:
                        raise RuntimeError(f"kvhandoff up exited with {launcher.returncode}")
                    time.sleep(0.1)
                yield Cluster(options.binary, directory, gateway_cpus)
            finally:
                launcher.kill()


def measure_burst(cluster: Cluster, count: int, body_bytes: int) -> dict[str, Any]:
    generator = random.Random(1)
    words = [
        generator.randbytes(3).hex() + generator.choice("    \n") for _ in range(body_bytes // 7)
    ]
    text = "".join(words)
    request = {"model": "fake-model", "max_tokens": 1}
    bodies = [
        json.dumps(
            request | {"messages": [{"role": "user", "content": f"{index} {text}"}]}
        ).encode()
        for index in range(count)
    ]
    streams = cluster.start_streams(BURST_STREAM_COUNT)
    start_time = time.monotonic()
    with ThreadPoolExecutor(count) as pool:
        answers = list(pool.map(cluster.fetch_answer, bodies))
        duration_s = time.monotonic() - start_time
    result = cluster.read_report("streams", streams)
    pairs = [(body, answer) for body, answer in zip(bodies, answers, strict=True) if answer]
    wrong_count = sum(cluster.compute_reference(body) != answer for body, answer in pairs)
    burst = {"succeeded": len(pairs), "wrong_output": wrong_count, "seconds": round(duration_s, 2)}
    return result | {"burst": burst}


def measure_case(cluster: Cluster, case: str) -> dict[str, Any]:
    kind, *words = case.split(":")
    count, *body_bytes = map(int, words)
    if kind == "burst":
        return measure_burst(cluster, count, *body_bytes)
    if kind == "streams":
        bench, unit_rate = cluster.start_streams(count), count * TOKENS_PER_SECOND
    else:
        duration_s = WINDOW_S + 2
        bench = cluster.start_turns(count, 1000 * duration_s, *body_bytes)
        cluster.wait_for_traffic()
        time.sleep(1)
    cores = cluster.measure_cores()
    result = cluster.read_report(kind, bench)
    if kind == "turns":
        unit_rate = result["succeeded"] / duration_s
    return result | {
        "cpu_us_per_unit": round(1e6 * sum(cores) / unit_rate, 1),
        "thread_cores": [round(value, 2) for value in cores if value >= 0.005],
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--binary", type=Path, default=Path("build/bin/kvhandoff"))
    parser.add_argument("--gateway-cpus", type=int, default=1)
    parser.add_argument("--threads", type=int, default=1, help="0 omits --gateway-threads")
    parser.add_argument("--engine-protocol", default="http")
    parser.add_argument("--decode-workers", type=int, default=24)
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cpus[options.gateway_cpus :])
    for case in options.cases:
        with start_cluster(options, cpus[: options.gateway_cpus]) as cluster:
            print(json.dumps({"case": case} | measure_case(cluster, case)), flush=True)


if __name__ == "__main__":
    main()
