"""Compares kvhandoff's default options with Mooncake and NIXL, through Python on loopback TCP.

Run it with `make bench-peers`. Each pair of processes moves handoffs between paged caches that are
far larger than the CPU cache. A round is timed from the moment that the source's pages are final
until the source may reuse them, so kvhandoff's checksums count; the peers compute none. Every byte
is then compared. The systems run alternately, in a network namespace in which all use Reno.
"""

import argparse
import json
import mmap
import multiprocessing
import os
import statistics
import time
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier

import numpy as np

from private_network import connect_namespaces, restart_in_namespace
from transfer_drivers import (
    BareDriver,
    Driver,
    KvhandoffDriver,
    MooncakeDriver,
    NixlDriver,
    PageIndices,
    Pages,
)

BARRIER_TIMEOUT_S = 60


@dataclass
class System:
    driver: type[Driver]
    environment: dict[str, object] = field(default_factory=dict)


def create_systems(page_bytes: int) -> dict[str, System]:
    """The peers' best known settings. Unless its name says otherwise, each has one I/O thread."""
    is_large = page_bytes >= 1 << 20
    mooncake = {
        "MC_TCP_SLICE_SIZE": 256 << 10 if is_large else 2 << 20,
        "MC_TCP_LANES_PER_PEER": 16,
        "POLL_INTERVAL_US": 1000,
    }
    segment_size = "4M" if is_large else "128K"
    nixl = {"UCX_TCP_TX_SEG_SIZE": segment_size, "UCX_TCP_RX_SEG_SIZE": segment_size}
    return {
        "kvhandoff": System(KvhandoffDriver),
        "mooncake": System(MooncakeDriver, mooncake | {"MC_NUM_TCP_IO_THREADS": 1}),
        "mooncake-4-threads": System(MooncakeDriver, mooncake | {"MC_NUM_TCP_IO_THREADS": 4}),
        "nixl": System(NixlDriver, nixl | {"POLL_INTERVAL_US": 300 if is_large else 20}),
        "nixl-busy-polling": System(NixlDriver, nixl | {"POLL_INTERVAL_US": 0}),
    }


def create_parallel_systems(page_bytes: int) -> dict[str, System]:
    """The settings that move one handoff fastest with several cores on each side."""
    systems = create_systems(page_bytes)
    mooncake, nixl = systems["mooncake"].environment, systems["nixl-busy-polling"].environment
    return {
        "mooncake-8-threads": System(
            MooncakeDriver, mooncake | {"MC_NUM_TCP_IO_THREADS": 8, "BATCH_PAGE_COUNT": 500}
        ),
        "nixl-4-threads": System(NixlDriver, nixl | {"THREAD_COUNT": 4, "BATCH_PAGE_COUNT": 8192}),
        "bare-copy": System(BareDriver),
        "bare-splice": System(BareDriver, {"USES_SPLICE": 1}),
    }


