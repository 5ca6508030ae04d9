"""A stream that moves to another decode instance is the stream of one plain instance."""

import base64
import contextlib
import io
import operator
import os
import re
import secrets
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from PIL import Image
from transformers import AutoTokenizer

from harness.architecture_models import MODELS
from harness.architectures import write_checkpoint
from harness.engine import CACHE_BYTES, ENVIRONMENT, FLAGS, MODEL, START_TIMEOUT_S, Engine
from harness.faults import apply_fault
from harness.fleet import Fleet, FleetOptions
from harness.oracle import LOGPROB_TOLERANCE
from harness.processes import ProcessGroup, fetch_metric, fetch_text, find_free_port, wait_until
from harness.streams import read_stream
from replay_plugins import (
    ANY_TOKEN,
    ANY_WORD,
    HAS_FIRST_MODEL_RUNNER,
    MARKER_VARIABLE,
    SCRIPT_ARGUMENT,
    SCRIPT_FLAG,
)

pytestmark = pytest.mark.filterwarnings("ignore:deprecated:DeprecationWarning")

CONCURRENT_CUT_COUNT = 8
# Other text has a token for each byte.
WORDS = ["<think>", "</think>", "<tool_call>", "</tool_call>", '{"name": "', '", "arguments": ']
CHAT_TEMPLATE = (
    "{% for message in messages %}{% if message.content is string %}{{ message.content }}"
    "{% else %}{% for part in message.content %}"
    "{{ part.text or '<|vision_start|><|image_pad|><|vision_end|>' }}"
    "{% endfor %}{% endif %}\n{% endfor %}"
    "{% if 'Think' not in messages[-1].content | string %}<think></think>{% endif %}"
)
ENGINE_FLAGS = [
    *("--block-size=32", "--max-model-len=2048", "--shutdown-timeout=1"),
    *("--enable-auto-tool-choice", "--tool-call-parser=hermes", "--reasoning-parser=qwen3"),
    SCRIPT_FLAG,
    '--limit-mm-per-prompt={"image": 1, "video": 0}',
    '--compilation-config={"custom_ops": ["none"]}',
]
PROMPT = "A miller lived by a river, and each spring the water rose a little higher. " * 2
SCHEMA = {
    "type": "object",
    "properties": {"id": {"enum": ["Köln", "京都"]}, "count": {"enum": [7, 42]}},
    "required": ["id", "count"],
    "additionalProperties": False,
}
FUNCTIONS = [{"name": "go", "parameters": SCHEMA}, {"name": "wait", "parameters": {}}]
CALLS = (
    '<tool_call>{"name": "go", "arguments": {"id": "京都", "count": 7}}</tool_call>'
    '<tool_call>{"name": "wait", "arguments": {}}</tool_call><eos>'
)
# The penalties decide between these tokens.
BIAS = {"logit_bias": {str(token_id): 20 for token_id in range(300, 306)}}
SAMPLING = {"temperature": 1, "logprobs": True, "top_logprobs": 3, "return_token_ids": True}
WITH_USAGE = {"stream_options": {"include_usage": True}}


def create_image_url():
    file = io.BytesIO()
    Image.radial_gradient("L").resize((112, 112)).convert("RGB").save(file, "PNG")
    return "data:image/png;base64," + base64.b64encode(file.getvalue()).decode()


def create_case(route, prompt=PROMPT, max_tokens=12, **fields):
    """In the field `script`, the model chooses any token for a ?, and any word for a *."""
    messages = [{"role": "user", "content": prompt}]
    return route, {
        "chat": {"messages": messages, "max_tokens": max_tokens} | WITH_USAGE,
        "completions": {"prompt": prompt, "max_tokens": max_tokens} | WITH_USAGE,
        "responses": {"input": prompt, "max_output_tokens": max_tokens},
        "messages": {"messages": messages, "max_tokens": max_tokens},
    }[route] | {"temperature": 0} | fields


