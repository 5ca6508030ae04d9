"""vLLM's API server sends the same events again for the records of a stream, and then continues."""

import contextlib
import json
import math
import operator
import re
import time

import httpx
import numpy
import pytest
from vllm.config import ReasoningConfig, WatermarkConfig
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.sampling_params import SamplingParams
from vllm.v1.engine import EngineCoreOutput, FinishReason
from vllm.v1.outputs import LogprobsLists

from api_server import CHAT_TEMPLATE, TIMEOUT_S, ApiServer, ScriptedCore, write_tokenizer
from synthetic_engine import VOCABULARY_SIZE, write_model

TEXT = 'é<b 京<tool_call>{"name": "go", "arguments": {"n": 1}}</tool_call>'
FUNCTION = {"name": "go", "parameters": {"type": "object"}}
CHAT = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 100}
CHAT_PATH = "/v1/chat/completions"
SHORT_CHAT = CHAT | {"max_tokens": 12, "stream_options": {"include_usage": True}}
REQUESTS = {
    "chat": (CHAT_PATH, CHAT | {"tools": [{"type": "function", "function": FUNCTION}]}),
    "logprobs": (CHAT_PATH, SHORT_CHAT | {"logprobs": True, "top_logprobs": 1}),
    "stop": (CHAT_PATH, CHAT | {"stop": ["<b x", "京<t"]}),
    "echo": (CHAT_PATH, SHORT_CHAT | {"echo": True}),
    "choices": (CHAT_PATH, SHORT_CHAT | {"n": 3}),
    "completion": ("/v1/completions", {"prompt": "Hello", "echo": True, "stream_interval": 4}),
    "responses": ("/v1/responses", {"input": "Hello", "tools": [FUNCTION | {"type": "function"}]}),
    "messages": (
        "/v1/messages",
        CHAT | {"tools": [{"name": "go", "input_schema": FUNCTION["parameters"]}]},
    ),
}
IDENTIFIER = re.compile(r'"(id|item_id|call_id|created|created_at)":[^,}]+')


def get_parameters(request):
    return request.sampling_params.extra_args["kv_transfer_params"]


class ContinuingCore(ScriptedCore):
    """Each sequence is `TEXT`, in chunks of up to 3 tokens. It omits the replayed ones.

    Sequence i of several ends after 4 * (i + 1) tokens.
    """

    def __init__(self, tokenizer):
        super().__init__(tokenizer)
        self.output_interval_s = 0.001

    async def add_request_async(self, request):
        self.requests.append(request)
        sampling = request.sampling_params
        token_ids = [*self._tokenizer.encode(TEXT), self._tokenizer.eos_token_id]
        if index := re.match(r"(\d)_", request.request_id):
            token_ids[4 * int(index[1]) + 3 :] = token_ids[-1:]
        reason = FinishReason.STOP if len(token_ids) <= sampling.max_tokens else FinishReason.LENGTH
        del token_ids[sampling.max_tokens :]
        offset = len(get_parameters(request).get("replayed_token_ids", ()))
        while chunk := token_ids[offset : offset + 1 + offset % 5 % 3]:
            offset += len(chunk)
            output = EngineCoreOutput(request.request_id, chunk)
            output.finish_reason = reason if offset == len(token_ids) else None
            logprobs = LogprobsLists(
                numpy.array([[token_id, 0] for token_id in chunk]),
                numpy.array([[-token_id / 7, -math.inf] for token_id in chunk]),
                numpy.full(len(chunk), 2),
            )
            self._put_output(output, None if sampling.logprobs is None else logprobs)


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    model = write_model(tmp_path_factory.mktemp("replay") / "model")
    write_tokenizer(model)
    flags = ["--enable-auto-tool-choice", "--tool-call-parser", "hermes"]
    flags += ["--chat-template", "{{ strftime_now('%Y%j') }}" + CHAT_TEMPLATE]
    with contextlib.ExitStack() as resources:
        yield ApiServer(model, flags, resources, ContinuingCore)


