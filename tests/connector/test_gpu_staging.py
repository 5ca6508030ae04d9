"""The workers' staging of a cache in GPU memory. It needs PyTorch and a GPU, but not vLLM:

pytest --noconftest tests/connector/test_gpu_staging.py
"""

import contextlib
import random
import time

import pytest
import torch

from kvhandoff import _native
from kvhandoff.vllm._layer_schedule import LayerPosition
from kvhandoff.vllm._messages import (
    CancelLoad,
    OpenLoad,
    PageMapping,
    PrefillStep,
    Publication,
    StartLoad,
    Step,
)
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._pages import StagedPages, view_pages
from kvhandoff.vllm._worker import Worker

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")

# The geometry of Llama 3 8B: 2 MiB for each page of 16 tokens.
LAYER_COUNT = 32
PAGE_COUNT = 1024
PAGE_SHAPE = (8, 16, 256)
LAYER_BYTES = 64 << 10
STAGING_PAGE_COUNT = 512
CYCLES_PER_SECOND = 2_000_000_000


def create_layers(layout, device="cuda", page_count=PAGE_COUNT):
    """Returns layers with the logical shape [page, head, token, channel], as vLLM does."""
    heads, tokens, channels = PAGE_SHAPE
    options = {"dtype": torch.bfloat16, "device": device}
    if layout == "BLHNC":
        return torch.zeros(page_count, LAYER_COUNT, *PAGE_SHAPE, **options).unbind(1)
    if layout == "LBHNC":
        return torch.zeros(LAYER_COUNT, page_count, *PAGE_SHAPE, **options).unbind(0)
    shape = page_count, tokens, heads, channels
    return [torch.zeros(shape, **options).transpose(1, 2) for _ in range(LAYER_COUNT)]


