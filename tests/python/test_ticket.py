import json
import pickle

import pytest

from helpers import BLOCK_BYTES, TIMEOUT, TOTAL_BYTES, create_payload, publish_blocks, wrap_buffer
from kvhandoff import Blocks, Source, Ticket


@pytest.fixture
def ticket(source):
    return source.create_offer("request-7", wrap_buffer(create_payload()), attempt=3).ticket


def test_ticket_describes_the_offer(ticket):
    assert (ticket.request_id, ticket.attempt, ticket.pod) == ("request-7", 3, "pod/0")
    assert (ticket.block_bytes, ticket.total_bytes) == (BLOCK_BYTES, TOTAL_BYTES)


def test_ticket_survives_each_serialization(ticket):
    assert Ticket.from_json(ticket.to_json()) == ticket
    assert Ticket.from_dict(json.loads(json.dumps(ticket.to_dict()))) == ticket
    assert pickle.loads(pickle.dumps(ticket)) == ticket


@pytest.mark.parametrize("protocol", range(pickle.HIGHEST_PROTOCOL + 1))
def test_every_pickle_protocol_works_or_raises(source, ticket, protocol):
    for value in (ticket, source.endpoint):
        assert pickle.loads(pickle.dumps(value, protocol)) == value
    with pytest.raises(TypeError, match="pickle"):
        pickle.dumps(wrap_buffer(create_payload()), protocol)


def test_request_id_must_be_utf8(source):
    with pytest.raises(ValueError, match="request_id is not valid UTF-8"):
        source.create_offer(b"id-\xe4\xb8", wrap_buffer(create_payload()))


def test_ticket_survives_a_proxy_that_parses_numbers_as_doubles(ticket):
    assert Ticket.from_dict(json.loads(ticket.to_json(), parse_int=float)) == ticket


def test_repr_omits_the_capability(ticket):
    assert "request-7" in repr(ticket)
    assert ticket.to_dict()["stripes"][0]["capability"] not in repr(ticket)


@pytest.mark.parametrize("text", ["", "[]", "{}", '{"request_id": 1}'])
def test_bad_json_is_rejected(text):
    with pytest.raises(ValueError, match=r"ticket JSON|block_bytes"):
        Ticket.from_json(text)


def test_merged_ticket_interleaves_the_ranks(loader):
    with (
        Source(pod="pod/0", rank=0, rank_count=2) as rank0,
        Source(pod="pod/0", rank=1, rank_count=2) as rank1,
    ):
        offers = [
            publish_blocks(rank0, Blocks.from_buffer(b"aacc", 2)),
            publish_blocks(rank1, Blocks.from_buffer(b"bbd", 2)),
        ]
        destination = bytearray(7)
        merged = Ticket.merge([offer.ticket for offer in offers])
        loader.start_load(merged, Blocks.from_buffer(destination, 2)).wait(TIMEOUT)
    assert destination == b"aabbccd"
