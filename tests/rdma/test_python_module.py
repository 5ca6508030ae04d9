import random
import subprocess

import pytest

import kvhandoff
from support.waiting import wait_until

PAGE_BYTES = 16_384
PAGE_COUNT = 64
TIMEOUT_S = 300


def create_cache(content):
    layer = memoryview(content).cast("B", (PAGE_COUNT, PAGE_BYTES))
    return kvhandoff.PagedCache([layer], page_axis=0)


def test_pages_arrive_over_rdma():
    source_content = bytearray(random.Random(1).randbytes(PAGE_COUNT * PAGE_BYTES))
    loader_content = bytearray(len(source_content))
    source_cache, loader_cache = create_cache(source_content), create_cache(loader_content)
    events = []
    timeouts = dict.fromkeys(["progress_timeout", "claim_timeout", "consumer_timeout"], TIMEOUT_S)
    with (
        kvhandoff.Source(pod="pod", transport="rdma", **timeouts) as source,
        kvhandoff.Loader(
            transport="rdma",
            rdma=kvhandoff.RdmaOptions(device="rxe1"),
            silence_timeout=TIMEOUT_S,
            stall_timeout=TIMEOUT_S,
            receive_thread_count=2,
            on_event=events.append,
        ) as loader,
    ):
        source.register_cache(source_cache)
        loader.register_cache(loader_cache)
        pages = list(range(PAGE_COUNT))

        def has_loaded_without_tcp():
            tcp_bytes = sum(peer.tcp_bytes for peer in loader.list_peer_transports())
            loader_content[:] = bytes(len(loader_content))
            offer = source.create_offer("request", source_cache.select_pages(pages[::-1]))
            offer.publish()
            destination = loader_cache.select_pages(pages[::-1])
            loader.start_load(offer.ticket, destination, timeout=TIMEOUT_S).wait()
            assert loader_content == source_content
            return loader.list_peer_transports()[0].tcp_bytes == tcp_bytes

        wait_until(has_loaded_without_tcp, "a load over RDMA", TIMEOUT_S)
        (peer,) = loader.list_peer_transports()
    assert (peer.address, peer.transport, peer.detail) == (source.address, "rdma", "")
    assert peer.rdma_bytes >= len(source_content)
    assert [event["detail"] for event in events if event["event"] == "rdma_connect"] == ["rxe1:1"]


@pytest.mark.parametrize(("rdma_rank", "expected_device"), [(None, "rxe1"), (0, "rxe0")])
def test_rank_of_a_source_selects_its_device(rdma_rank, expected_device):
    rdma = kvhandoff.RdmaOptions(device="rxe0,rxe1", rank=rdma_rank)
    with kvhandoff.Source(pod="pod", rank=1, rank_count=2, transport="rdma", rdma=rdma):
        contexts = subprocess.check_output(["rdma", "resource", "show", "ctx"], text=True)
    assert [line.split()[1] for line in contexts.splitlines()] == [expected_device]


def test_gid_index_that_the_port_lacks_is_an_error():
    with pytest.raises(RuntimeError, match="port 1 of rxe1 has no GID with index 99"):
        kvhandoff.Loader(transport="rdma", rdma=kvhandoff.RdmaOptions(device="rxe1:1:99"))