CHAT_TOOLS = [{"type": "function", "function": each} for each in FUNCTIONS]
JSON_FORMAT = {"type": "json_schema", "json_schema": {"name": "answer", "schema": SCHEMA}}
AGENT = {"prompt": PROMPT + "Think.", "max_tokens": 99, "script": f"<think>a??</think>b<c{CALLS}"}
IMAGE = [{"type": "image_url", "image_url": {"url": create_image_url()}}]
CASES = {
    "text": create_case("chat", max_tokens=40),
    "end_token": create_case("chat", script="?????<eos>"),
    "multibyte": create_case("chat", max_tokens=16, script="é🌍?京都?"),
    "stop_string": create_case("chat", max_tokens=30, script="abc abd abe", stop=["abd x", "d ab"]),
    "stop_string_kept": create_case(
        "chat", script="a京b京c?", stop=["京c"], include_stop_str_in_output=True
    ),
    "stop_token": create_case("chat", script="????!", stop_token_ids=[0]),
    "min_tokens": create_case("chat", min_tokens=8, script="<eos>" * 12),
    "presence_penalty": create_case("chat", presence_penalty=2, **BIAS),
    "frequency_penalty": create_case("chat", frequency_penalty=2, **BIAS),
    "repetition_penalty": create_case("chat", repetition_penalty=1.2, **BIAS),
    "bad_words": create_case("chat", script="abcabc??", bad_words=["cab"]),
    "stream_interval": create_case("chat", max_tokens=20, stream_interval=3),
    "token_ids": create_case("chat", return_token_ids=True),
    "logprobs": create_case("chat", script="?京?", logprobs=True, top_logprobs=3),
    "schema": create_case("chat", max_tokens=50, response_format=JSON_FORMAT),
    "regex": create_case("chat", structured_outputs={"regex": r"\d{3}-[a-f]{4}"}),
    "reasoning": create_case("chat", PROMPT + "Think.", script="<think>a???</think>b"),
    "hidden_reasoning": create_case(
        "chat", PROMPT + "Think.", script="<think>a???</think>b", include_reasoning=False
    ),
    "reasoning_budget": create_case(
        "chat", PROMPT + "Think.", script="<think>a", thinking_token_budget=5
    ),
    "reasoning_schema": create_case(
        "chat", PROMPT + "Think.", 50, script="<think>a?</think>", response_format=JSON_FORMAT
    ),
    "tools": create_case("chat", tools=CHAT_TOOLS, **AGENT),
    "named_tool": create_case(
        "chat",
        max_tokens=50,
        tools=CHAT_TOOLS,
        tool_choice={"type": "function", "function": {"name": "go"}},
    ),
    "required_tool": create_case("chat", max_tokens=40, tools=CHAT_TOOLS, tool_choice="required"),
    "image": create_case("chat", [*IMAGE, {"type": "text", "text": PROMPT}]),
    "completion": create_case("completions", frequency_penalty=1, **BIAS),
    "completion_echo": create_case("completions", echo=True, script="?京"),
    "completion_logprobs": create_case("completions", logprobs=2, script="?京"),
    # With top_k 1, sampling is greedy, but vLLM permits several choices.
    "choices": create_case("chat", n=3, temperature=1, top_k=1, script="?????<eos>"),
    "response": create_case("responses"),
    # For a part of a character, this route has log probabilities only if vLLM merges its chunk.
    "response_logprobs": create_case(
        "responses", script="*" * 12, include=["message.output_text.logprobs"], top_logprobs=2
    ),
    "response_schema": create_case(
        "responses",
        max_tokens=50,
        text={"format": {"type": "json_schema", "name": "answer", "schema": SCHEMA}},
    ),
    "response_tools": create_case(
        "responses", tools=[{"type": "function"} | each for each in FUNCTIONS], **AGENT
    ),
    "message": create_case("messages"),
    "message_stop": create_case("messages", script="abc abd", stop_sequences=["c ab"]),
    "message_tools": create_case(
        "messages",
        tools=[{"name": each["name"], "input_schema": each["parameters"]} for each in FUNCTIONS],
        **AGENT,
    ),
}
SEEDED = {"temperature": 1, "seed": 5}
SEEDED_CASES = {
    "text": create_case("chat", max_tokens=30, **SAMPLING | SEEDED),
    "truncated": create_case("chat", top_k=50, top_p=0.9, min_p=0.01, **SEEDED),
    "penalty": create_case("completions", frequency_penalty=1, **BIAS | SEEDED),
    "choices": create_case("chat", n=3, **SEEDED),
    "tools": create_case("chat", tools=CHAT_TOOLS, **AGENT | SEEDED),
    "regex": create_case("chat", structured_outputs={"regex": r"\d{3}-[a-f]{4}"}, **SEEDED),
    "response": create_case("responses", **SEEDED),
}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replay") / "model"
    write_checkpoint(directory, MODELS["Qwen2_5_VLForConditionalGeneration/qwen2_5_vl_text"])
    tokenizer = AutoTokenizer.from_pretrained(directory)
    tokenizer.add_tokens(WORDS)
    tokenizer.chat_template = CHAT_TEMPLATE
    tokenizer.save_pretrained(directory)
    (directory.parent / "markers").mkdir()
    return directory


