"""The size of the pinned memory."""

import logging

import pytest
from vllm.utils import cpu_resource_utils

from synthetic_engine import PAGE_BYTES, create_config

MEMORY_LIMIT = 100 * PAGE_BYTES


@pytest.fixture(autouse=True)
def limit_memory(monkeypatch):
    monkeypatch.setattr(cpu_resource_utils, "get_cgroup_memory_limit", lambda: MEMORY_LIMIT)


@pytest.mark.parametrize(("rank_count", "page_count"), [(1, 25), (2, 12)])
def test_default_is_a_quarter_of_the_memory_limit_at_most(
    start_engine, model, monkeypatch, caplog, rank_count, page_count
):
    create_config(model, "kv_producer")  # The first configuration resets vLLM's loggers.
    monkeypatch.setattr(logging.getLogger("vllm"), "propagate", True)
    arguments = {"tensor_parallel_size": rank_count}
    engine = start_engine("kv_producer", arguments=arguments, has_device=True)
    assert engine.device.count_pinned_bytes() == rank_count * page_count * PAGE_BYTES
    assert f"{page_count * PAGE_BYTES} pinned bytes" in caplog.text
    assert f"over {page_count} pages is not transferred" in caplog.text


def test_staging_bytes_is_not_rounded_up(start_engine):
    engine = start_engine("kv_producer", {"staging_bytes": 43 * PAGE_BYTES + 1}, has_device=True)
    assert engine.device.count_pinned_bytes() == 43 * PAGE_BYTES


@pytest.mark.parametrize(
    ("staging_bytes", "message"),
    [(0, "one page has"), (-1, "one page has"), (MEMORY_LIMIT // 2, "the memory limit is")],
)
def test_staging_bytes_out_of_range_is_refused(start_engine, staging_bytes, message):
    arguments = {"tensor_parallel_size": 2}
    with pytest.raises(ValueError, match=message):
        start_engine("kv_producer", {"staging_bytes": staging_bytes}, arguments, has_device=True)
