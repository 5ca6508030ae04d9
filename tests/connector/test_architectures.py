"""An instance serves an architecture only as far as its answers were compared."""

import json

import pytest

from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
)
from synthetic_engine import write_model
from synthetic_layers import AttentionLayer

PROMPT = create_prompt(200)
# It has Llama's configuration and kind of cache.
UNKNOWN_ARCHITECTURE = "SolarForCausalLM"


@pytest.fixture
def unknown_model(tmp_path):
    return write_model(tmp_path / "model", architectures=[UNKNOWN_ARCHITECTURE])


@pytest.fixture
def start_with_comparisons(start_engine, unknown_model, tmp_path):
    def start(role, results, rank_count=1, architecture=UNKNOWN_ARCHITECTURE):
        path = tmp_path / "comparisons.json"
        entries = [{"architecture": architecture, "rank_counts": each} for each in results]
        path.write_text(json.dumps(entries))
        return start_engine(
            role,
            {"comparison_file": str(path)},
            {"tensor_parallel_size": rank_count},
            unknown_model,
            layers=[AttentionLayer(4)] * 3,
        )

    return start


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_architecture_without_a_comparison_is_refused(start_engine, unknown_model, role):
    with pytest.raises(ValueError, match=f"{UNKNOWN_ARCHITECTURE} .* never compared"):
        start_engine(role, model=unknown_model)


def test_other_implementation_of_a_compared_architecture_is_refused(start_engine, tmp_path):
    settings = {"architectures": ["Qwen3MoeForCausalLM"], "model_type": "qwen3_moe"}
    model = write_model(tmp_path / "model", **settings)
    start_engine("kv_consumer", model=model)
    with pytest.raises(ValueError, match=r"Qwen3MoeForCausalLM/transformers .* never compared"):
        start_engine("kv_consumer", arguments={"model_impl": "transformers"}, model=model)


def test_compared_wrapper_of_another_language_model_is_refused(start_engine, tmp_path):
    fields = {"model_type": "llava", "text_config": {"model_type": "stablelm"}}
    model = write_model(tmp_path / "m", architectures=["LlavaForConditionalGeneration"], **fields)
    with pytest.raises(ValueError, match=r"Generation/stablelm .* never compared"):
        start_engine("kv_consumer", arguments={"language_model_only": True}, model=model)


def test_comparison_of_another_architecture_is_not_accepted(start_with_comparisons):
    with pytest.raises(ValueError, match="never compared"):
        start_with_comparisons("kv_consumer", ["any"], architecture="OrionForCausalLM")


def test_comparison_with_one_rank_does_not_cover_several(start_with_comparisons):
    start_with_comparisons("kv_consumer", ["one"])
    with pytest.raises(ValueError, match=r"never compared .* at tensor_parallel_size 2"):
        start_with_comparisons("kv_consumer", ["one"], 2)


@pytest.mark.parametrize("text", [None, "", "{}", '[{"architecture": "A", "rank_counts": "some"}]'])
def test_invalid_comparison_file_is_an_error(start_engine, tmp_path, text):
    path = tmp_path / "comparisons.json"
    if text is not None:
        path.write_text(text)
    with pytest.raises(ValueError, match=f"cannot read the comparison file {path}"):
        start_engine("kv_consumer", {"comparison_file": str(path)})


@pytest.mark.parametrize(
    ("results", "decode_rank_count", "assert_result"),
    [
        (["equal"], 2, assert_transferred),
        (["equal"], 1, assert_computed_locally),
        (["any", "equal"], 1, assert_transferred),
    ],
)
def test_state_moves_only_between_the_compared_rank_counts(
    start_with_comparisons, results, decode_rank_count, assert_result
):
    prefill = start_with_comparisons("kv_producer", results, 2)
    decode = start_with_comparisons("kv_consumer", results, decode_rank_count)
    assert_result(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))
