"""Moves a paged NumPy KV cache between two processes, then falls back while the source is paused.

Each process has one array for each layer, and gives a request different pages of it.
"""

import multiprocessing
import os
import signal
import time
from collections.abc import Sequence
from multiprocessing.connection import Connection

import numpy as np
from numpy.typing import NDArray

import kvhandoff

LAYER_COUNT = 4
PAGE_COUNT = 64
PAGE_SHAPE = (2, 16, 8, 128)  # Keys and values, tokens, heads, head size.
Cache = NDArray[np.float16]


def allocate_cache() -> Cache:
    return np.zeros((LAYER_COUNT, PAGE_COUNT, *PAGE_SHAPE), np.float16)


def select_blocks(cache: Cache, pages: Sequence[int]) -> kvhandoff.Blocks:
    return kvhandoff.Blocks.from_pages(list(cache), cache[0, 0].nbytes, pages)


def compute_layer(seed: int, layer: int, page_count: int) -> Cache:
    generator = np.random.default_rng([seed, layer])
    return generator.random((page_count, *PAGE_SHAPE)).astype(np.float16)


def run_prefill_worker(connection: Connection) -> None:
    cache = allocate_cache()
    pages = [41, 7, 19, 3]
    blocks = select_blocks(cache, pages)
    with kvhandoff.Source(pod="prefill-0") as source:
        for seed in iter(connection.recv, None):
            with source.create_offer(f"request-{seed}", blocks) as offer:
                connection.send({"kv_transfer_params": {"ticket": offer.ticket.to_dict()}})
                for layer in range(LAYER_COUNT):
                    cache[layer, pages] = compute_layer(seed, layer, len(pages))
                    offer.publish(blocks.total_bytes * (layer + 1) // LAYER_COUNT)
            offer.wait()  # Only now may the next request reuse the pages.


def load_or_prefill(loader: kvhandoff.Loader, ticket: kvhandoff.Ticket, seed: int) -> None:
    cache = allocate_cache()
    pages = [12, 13, 50, 2]
    expected = [compute_layer(seed, layer, len(pages)) for layer in range(LAYER_COUNT)]
    start_time = time.monotonic()
    try:
        loader.start_load(ticket, select_blocks(cache, pages)).wait()
        path = "transfer"
    except kvhandoff.FallbackError as error:
        path = f"local prefill ({error.reason})"
        for layer in range(LAYER_COUNT):
            cache[layer, pages] = compute_layer(seed, layer, len(pages))
    elapsed_ms = (time.monotonic() - start_time) * 1000
    is_correct = np.array_equal(cache[:, pages], expected)
    print(f"{ticket.request_id}: {path} in {elapsed_ms:.0f} ms, correct: {is_correct}")


def request_ticket(connection: Connection, seed: int) -> kvhandoff.Ticket:
    connection.send(seed)
    return kvhandoff.Ticket.from_dict(connection.recv()["kv_transfer_params"]["ticket"])


def main() -> None:
    connection, worker_connection = multiprocessing.Pipe()
    worker = multiprocessing.Process(target=run_prefill_worker, args=[worker_connection])
    worker.start()
    assert worker.pid is not None
    try:
        with kvhandoff.Loader() as loader:
            load_or_prefill(loader, request_ticket(connection, seed=1), seed=1)

            ticket = request_ticket(connection, seed=2)
            os.kill(worker.pid, signal.SIGSTOP)
            os.waitpid(worker.pid, os.WUNTRACED)
            load_or_prefill(loader, ticket, seed=2)
    finally:
        worker.kill()


if __name__ == "__main__":
    main()
