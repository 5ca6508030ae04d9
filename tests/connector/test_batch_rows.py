"""In vLLM's first model runner, each request has the tokens that it has alone on a plain instance,
whatever the connector does to the batch. journal/batch-state.md lists the cases."""

import random
from unittest import mock

import pytest
import torch

pytest.importorskip("vllm.v1.worker.gpu_input_batch", reason="vLLM 0.36 has no first model runner")

from vllm.v1.sample import rejection_sampler

from handoffs import create_prompt, run_prefill, run_until
from kvhandoff.vllm import _first_model_runner
from kvhandoff.vllm._scheduler_control import SchedulerControl
from sampling_engine import REASONING_END, REASONING_START, SamplingEngine, replace_kernels
from synthetic_engine import create_config

MAX_TOKENS = 14
SEEDED = {"temperature": 1.5, "seed": 7}
FEATURES = {
    "none": {},
    "exhausted_budget": {"thinking_token_budget": 0},
    "budget": {"thinking_token_budget": 5},
    "unused_budget": {"thinking_token_budget": 100},
    "seed": SEEDED,
    "top_k": SEEDED | {"top_k": 2},
    "top_p": SEEDED | {"top_p": 0.6},
    "min_p": SEEDED | {"min_p": 0.6},
    "presence_penalty": {"presence_penalty": 2},
    "frequency_penalty": {"frequency_penalty": 2},
    "repetition_penalty": {"repetition_penalty": 2},
    "logit_bias": {"logit_bias": {10: 1.5}},
    "allowed_token_ids": {"allowed_token_ids": [10, 11, 500]},
    "bad_words": {"_bad_words_token_ids": [[10], [11, 12]]},
    "min_tokens": {"min_tokens": 6, "stop_token_ids": [10, 11, 12]},
}
SPECULATION = {"method": "ngram", "num_speculative_tokens": 2}


@pytest.fixture(params=[None, SPECULATION], ids=["plain", "speculation"])
def speculation(request):
    return request.param


@pytest.fixture
def start_engine(model, resources, speculation, monkeypatch):
    monkeypatch.setenv("VLLM_USE_V2_MODEL_RUNNER", "0")
    replace_kernels(monkeypatch)

    def start(role, step_token_count=1024):
        arguments = {"speculative_config": speculation, "max_num_batched_tokens": step_token_count}
        engine = SamplingEngine(create_config(model, role, **arguments), block_count=256)
        resources.callback(engine.close)
        return engine

    return start


def create_cases(speculation, prompt_length=40):
    """Returns a prompt that ends inside its reasoning, and sampling parameters, for each name."""
    # vLLM refuses these with speculation.
    names = [name for name in FEATURES if not (speculation and name in ("min_p", "logit_bias"))]
    return {
        name: (
            create_prompt(prompt_length, seed=index) + REASONING_END + REASONING_START,
            {"temperature": 0} | FEATURES[name],
        )
        for index, name in enumerate(names)
    }


def assert_plain_answers(start_engine, cases, responses):
    """`responses` has pairs of a name and a response."""
    with mock.patch.object(_first_model_runner, "isolate_rows"):
        plain = start_engine("kv_consumer")
    expected = {}
    for name, (prompt, sampling) in cases.items():
        response = plain.submit_request(prompt, MAX_TOKENS, **sampling)
        run_until(lambda response=response: response.is_finished, plain)
        expected[name] = response.token_ids
    assert expected["exhausted_budget"][:3] == expected["budget"][5:8] == REASONING_END
    assert [name for name, response in responses if response.token_ids != expected[name]] == []


