"""Times staged handoffs of Llama 3 8B's pages over loopback, from one cache to another.

It needs PyTorch, but not vLLM. Without a GPU, the caches are in host memory.
"""

import argparse
import functools
import random
import statistics
import time

import torch

from test_gpu_staging import PAGE_COUNT, create_layers, run_handoff, run_worker


def measure_handoff(run, source_layers, destination_layers, page_count):
    source_pages = random.sample(range(PAGE_COUNT), page_count)
    destination_pages = random.sample(range(PAGE_COUNT), page_count)
    start_time = time.monotonic()
    run(source_pages, destination_pages, list(range(page_count)), lambda: None)
    seconds = time.monotonic() - start_time
    for source, destination in zip(source_layers, destination_layers, strict=True):
        assert torch.equal(destination[destination_pages], source[source_pages])
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--samples", type=int, default=5)
    parser.add_argument("--pages", type=int, nargs="+", default=[1, 32, 256])
    arguments = parser.parse_args()
    torch.set_num_threads(4)
    device = "cuda" if torch.cuda.is_available() else "cpu"
    sources, destinations = create_layers("LBHNC", device), create_layers("LBHNC", device)
    for layer in sources:
        layer.copy_(torch.rand(*layer.shape[:-1], 1))
    with run_worker(sources, True) as prefill, run_worker(destinations, False) as decode:
        run = functools.partial(run_handoff, prefill, decode)
        for page_count in arguments.pages:
            # The first handoff opens the connections and touches the staging pages.
            _, *times = (
                1000 * measure_handoff(run, sources, destinations, page_count)
                for _ in range(arguments.samples + 1)
            )
            print(
                f"{device}, {2 * page_count} MiB: median {statistics.median(times):.1f} ms "
                f"({min(times):.1f} to {max(times):.1f})"
            )


if __name__ == "__main__":
    main()
