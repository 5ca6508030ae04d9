"""The reports with which a gateway proves that a moved stream is that of one instance."""

import json

import pytest
from vllm import SamplingParams
from vllm.config import MultiModalConfig
from vllm.v1.request import Request

from kvhandoff.vllm._generation import create_generation_report
from kvhandoff.vllm._identity import RequestIdentifier
from synthetic_engine import create_config
from test_content_digest import EngineCore, create_image, write_adapter

PROMPT = list(range(1, 20))


@pytest.fixture
def get_report(gateway):
    decode = gateway.start_engine("kv_consumer")

    def get(**sampling):
        request = gateway.dispatch_decode(decode, PROMPT, 5, **sampling)
        return json.loads(request.find_report("arrived").generation_report)

    return get


def test_report_has_the_effective_limit_before_the_first_step(get_report):
    report = get_report()
    assert (report["prompt_token_count"], report["max_tokens"]) == (len(PROMPT), 5)


@pytest.mark.parametrize(
    ("sampling", "is_repeatable"),
    [
        ({"temperature": 0}, True),
        ({"temperature": 0, "presence_penalty": 1.5, "stop": ["a"]}, True),
        ({"temperature": 0.5, "seed": 0}, True),
        ({"temperature": 0.5}, False),
    ],
)
def test_stream_never_resumes_and_repeats_only_if_deterministic(
    get_report, sampling, is_repeatable
):
    report = get_report(**sampling)
    assert (report["is_resumable"], report["is_repeatable"]) == (False, is_repeatable)


def test_adapter_counts_by_its_content(gateway, tmp_path):
    core = EngineCore(gateway.start_engine, "kv_consumer")

    def fetch_report():
        request = gateway.dispatch_decode(core.engine, PROMPT, inputs=core.inputs)
        return json.loads(request.find_report("arrived").generation_report)

    reports = [fetch_report()]
    for index, value in enumerate((1.0, 1.0, 2.0)):
        core.load_adapter(write_adapter(tmp_path / str(index), value))
        reports.append(fetch_report())
    assert all(report["model_digest"] for report in reports)
    assert reports[1] == reports[2]
    assert len({report["model_digest"] for report in reports}) == 3
    (tmp_path / "0" / "adapter_model.safetensors").write_bytes(b"truncated")
    core.load_adapter(tmp_path / "0")
    assert not fetch_report()["model_digest"]


def test_media_count_by_their_content(model):
    config = create_config(model, "kv_consumer")
    config.model_config.multimodal_config = MultiModalConfig()

    def compute_model_digest(image):
        request = Request("id", PROMPT, SamplingParams(), None, mm_features=[image])
        identifier = RequestIdentifier(config)
        identifier.add_request(request)
        return create_generation_report(request, "fingerprint", identifier).model_digest

    # vLLM derives the identifier from the model's path.
    images = create_image("a", 1.0), create_image("b", 1.0), create_image("a", 2.0)
    digests = list(map(compute_model_digest, images))
    assert digests[0] == digests[1] != digests[2]


def test_report_has_the_side_effects_that_the_api_server_announces(get_report):
    assert not get_report()["has_side_effects"]
    assert get_report(parameters={"has_side_effects": True})["has_side_effects"]