@pytest.fixture(scope="module")
def tokenizer(model):
    return AutoTokenizer.from_pretrained(model)


@pytest.fixture(scope="module")
def engines(model):
    """Yields a fleet, and the URL of an instance without the connector."""
    environment = {
        "VLLM_SERVER_DEV_MODE": "1",
        "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), os.environ["PYTHONPATH"]]),
        MARKER_VARIABLE: str(model.parent / "markers"),
    }
    options = FleetOptions(
        model.parent / "fleet",
        prefill_count=1,
        decode_count=2,
        dtype="float32",
        model=str(model),
        prefill_flags=ENGINE_FLAGS,
        decode_flags=[*ENGINE_FLAGS, "--middleware=replay_plugins.CuttingMiddleware"],
        environment=environment,
    )
    command = [Path(sys.executable).with_name("vllm"), "serve", model, *FLAGS.split()]
    command += [*ENGINE_FLAGS, "--dtype=float32", "--kv-cache-memory-bytes", CACHE_BYTES]
    command += [
        "--served-model-name",
        MODEL,
        "--host=127.0.0.1",
        "--port",
        port := find_free_port(),
    ]
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        plain = ProcessGroup(command, model.parent / "plain.log", ENVIRONMENT | environment)
        stack.callback(plain.kill)
        fleet.wait_until_ready()
        plain.wait_for_url(f"http://127.0.0.1:{port}/health", START_TIMEOUT_S)
        yield fleet, f"http://127.0.0.1:{port}"


@pytest.fixture(scope="module")
def fleet(engines):
    return engines[0]


@pytest.fixture(scope="module")
def plain_url(engines):
    return engines[1]


def encode_script(tokenizer, body):
    token_ids = []
    for part in re.split(r"([?*])", body.get("script", "")):
        token_ids += {"?": [ANY_TOKEN], "*": [ANY_WORD]}.get(part) or tokenizer.encode(part)
    body = {key: value for key, value in body.items() if key != "script"}
    return body | ({"vllm_xargs": {SCRIPT_ARGUMENT: token_ids}} if token_ids else {})


def approximate_floats(value):
    if isinstance(value, dict):
        return {key: approximate_floats(member) for key, member in value.items()}
    if isinstance(value, list):
        return list(map(approximate_floats, value))
    return pytest.approx(value, abs=LOGPROB_TOLERANCE) if isinstance(value, float) else value


def create_request_id(event_count):
    return f"cut-{event_count}-{secrets.token_hex(8)}"


def count_markers(model, request_ids, kind):
    return sum((model.parent / "markers" / f"{each}.{kind}").exists() for each in request_ids)