def run_traffic(engine, cases, disturb_batch=lambda generator: None, create_ticket=None):
    """Sends each case three times, in a random order and beside the others."""
    generator, responses = random.Random(1), []
    names = generator.sample(list(cases) * 3, 3 * len(cases))
    while names or not all(response.is_finished for _, response in responses):
        if names and generator.random() < 0.6:
            prompt, sampling = cases[name := names.pop()]
            options = sampling | {"cache_salt": str(len(names))}
            ticket = create_ticket and create_ticket(prompt, options)
            responses.append((name, engine.submit_request(prompt, MAX_TOKENS, ticket, **options)))
            if ticket:
                run_until(lambda: responses[-1][1].token_ids, engine)
        disturb_batch(generator)
        engine.run_step()
    return responses


def test_rows_that_only_join_and_end(start_engine, speculation):
    cases = create_cases(speculation)
    assert_plain_answers(start_engine, cases, run_traffic(start_engine("kv_consumer"), cases))


@pytest.mark.parametrize("max_tokens", [1, MAX_TOKENS], ids=["one_token", "cancelled"])
def test_removed_row_leaves_no_state(start_engine, speculation, max_tokens):
    """A prefill request ends after one token, and the loser of a hedge is cancelled."""
    engine, cases, responses = start_engine("kv_both"), create_cases(speculation), []
    pairs = [(name, "none") for name in cases] + [("budget", name) for name in cases]
    for removed_name, moved_name in pairs:
        prompt, sampling = cases[removed_name]
        sampling = sampling | {"min_tokens": min(sampling.get("min_tokens", 0), max_tokens)}
        removed = engine.submit_request(prompt, max_tokens, **sampling)
        prompt, sampling = cases[moved_name]
        responses.append((moved_name, engine.submit_request(prompt, MAX_TOKENS, **sampling)))
        engine.run_step()
        engine.abort_request(removed)
        run_until(engine.is_idle, engine)

    assert_plain_answers(start_engine, cases, responses)


def test_prompts_of_several_steps(start_engine, speculation):
    engine, cases = start_engine("kv_consumer", 64), create_cases(speculation, 150)
    assert_plain_answers(start_engine, cases, run_traffic(engine, cases))


@pytest.mark.parametrize("is_prefill", [True, False], ids=["paused_prefill", "skipped_stream"])
def test_row_keeps_its_state_outside_the_batch(start_engine, speculation, is_prefill):
    engine = start_engine("kv_consumer", 64 if is_prefill else 1024)
    cases, control = create_cases(speculation, 150), SchedulerControl(engine.scheduler)

    def pause_requests(generator):
        for request in engine.scheduler.running:
            is_paused = request.is_prefill_chunk == is_prefill and generator.random() < 0.3
            control.set_paused(request, is_paused)

    assert_plain_answers(start_engine, cases, run_traffic(engine, cases, pause_requests))


@pytest.mark.parametrize("speculation", [None])  # vLLM drops a preempted request's proposals.
def test_preempted_rows_keep_their_state(start_engine):
    engine, cases = start_engine("kv_consumer", 64), create_cases(None)

    def preempt_requests(generator):
        if generator.random() < 0.1:
            engine.preempt_running_requests()

    assert_plain_answers(start_engine, cases, run_traffic(engine, cases, preempt_requests))


def test_loaded_rows(start_engine, speculation):
    prefill, decode = start_engine("kv_producer"), start_engine("kv_consumer")
    cases = create_cases(speculation)

    def create_ticket(prompt, options):
        return run_prefill(prefill, prompt, **options | {"min_tokens": 0})

    responses = run_traffic(decode, cases, lambda _: prefill.run_step(), create_ticket)
    assert {response.parameters["kv_path"] for _, response in responses} == {"transfer"}
    assert_plain_answers(start_engine, cases, responses)


@pytest.mark.parametrize("speculation", [SPECULATION])
def test_proposals_get_the_sampling_parameters_of_their_rows(start_engine):
    start_engine("kv_consumer")
    temperatures, ends = torch.tensor([0.5, 0.25, 0, 2]), torch.tensor([2, 2, 3, 5]).int()
    expanded = rejection_sampler.expand_batch_to_tokens(temperatures, ends, 5, 0, 1)
    assert expanded.tolist() == [0.5, 0.5, 1, 2, 2]
