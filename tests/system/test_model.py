"""The cluster, `reference` and an independent implementation of the model give the same text."""

import pytest

from support.client import create_prompt
from support.fake_model import FakeModel, decode_text, tokenize_request

MIB = 1 << 20


def test_python_model_matches_the_documented_vectors():
    message = {"role": "user", "content": "Hello, world"}
    assert tokenize_request({"messages": [message]}) == [95531, 12054, 115134]
    body = {"prompt": [1, 2, 3, 4, 5], "max_tokens": 3}
    assert FakeModel(37, 101).compute_text(body) == " benobo visodi nukigi"


@pytest.mark.parametrize(
    "fields",
    [
        {"prompt": [0]},
        {"prompt": [127_999] * 65},
        {"prompt": " tabs\tand\r\nnewlines\x0b\x0c no\u00a0break nul\x00byte "},
        {"prompt": "a" * 33 + " " + "\u65e5\u672c\u8a9e" * 5},
        {
            "messages": [
                {"role": "system", "content": "Be brief."},
                {"role": "assistant", "content": None},
                {"role": "user", "content": [{"type": "text", "text": t} for t in ("on", "e two")]},
            ]
        },
    ],
    ids=["one_token", "token_ids", "whitespace", "long_words", "chat"],
)
def test_reference_matches_the_python_model(shared_cluster, fields):
    body = {"model": "fake-model", "max_tokens": 20, **fields}

    assert shared_cluster.run_reference(body) == shared_cluster.model.compute_text(body)


@pytest.mark.parametrize("sharding", ["single", "striped"])
@pytest.mark.parametrize(
    ("kv_bytes_per_token", "block_bytes"), [(37, 101), (5000, 1001), (1, 4096)]
)
def test_transfer_and_local_prefill_match_the_python_model_for_uneven_sizes(
    start_cluster, kv_bytes_per_token, block_bytes, sharding
):
    cluster = start_cluster(
        pods=1,
        ranks_per_pod=3,
        kv_bytes_per_token=kv_bytes_per_token,
        block_bytes=block_bytes,
        sharding=sharding,
    )
    prompts = [create_prompt(token_count) for token_count in (1, 2, 17, 500)]
    assert {cluster.complete(prompt=prompt, max_tokens=2).path for prompt in prompts} == {
        "transfer"
    }
    cluster.inject_fault("kill", "pod/0")
    local_completions = [cluster.complete(prompt=prompt, max_tokens=2) for prompt in prompts]

    assert {completion.path for completion in local_completions} == {"local_prefill"}
    assert cluster.run_reference(local_completions[-1].body) == local_completions[-1].text
    cluster.assert_promises()


def test_one_flipped_kv_bit_or_two_swapped_blocks_change_the_output(shared_cluster):
    completion = shared_cluster.complete(token_count=200, max_tokens=4)
    first, second, *rest = shared_cluster.model.compute_blocks(completion.body["prompt"])
    flipped = second[:-1] + bytes([second[-1] ^ 1])

    assert decode_text([first, second, *rest], range(4)) == completion.text
    assert decode_text([first, flipped, *rest], range(4)) != completion.text
    assert decode_text([second, first, *rest], range(4)) != completion.text


@pytest.mark.heavy
def test_2400_tokens_move_300_mib_and_give_one_output_on_every_path(start_cluster, transport):
    """Unset sizes and cost select the defaults."""
    defaults = dict.fromkeys(["kv_bytes_per_token", "block_bytes", "prefill_us_per_token"])
    cluster = start_cluster(
        **defaults,
        device="cpu",
        pool_bytes=320 * MIB,
        pods=1,
        ranks_per_pod=1,
        decode_workers=1,
        transport=transport,
    )
    prompt = create_prompt(2400)
    transferred = cluster.complete_by_transfer(prompt=prompt, max_tokens=16)
    cluster.wait_until_idle()
    cluster.inject_fault("kill", "pod/0")
    recomputed = cluster.complete(prompt=prompt, max_tokens=16)

    assert [len(block) for block in cluster.model.compute_blocks(prompt)] == [2 * MIB] * 150
    assert cluster.events.wait_for("transfer_end")["bytes"] == 300 * MIB
    assert cluster.events.wait_for("release")["reason"] == "acknowledged"
    assert (transferred.path, recomputed.path) == ("transfer", "local_prefill")
    assert transferred.text == recomputed.text == cluster.run_reference(transferred.body)