def fetch_events(server, path, body, records="", **parameters):
    """Returns each event's records or None, and its text without identifiers."""
    server.core.requests.clear()
    parameters = {"kvhandoff": "dispatch", "replay": records} | parameters
    body = {"model": "model", "stream": True, "kv_transfer_params": parameters} | body
    response = httpx.post(server.url + path, json=body, timeout=TIMEOUT_S, trust_env=False)
    assert response.status_code == 200, response.text
    events = re.finditer(r"(?:replay: (.*)\n)?((?:.+\n)+)\n", response.text)
    return [(event[1], IDENTIFIER.sub("", event[2])) for event in events]


def join_records(events):
    return "".join(records or "" for records, _ in events)


def list_texts(events):
    return [text for _, text in events]


def list_token_ids(records):
    """Returns the tokens of each sequence."""
    token_ids = {}
    for record in json.loads(f"[{records}]")[1:]:
        for index, chunk, *_ in [[0, [record]]] if isinstance(record, int) else record:
            token_ids.setdefault(index, []).extend(chunk)
    return token_ids


@pytest.mark.parametrize(("path", "body"), REQUESTS.values(), ids=REQUESTS)
def test_replay_of_any_prefix_repeats_its_events_and_continues(server, path, body):
    events = fetch_events(server, path, body)
    token_ids = list_token_ids(join_records(events))
    assert not any('"error":{' in text for text in list_texts(events))

    for count in (index + 1 for index, (records, _) in enumerate(events) if records):
        records = join_records(events[:count])
        replay = fetch_events(server, path, body, records)
        assert list_texts(replay[:count]) == list_texts(events[:count])
        assert {each for each, _ in replay[:count]} - {None} == {""}
        assert list_token_ids(records + join_records(replay)) == token_ids
    assert list_texts(replay) == list_texts(events)


def test_outputs_during_a_long_replay_are_not_merged(server, monkeypatch):
    [(digest, _), *_] = fetch_events(server, CHAT_PATH, CHAT)
    monkeypatch.setattr(server.core, "output_interval_s", 0)
    monkeypatch.setattr("kvhandoff.vllm._stream_replay.MAX_CONSECUTIVE_OUTPUTS", 1)
    records = digest.partition(",")[0] + ",64" * 50
    new_records = json.loads(f"[0{join_records(fetch_events(server, CHAT_PATH, CHAT, records))}]")
    assert all(isinstance(each, int) or len(each[0][1]) <= 3 for each in new_records)
    assert get_parameters(server.core.requests[0])["replayed_token_ids"] == [64] * 50


def assert_not_replayed(server, events):
    assert {records for records, _ in events} == {None}
    assert not any('"error":{' in text for text in list_texts(events))
    assert not any("replay" in str(get_parameters(each)) for each in server.core.requests)


@pytest.mark.parametrize(
    "records",
    [
        ",",
        ",null",
        ",-1",
        ",1.5",
        ",true",
        f",{VOCABULARY_SIZE}",
        "," + "9" * 5000,
        ",1" * 100,
        ",[]",
        ",[[1,[1]]]",
        ',[[0,[1],"abort"]]',
        ',[[0,[1],"length"]],1',
        ",[[0,[1],null,null,[[[1,0,1,null]]]]]",
        "," + "[" * 100_000,
    ],
    ids=lambda records: records[:30],
)
def test_invalid_records_give_an_ordinary_stream(server, records):
    digest = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)).partition(",")[0]
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT, digest + records))


@pytest.mark.parametrize(
    "fields", [{"messages": [{"role": "user", "content": "Hallo"}]}, {"temperature": 0.5}]
)
def test_records_of_another_prompt_or_other_defaults_are_not_replayed(server, fields):
    records = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)[:3])
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT | fields, records))


def assert_replayed(server, path, body, records):
    events = fetch_events(server, path, body, records)
    parameters = get_parameters(server.core.requests[0])
    assert parameters["replayed_token_ids"] == list_token_ids(records)[0]
    return events