@contextlib.contextmanager
def run_worker(layers, is_producer, **options):
    views = [view_pages(layer, len(layer), LAYER_BYTES) for layer in layers]
    pages = StagedPages(views, min(STAGING_PAGE_COUNT, len(layers[0])))
    segments = [
        _native.Segment(index * LAYER_BYTES, PAGE_SHAPE[0], LAYER_BYTES // PAGE_SHAPE[0], index)
        for index in sorted(range(LAYER_COUNT), key=str)
    ]
    groups = [_native.GroupOptions(PAGE_SHAPE[1], _native.Retention.ALL, 0, segments)]
    roles = {"is_producer": is_producer, "is_consumer": not is_producer}
    early_layers = {str(index): LayerPosition(0, index) for index in range(LAYER_COUNT)}
    worker = Worker(
        Options("pod", **options),
        pages,
        "model",
        groups=groups,
        early_layers=early_layers,
        rank=0,
        rank_count=1,
        **roles,
    )
    with worker.nodes.resources:
        yield worker


def wait_until(get_result):
    deadline = time.monotonic() + 10
    while not (result := get_result()):
        assert time.monotonic() < deadline
        time.sleep(0.001)
    return result


def create_handoff(prefill):
    def create_agent(context):
        options = context.create_agent_options(0, worker_count=1)
        description = prefill.info.layout.to_description()
        return _native.PrefillAgent(
            context.runtime, options, [prefill.info.endpoint], description, False
        )

    return prefill.nodes.start_node(create_agent).add_request("", "id", 1, 0).handoff


def start_handoff(
    prefill, decode, source_pages, destination_pages, staging_pages, run_model, is_load_first=False
):
    """Returns the number of parts."""
    token_count = len(source_pages) * PAGE_SHAPE[1]
    prompt = _native.PagedPrompt(create_handoff(prefill), token_count, b"digest")
    spans = [
        slice(part.begin, part.end) for part in prefill.info.layout.split_prompt(token_count, 0)
    ]
    publications = [
        Publication((1, index), PageMapping(source_pages[span], staging_pages[span]), None)
        for index, span in enumerate(spans)
    ]
    prefill.start_step(Step(PrefillStep(offers=[(1, prompt, 10)], publications=publications)))
    if not is_load_first:
        run_model()
        prefill.finish_step()
    skipped_count = len(source_pages) - len(destination_pages)
    pages = PageMapping(destination_pages, staging_pages[skipped_count:])
    decode.start_step(
        Step(
            decode=[
                OpenLoad(1, prompt, []),
                StartLoad(1, "id", skipped_count * PAGE_SHAPE[1], pages, None),
            ]
        )
    )
    if is_load_first:
        run_model()
        prefill.finish_step()
    return len(publications)


def wait_for_load(decode):
    [load] = wait_until(lambda: [load for load in decode.take_report().loads if load.is_done])
    return load


def wait_for_releases(prefill, part_count):
    while part_count:
        part_count -= len(wait_until(lambda: prefill.take_report().released_parts))


def run_handoff(prefill, decode, *arguments):
    part_count = start_handoff(prefill, decode, *arguments)
    assert wait_for_load(decode).failure is None
    wait_for_releases(prefill, part_count)


@pytest.mark.parametrize("layout", ["LBHNC", "LBNHC", "BLHNC"])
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


@pytest.mark.parametrize("layout", ["LBHNC", "LBNHC", "BLHNC"])
@pytest.mark.parametrize("skipped_count", [0, 41])
def test_layers_arrive_while_the_device_computes_the_next(layout, skipped_count):
    source_layers, destination_layers = create_layers(layout), create_layers(layout)
    generator, page_count = random.Random(1), 150
    source_pages = generator.sample(range(PAGE_COUNT), page_count)
    destination_pages = generator.sample(range(PAGE_COUNT), page_count - skipped_count)
    staging_pages = [*range(50), *range(70, 170)]

    def has_arrived(index):
        expected = source_layers[index][source_pages[skipped_count:]]
        return torch.equal(destination_layers[index][destination_pages], expected)

    def run_model():
        for index, layer in enumerate(source_layers):
            if index == LAYER_COUNT - 1:
                wait_until(lambda: has_arrived(LAYER_COUNT - 3))
            torch.cuda._sleep(CYCLES_PER_SECOND // 200)
            layer.normal_()
            prefill.finish_layer(str(index))

    with (
        run_worker(source_layers, True) as prefill,
        run_worker(destination_layers, False) as decode,
    ):
        for _ in range(2):
            pages = source_pages, destination_pages, staging_pages
            run_handoff(prefill, decode, *pages, run_model, True)
            assert all(has_arrived(index) for index in range(LAYER_COUNT))


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_load_overlaps_no_other_write_of_its_pages(is_cancelled):
    """The pages' previous request still has a queued write, and their next one writes at once."""
    source_layers, destination_layers = create_layers("LBHNC"), create_layers("LBHNC")
    pages, generator, failures = list(range(300)), random.Random(1), []
    with (
        run_worker(source_layers, True) as prefill,
        run_worker(destination_layers, False) as decode,
    ):
        # With a stream of its own, the previous request's write does not delay the source.
        decode_stream = torch.cuda.Stream()
        start_step = decode.start_step

        def start_decode_step(step):
            with torch.cuda.stream(decode_stream):
                start_step(step)

        decode.start_step = start_decode_step
        for index in range(20):
            for layer in source_layers:
                layer.normal_()
            torch.cuda.synchronize()
            with torch.cuda.stream(decode_stream):
                torch.cuda._sleep(index % 2 * CYCLES_PER_SECOND // 3)
                for layer in destination_layers:
                    layer.fill_(1)
            part_count = start_handoff(prefill, decode, pages, pages, pages, lambda: None)
            if is_cancelled:
                time.sleep(generator.uniform(0, 0.5))
                decode.start_step(Step(decode=[CancelLoad(1, _native.FallbackReason.CANCELLED)]))
            failures.append(wait_for_load(decode).failure)
            with torch.cuda.stream(decode_stream):
                for layer in destination_layers if failures[-1] is not None else ():
                    layer.fill_(2)
            prefill.start_step(Step(PrefillStep(cancelled_ids=[1])))
            wait_for_releases(prefill, part_count)
            time.sleep(0.1)  # A late copy would run now.
            torch.cuda.synchronize()
            for source, destination in zip(source_layers, destination_layers, strict=True):
                expected = source[pages] if failures[-1] is None else 2
                assert (destination[pages] == expected).all(), (index, failures[-1])
    assert any(failure is not None for failure in failures) == is_cancelled


@pytest.mark.parametrize(("layer_seconds", "is_stalled"), [([0.5] * 6, False), ([3], True)])
def test_progress_follows_the_device(layer_seconds, is_stalled):
    """The model's thread queues all layers at once, and then waits for the last one."""
    with run_worker(create_layers("BLHNC"), True) as worker:
        worker.start_step(Step(PrefillStep(has_pending_work=True)))
        for seconds in layer_seconds:
            torch.cuda._sleep(int(seconds * CYCLES_PER_SECOND))
            worker.finish_layer()
        worker.finish_step()
        torch.cuda.synchronize()
        samples = worker.nodes.telemetry.take_samples()
    assert any("engine_stall" in labels for _, labels, _ in samples) == is_stalled
