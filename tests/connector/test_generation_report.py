"""The reports with which a gateway proves that a moved stream is that of one instance."""

import json

import pytest
import tokenizers
from transformers import PreTrainedTokenizerFast

from kvhandoff.vllm import _generation
from test_content_digest import EngineCore, write_adapter

PROMPT = "Internal note 4711."


@pytest.fixture(autouse=True)
def tokenizer(monkeypatch):
    """Each byte is one token."""
    alphabet = sorted(tokenizers.pre_tokenizers.ByteLevel.alphabet())
    vocabulary = {character: index for index, character in enumerate(alphabet)}
    backend = tokenizers.Tokenizer(tokenizers.models.BPE(vocabulary, []))
    backend.pre_tokenizer = tokenizers.pre_tokenizers.ByteLevel(add_prefix_space=False)
    backend.decoder = tokenizers.decoders.ByteLevel()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend)
    monkeypatch.setattr(_generation, "cached_tokenizer_from_config", lambda _: tokenizer)
    return tokenizer


@pytest.fixture
def get_report(gateway, tokenizer):
    decode = gateway.start_engine("kv_consumer")

    def get(parameters=None, output_ids=(), **sampling):
        prompt = [*tokenizer.encode(PROMPT), *output_ids]
        request = gateway.dispatch_decode(decode, prompt, 5, parameters=parameters, **sampling)
        return json.loads(request.find_report("arrived").generation_report)

    return get


def test_report_has_the_effective_limit_before_the_first_step(get_report):
    report = get_report()
    assert (report["prompt_token_count"], report["max_tokens"]) == (len(PROMPT), 5)
    assert report["is_resumable"]
    assert get_report(min_tokens=2) == report


def test_only_greedy_resumable_sampling_allows_an_early_token(get_report):
    assert get_report(temperature=0)["allows_early_token"]
    assert not get_report(temperature=0.5)["allows_early_token"]
    assert not get_report(temperature=0, presence_penalty=1)["allows_early_token"]


@pytest.mark.parametrize(
    "sampling",
    [{"temperature": 0.5}, {"top_k": 3}, {"repetition_penalty": 1.1}, {"logit_bias": {1: 2.0}}],
)
def test_other_sampling_parameters_have_another_digest(get_report, sampling):
    expected, report = get_report(), get_report(**sampling)
    assert report["is_resumable"]
    assert report["sampling_digest"] != expected["sampling_digest"]


@pytest.mark.parametrize(
    "sampling",
    [
        {"presence_penalty": 1.5},
        {"frequency_penalty": 0.1},
        {"seed": 0},
        {"stop": ["a"]},
        {"watermarking": True},
    ],
)
def test_parameters_that_depend_on_the_prompt_end_prevent_a_resume(get_report, sampling):
    assert not get_report(**sampling)["is_resumable"]


def test_adapter_counts_by_its_content(gateway, tokenizer, tmp_path):
    core = EngineCore(gateway.start_engine, "kv_consumer")

    def fetch_report():
        request = gateway.dispatch_decode(core.engine, tokenizer.encode(PROMPT), inputs=core.inputs)
        return json.loads(request.find_report("arrived").generation_report)

    reports = [fetch_report()]
    for index, value in enumerate((1.0, 1.0, 2.0)):
        core.load_adapter(write_adapter(tmp_path / str(index), value))
        reports.append(fetch_report())
    assert all(report["is_resumable"] for report in reports)
    assert reports[1] == reports[2]
    assert len({report["sampling_digest"] for report in reports}) == 3
    (tmp_path / "0" / "adapter_model.safetensors").write_bytes(b"truncated")
    core.load_adapter(tmp_path / "0")
    assert not fetch_report()["is_resumable"]


@pytest.mark.parametrize(
    ("token_count", "client_text", "expected_count"),
    [
        (1, "", 0),
        (3, "春", 3),
        (4, "春", 3),
        (6, "春", 3),
        (7, "春😀", 7),
        (8, "春😀", 7),  # A tool parser withholds "<".
        (8, "春😀<", 8),
        (8, "春x", 3),
        (1000, "春", 0),
    ],
)
def test_resume_point_is_a_whole_character_that_the_client_has(
    get_report, tokenizer, token_count, client_text, expected_count
):
    parameters = {"generated_token_count": token_count, "resumed_text": client_text}
    report = get_report(parameters, tokenizer.encode("春😀<")[:token_count])
    assert report["resumed_token_count"] == report["resumed_text_bytes"] == expected_count