@pytest.mark.parametrize(
    "fields",
    [
        {"presence_penalty": 1.5},
        {"frequency_penalty": 1.5},
        {"stop_token_ids": [3]},
        {"structured_outputs": {"regex": "a+"}},
        {"vllm_xargs": {"a": 1}},
    ],
    ids=str,
)
def test_records_of_other_resolved_parameters_are_not_replayed(server, fields):
    records = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)[:3])
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT | fields, records))


@pytest.mark.parametrize(
    ("owner", "name", "value"),
    [
        ("config.model_config", "logprobs_mode", "raw_logits"),
        ("config", "reasoning_config", ReasoningConfig(reasoning_end_str="Now.</think>")),
        ("config.structured_outputs_config", "reasoning_parser", "qwen3"),
        ("config.structured_outputs_config", "disable_any_whitespace", True),
        ("config", "watermark_config", WatermarkConfig(key=1)),
        ("engine.input_processor", "generation_config_fields", {"eos_token_id": [3]}),
    ],
)
def test_records_of_other_server_settings_are_not_replayed(server, monkeypatch, owner, name, value):
    body = SHORT_CHAT | {"temperature": 0}
    records = join_records(fetch_events(server, CHAT_PATH, body)[:3])
    assert_replayed(server, CHAT_PATH, body | {"cache_salt": "a"}, records)
    monkeypatch.setattr(operator.attrgetter(owner)(server), name, value)
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, body, records))


@pytest.fixture
def set_time_zone(monkeypatch):
    def set_zone(name):
        monkeypatch.setenv("TZ", name)
        time.tzset()

    yield set_zone
    monkeypatch.undo()
    time.tzset()


@pytest.mark.parametrize("name", ["chat", "responses", "messages"])
def test_replay_has_the_date_of_the_first_instance(server, set_time_zone, name):
    set_time_zone("WEST+12")
    records = join_records(fetch_events(server, *REQUESTS[name])[:6])
    prompt = server.core.requests[0].prompt_token_ids
    set_time_zone("EAST-12")
    fetch_events(server, *REQUESTS[name])
    assert server.core.requests[0].prompt_token_ids != prompt
    assert_replayed(server, *REQUESTS[name], records)
    assert server.core.requests[0].prompt_token_ids == prompt


def test_chat_with_echo_has_prompt_logprobs_only_without_streaming(server):
    assert join_records(fetch_events(server, *REQUESTS["echo"]))
    sampling = server.core.requests[0].sampling_params
    assert (sampling.prompt_logprobs, sampling.skip_reading_prefix_cache) == (None, False)
    request = ChatCompletionRequest(**REQUESTS["echo"][1] | {"stream_options": None})
    assert request.to_sampling_params(1, {}).prompt_logprobs == 0


def test_records_of_the_previous_format_are_not_replayed(server):
    records = '"0123456789abcdef01234567",1,2'
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT, records))


def record_response(server, max_tokens):
    """Returns the records of 3 tokens. The server's limit has the same effect as the client's."""
    body = {"input": "Hello", "max_output_tokens": max_tokens}
    events = fetch_events(server, "/v1/responses", body)
    records = ""
    for each, _ in events:
        if len(list_token_ids(records or "0").get(0, ())) >= 3:
            break
        records += each or ""
    return records


def test_replay_keeps_the_token_limit_of_the_first_instance(server):
    records = record_response(server, 12)
    *_, (_, text) = assert_replayed(server, "/v1/responses", {"input": "Hello"}, records)
    assert '"max_output_tokens":12,' in text
    assert server.core.requests[0].sampling_params.max_tokens == 12


def test_replay_fails_at_a_lower_token_limit(server):
    records = record_response(server, 100)
    body = {"input": "Hello", "max_output_tokens": 12}
    *_, (_, text) = assert_replayed(server, "/v1/responses", body, records)
    assert "began with max_tokens = 100, but this instance allows only 12" in text
    # The gateway's `inspect_output` relies on both.
    error = json.loads(text.partition("data: ")[2])["error"]
    assert error["code"] == 503
    assert error["message"].startswith("The stream began with max_tokens")