@pytest.fixture
def read_cut_streams(gateway_url, model, record_property):
    def read_streams(route, body, event_counts):
        """Returns a stream for each cut. One that the client has not seen yet just restarts."""
        request_ids = list(map(create_request_id, event_counts))

        def read_cut_stream(index):
            # Without a salt, the second instance soon has the prompt and the output in its cache.
            salt = {"cache_salt": request_ids[index]} if index % 2 else {}
            return read_stream(gateway_url, route, body | salt, request_ids[index])

        with ThreadPoolExecutor(CONCURRENT_CUT_COUNT) as executor:
            streams = list(executor.map(read_cut_stream, range(len(request_ids))))
        assert count_markers(model, request_ids, "declined") == 0
        replay_count = count_markers(model, request_ids, "replayed")
        assert replay_count > 0
        record_property("cut_count", len(streams))
        record_property("replay_count", replay_count)
        return streams

    return read_streams


def assert_possible_sample(plain_url, body, stream):
    """Makes the plain instance write each choice's tokens, and compares the log probabilities."""
    completion_token_count = 0
    for index, choice in enumerate(stream.answer["choices"]):
        parts = [each for event in stream.events for each in event["choices"]]
        script = [
            token_id
            for each in parts
            if each["index"] == index
            for token_id in each.get("token_ids") or ()
        ]
        forced_body = body | {"n": 1, "temperature": 0, "vllm_xargs": {SCRIPT_ARGUMENT: script}}
        [expected_choice] = read_stream(plain_url, "chat", forced_body).answer["choices"]
        assert choice == approximate_floats(expected_choice | {"index": index})
        completion_token_count += len(script)
    assert stream.answer["usage"]["completion_tokens"] == completion_token_count


@pytest.mark.parametrize("name", CASES)
def test_cut_after_any_event_gives_the_answer_of_a_plain_instance(
    read_cut_streams, plain_url, tokenizer, name
):
    route, body = CASES[name][0], encode_script(tokenizer, CASES[name][1])
    expected = read_stream(plain_url, route, body)

    for stream in read_cut_streams(route, body, range(1, len(expected.events) + 1)):
        assert stream.answer == approximate_floats(expected.answer)


@pytest.mark.parametrize("choice_count", [1, 3])
def test_sampled_stream_has_the_log_probabilities_of_a_plain_instance(
    read_cut_streams, plain_url, tokenizer, choice_count
):
    # The choices end at different times.
    bias = {str(tokenizer.eos_token_id): 5 if choice_count > 1 else -100}
    _, body = create_case("chat", max_tokens=20, n=choice_count, logit_bias=bias, **SAMPLING)
    streams = read_cut_streams("chat", body, range(1, 24))

    assert len({str(stream.answer["choices"]) for stream in streams}) == len(streams)
    for stream in streams:
        assert_possible_sample(plain_url, body, stream)


def test_long_replay_takes_its_prompt_from_a_handoff(fleet, gateway_url, plain_url, model):
    """The replay takes several steps. With `stream_interval`, no two chunks are merged."""
    fields = {"ignore_eos": True, "stream_interval": 50, "cache_salt": secrets.token_hex(8)}
    _, body = create_case("chat", PROMPT * 5, max_tokens=800, **SAMPLING | fields)
    generation_counts = [count_generated_tokens(engine) for engine in fleet.decode_engines]
    transfer_count = fleet.count_transfers()
    stream = read_stream(gateway_url, "chat", body, request_id := create_request_id(14))

    assert count_markers(model, [request_id], "replayed") == 1
    assert_possible_sample(plain_url, body, stream)
    wait_until(lambda: fleet.count_transfers() == transfer_count + 2, "the transfers' metric")
    new_counts = map(count_generated_tokens, fleet.decode_engines)
    assert min(map(operator.sub, new_counts, generation_counts)) <= 800 - 600


def count_generated_tokens(engine):
    return fetch_metric(engine.url, "vllm:generation_tokens_total")


@pytest.mark.skipif(not HAS_FIRST_MODEL_RUNNER, reason="the second model runner replays it")
@pytest.mark.parametrize("is_cut_after_usage", [False, True])
def test_seeded_stream_is_repeated(gateway_url, plain_url, model, is_cut_after_usage):
    _, body = create_case("chat", "Hello", max_tokens=40, temperature=1, seed=5, ignore_eos=True)
    # With `stream_interval`, both streams have the same number of events.
    body |= {"stream_interval": 40} if is_cut_after_usage else {}
    expected = read_stream(plain_url, "chat", body)
    request_id = create_request_id(len(expected.events) if is_cut_after_usage else 8)
    stream = read_stream(gateway_url, "chat", body, request_id)

    assert stream.answer == expected.answer
    assert count_markers(model, [request_id], "cut") == 1
    assert count_markers(model, [request_id], "replayed") == 0


