"""The names, limits and CORS options that an agent publishes."""

import argparse

import pytest
from vllm.engine.arg_utils import EngineArgs
from vllm.exceptions import MaxQueuedTokensError, QueueOverflowError
from vllm.lora.request import LoRARequest

from agent_protocol import REPOSITORY
from handoffs import create_prompt, run_until
from kvhandoff.vllm import register_connector
from kvhandoff.vllm._frontend import ARGUMENTS_VARIABLE
from kvhandoff.vllm._limits import compute_validation_digest
from synthetic_engine import create_config


@pytest.fixture(autouse=True)
def parse_arguments(monkeypatch, model):
    monkeypatch.setenv(ARGUMENTS_VARIABLE, "{}")
    register_connector()
    return lambda **values: EngineArgs.from_cli_args(argparse.Namespace(model=str(model), **values))


@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_agent_publishes_the_arguments_of_its_api_server(gateway, parse_arguments, role):
    names = ["chat", "alias"]
    parse_arguments(
        served_model_name=names,
        allowed_origins=["http://a"],
        allowed_methods=["*"],
        allowed_headers=[],
        allow_credentials=True,
    )
    arguments = {"served_model_name": names, "max_logprobs": 7}
    hello = gateway.start_engine(role, arguments=arguments).control.hello
    assert hello.model_names == [b"chat", b"alias"]
    assert (hello.cors.allowed_origins, hello.cors.allows_credentials) == ([b"http://a"], True)
    assert (hello.limits.max_sequence_tokens, hello.limits.max_logprobs) == (1024, 7)


def test_names_of_another_engine_are_ignored(gateway, parse_arguments):
    parse_arguments(served_model_name=["chat", "alias"])
    engine = gateway.start_engine("kv_consumer", arguments={"served_model_name": "other"})
    assert engine.control.hello.model_names == [b"other"]
    assert not engine.control.hello.HasField("cors")


def test_validation_digest_changes_only_with_what_validation_reads(
    model, parse_arguments, monkeypatch
):
    def compute_digest(role="kv_consumer", **arguments):
        return compute_validation_digest(create_config(model, role, **arguments))

    digests = [compute_digest()]
    assert compute_digest("kv_producer", max_num_batched_tokens=64) == digests[0]
    digests += [compute_digest(max_model_len=512), compute_digest(max_logprobs=1)]
    digests.append(compute_digest(enable_prompt_embeds=True))
    parse_arguments(enable_auto_tool_choice=True)
    digests.append(compute_digest())
    monkeypatch.setenv("VLLM_MAX_N_SEQUENCES", "2")
    digests.append(compute_digest())
    assert len(set(digests)) == len(digests)


def test_validation_digest_changes_with_what_prevents_a_replay(model):
    variants = [
        {},
        {"logprobs_mode": "raw_logits"},
        {"override_generation_config": {"presence_penalty": 1}},
    ]
    configs = [create_config(model, "kv_consumer", **arguments) for arguments in variants]
    assert len(set(map(compute_validation_digest, configs))) == len(variants)


def test_request_for_an_adapter_without_a_slot_is_refused(gateway, start_lora_engine, tmp_path):
    engine = start_lora_engine("kv_consumer")

    def dispatch_request(adapter_id):
        adapter = LoRARequest(f"adapter{adapter_id}", adapter_id, str(tmp_path))
        return gateway.dispatch_decode(engine, create_prompt(10), inputs={"lora_request": adapter})

    first, second = dispatch_request(1), dispatch_request(2)
    assert second.find_report("refused").reason == "adapters"
    assert engine.control.load.active_adapters == [b"adapter1"]
    gateway.assign_prefill(first, None)
    run_until(lambda: first.response.is_finished, engine)
    assert dispatch_request(2).find_report("arrived")


@pytest.mark.parametrize("name", ["max_num_active_seqs", "max_num_queued_reqs"])
def test_lowest_limit_on_sequences_applies(gateway, name):
    engine = gateway.start_engine("kv_consumer", arguments={name: 1})
    requests = [gateway.dispatch_decode(engine, create_prompt(10)) for _ in range(2)]
    assert requests[1].find_report("refused").reason == "streams"


@pytest.mark.parametrize("error_class", [QueueOverflowError, MaxQueuedTokensError])
def test_gateway_recognizes_the_errors_of_a_full_queue(error_class):
    text = "try again later or on a different instance"
    assert text in str(error_class())
    assert text in (REPOSITORY / "src/gateway/classify_response.cpp").read_text()
