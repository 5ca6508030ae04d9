"""Hooks for /v1/responses, the only route on which vLLM's API server runs tools itself."""

import contextlib
import contextvars
import functools
import logging
from collections.abc import AsyncGenerator, Callable
from http import HTTPStatus
from typing import Any, NoReturn

from openai.types.responses import ResponseErrorEvent
from starlette.requests import Request
from vllm.entrypoints.openai.responses.serving import OpenAIServingResponses
from vllm.entrypoints.serve.exception_handling.error_response import create_error_response
from vllm.exceptions import GenerationError, GracefulHTTPError, VLLMValidationError
from vllm.sampling_params import SamplingParams

from kvhandoff.vllm._parameters import get_raw_parameters, is_gateway_dispatch

logger = logging.getLogger("vllm.kvhandoff")

# kNoRetryHeader in src/gateway/router_proxy.cpp
NO_RETRY_HEADER = "X-KV-No-Retry"
has_no_retry_header = contextvars.ContextVar("kvhandoff_has_no_retry_header", default=False)


def check_retry_protection(parameters: dict[str, Any]) -> None:
    """Raises an error unless a gateway or its proxy has sent the request. If this instance is lost,
    they answer with status 424, whereas any other hop gives an error that clients retry."""
    if not has_no_retry_header.get() and not is_gateway_dispatch(parameters):
        raise VLLMValidationError(
            "This instance runs tools only for requests from a kvhandoff gateway or its proxy, "
            "because a retry after a failure would repeat them. Behind another router, set its "
            "HTTP_PROXY to the --proxy-port of a gateway of this release, and remove the instance "
            "from NO_PROXY.",
            parameter="tools",
        )


async def prevent_retries(turns: AsyncGenerator[Any], context: Any) -> AsyncGenerator[Any]:
    try:
        async with contextlib.aclosing(turns):
            async for update in turns:
                yield update
    except Exception as error:
        details = create_error_response(error).error
        if not getattr(context, "called_tools", None) or details.code == HTTPStatus.BAD_REQUEST:
            raise
        # Routers and client libraries retry after status 429 or 5xx by themselves.
        raise GracefulHTTPError(
            f"The request failed after a tool call, which a retry repeats: {details.message}",
            HTTPStatus.FAILED_DEPENDENCY,
        ) from error


def add_tool_guard(generate_turns: Callable[..., Any]) -> Callable[..., Any]:
    """Keeps a request's tools from running in a prefill, or again in a retry."""

    @functools.wraps(generate_turns)
    def generate_guarded_turns(
        handler: OpenAIServingResponses,
        *,
        sampling_params: SamplingParams,
        context: Any,
        max_tool_calls: int | None,
        **kwargs: Any,
    ) -> AsyncGenerator[Any]:
        parameters = get_raw_parameters(sampling_params)
        if parameters.get("do_remote_decode"):
            max_tool_calls = 0
        if getattr(context, "available_tools", None) and max_tool_calls != 0:
            check_retry_protection(parameters)
            parameters["has_side_effects"] = True
        turns = generate_turns(
            handler,
            sampling_params=sampling_params,
            context=context,
            max_tool_calls=max_tool_calls,
            **kwargs,
        )
        return prevent_retries(turns, context)

    return generate_guarded_turns


def add_header_check(create_responses: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(create_responses)
    async def create_responses_with_header(
        handler: OpenAIServingResponses, request: Any, raw_request: Request | None = None
    ) -> Any:
        has_no_retry_header.set(raw_request is not None and NO_RETRY_HEADER in raw_request.headers)
        return await create_responses(handler, request, raw_request)

    return create_responses_with_header


def find_original_error(error: Exception) -> Exception:
    # Each session with a tool server wraps an exception in a group.
    while isinstance(error, ExceptionGroup) and len(error.exceptions) == 1:
        error = error.exceptions[0]
    return error


def raise_error(_handler: OpenAIServingResponses, error: GenerationError) -> NoReturn:
    raise error


async def record_failure(handler: OpenAIServingResponses, request: Any, error: Exception) -> None:
    """vLLM's background tasks catch no exception, so a stored response would stay `queued`."""
    if not isinstance(find_original_error(error), GenerationError | GracefulHTTPError):
        logger.error("The response %s failed", request.request_id, exc_info=error)
    async with handler.response_store_lock:
        response = handler.response_store.get(request.request_id)
        if response is not None and response.status in ("queued", "in_progress"):
            response.status = "failed"


def add_failure_status(run_request: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(run_request)
    async def run_background_request(
        handler: OpenAIServingResponses, request: Any, *args: Any, **kwargs: Any
    ) -> None:
        try:
            await run_request(handler, request, *args, **kwargs)
        except Exception as error:
            await record_failure(handler, request, error)

    return run_background_request


def add_error_event(generate_events: Callable[..., Any]) -> Callable[..., Any]:
    """vLLM only closes a failed stream, which a router can turn into a normal end."""

    @functools.wraps(generate_events)
    async def generate_events_or_error(
        handler: OpenAIServingResponses, request: Any, *args: Any, **kwargs: Any
    ) -> AsyncGenerator[Any]:
        event_count = 0
        events = generate_events(handler, request, *args, **kwargs)
        try:
            async with contextlib.aclosing(events):
                async for event in events:
                    event_count += 1
                    yield event
        except Exception as error:
            await record_failure(handler, request, error)
            details = create_error_response(find_original_error(error)).error
            # OpenAI's client raises an exception only for an event with the member `error`.
            yield ResponseErrorEvent(
                type="error",
                code=details.type,
                message=details.message,
                param=details.param,
                sequence_number=event_count,
                error=details.model_dump(),
            )

    return generate_events_or_error


def add_end_after_error(replay_events: Callable[..., Any]) -> Callable[..., Any]:
    """vLLM ends the stream of a background response only at the last event of a success."""

    @functools.wraps(replay_events)
    async def replay_events_until_error(*args: Any, **kwargs: Any) -> AsyncGenerator[Any]:
        async with contextlib.aclosing(replay_events(*args, **kwargs)) as events:
            async for event in events:
                yield event
                if isinstance(event, ResponseErrorEvent):
                    return

    return replay_events_until_error


def add_error_reports(create_responses: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(create_responses)
    async def create_responses_or_error(*args: Any, **kwargs: Any) -> Any:
        try:
            return await create_responses(*args, **kwargs)
        except Exception as error:
            if (original_error := find_original_error(error)) is error:
                raise
            raise original_error from None

    return create_responses_or_error


def install_responses_hooks() -> None:
    handler = OpenAIServingResponses
    handler._generate_with_builtin_tools = add_tool_guard(handler._generate_with_builtin_tools)
    handler.create_responses = add_error_reports(add_header_check(handler.create_responses))
    handler.responses_stream_generator = add_error_event(handler.responses_stream_generator)
    handler._run_background_request = add_failure_status(handler._run_background_request)
    handler.responses_background_stream_generator = add_end_after_error(
        handler.responses_background_stream_generator
    )
    # vLLM's own error event fails its validation, which would replace the original error.
    handler._convert_generation_error_to_streaming_response = raise_error
