"""MLA on real engines, compared by bytes. The results of vLLM's CPU kernels for it depend on the
rank count and on the shape of a batch, so no instance can be the reference for an answer."""

import contextlib

import pytest
import torch

from harness.deployments import Deployment, Features, call_first_rank
from harness.faults import apply_fault
from harness.oracle import assert_same_answer
from harness.pair import create_body, create_prompt
from harness.processes import fetch_metric

# 4 layers with 576 values in float32.
TOKEN_BYTES = 4 * 576 * 4


@pytest.fixture(
    scope="module", params=[((1, 4), False), ((2, 2), True)], ids=["1to4", "2to2_staged"]
)
def fleet(request, tmp_path_factory):
    rank_counts, is_staged = request.param
    features = Features(
        model_type="deepseek_v2",
        rank_counts=rank_counts,
        is_staged=is_staged,
        decode_block_count=128,
    )
    with contextlib.ExitStack() as stack:
        fleet = Deployment(tmp_path_factory.mktemp("latent"), features, stack)
        fleet.wait_until_ready()
        yield fleet


@pytest.mark.usefixtures("gateway_url")
@pytest.mark.parametrize("token_count", [32, 1104])
def test_state_is_sent_once(fleet, token_count):
    def read_state(rank):
        """The decode instance computes the last token again."""
        pages = torch.stack(fleet.read_recorded_pages(rank))
        return pages.view(-1, token_count, pages.shape[-1])[:, :-1]

    metric = fleet.decode_url, "kvhandoff_loaded_bytes_total"
    byte_count = fetch_metric(*metric)
    with fleet.enable_fault("record_state"):
        body = fleet.run_prefill(create_body(create_prompt(token_count), 1))
        expected_state = read_state(0)
        response = call_first_rank(fleet.decode_url, body)
    assert response["kv_transfer_params"] == {"kv_path": "transfer"}
    assert fetch_metric(*metric) - byte_count == token_count * TOKEN_BYTES
    for rank in range(fleet.features.rank_counts[1]):
        assert torch.equal(read_state(rank), expected_state)


@pytest.mark.usefixtures("gateway_url")
def test_paused_prefill_rank(fleet):
    body = create_body(create_prompt(1100), 1)
    decode_body = fleet.run_prefill(body)
    with apply_fault(fleet, fleet.prefill_engines[0], "pause_worker"):
        response = call_first_rank(fleet.decode_url, decode_body)
    assert response["kv_transfer_params"] == {"kv_path": "local_prefill"}
    assert_same_answer(fleet.decode_url, body, [response])
