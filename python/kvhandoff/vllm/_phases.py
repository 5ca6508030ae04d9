"""Tells the agents what the API server does for the requests that its engine does not have.

The reports come from the event loop that serves the requests, so they end when it hangs.
"""

import asyncio
import contextlib
import contextvars
import functools
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from kvhandoff.vllm._parameters import DISPATCH_PARAMETER

# The method that the connector adds to the engine core.
REPORT_METHOD = "report_kvhandoff_phases"
# kPhaseReportInterval in kvhandoff/agent/agent.h
REPORT_INTERVAL = 0.05
# Work in a thread pool makes progress while such threads use this share of a CPU.
MIN_CPU_SHARE = 0.1
THREAD_PHASE = "preprocessing"

current_dispatch = contextvars.ContextVar("current_dispatch", default="")


@dataclass(eq=False)
class Activity:
    dispatch: str
    phase: str


def measure_pool_cpu_time() -> float:
    """That of all other threads, because a tokenizer can pass its work on to its own."""
    return time.process_time() - time.thread_time()


class PhaseReporter:
    def __init__(self) -> None:
        # vLLM's `EngineCoreClient`.
        self.client: Any = None
        # Any thread may remove one.
        self.activities: set[Activity] = set()
        self._task: asyncio.Task[None] | None = None

    def start_activity(self, phase: str) -> Activity | None:
        """Returns None outside the event loop's tasks for a request with a dispatch."""
        if not (dispatch := current_dispatch.get()) or self.client is None:
            return None
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            return None
        if self._task is None or self._task.done():
            self._task = loop.create_task(self._send_reports(), context=contextvars.Context())
        activity = Activity(dispatch, phase)
        self.activities.add(activity)
        return activity

    async def _send_reports(self) -> None:
        while self.activities:
            cpu_time = measure_pool_cpu_time()
            await asyncio.sleep(REPORT_INTERVAL)
            is_computing = measure_pool_cpu_time() - cpu_time >= MIN_CPU_SHARE * REPORT_INTERVAL
            activities = sorted(self.activities.copy(), key=lambda each: each.phase)
            phases = {
                activity.dispatch: activity.phase
                for activity in activities
                if is_computing or activity.phase != THREAD_PHASE
            }
            if phases:
                # An engine that shuts down rejects the call with a plain Exception.
                with contextlib.suppress(Exception):
                    await self.client.call_utility_async(REPORT_METHOD, phases)


reporter = PhaseReporter()


def set_current_request(parameters: object) -> None:
    """`parameters` are the `kv_transfer_params` of the request that the current task serves."""
    dispatch = parameters.get(DISPATCH_PARAMETER) if isinstance(parameters, dict) else None
    current_dispatch.set(dispatch if isinstance(dispatch, str) else "")


def add_phase(
    function: Callable[..., Any], phase: str, takes_request: bool = False
) -> Callable[..., Any]:
    """With `takes_request`, the first argument after `self` becomes the task's request."""

    @functools.wraps(function)
    async def run_in_phase(*args: Any, **kwargs: Any) -> Any:
        if takes_request and len(args) > 1:
            set_current_request(getattr(args[1], "kv_transfer_params", None))
        activity = reporter.start_activity(phase)
        try:
            return await function(*args, **kwargs)
        finally:
            if activity:
                reporter.activities.discard(activity)

    return run_in_phase


def add_thread_phase(submit: Callable[..., Future[Any]]) -> Callable[..., Future[Any]]:
    @functools.wraps(submit)
    def submit_in_phase(*args: Any, **kwargs: Any) -> Future[Any]:
        future = submit(*args, **kwargs)
        if activity := reporter.start_activity(THREAD_PHASE):
            future.add_done_callback(lambda _: reporter.activities.discard(activity))
        return future

    return submit_in_phase


def install_phase_hooks() -> None:
    from vllm.connections import HTTPConnection
    from vllm.entrypoints.openai.responses.context import ConversationContext
    from vllm.entrypoints.openai.responses.serving import OpenAIServingResponses
    from vllm.entrypoints.serve.engine.serving import BaseServing

    # Every route begins with this call, in which a resolver plugin may fetch an adapter.
    BaseServing._check_model = add_phase(BaseServing._check_model, "adapter_load", True)
    HTTPConnection.async_get_bytes = add_phase(HTTPConnection.async_get_bytes, "media_download")
    # vLLM renders, tokenizes and decodes media in several pools, which it replaces at times.
    ThreadPoolExecutor.submit = add_thread_phase(ThreadPoolExecutor.submit)  # type: ignore[method-assign]
    handler = OpenAIServingResponses
    handler._initialize_tool_sessions = add_phase(handler._initialize_tool_sessions, "tools", True)
    for context_class in ConversationContext.__subclasses__():
        for name in {"call_tool", "cleanup_session"} & vars(context_class).keys():
            setattr(context_class, name, add_phase(getattr(context_class, name), "tools"))