@pytest.mark.skipif(HAS_FIRST_MODEL_RUNNER, reason="the first model runner restarts a generator")
@pytest.mark.parametrize("name", SEEDED_CASES)
def test_seeded_stream_is_that_of_a_plain_instance(read_cut_streams, plain_url, tokenizer, name):
    route, body = SEEDED_CASES[name][0], encode_script(tokenizer, SEEDED_CASES[name][1])
    expected = read_stream(plain_url, route, body)
    assert read_stream(plain_url, route, body | {"seed": 6}).answer != expected.answer

    for stream in read_cut_streams(route, body, range(1, len(expected.events) + 1)):
        assert stream.answer == approximate_floats(expected.answer)


def test_replay_parameters_of_a_client_have_no_effect(fleet, gateway_url, plain_url):
    _, body = create_case("chat")
    expected = read_stream(plain_url, "chat", body)
    parameters = {"replay": '"digest",300', "replayed_token_ids": [300]}
    body |= {"kv_transfer_params": parameters, "vllm_xargs": parameters}

    for url in gateway_url, fleet.decode_engines[0].url:
        assert read_stream(url, "chat", body).answer == expected.answer


@contextlib.contextmanager
def drain_engine(engine):
    os.kill(engine.group.pid, signal.SIGTERM)
    try:
        yield
    finally:
        engine.restart()


@contextlib.contextmanager
def pause_all_engines(fleet):
    for engine in fleet.decode_engines:
        fetch_text(f"{engine.url}/pause?mode=abort&clear_cache=false", {}, timeout_s=120)
    time.sleep(10)  # Longer than ten attempts take.
    for engine in fleet.decode_engines:
        fetch_text(f"{engine.url}/resume", {}, timeout_s=120)
    yield


def inject_fault(fleet, engine, fault):
    if fault == "pause_all":
        return pause_all_engines(fleet)
    return drain_engine(engine) if fault == "drain" else apply_fault(fleet, engine, fault)


@pytest.mark.parametrize("fault", ["pause", "pause_core", "pause_all", "kill", "drain"])
def test_no_sampled_stream_fails_with_its_instance(
    fleet, gateway_url, plain_url, model, fault, record_property
):
    token_count, routes = 1000, ["chat", "completions", "responses", "messages"] * 2
    fields = {"temperature": 1, "vllm_xargs": {SCRIPT_ARGUMENT: [ANY_WORD] * token_count}}
    bodies = [
        create_case(
            route, max_tokens=token_count, **(SAMPLING if route == "chat" else {}) | fields
        )[1]
        for route in routes
    ]
    request_ids = [create_request_id(2 * token_count) for _ in routes]
    event_counts = dict.fromkeys(request_ids, 0)

    def read_counted_stream(route, body, request_id):
        def count_event(stream):
            event_counts[request_id] = len(stream.events)

        return read_stream(gateway_url, route, body, request_id, count_event)

    with ThreadPoolExecutor(len(routes)) as executor:
        results = executor.map(read_counted_stream, routes, bodies, request_ids)
        wait_until(lambda: min(event_counts.values()) >= 100, "the streams' first events")
        engine = max(fleet.decode_engines, key=Engine.count_open_requests)
        with inject_fault(fleet, engine, fault):
            streams = list(results)
    fleet.wait_until_ready()

    assert count_markers(model, request_ids, "replayed") > 0
    for route, body, stream in zip(routes, bodies, streams, strict=True):
        if route == "chat":
            assert_possible_sample(plain_url, body, stream)
        assert len(re.findall(r"w\d{3}", stream.get_text())) == token_count
    record_property("max_gap_s", max(stream.get_max_gap_s() for stream in streams))
