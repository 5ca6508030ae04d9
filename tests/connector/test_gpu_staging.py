"""The workers' staging of a cache in GPU memory. It needs PyTorch and a GPU, but not vLLM:

pytest --noconftest tests/connector/test_gpu_staging.py
"""

import contextlib
import random
import time

import pytest
import torch

from kvhandoff import Ticket
from kvhandoff.vllm._messages import AttemptId, DecodeStep, PrefillStep, Step, Transfer
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import StagedPages, view_pages
from kvhandoff.vllm._worker import Worker

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")

# The geometry of Llama 3 8B: 2 MiB for each page of 16 tokens.
LAYER_COUNT = 32
PAGE_COUNT = 1024
PAGE_SHAPE = (8, 16, 256)
STAGING_PAGE_COUNT = 512
CYCLES_PER_SECOND = 2_000_000_000


def create_layers(layout):
    """Returns layers with the logical shape [page, head, token, channel], as vLLM does."""
    heads, tokens, channels = PAGE_SHAPE
    options = {"dtype": torch.bfloat16, "device": "cuda"}
    if layout == "BLHNC":
        return torch.zeros(PAGE_COUNT, LAYER_COUNT, *PAGE_SHAPE, **options).unbind(1)
    shape = PAGE_COUNT, tokens, heads, channels
    return [torch.zeros(shape, **options).transpose(1, 2) for _ in range(LAYER_COUNT)]


@contextlib.contextmanager
def run_worker(layers, is_producer):
    pages = StagedPages([view_pages(layer, PAGE_COUNT) for layer in layers], STAGING_PAGE_COUNT)
    roles = {"is_producer": is_producer, "is_consumer": not is_producer}
    worker = Worker(Options("pod"), pages, "model", rank=0, rank_count=1, **roles)
    with contextlib.closing(worker):
        yield worker


def wait_until(get_result):
    deadline = time.monotonic() + 10
    while not (result := get_result()):
        assert time.monotonic() < deadline
        time.sleep(0.001)
    return result


def run_handoff(prefill, decode, source_pages, destination_pages, staging_pages, run_model):
    info = prefill.info
    total_bytes = len(source_pages) * info.page_bytes
    ticket = Ticket.create(
        info.endpoint,
        "id",
        block_bytes=info.block_bytes,
        total_bytes=total_bytes,
        content_digest="x",
    )
    names = [ticket.to_json()], [b"x"]
    offer = Transfer(*names, source_pages, staging_pages, AttemptId("id", 0))
    prefill.start_step(Step(PrefillStep(offers={"id": offer}), None, True))
    run_model()
    prefill.finish_step()
    skipped_count = len(source_pages) - len(destination_pages)
    staging_pages = staging_pages[skipped_count:]
    load = Transfer(*names, destination_pages, staging_pages, AttemptId("id", 0), skipped_count)
    decode.start_step(Step(None, DecodeStep(loads={"id": load}), False))
    assert wait_until(decode.decode.take_results) == {"id": True}
    assert wait_until(lambda: prefill.prefill.take_releases({"id"})) == {"id"}
    prefill.start_step(Step(PrefillStep(), None, False))


@pytest.mark.parametrize("layout", ["LBNHC", "BLHNC"])
@pytest.mark.parametrize(("page_count", "skipped_count"), [(1, 0), (150, 0), (500, 77)])
def test_pages_arrive_after_the_queued_forward_pass(layout, page_count, skipped_count):
    source_layers, destination_layers = create_layers(layout), create_layers(layout)
    generator = random.Random(page_count)

    def run_model():
        torch.cuda._sleep(CYCLES_PER_SECOND // 5)
        for layer in source_layers:
            layer.normal_()

    with (
        run_worker(source_layers, True) as prefill,
        run_worker(destination_layers, False) as decode,
    ):
        for _ in range(2):
            source_pages = generator.sample(range(PAGE_COUNT), page_count)
            destination_pages = generator.sample(range(PAGE_COUNT), page_count - skipped_count)
            staging_pages = sorted(generator.sample(range(STAGING_PAGE_COUNT), page_count))
            expected_layers = [layer.clone() for layer in destination_layers]
            run_handoff(prefill, decode, source_pages, destination_pages, staging_pages, run_model)
            for source, destination, expected in zip(
                source_layers, destination_layers, expected_layers, strict=True
            ):
                expected[destination_pages] = source[source_pages[skipped_count:]]
                assert torch.equal(destination, expected)


@pytest.mark.parametrize(("layer_seconds", "is_stalled"), [([0.5] * 6, False), ([3], True)])
def test_progress_follows_the_device(layer_seconds, is_stalled):
    """The model's thread queues all layers at once, and then waits for the last one."""
    with run_worker(create_layers("BLHNC"), True) as worker:
        worker.start_step(Step(PrefillStep(), None, True))
        for seconds in layer_seconds:
            torch.cuda._sleep(int(seconds * CYCLES_PER_SECOND))
            worker.finish_layer()
        worker.finish_step()
        torch.cuda.synchronize()
        samples = worker.telemetry.take_samples()
    assert any("engine_stall" in labels for _, labels, _ in samples) == is_stalled
