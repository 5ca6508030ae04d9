"""Reads a stream of any route with its official client, and returns what that client assembles."""

import itertools
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

import anthropic
import openai
from openai.lib.streaming.chat import ChatCompletionStreamState

from harness.engine import MODEL

TIMEOUT_S = 300
# These differ between two responses of one instance.
VOLATILE_KEYS = {"id", "created", "created_at", "call_id", "signature", "system_fingerprint"}
# The Responses API and the Messages API state the prefix hit, which depends on earlier requests.
CACHE_KEYS = {"input_tokens_details", "cache_read_input_tokens", "cache_creation_input_tokens"}
# The openai client adds a null `parsed_arguments` unless a whole call comes in one chunk.
IGNORED_KEYS = VOLATILE_KEYS | CACHE_KEYS | {"kv_transfer_params", "cache_salt", "parsed_arguments"}

Document = dict[str, Any]


@dataclass
class Stream:
    events: list[Document] = field(default_factory=list)
    event_times: list[float] = field(default_factory=list)
    # Without the members of `IGNORED_KEYS`.
    answer: Any = None

    def get_text(self) -> str:
        """Returns the first choice's or the first item's text."""
        if "texts" in self.answer:
            return str(self.answer["texts"][0])
        [part, *_] = self.answer.get("choices") or self.answer["content"]
        return str(part["message"]["content"] if "message" in part else part["text"])

    def get_max_gap_s(self) -> float:
        return max(later - earlier for earlier, later in itertools.pairwise(self.event_times))


def remove_ignored_members(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(remove_ignored_members, value))
    if not isinstance(value, dict):
        return value
    return {
        key: remove_ignored_members(member)
        for key, member in value.items()
        if key not in IGNORED_KEYS
    }


def assemble_chat(events: list[Document]) -> Document:
    assert len({(event["id"], event["created"]) for event in events}) == 1
    state = ChatCompletionStreamState()
    for event in events:
        state.handle_chunk(openai.types.chat.ChatCompletionChunk.construct(**event))
    answer = state.current_completion_snapshot.to_dict()
    for choice in answer["choices"]:  # The client would concatenate two ids of one call.
        calls = choice["message"].get("tool_calls") or ()
        assert all(call["id"].count("tool") == 1 for call in calls)
    return dict(answer)


def assemble_completion(events: list[Document]) -> Document:
    assert len({(event["id"], event["created"]) for event in events}) == 1
    choices: dict[int, Document] = {}
    for part in (choice for event in events for choice in event["choices"]):
        choice = choices.setdefault(part["index"], {"text": "", "logprobs": {}})
        assert not choice.get("finish_reason")
        choice["text"] += part["text"]
        choice |= {key: part.get(key) for key in ("finish_reason", "stop_reason")}
        for key, values in (part.get("logprobs") or {}).items():
            choice["logprobs"].setdefault(key, []).extend(values)
    return {"choices": [choices[index] for index in sorted(choices)], "usage": events[-1]["usage"]}


def assemble_response(events: list[Document]) -> Document:
    response = events[-1]["response"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    texts = [""] * len(response["output"])
    for event in events:
        for key in ("id", "created_at"):
            assert event.get("response", response)[key] == response[key]
        if "output_index" in event:
            item = response["output"][event["output_index"]]
            assert event.get("item_id", item["id"]) == event.get("item", item)["id"] == item["id"]
            assert event.get("item", item).get("call_id") == item.get("call_id")
            texts[event["output_index"]] += event.get("delta", "")
    return {"response": response, "texts": texts}


def read_stream(
    url: str,
    route: str,
    body: Mapping[str, Any],
    request_id: str | None = None,
    on_event: Callable[[Stream], None] = lambda _: None,
) -> Stream:
    """`route` is "chat", "completions", "responses" or "messages"."""
    stream = Stream()

    def read_events(events: Iterator[Any]) -> list[Document]:
        for event in events:
            stream.events.append(event.to_dict(warnings=False))
            stream.event_times.append(time.monotonic())
            on_event(stream)
        return stream.events

    options: Document = {"api_key": "-", "max_retries": 0, "timeout": TIMEOUT_S}
    options["default_headers"] = {"X-Request-Id": request_id} if request_id else {}
    arguments: Document = {"model": MODEL, "extra_body": body}
    if route == "messages":
        arguments |= {"messages": body["messages"], "max_tokens": body["max_tokens"]}
        with (
            anthropic.Anthropic(base_url=url, **options) as anthropic_client,
            anthropic_client.messages.stream(**arguments) as events,
        ):
            read_events(event for event in events if event.type.startswith(("message", "content")))
            assert stream.events[-1]["type"] == "message_stop"
            stream.answer = remove_ignored_members(events.get_final_message().to_dict())
        return stream
    with openai.OpenAI(base_url=url + "/v1", **options) as client:
        arguments["stream"] = True
        if route == "responses":
            answer = assemble_response(read_events(client.responses.create(**arguments)))
        elif route == "chat":
            chunks = client.chat.completions.create(messages=body["messages"], **arguments)
            answer = assemble_chat(read_events(chunks))
        else:
            chunks = client.completions.create(prompt=body["prompt"], **arguments)
            answer = assemble_completion(read_events(chunks))
    stream.answer = remove_ignored_members(answer)
    return stream
