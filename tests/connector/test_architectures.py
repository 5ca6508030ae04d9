"""An instance serves an architecture only as far as its answers were compared."""

import json

import pytest
import vllm

from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
)
from kvhandoff.vllm import compare
from synthetic_engine import write_model
from synthetic_layers import AttentionLayer

PROMPT = create_prompt(200)
# It has Llama's configuration and kind of cache.
UNKNOWN_ARCHITECTURE = "SolarForCausalLM"
# It loads Llama's weights, and scales their results differently.
OTHER_CLASS = "vllm.model_executor.models.granite:GraniteForCausalLM"
CLASS_OVERRIDE = {"model_class_overrides": {"LlamaForCausalLM": OTHER_CLASS}}
EVIDENCE = {"vllm_version": vllm.__version__, "error": 0.01, "tolerance": 0.02, "sensitivity": 0.5}


@pytest.fixture
def unknown_model(tmp_path):
    return write_model(tmp_path / "model", architectures=[UNKNOWN_ARCHITECTURE])


@pytest.fixture
def start_with_comparisons(start_engine, unknown_model, tmp_path):
    def start(role, results, rank_count=1, architecture=UNKNOWN_ARCHITECTURE, evidence=EVIDENCE):
        path = tmp_path / "comparisons.json"
        entries = [
            {"architecture": architecture, "rank_counts": each} | evidence for each in results
        ]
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


def test_overridden_class_of_a_compared_architecture_is_refused(start_engine, model_registry):
    with pytest.raises(ValueError, match=f"{OTHER_CLASS} .* never compared"):
        start_engine("kv_consumer", arguments=CLASS_OVERRIDE)


def test_class_that_a_plugin_registers_for_a_wrapped_model_is_refused(
    start_engine, tmp_path, model_registry
):
    fields = {"model_type": "llava", "text_config": {"model_type": "llama"}}
    model = write_model(tmp_path / "m", architectures=["LlavaForConditionalGeneration"], **fields)
    model_registry.register_model("LlamaForCausalLM", OTHER_CLASS)
    with pytest.raises(ValueError, match=f"{OTHER_CLASS} .* never compared"):
        start_engine("kv_consumer", arguments={"language_model_only": True}, model=model)


def test_unused_or_equal_class_changes_nothing(prefill, start_engine, model_registry):
    default_entry = model_registry.models["LlamaForCausalLM"]
    overrides = {
        "MistralForCausalLM": OTHER_CLASS,
        "LlamaForCausalLM": f"{default_entry.module_name}:{default_entry.class_name}",
    }
    decode = start_engine("kv_consumer", arguments={"model_class_overrides": overrides})
    assert_transferred(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))


def test_compared_class_override_gets_no_state_of_the_original_class(
    prefill, start_engine, tmp_path, model_registry
):
    path = tmp_path / "comparisons.json"
    name = f"LlamaForCausalLM/LlamaForCausalLM={OTHER_CLASS}"
    path.write_text(json.dumps([{"architecture": name, "rank_counts": "any"} | EVIDENCE]))
    decode = start_engine("kv_consumer", {"comparison_file": str(path)}, CLASS_OVERRIDE)
    assert_computed_locally(run_decode(decode, PROMPT, run_prefill(prefill, PROMPT)))


def test_comparison_of_another_architecture_is_not_accepted(start_with_comparisons):
    with pytest.raises(ValueError, match="never compared"):
        start_with_comparisons("kv_consumer", ["any"], architecture="OrionForCausalLM")


@pytest.mark.parametrize(
    "evidence",
    [
        {},
        EVIDENCE | {"error": 0.03},
        EVIDENCE | {"error": float("nan")},
        EVIDENCE | {"sensitivity": 0.02},
    ],
)
def test_comparison_that_has_not_passed_is_an_error(start_with_comparisons, evidence):
    with pytest.raises(ValueError, match="cannot read the comparison file"):
        start_with_comparisons("kv_consumer", ["any"], evidence=evidence)


def test_comparison_holds_only_for_its_release_of_vllm(start_with_comparisons):
    release = vllm.__version__.partition("+")[0]
    evidence = EVIDENCE | {"vllm_version": release + "+other_build"}
    start_with_comparisons("kv_consumer", ["any"], evidence=evidence)
    evidence = EVIDENCE | {"vllm_version": "0.1.0"}
    with pytest.raises(ValueError, match=f"never compared .* vLLM {release}"):
        start_with_comparisons("kv_consumer", ["any"], evidence=evidence)


def test_command_checks_its_output_path_before_it_compares(tmp_path, monkeypatch, capsys):
    monkeypatch.setattr(compare, "compare_model", lambda *_: pytest.fail("the comparison ran"))
    assert compare.main(["--comparison-file", str(tmp_path / "missing/comparisons.json")]) == 1
    assert "cannot write the comparison file" in capsys.readouterr().err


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
