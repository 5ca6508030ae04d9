"""Measures one pair of Python processes as `kvhandoff bench-transfer --memory copied` does in C++.

Each round fills and publishes new contents, times the loads, and then compares every byte.
"""

import argparse
import json
import multiprocessing
import time
from multiprocessing.connection import Connection

import numpy as np
from numpy.typing import NDArray

import kvhandoff

Memory = NDArray[np.uint64]


def allocate_handoffs(settings: argparse.Namespace) -> Memory:
    return np.ones((settings.handoffs_per_round, settings.handoff_bytes // 8), np.uint64)


def compute_contents(round_index: int, handoff_index: int, word_count: int) -> Memory:
    first_word = round_index << 48 | handoff_index << 32
    return np.arange(first_word, first_word + word_count, dtype=np.uint64)


def run_source(settings: argparse.Namespace, connection: Connection) -> None:
    memory = allocate_handoffs(settings)
    with kvhandoff.Source(pod="pod/0") as source:
        for round_index in range(settings.rounds + 1):
            offers = []
            for index, handoff in enumerate(memory):
                handoff[:] = compute_contents(round_index, index, handoff.size)
                blocks = kvhandoff.Blocks.from_buffer(handoff, settings.block_bytes)
                offers.append(source.create_offer(f"{round_index}-{index}", blocks))
                offers[-1].publish()
            cpu_start = time.process_time()
            connection.send([offer.ticket for offer in offers])
            for offer in offers:
                offer.wait()
            connection.send(time.process_time() - cpu_start)
            connection.recv()


def load_round(
    loader: kvhandoff.Loader, connection: Connection, memory: Memory
) -> tuple[float, float]:
    """Returns the wall time and the CPU time of both processes."""
    tickets = connection.recv()
    wall_start, cpu_start = time.monotonic(), time.process_time()
    loads = [
        loader.start_load(ticket, kvhandoff.Blocks.from_buffer(handoff, ticket.block_bytes))
        for ticket, handoff in zip(tickets, memory, strict=True)
    ]
    for load in loads:
        load.wait()
    return time.monotonic() - wall_start, time.process_time() - cpu_start + connection.recv()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--block-bytes", type=int, default=2 << 20)
    parser.add_argument("--handoff-bytes", type=int, default=300 << 20)
    parser.add_argument("--handoffs-per-round", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=8, help="after one warm-up round")
    settings = parser.parse_args()

    connection, source_connection = multiprocessing.Pipe()
    multiprocessing.Process(
        target=run_source, args=[settings, source_connection], daemon=True
    ).start()
    source_connection.close()
    memory = allocate_handoffs(settings)
    times = []
    with kvhandoff.Loader() as loader:
        for round_index in range(settings.rounds + 1):
            times.append(load_round(loader, connection, memory))
            for index, handoff in enumerate(memory):
                if not np.array_equal(handoff, compute_contents(round_index, index, handoff.size)):
                    raise RuntimeError(f"handoff {index} of round {round_index} differs")
            connection.send(None)

    wall_seconds, cpu_seconds = np.sum(times[1:], axis=0)
    gigabytes = memory.nbytes * settings.rounds / 1e9
    result = {
        "gigabytes_per_second": gigabytes / wall_seconds,
        "gigabytes_per_cpu_second": gigabytes / cpu_seconds,
    }
    print(json.dumps(result))


if __name__ == "__main__":
    main()
