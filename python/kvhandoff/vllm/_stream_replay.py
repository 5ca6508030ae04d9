"""Lets a stream continue on another instance. This is the part in the API server.

If a gateway's request has the parameter `replay`, events of its stream start with a line that has
the records of their tokens. If the parameter has records already, their tokens become the request's
first output: the engine core computes them like a prompt (_replay_scheduler.py), and the route
receives the recorded chunks again, so that its parsers reach their previous state. The first such
line confirms that. A request that cannot be replayed exactly runs from its start, without a line.
"""

import asyncio
import collections
import contextlib
import contextvars
import copy
import functools
import logging
from collections.abc import AsyncGenerator, Callable
from typing import Any

from pydantic import ValidationError
from starlette.responses import StreamingResponse
from vllm.config import VllmConfig
from vllm.exceptions import GenerationError, RetryableRequestError
from vllm.outputs import CompletionOutput, RequestOutput
from vllm.sampling_params import RequestOutputKind, SamplingParams
from vllm.v1.engine import EngineCoreRequest
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.output_processor import OutputProcessor, RequestOutputCollector, RequestState

from kvhandoff.vllm._parameters import TransferParameters, get_raw_parameters
from kvhandoff.vllm._plugins import load_processor_classes
from kvhandoff.vllm._replay_digest import compute_request_digest
from kvhandoff.vllm._replay_prompt import TIME_PARAMETER, install_prompt_hooks
from kvhandoff.vllm._replay_records import (
    INVALID_RECORD,
    RECORDS_PARAMETER,
    Chunk,
    Header,
    format_header,
    format_record,
    parse_header,
    parse_records,
)
from kvhandoff.vllm._replay_scheduler import can_restore_output

logger = logging.getLogger("vllm.kvhandoff")

TOKENS_PARAMETER = "replayed_token_ids"
# kReplayFieldPrefix in src/gateway/openai/replay_log.h
FIELD_PREFIX = "replay: "
# A replay lets the other requests of the event loop run after this many outputs.
MAX_CONSECUTIVE_OUTPUTS = 16


def is_replayable(config: VllmConfig, request: EngineCoreRequest) -> bool:
    """Whether tokens and their log probabilities are all that the response depends on."""
    sampling = request.sampling_params
    processors = load_processor_classes(*config.model_config.logits_processors or ())
    return (
        can_restore_output(config, sampling)
        and sampling.output_kind == RequestOutputKind.DELTA
        and request.prompt_embeds is None
        and not config.model_config.return_sampling_mask
        # The attribute declares that a processor has no state beyond the prompt and the output.
        and all(getattr(each, "supports_replay", False) for each in processors)
    )


def check_sequence(config: VllmConfig, sampling: SamplingParams, chunks: list[Chunk]) -> None:
    """Raises ValueError unless `chunks` can be the start of one sequence's output."""
    token_ids = [token_id for chunk in chunks for token_id in chunk.token_ids]
    if max(token_ids, default=0) >= config.model_config.get_vocab_size():
        raise ValueError("a token id exceeds the vocabulary")
    if any(chunk.finish_reason for chunk in chunks[:-1]):
        raise ValueError("a sequence continues after its finish_reason")
    has_logprobs = sampling.num_logprobs is not None
    if any(len(each.logprobs or ()) != len(each.token_ids) * has_logprobs for each in chunks):
        raise ValueError("the log probabilities do not match the tokens")
    if chunks and chunks[-1].finish_reason:
        return
    if len(token_ids) >= sampling.max_tokens:
        raise ValueError(f"an open sequence has max_tokens = {sampling.max_tokens} tokens")


def detokenize_chunk(state: RequestState, chunk: Chunk) -> CompletionOutput | None:
    """Has the effect of `OutputProcessor.process_outputs` on `state`, without its statistics.

    Returns None unless the text has exactly the recorded stop string.
    """
    is_stopped = chunk.finish_reason == "stop"
    stop_string = chunk.stop_reason if is_stopped and isinstance(chunk.stop_reason, str) else None
    if state.detokenizer.update(chunk.token_ids, is_stopped and not stop_string) != stop_string:
        return None
    state.sent_tokens_offset = state.detokenizer.num_output_tokens()
    for position in chunk.create_logprobs():
        state.logprobs_processor.logprobs.append(position)
        state.logprobs_processor.cumulative_logprob += next(iter(position.values())).logprob
    return state._new_completion_output(chunk.token_ids, chunk.finish_reason, chunk.stop_reason)


