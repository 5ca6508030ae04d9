"""The official Python client, and requests as other clients send them."""

import json
import urllib.request

import pytest

MESSAGES = [
    {"role": "system", "content": "Answer briefly."},
    {"role": "user", "content": 'Grüße, 世界 🙂\n"quoted" ' * 40},
]
CHAT_BODY = {"model": "fake-model", "messages": MESSAGES, "max_tokens": 4}
TEXT_BODY = {"model": "fake-model", "prompt": "word " * 200, "max_tokens": 4}


@pytest.fixture
def openai():
    return pytest.importorskip("openai")


@pytest.fixture
def create_client(openai, exit_stack):
    def create(cluster, api_key="unused", **options):
        base_url = cluster.gateways[0] + "/v1"
        return exit_stack.enter_context(
            openai.OpenAI(base_url=base_url, api_key=api_key, **options)
        )

    return create


def test_python_client_streams_a_chat(shared_cluster, create_client):
    *chunks, usage_chunk = create_client(shared_cluster).chat.completions.create(
        **CHAT_BODY, stream=True, stream_options={"include_usage": True}
    )

    texts = [chunk.choices[0].delta.content for chunk in chunks]
    assert all(texts)
    assert "".join(texts) == shared_cluster.model.compute_text(CHAT_BODY)
    assert chunks[0].choices[0].delta.role == "assistant"
    assert [chunk.choices[0].finish_reason for chunk in chunks] == [None, None, None, "length"]
    assert (usage_chunk.usage.prompt_tokens, usage_chunk.usage.completion_tokens) == (164, 4)


def test_stream_has_the_token_ids_that_its_client_asks_for(shared_cluster, create_client):
    client = create_client(shared_cluster)
    body = {**TEXT_BODY, "prompt": [1, 2, 3], "extra_body": {"return_token_ids": True}}
    choices = [chunk.choices[0] for chunk in client.completions.create(**body, stream=True)]

    assert choices[0].prompt_token_ids == [1, 2, 3]
    expected_ids = client.completions.create(**body).choices[0].token_ids
    assert [token_id for choice in choices for token_id in choice.token_ids] == expected_ids


def test_python_client_gets_whole_responses_and_the_model(shared_cluster, create_client):
    client = create_client(shared_cluster)
    chat = client.chat.completions.create(**CHAT_BODY, temperature=0.2, n=1, stop=None)
    text = client.completions.create(**TEXT_BODY)

    assert chat.choices[0].message.content == shared_cluster.run_reference(CHAT_BODY)
    assert text.choices[0].text == shared_cluster.model.compute_text(TEXT_BODY)
    assert text.usage.total_tokens == 204
    assert [model.id for model in client.models.list()] == ["fake-model"]
    assert client.models.retrieve("fake-model").id == "fake-model"


def test_python_client_raises_typed_errors(shared_cluster, create_client, openai):
    client = create_client(shared_cluster)
    with pytest.raises(openai.NotFoundError, match="fake-model"):
        client.completions.create(**{**TEXT_BODY, "model": "other"})
    with pytest.raises(openai.BadRequestError) as error:
        client.chat.completions.create(**CHAT_BODY, n=2)

    assert error.value.param == "n"


def test_python_client_retries_a_refusal_by_itself(start_cluster, create_client, openai):
    cluster = start_cluster(decode_workers=1, max_streams=1)
    blocking_stream = cluster.start_completion(max_tokens=10_000)
    blocking_stream.wait_for_tokens(1)
    statuses = []

    def record_status_and_free_the_worker(response):
        statuses.append(response.status_code)
        blocking_stream.cancel()

    http_client = openai.DefaultHttpxClient(
        event_hooks={"response": [record_status_and_free_the_worker]}
    )
    response = create_client(cluster, http_client=http_client).completions.create(**TEXT_BODY)

    assert statuses == [429, 200]
    assert response.choices[0].text == cluster.model.compute_text(TEXT_BODY)


def test_python_client_authenticates(start_cluster, create_client, openai, secret_file):
    cluster = start_cluster(api_key_file=secret_file)
    response = create_client(cluster, secret_file.read_text()).completions.create(**TEXT_BODY)

    assert response.choices[0].text == cluster.model.compute_text(TEXT_BODY)
    with pytest.raises(openai.AuthenticationError):
        create_client(cluster, "wrong").completions.create(**TEXT_BODY)


def test_every_line_of_the_key_file_is_a_key(
    start_cluster, create_client, openai, binary, tmp_path
):
    key_path = tmp_path / "api-keys"
    key_path.write_bytes(b"old-key\r\n\r\nnew-key\r\n")
    cluster = start_cluster(api_key_file=key_path)

    for key in ("old-key", "new-key"):
        response = create_client(cluster, key).completions.create(**TEXT_BODY)
        assert response.choices[0].text == cluster.model.compute_text(TEXT_BODY)
    with pytest.raises(openai.AuthenticationError):
        create_client(cluster, "old-keynew-key").completions.create(**TEXT_BODY)
    binary.run("status", address=cluster.gateways[0], api_key_file=key_path)


def post_json(cluster, path, body):
    request = urllib.request.Request(cluster.gateways[0] + path, json.dumps(body).encode())
    with urllib.request.urlopen(request, timeout=60) as response:
        return response.read().decode()


def test_conversation_as_the_node_client_sends_it(shared_cluster):
    """Its stream helper returns an assistant message with extra fields, which callers send back."""
    assistant_message = {"role": "assistant", "content": " bababa", "refusal": None, "parsed": None}
    last_message = {"role": "user", "name": "a", "content": [{"type": "text", "text": "Go on"}]}
    body = {**CHAT_BODY, "messages": [*MESSAGES, assistant_message, last_message], "stop": None}
    response = json.loads(post_json(shared_cluster, "/v1/chat/completions", body))

    assert response["choices"][0]["message"]["content"] == shared_cluster.model.compute_text(body)


@pytest.mark.parametrize(
    ("path", "fields"),
    [
        (
            "/v1/completions",
            {"prompt": [5, 6, 7], "repetition_penalty": 1.0, "max_tokens": 3, "logprobs": None},
        ),
        (
            "/v1/chat/completions",
            {
                "messages": [{"role": "user", "content": [{"type": "text", "text": "a b"}]}],
                "max_completion_tokens": 3,
            },
        ),
    ],
)
def test_request_as_vllm_bench_serve_sends_and_parses_it(shared_cluster, path, fields):
    body = {
        "model": "fake-model",
        **fields,
        "stream": True,
        "stream_options": {"include_usage": True},
        "ignore_eos": True,
    }
    *events, last_event = post_json(shared_cluster, path, body).strip().split("\n\n")
    *chunks, usage_chunk = [json.loads(event.removeprefix("data: ")) for event in events]
    choices = [chunk["choices"][0] for chunk in chunks]
    text = "".join(choice.get("text") or choice["delta"]["content"] for choice in choices)

    assert text == shared_cluster.model.compute_text({**body, "max_tokens": 3})
    assert usage_chunk["choices"] == []
    assert usage_chunk["usage"] == {"prompt_tokens": 3, "completion_tokens": 3, "total_tokens": 6}
    assert last_event == "data: [DONE]"
