"""Measures one gateway on CPUs of its own. It prints one line of JSON for each case.

`kvhandoff bench` sends the traffic and checks all text. The engines and the clients need about
twice the gateway's CPUs. docs/benchmarks.md has the figures. The cases are:

  streams:COUNT        so many streams of 20 tokens/s
  turns:RATE:BYTES     so many chat turns a second, with one output token
  burst:COUNT:BYTES    so many turns at once, beside 1,200 streams
  FORMAT:RATE:BYTES    like turns, without the idle gateway's CPU time. FORMAT is chat (messages
                       with escapes and UTF-8), escaped (the same in ASCII), text or ids
  moves:COUNT:TOKENS   so many streams with such a prompt, whose first decode worker is killed. With
                       more than 2 workers, the streams' tokens hide the cost of the moves
"""

import argparse
import contextlib
import http.client
import json
import os
import random
import signal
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
BODY_FORMATS = ("chat", "escaped", "text", "ids")
WORD_SEPARATORS = [" "] * 24 + ["\n", "\n\t", '" ', "\\ ", "é ", "数据 "]
WORDS_PER_MESSAGE = 1000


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
        self.pids = {process["target"]: process["pid"] for process in description["processes"]}
        self.gateway_pid: int = self.pids["gateway/0"]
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

    def fetch_stream(self, body: bytes) -> str:
        is_chat = b'"messages"' in body[:100]
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        with contextlib.closing(connection):
            path = "/v1/chat/completions" if is_chat else "/v1/completions"
            connection.request("POST", path, body, {"Content-Type": "application/json"})
            lines = connection.getresponse().read().splitlines()
        chunks = [json.loads(line[6:]) for line in lines if line.startswith(b"data: {")]
        choices = [choice for chunk in chunks for choice in chunk.get("choices", [])]
        return "".join(each["delta"]["content"] if is_chat else each["text"] for each in choices)

    def count_wrong_answers(self, bodies: list[bytes], answers: list[str]) -> int:
        with ThreadPoolExecutor(4) as pool:
            references = pool.map(self.compute_reference, bodies)
        return sum(left != right for left, right in zip(references, answers, strict=True))

    def read_gateway_seconds(self) -> float:
        return sum(read_cpu_seconds(self.gateway_pid))

    def measure_background_cores(self) -> float:
        start_seconds = self.read_gateway_seconds()
        time.sleep(1)
        return self.read_gateway_seconds() - start_seconds

    def compute_reference(self, body: bytes) -> str:
        command = [str(self.binary), "reference", "--run-dir", str(self.directory / "run")]
        return subprocess.check_output(command, input=body).decode()

    def read_events(self, node: str = "gateway") -> str:
        return "".join(map(Path.read_text, (self.directory / "run" / "events").glob(f"{node}*")))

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


def create_bodies(body_format: str, count: int, byte_count: int, max_tokens: int) -> list[bytes]:
    """Returns requests for streams. No two prompts share a prefix."""
    generator = random.Random(1)
    request: dict[str, Any] = {"model": "fake-model", "max_tokens": max_tokens, "stream": True}
    word_bytes = 7.5 if body_format == "escaped" else 7.3
    words = [
        generator.randbytes(3).hex() + generator.choice(WORD_SEPARATORS)
        for _ in range(int(byte_count / word_bytes))
    ]
    marker = "1234567890"
    if body_format == "ids":
        token_ids = [generator.randrange(32_000) for _ in range(int(byte_count / 5.65))]
        request["prompt"] = [int(marker), *token_ids]
    elif body_format == "text":
        request["prompt"] = " ".join([marker, "".join(words)])
    else:
        request["messages"] = [{"role": "system", "content": marker}] + [
            {
                "role": "assistant" if begin // WORDS_PER_MESSAGE % 2 else "user",
                "content": "".join(words[begin : begin + WORDS_PER_MESSAGE]),
            }
            for begin in range(0, len(words), WORDS_PER_MESSAGE)
        ]
    text = json.dumps(request, ensure_ascii=body_format == "escaped", separators=(",", ":"))
    head, tail = text.encode().split(marker.encode(), 1)
    return [head + str(index).encode() + tail for index in range(count)]


def measure_bodies(cluster: Cluster, body_format: str, rate: int, size: int) -> dict[str, Any]:
    """The first second of traffic opens the connections, and is not measured."""
    bodies = create_bodies(body_format, (WINDOW_S + 1) * rate, size, max_tokens=1)
    idle_cores = cluster.measure_background_cores()
    futures = []
    with ThreadPoolExecutor(16) as pool:
        start_time = time.monotonic()
        for index, body in enumerate(bodies):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            if index == rate:
                window_time, start_seconds = time.monotonic(), cluster.read_gateway_seconds()
            futures.append(pool.submit(cluster.fetch_stream, body))
    seconds = cluster.read_gateway_seconds() - start_seconds
    seconds -= idle_cores * (time.monotonic() - window_time)
    return {
        "body_bytes": len(bodies[0]),
        "wrong_output": cluster.count_wrong_answers(bodies, [each.result() for each in futures]),
        "cpu_us_per_unit": round(1e6 * seconds / (WINDOW_S * rate), 1),
        "idle_cores": round(idle_cores, 4),
    }


def measure_moves(cluster: Cluster, count: int, token_count: int) -> dict[str, Any]:
    """Compares the CPU time of the second after the kill with that of the second before it."""
    bodies = create_bodies("chat", count, int(7.3 * token_count), 10 * TOKENS_PER_SECOND)
    with ThreadPoolExecutor(count) as pool:
        futures = []
        for body in bodies:
            futures.append(pool.submit(cluster.fetch_stream, body))
            time.sleep(4 / count)
        time.sleep(1)
        background_seconds = cluster.measure_background_cores()
        start_seconds = cluster.read_gateway_seconds()
        os.kill(cluster.pids["decode/0"], signal.SIGKILL)
        time.sleep(1)
        seconds = cluster.read_gateway_seconds() - start_seconds - background_seconds
    move_count = cluster.read_events("decode-0").count('"event":"first_token"')
    return {
        "move_count": move_count,
        "wrong_output": cluster.count_wrong_answers(bodies, [each.result() for each in futures]),
        "cpu_us_per_unit": round(1e6 * seconds / move_count, 1),
    }


def measure_case(cluster: Cluster, case: str) -> dict[str, Any]:
    kind, *words = case.split(":")
    count, *body_bytes = map(int, words)
    if kind in BODY_FORMATS:
        return measure_bodies(cluster, kind, count, *body_bytes)
    if kind == "moves":
        return measure_moves(cluster, count, *body_bytes)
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