class Backlog:
    """Stands in for a request's queue, which would merge all new outputs while the route is busy
    with the replayed ones. Some parsers fail on such a long chunk."""

    def __init__(self, queue: RequestOutputCollector) -> None:
        self._queue = queue
        self._outputs: collections.deque[RequestOutput] = collections.deque()
        self._has_caught_up = False

    def put(self, output: RequestOutput | Exception) -> None:
        is_next = not self._outputs and self._queue.output is None
        if is_next or self._has_caught_up or isinstance(output, Exception):
            self._queue.put(output)
        else:
            self._outputs.append(output)

    def release_output(self) -> None:
        """Call it each time before the queue is read again."""
        if self._queue.output is not None:
            return
        if self._outputs:
            self._queue.put(self._outputs.popleft())
        else:
            self._has_caught_up = True


class Replay:
    """The recorded outputs of one request. Raises ValueError if `text` does not describe it."""

    def __init__(
        self, config: VllmConfig, request: EngineCoreRequest, digest: str, count: int, text: str
    ):
        header, self._records = parse_header(text), parse_records(text)
        if header.digest != digest:
            raise ValueError("this instance has another prompt, sampling parameter or setting")
        self.max_tokens = header.max_tokens
        sampling = copy.copy(request.sampling_params)
        self._own_max_tokens = sampling.max_tokens = min(sampling.max_tokens, header.max_tokens)
        self._sequence_count = count
        self._chunks_by_index: dict[int, list[Chunk]] = {index: [] for index in range(count)}
        for chunk in (chunk for record in self._records for chunk in record):
            if chunk.sequence_index >= count:
                raise ValueError(f"the index {chunk.sequence_index} is not below n = {count}")
            self._chunks_by_index[chunk.sequence_index].append(chunk)
        for chunks in self._chunks_by_index.values():
            check_sequence(config, sampling, chunks)
        self._outputs_by_index: dict[int, list[CompletionOutput | None]] = {}
        self._finished_indices: set[int] = set()
        self._backlog: Backlog | None = None

    def restore_sequence(self, state: RequestState, request: EngineCoreRequest) -> None:
        """Call it for each sequence, before the engine core gets `request`."""
        state.queue = self._backlog = self._backlog or Backlog(state.queue)
        index = state.request_index
        chunks = self._chunks_by_index.pop(index)
        self._outputs_by_index[index] = [detokenize_chunk(state, chunk) for chunk in chunks]
        # The sequences of a request can share their parameters.
        sampling = request.sampling_params = copy.copy(request.sampling_params)
        sampling.max_tokens = self._own_max_tokens
        if chunks and chunks[-1].finish_reason:
            # A gateway reads no stream before its agent has reported a token. This one is dropped.
            sampling.min_tokens, sampling.max_tokens = 0, 1
            self._finished_indices.add(index)
            return
        token_ids = [token_id for chunk in chunks for token_id in chunk.token_ids]
        parameters = get_raw_parameters(sampling) | {TOKENS_PARAMETER: token_ids}
        sampling.extra_args = sampling.extra_args | {"kv_transfer_params": parameters}

    async def generate_outputs(self, first_output: RequestOutput) -> AsyncGenerator[RequestOutput]:
        """The engine's `first_output` has the prompt and its cache counts."""
        if not all(map(all, self._outputs_by_index.values())):
            raise GenerationError("The replayed text has other stop strings than the recorded one.")
        outputs = {index: iter(each) for index, each in self._outputs_by_index.items()}
        records, self._records, self._outputs_by_index = self._records, [], {}
        for count, record in enumerate(records, 1):
            output = copy.copy(first_output)
            output.outputs = [next(outputs[chunk.sequence_index]) for chunk in record]
            output.finished = count == len(records) and self.is_finished()
            output.kv_transfer_params = {} if output.finished else None
            yield output
            if count % MAX_CONSECUTIVE_OUTPUTS == 0:
                await asyncio.sleep(0)

    def is_finished(self) -> bool:
        return len(self._finished_indices) == self._sequence_count

    def remove_finished_sequences(self, output: RequestOutput) -> None:
        output.outputs = [
            each for each in output.outputs if each.index not in self._finished_indices
        ]

    def check_token_limit(self, output: RequestOutput) -> None:
        """Raises an error, which moves the stream again, if `output` ends at a limit below that
        of the first instance."""
        is_at_limit = any(each.finish_reason == "length" for each in output.outputs)
        if is_at_limit and self._own_max_tokens < self.max_tokens:
            raise RetryableRequestError(
                f"The stream began with max_tokens = {self.max_tokens}, but this instance allows "
                f"only {self._own_max_tokens}."
            )

    def release_output(self) -> None:
        assert self._backlog is not None, "restore_sequence was not called"
        self._backlog.release_output()


