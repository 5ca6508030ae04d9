"""Times handoffs of Llama 3 8B's state between the connector's workers in two processes.

It needs PyTorch, but not vLLM. The latency runs from the end of the source's last layer until the
last byte is in the destination's cache. The CPU time is that of both processes, without the model's
own work. Every handoff has new bytes and random pages, and the pages are compared afterwards.

A simulated device takes the time of an H200 for layers and copies, but does no work. The copies
that it was asked for run after the measurement. So it leaves out their PyTorch calls.
"""

import argparse
import contextlib
import hashlib
import itertools
import multiprocessing
import random
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import torch

from kvhandoff import _native
from kvhandoff.vllm import _messages as messages
from kvhandoff.vllm._layer_schedule import LayerPosition
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import DeviceWait, LayerCopy, StagedPages
from kvhandoff.vllm._worker import Worker
from private_network import connect_namespaces, restart_in_namespace

LAYER_COUNT, HEAD_COUNT, PAGE_TOKENS, LAYER_BYTES = 32, 8, 16, 64 << 10
PAGE_BYTES = LAYER_COUNT * LAYER_BYTES
# vLLM's default --max-num-batched-tokens on an H200 is 8,192.
STEP_PAGE_COUNT = 512
# The inputs and outputs of each layer's matrix products.
MATRIX_SHAPES = [(4096, 6144), (4096, 4096), (4096, 28672), (14336, 4096)]
SIMULATED_TOKEN_SECONDS = 18e-6
SIMULATED_MIN_STEP_SECONDS = 5e-3
SIMULATED_COPY_RATE = 50e9
POLL_INTERVAL_S = 0.005


class Case(NamedTuple):
    page_count: int
    # Otherwise all layers are final at once, as after a CUDA graph.
    runs_prefill: bool


class GpuPages(StagedPages):
    def __init__(self, page_count: int, device: str = "cuda") -> None:
        self.cache = torch.zeros(
            LAYER_COUNT, page_count, LAYER_BYTES, dtype=torch.uint8, device=device
        )
        super().__init__(self.cache.unbind(), page_count)
        self._staging.zero_()
        self.last_copy_time = 0.0

    def copy_to_device(self, copies: Sequence[LayerCopy]) -> None:
        super().copy_to_device(copies)
        self.last_copy_time = time.monotonic()

    def prepare_prefill(self) -> None:
        options: dict[str, Any] = {"dtype": torch.bfloat16, "device": "cuda"}
        token_count = STEP_PAGE_COUNT * PAGE_TOKENS
        self._matrices = [
            (torch.randn(token_count, rows, **options), torch.randn(rows, columns, **options))
            for rows, columns in MATRIX_SHAPES
        ]
        self._values = torch.empty_like(self.cache).random_()
        torch.cuda.synchronize()

    def run_layer(self, layer_index: int, pages: torch.Tensor, is_computed: bool) -> None:
        for inputs, weights in self._matrices if is_computed else ():
            torch.mm(inputs[: len(pages) * PAGE_TOKENS], weights)
        self.cache[layer_index].index_copy_(0, pages, self._values[layer_index][pages])

    def wait_for_device(self) -> float:
        """Returns the time at which the model's stream became idle."""
        torch.cuda.current_stream().synchronize()
        return time.monotonic()

    def compute_digest(self, pages: list[int]) -> bytes:
        indices = torch.tensor(pages, device=self.cache.device)

        def hash_layer(layer: torch.Tensor) -> bytes:
            return hashlib.sha1(layer.index_select(0, indices).cpu().numpy().data).digest()

        with ThreadPoolExecutor(4) as executor:
            return b"".join(executor.map(hash_layer, self.cache))


