"""Makes the chat routes derive the same engine request for a replay as for its first attempt."""

import contextlib
import contextvars
import dataclasses
import functools
from collections.abc import Callable, Iterator
from datetime import datetime, tzinfo
from typing import Any

from transformers.utils import chat_template_utils
from vllm.entrypoints.openai.chat_completion.protocol import ChatCompletionRequest
from vllm.renderers import hf
from vllm.renderers.online_renderer import OnlineRenderer
from vllm.renderers.params import ChatParams

from kvhandoff.vllm._replay_records import RECORDS_PARAMETER, parse_header

# The API server adds this key to the `kv_transfer_params` of a stream that is to be recorded.
TIME_PARAMETER = "prompt_time"
TIME_ARGUMENT = "kvhandoff_prompt_time"

prompt_time: contextvars.ContextVar[datetime | None] = contextvars.ContextVar(
    "kvhandoff_prompt_time", default=None
)


@contextlib.contextmanager
def use_prompt_time(time: datetime | None) -> Iterator[None]:
    token = prompt_time.set(time)
    try:
        yield
    finally:
        prompt_time.reset(token)


def select_prompt_time(records: str) -> datetime:
    """Returns the local time at which the stream's first instance rendered its prompt."""
    with contextlib.suppress(ValueError):  # A first attempt has no records.
        return datetime.fromisoformat(parse_header(records).prompt_time)
    return datetime.now()


def add_prompt_time(preprocess_chat: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(preprocess_chat)
    async def preprocess_at_prompt_time(
        renderer: OnlineRenderer, request: Any, *args: Any, **kwargs: Any
    ) -> Any:
        parameters, time = getattr(request, "kv_transfer_params", None) or {}, None
        if isinstance(records := parameters.get(RECORDS_PARAMETER), str):
            time = select_prompt_time(records)
            parameters[TIME_PARAMETER] = time.isoformat()
        with use_prompt_time(time):
            return await preprocess_chat(renderer, request, *args, **kwargs)

    return preprocess_at_prompt_time


def add_time_argument(render_messages: Callable[..., Any]) -> Callable[..., Any]:
    """The template runs in another thread, which does not inherit `prompt_time`."""

    @functools.wraps(render_messages)
    async def render_with_time(renderer: hf.HfRenderer, messages: Any, params: ChatParams) -> Any:
        arguments = params.chat_template_kwargs | {TIME_ARGUMENT: prompt_time.get()}
        params = dataclasses.replace(params, chat_template_kwargs=arguments)
        return await render_messages(renderer, messages, params)

    return render_with_time


def take_time_argument(apply_template: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(apply_template)
    def apply_at_prompt_time(*args: Any, **kwargs: Any) -> Any:
        with use_prompt_time(kwargs.pop(TIME_ARGUMENT, None)):
            return apply_template(*args, **kwargs)

    return apply_at_prompt_time


class TemplateClock(datetime):
    """The clock of `strftime_now`, with which templates such as Llama 3.2's write the date."""

    @classmethod
    def now(cls, tz: tzinfo | None = None) -> Any:
        return prompt_time.get() or datetime.now(tz)


def omit_prompt_logprobs(to_sampling_params: Callable[..., Any]) -> Callable[..., Any]:
    """vLLM computes them for a chat with `echo`, although no stream returns them. They would
    exclude a replay and a load, and vLLM would ignore that the connector defers the request."""

    @functools.wraps(to_sampling_params)
    def convert_without_prompt_logprobs(request: Any, *args: Any, **kwargs: Any) -> Any:
        sampling = to_sampling_params(request, *args, **kwargs)
        if request.stream and sampling.prompt_logprobs is not None:
            sampling.prompt_logprobs = None
            sampling.skip_reading_prefix_cache = sampling.prompt_logprob_token_ids is not None
        return sampling

    return convert_without_prompt_logprobs


def install_prompt_hooks() -> None:
    """Call it before vLLM creates its renderer."""
    OnlineRenderer.preprocess_chat = add_prompt_time(OnlineRenderer.preprocess_chat)
    hf.HfRenderer.render_messages_async = add_time_argument(hf.HfRenderer.render_messages_async)
    hf.safe_apply_chat_template = take_time_argument(hf.safe_apply_chat_template)
    chat_template_utils.datetime = TemplateClock
    request_class = ChatCompletionRequest
    request_class.to_sampling_params = omit_prompt_logprobs(request_class.to_sampling_params)