class Stream:
    """One streaming response, and the call of `AsyncLLM.generate` that it records."""

    def __init__(self) -> None:
        self.call_count = 0
        # Set from that call until its first sequence is added.
        self.pending_arguments: tuple[AsyncLLM, SamplingParams, str] | None = None
        self.replay: Replay | None = None
        self.is_recording = False
        # None if the next event needs no line.
        self.unsent_records: str | None = None

    def add_records(self, text: str) -> None:
        if self.is_recording:
            self.unsent_records = (self.unsent_records or "") + text

    def start_recording(
        self, request: EngineCoreRequest, engine: AsyncLLM, sampling: SamplingParams, text: str
    ) -> None:
        """`sampling` has the route's parameters, of which `request` has a resolved copy."""
        config = engine.vllm_config
        if not is_replayable(config, request):
            return
        digest = compute_request_digest(config, engine.renderer, request)
        try:
            self.replay = Replay(config, request, digest, sampling.n, text) if text else None
        except ValueError as error:
            logger.warning("Not replaying %r: %s", request.request_id, error)
            return
        self.is_recording = True
        if self.replay:
            sampling.max_tokens = self.replay.max_tokens  # The last event of a response has it.
        prompt_time = get_raw_parameters(sampling).get(TIME_PARAMETER, "")
        header = Header(digest, request.sampling_params.max_tokens, prompt_time)
        self.add_records("" if text else format_header(header))

    def add_sequence(self, state: RequestState, request: EngineCoreRequest) -> None:
        if arguments := self.pending_arguments:
            self.pending_arguments = None
            self.start_recording(request, *arguments)
        if self.replay and self.call_count == 1:
            self.replay.restore_sequence(state, request)

    async def record_outputs(
        self, outputs: AsyncGenerator[RequestOutput]
    ) -> AsyncGenerator[RequestOutput]:
        is_first = True
        async for output in outputs:
            if replay := self.replay:
                if is_first:
                    async for replayed_output in replay.generate_outputs(output):
                        yield replayed_output
                    if replay.is_finished():
                        return
                    is_first = False
                replay.remove_finished_sequences(output)
                replay.check_token_limit(output)
            if output.outputs:
                self.add_records(format_record(output.outputs))
            yield output
            if replay:
                replay.release_output()


current_stream: contextvars.ContextVar[Stream | None] = contextvars.ContextVar(
    "kvhandoff_stream", default=None
)


def take_records(parameters: dict[str, Any]) -> str | None:
    """Removes the parameters of a replay. Returns None unless the request is to be recorded."""
    parameters.pop(TOKENS_PARAMETER, None)
    text = parameters.pop(RECORDS_PARAMETER, None)
    with contextlib.suppress(ValidationError):
        if isinstance(text, str) and TransferParameters.model_validate(parameters).allows_replay():
            return text
    return None


def add_replay(generate: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(generate)
    async def generate_with_replay(
        engine: AsyncLLM, prompt: object, sampling_params: SamplingParams, *args: Any, **kwargs: Any
    ) -> AsyncGenerator[RequestOutput]:
        text = take_records(get_raw_parameters(sampling_params))
        outputs = source = generate(engine, prompt, sampling_params, *args, **kwargs)
        if stream := current_stream.get():
            stream.call_count += 1
            if stream.call_count > 1:  # A further prompt of a batch, or a turn after a tool call.
                stream.pending_arguments = None
                stream.add_records(INVALID_RECORD)
            elif text is not None:
                stream.pending_arguments = engine, sampling_params, text
                outputs = stream.record_outputs(source)
        async with contextlib.aclosing(source), contextlib.aclosing(outputs):
            async for output in outputs:
                yield output

    return generate_with_replay


def add_sequence_hook(add_request: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(add_request)
    def add_sequence(
        processor: OutputProcessor, request: EngineCoreRequest, *args: Any, **kwargs: Any
    ) -> None:
        add_request(processor, request, *args, **kwargs)
        if stream := current_stream.get():
            stream.add_sequence(processor.request_states[request.request_id], request)

    return add_sequence


def add_record_lines(stream_response: Callable[..., Any]) -> Callable[..., Any]:
    """Every route calls `AsyncLLM.generate` while its response iterates over the events."""

    @functools.wraps(stream_response)
    async def stream_with_records(response: StreamingResponse, send: Callable[..., Any]) -> None:
        stream = Stream()

        async def send_with_records(message: dict[str, Any]) -> None:
            text = stream.unsent_records
            if text is not None and message.get("body", b"").startswith((b"data:", b"event:")):
                stream.unsent_records = None
                message["body"] = f"{FIELD_PREFIX}{text}\n".encode() + message["body"]
            await send(message)

        token = current_stream.set(stream)
        try:
            await stream_response(response, send_with_records)
        finally:
            current_stream.reset(token)

    return stream_with_records


def install_replay_hooks() -> None:
    install_prompt_hooks()
    AsyncLLM.generate = add_replay(AsyncLLM.generate)
    OutputProcessor.add_request = add_sequence_hook(OutputProcessor.add_request)
    StreamingResponse.stream_response = add_record_lines(StreamingResponse.stream_response)