class SimulatedPages(GpuPages):
    def __init__(self, page_count: int) -> None:
        super().__init__(page_count, "cpu")
        self._idle_time = 0.0
        self._copies: list[Sequence[LayerCopy]] = []

    def record_device_work(self) -> DeviceWait:
        idle_time = self._idle_time
        return lambda: time.sleep(max(idle_time - time.monotonic(), 0))

    def copy_to_device(self, copies: Sequence[LayerCopy]) -> None:
        self._copies.append(copies)
        time.sleep(sum(copy.count_bytes() for copy in copies) / SIMULATED_COPY_RATE)
        self.last_copy_time = time.monotonic()

    copy_to_host = copy_to_device

    def prepare_prefill(self) -> None:
        words = self._staging.numpy().view(np.uint64).reshape(-1, LAYER_BYTES // 8)
        values = np.random.default_rng().integers(2**63, size=sum(words.shape), dtype=np.uint64)
        np.bitwise_xor(values[: len(words), None], values[len(words) :], out=words)

    def run_layer(self, layer_index: int, pages: torch.Tensor, is_computed: bool) -> None:
        seconds = max(
            len(pages) * PAGE_TOKENS * SIMULATED_TOKEN_SECONDS, SIMULATED_MIN_STEP_SECONDS
        )
        start_time = max(self._idle_time, time.monotonic())
        self._idle_time = start_time + is_computed * seconds / LAYER_COUNT

    def wait_for_device(self) -> float:
        self.record_device_work()()
        return self._idle_time

    def compute_digest(self, pages: list[int]) -> bytes:
        """At the source, this gives the cache that would have produced the staging memory."""
        while self._copies:
            StagedPages.copy_to_device(self, self._copies.pop())
        return super().compute_digest(pages)


class Side:
    """One worker, and the calls that vLLM would make of it."""

    def __init__(self, settings: argparse.Namespace, is_source: bool, peer: Connection) -> None:
        host = connect_namespaces(peer, is_source)[0] if settings.veth else "127.0.0.1"
        torch.set_num_threads(1)
        device = settings.source_device if is_source else settings.destination_device
        self._cache_page_count = max(settings.pages)
        self._pages = (GpuPages if device == "cuda" else SimulatedPages)(self._cache_page_count)
        self._peer, self._is_source, self._request_id = peer, is_source, 0
        # The connector lists segments by their layers' names.
        layer_indices = sorted(range(LAYER_COUNT), key=str)
        segments = [
            _native.Segment(index * LAYER_BYTES, HEAD_COUNT, LAYER_BYTES // HEAD_COUNT, index)
            for index in layer_indices
        ]
        self._worker = Worker(
            Options("pod", listen_host=host, secret_file=settings.secret_file),
            self._pages,
            "model",
            groups=[_native.GroupOptions(PAGE_TOKENS, _native.Retention.ALL, 0, segments)],
            rank=0,
            rank_count=1,
            is_producer=is_source,
            is_consumer=not is_source,
            early_layers={str(index): LayerPosition(0, index) for index in layer_indices},
        )
        self._agent = self._worker.nodes.start_node(self._create_agent) if is_source else None

    def run_handoff(self, case: Case) -> dict[str, Any]:
        self._request_id += 1
        pages = random.sample(range(self._cache_page_count), case.page_count)
        mapping = messages.PageMapping(pages, list(range(case.page_count)))
        if self._is_source:
            self._pages.prepare_prefill()
        self._wait_for_peer()
        self._cpu_seconds = time.thread_time() - time.process_time()
        result = self._send_pages(mapping, case) if self._is_source else self._load_pages(mapping)
        self._wait_for_peer()
        cpu_seconds = self._cpu_seconds + time.process_time() - time.thread_time()
        return result | {"cpu_seconds": cpu_seconds, "digest": self._pages.compute_digest(pages)}

    def _create_agent(self, context: Any) -> _native.PrefillAgent:
        info, options = self._worker.info, context.create_agent_options(0, worker_count=1)
        assert info.endpoint is not None
        description = info.layout.to_description()
        return _native.PrefillAgent(context.runtime, options, [info.endpoint], description, False)

    def _wait_for_peer(self) -> None:
        self._peer.send(None)
        self._peer.recv()

    def _call_worker(self, method: Callable[..., Any], *arguments: object) -> Any:
        start_seconds = time.thread_time()
        result = method(*arguments)
        self._cpu_seconds += time.thread_time() - start_seconds
        return result

    def _poll_reports(self) -> Iterator[messages.StepReport]:
        while True:
            yield self._call_worker(self._worker.take_report)
            time.sleep(POLL_INTERVAL_S)

    def _send_pages(self, mapping: messages.PageMapping, case: Case) -> dict[str, Any]:
        worker, token_count = self._worker, case.page_count * PAGE_TOKENS
        assert self._agent is not None
        accepted = self._agent.add_request("", str(self._request_id), 1, 0)
        assert accepted is not None
        self._agent.remove_request(accepted.request_id, True)
        prompt = _native.PagedPrompt(accepted.handoff, token_count, b"digest")
        offers = messages.PrefillStep(offers=[(self._request_id, prompt, 10)])
        self._call_worker(worker.start_step, messages.Step(offers))
        self._peer.send(prompt)
        self._peer.recv()
        time.sleep(POLL_INTERVAL_S)  # The load's requests arrive meanwhile.
        parts = worker.info.layout.split_prompt(token_count, 0)
        step_page_count = STEP_PAGE_COUNT if case.runs_prefill else case.page_count
        start_time = time.monotonic()
        for begin in range(0, case.page_count, step_page_count):
            publications = [
                messages.Publication((self._request_id, index), select_pages(mapping, part), None)
                for index, part in enumerate(parts)
                if begin < part.end <= begin + step_page_count
            ]
            step = messages.Step(messages.PrefillStep(publications=publications))
            indices = mapping.cache_indices[begin : begin + step_page_count]
            pages = torch.tensor(indices, device=self._pages.cache.device)
            self._call_worker(worker.start_step, step)
            for layer_index in range(LAYER_COUNT):
                self._pages.run_layer(layer_index, pages, case.runs_prefill)
                if case.runs_prefill:
                    self._call_worker(worker.finish_layer, str(layer_index))
            self._call_worker(worker.finish_step)
            final_time = self._pages.wait_for_device()
        released_counts = (len(report.released_parts) for report in self._poll_reports())
        next(count for count in itertools.accumulate(released_counts) if count == len(parts))
        return {"time": final_time, "prefill_seconds": final_time - start_time}

    def _load_pages(self, mapping: messages.PageMapping) -> dict[str, Any]:
        commands: list[messages.LoadCommand] = [
            messages.OpenLoad(self._request_id, self._peer.recv(), []),
            messages.StartLoad(self._request_id, "id", 0, mapping, None),
        ]
        self._call_worker(self._worker.start_step, messages.Step(decode=commands))
        self._peer.send(None)
        load = next(load for each in self._poll_reports() for load in each.loads if load.is_done)
        if load.failure is not None:
            raise RuntimeError(f"the load failed with {load.failure}")
        return {"time": self._pages.last_copy_time}


def select_pages(mapping: messages.PageMapping, part: _native.PagedPart) -> messages.PageMapping:
    span = slice(part.begin, part.end)
    return messages.PageMapping(mapping.cache_indices[span], mapping.host_indices[span])


def serve_cases(
    settings: argparse.Namespace, is_source: bool, peer: Connection, parent: Connection
) -> None:
    side = Side(settings, is_source, peer)
    while True:
        parent.send(side.run_handoff(parent.recv()))


@contextlib.contextmanager
def start_sides(settings: argparse.Namespace) -> Iterator[list[Connection]]:
    """Yields a connection to the source's process, and one to the destination's."""
    with contextlib.ExitStack() as resources:
        connections = []
        for is_source, peer in zip([True, False], multiprocessing.Pipe(), strict=True):
            connection, parent = multiprocessing.Pipe()
            process = multiprocessing.get_context("fork").Process(
                target=serve_cases, args=[settings, is_source, peer, parent]
            )
            process.start()
            resources.callback(process.kill)
            parent.close()
            peer.close()
            connections.append(connection)
        yield connections


def measure_case(connections: list[Connection], case: Case) -> list[float]:
    """Returns the prefill time and the latency in ms, GB/s, and the CPU-seconds for each GB."""
    for connection in connections:
        connection.send(case)
    source, destination = (connection.recv() for connection in connections)
    if source["digest"] != destination["digest"]:
        raise RuntimeError(f"the destination's pages differ from the source's in {case}")
    latency, gigabytes = destination["time"] - source["time"], case.page_count * PAGE_BYTES / 1e9
    cpu_seconds = source["cpu_seconds"] + destination["cpu_seconds"]
    return [
        source["prefill_seconds"] * 1e3,
        latency * 1e3,
        gigabytes / latency,
        cpu_seconds / gigabytes,
    ]


def format_figure(values: Sequence[float]) -> str:
    return f"{statistics.median(values):.3g} ({min(values):.3g}-{max(values):.3g})"


def parse_settings() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pages", type=int, nargs="+", default=[7, 150], help="of 2 MiB each")
    parser.add_argument("--runs", type=int, default=9, help="of each case, after two for warm-up")
    parser.add_argument("--veth", action="store_true", help="use two network namespaces")
    for name in ("--source-device", "--destination-device"):
        parser.add_argument(name, choices=["simulated", "cuda"], default="simulated")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    settings = parse_settings()
    if settings.veth and not settings.in_namespace:
        restart_in_namespace()
    cases = itertools.starmap(Case, itertools.product(settings.pages, [True, False]))
    runs: dict[Case, list[list[float]]] = {case: [] for case in cases}
    with tempfile.TemporaryDirectory() as directory:
        settings.secret_file = Path(directory) / "secret"
        settings.secret_file.write_text(random.randbytes(16).hex())
        with start_sides(settings) as connections:
            for _, case in itertools.product(range(settings.runs + 2), runs):
                runs[case].append(measure_case(connections, case))
    for case, rows in runs.items():
        prefill, latency, rate, cpu = map(format_figure, zip(*rows[2:], strict=True))
        detail = f"after {prefill} ms of prefill" if case.runs_prefill else f"at once, {rate} GB/s"
        print(f"{2 * case.page_count} MiB: {latency} ms {detail}; {cpu} CPU-seconds per GB")


if __name__ == "__main__":
    main()