def test_replay_that_ends_before_a_lower_token_limit_completes(server):
    records = record_response(server, 100)
    body = {"input": "Hello", "max_output_tokens": 90}
    *_, (_, text) = assert_replayed(server, "/v1/responses", body, records)
    assert text.startswith("event: response.completed")
    assert '"max_output_tokens":100,' in text


class StatefulProcessor:
    pass


class StatelessProcessor:
    supports_replay = True


def test_each_logits_processor_must_support_replays(server, monkeypatch):
    names = [f"{__name__}:StatelessProcessor"]
    monkeypatch.setattr(server.config.model_config, "logits_processors", names)
    monkeypatch.setattr(SamplingParams, "verify", lambda *_, **__: None)
    records = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)[:3])
    assert_replayed(server, CHAT_PATH, SHORT_CHAT, records)

    names.append(f"{__name__}:StatefulProcessor")
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT))


def test_stop_string_that_was_not_recorded_is_an_error(server):
    body = SHORT_CHAT | {"stop": ["é"]}
    header = join_records(fetch_events(server, CHAT_PATH, body)).partition(",")[0]
    chunks = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)[:-3]).partition(",")[2]
    events = fetch_events(server, CHAT_PATH, body, f"{header},{chunks}")
    assert '"error":{' in events[0][1]
    assert not server.engine.output_processor.has_unfinished_requests()


def select_model_runner(server, monkeypatch, is_second):
    monkeypatch.setattr(type(server.config), "use_v2_model_runner", is_second, raising=False)


def test_seeded_stream_is_not_recorded_with_the_first_model_runner(server, monkeypatch):
    select_model_runner(server, monkeypatch, is_second=False)
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT | {"seed": 1}))


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a stream without records has no `prompt_time`"
)
def test_repetition_has_the_date_of_the_first_instance(server, monkeypatch, set_time_zone):
    select_model_runner(server, monkeypatch, is_second=False)
    body = SHORT_CHAT | {"seed": 1}
    set_time_zone("WEST+12")
    records = join_records(fetch_events(server, CHAT_PATH, body)[:3])
    prompt = server.core.requests[0].prompt_token_ids
    set_time_zone("EAST-12")
    fetch_events(server, CHAT_PATH, body, records)
    assert server.core.requests[0].prompt_token_ids == prompt


def test_seeded_stream_is_replayed_only_with_the_same_random_numbers(server, monkeypatch):
    select_model_runner(server, monkeypatch, is_second=True)
    body = SHORT_CHAT | {"seed": 1}
    records = join_records(fetch_events(server, CHAT_PATH, body)[:3])
    fetch_events(server, CHAT_PATH, body, records)
    parameters = get_parameters(server.core.requests[0])
    assert parameters["replayed_token_ids"] == list_token_ids(records)[0]

    monkeypatch.setattr(server.config.model_config, "use_fp64_gumbel", True)
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, body, records))


@pytest.mark.parametrize(
    "parameters",
    [{"kvhandoff": ""}, {"do_remote_prefill": True}, {"has_side_effects": True}, {"replay": None}],
)
def test_only_a_gateway_can_ask_for_a_replay(server, parameters):
    records = join_records(fetch_events(server, CHAT_PATH, SHORT_CHAT)[:3])
    parameters = parameters | {"replayed_token_ids": [1]}
    assert_not_replayed(server, fetch_events(server, CHAT_PATH, SHORT_CHAT, records, **parameters))


def test_records_of_a_batch_are_invalid(server):
    body = {"prompt": ["a", "a"], "max_tokens": 3}
    records = join_records(fetch_events(server, "/v1/completions", body))
    assert_not_replayed(server, fetch_events(server, "/v1/completions", body, records))