def allocate_pages(settings: argparse.Namespace) -> tuple[Pages, PageIndices]:
    """Returns a cache and the pages of each handoff, in a random order unless --contiguous."""
    page_count = settings.handoffs_per_round * (settings.handoff_bytes // settings.page_bytes)
    memory = mmap.mmap(-1, page_count * settings.page_bytes, flags=mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE if settings.small_pages else mmap.MADV_HUGEPAGE)
    order = np.arange(page_count)
    if not settings.contiguous:
        np.random.default_rng().shuffle(order)
    pages = np.frombuffer(memory, np.uint64).reshape(page_count, -1)
    return pages, order.reshape(settings.handoffs_per_round, -1)


def fill_or_verify_pages(driver: Driver, round_index: int, is_source: bool) -> None:
    """Each word holds its round and its position in the handoffs."""
    order, word_count = driver.handoffs.ravel(), driver.pages.shape[1]
    step = max(1, (256 << 10) // driver.page_bytes)
    words = np.arange(step * word_count, dtype=np.uint64).reshape(step, -1)
    for begin in range(0, len(order), step):
        indices = order[begin : begin + step]
        expected = words[: len(indices)] + np.uint64(round_index << 48 | begin * word_count)
        if is_source:
            driver.pages[indices] = expected
        elif not np.array_equal(driver.pages[indices], expected):
            raise RuntimeError(f"page {begin} of round {round_index} differs from the source's")


def run_process(
    settings: argparse.Namespace,
    system: System,
    is_source: bool,
    peer: Connection,
    barrier: Barrier,
    results: SimpleQueue,
) -> None:
    os.environ.update({name: str(value) for name, value in system.environment.items()})
    network = connect_namespaces(peer, is_source) if settings.veth else ("127.0.0.1", "lo")
    driver = system.driver(*allocate_pages(settings), peer, *network)
    driver.connect(is_source)
    times = []
    for round_index in range(settings.rounds + 1):
        if is_source:
            fill_or_verify_pages(driver, round_index, is_source)
        barrier.wait()
        wall_start, cpu_start = time.monotonic(), time.process_time()
        driver.send_handoffs() if is_source else driver.receive_handoffs()
        barrier.wait()
        times.append((time.monotonic() - wall_start, time.process_time() - cpu_start))
        if not is_source:
            fill_or_verify_pages(driver, round_index, is_source)
    results.put(np.sum(times[1:], axis=0))
    barrier.wait()
    os._exit(0)  # The peers' destructors take seconds.


def measure_system(settings: argparse.Namespace, system: System) -> tuple[float, float]:
    """Returns GB/s and GB per CPU-second, without the warm-up round."""
    barrier = multiprocessing.Barrier(2 * settings.pairs, timeout=BARRIER_TIMEOUT_S)
    results: SimpleQueue = multiprocessing.SimpleQueue()
    processes = [
        multiprocessing.Process(
            target=run_process, args=[settings, system, is_source, peer, barrier, results]
        )
        for _ in range(settings.pairs)
        for is_source, peer in zip([True, False], multiprocessing.Pipe(), strict=True)
    ]
    for process in processes:
        process.start()
    multiprocessing.connection.wait([process.sentinel for process in processes])
    times = [results.get() for _ in processes if not results.empty()]
    for process in processes:
        process.kill()
        process.join()
    if len(times) < len(processes):
        raise RuntimeError(f"a process of {system.driver.__name__} failed")
    wall_seconds, cpu_seconds = np.transpose(times)
    handoff_bytes = settings.handoff_bytes // settings.page_bytes * settings.page_bytes
    gigabytes = settings.pairs * settings.rounds * settings.handoffs_per_round * handoff_bytes / 1e9
    return gigabytes / wall_seconds.mean(), gigabytes / cpu_seconds.sum()


def format_figure(values: list[float]) -> str:
    return f"{statistics.median(values):.2f} ({min(values):.2f}-{max(values):.2f})"


def parse_settings() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--page-bytes", type=int, default=2 << 20)
    parser.add_argument("--handoff-bytes", type=int, default=300 << 20)
    parser.add_argument("--handoffs-per-round", type=int, default=2)
    parser.add_argument("--pairs", type=int, default=max(1, len(os.sched_getaffinity(0)) // 2))
    parser.add_argument("--rounds", type=int, default=4, help="in each run, after a warm-up round")
    parser.add_argument("--runs", type=int, default=5, help="of each system")
    parser.add_argument(
        "--systems", nargs="+", choices=create_systems(0) | create_parallel_systems(0)
    )
    parser.add_argument("--veth", action="store_true", help="use a network namespace for each end")
    parser.add_argument("--contiguous", action="store_true", help="use the pages in address order")
    parser.add_argument("--small-pages", action="store_true", help="use no huge pages")
    parser.add_argument("--json", action="store_true", help="print the figures of every run")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    settings = parser.parse_args()
    if not 0 < settings.page_bytes <= settings.handoff_bytes or settings.page_bytes % 8 != 0:
        parser.error("--page-bytes must be a multiple of 8, and at most --handoff-bytes")
    return settings


def main() -> None:
    settings = parse_settings()
    if not settings.in_namespace:
        restart_in_namespace()
    systems = create_systems(settings.page_bytes)
    runs: dict[str, list[tuple[float, float]]] = {name: [] for name in settings.systems or systems}
    systems |= create_parallel_systems(settings.page_bytes)
    for _ in range(settings.runs):
        for name, system_runs in runs.items():
            system_runs.append(measure_system(settings, systems[name]))
    if settings.json:
        print(json.dumps(runs))
        return
    print(f"{settings.pairs} pairs, pages of {settings.page_bytes} bytes: median (range)")
    print(f"{'':20}{'GB/s':22}GB per CPU-second")
    for name, system_runs in runs.items():
        rates, efficiencies = zip(*system_runs, strict=True)
        print(f"{name:20}{format_figure(list(rates)):22}{format_figure(list(efficiencies))}")


if __name__ == "__main__":
    main()
