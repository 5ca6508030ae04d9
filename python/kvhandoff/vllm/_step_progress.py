"""Observes the parts of a worker's step in which vLLM calls no method of a connector."""

import functools
from collections.abc import Callable, Iterable
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.model_executor.layers.attention import Attention, MLAAttention


def watch_step_start(runner: Any, on_start: Callable[[], None]) -> None:
    """Calls `on_start` before `runner`, which may be None, prepares the inputs of a step.

    The second model runner can read adapters and encode media before it calls the connector.
    """
    if runner is None:
        return
    execute_model = runner.execute_model

    @functools.wraps(execute_model)
    def execute_watched_model(scheduler_output: Any, *args: Any, **kwargs: Any) -> Any:
        # A dummy step has no metadata, and never reaches the connector.
        has_metadata = scheduler_output.kv_connector_metadata is not None
        if has_metadata and scheduler_output.num_scheduled_tokens:
            on_start()
        return execute_model(scheduler_output, *args, **kwargs)

    runner.execute_model = execute_watched_model


def add_layer_hooks(layers: Iterable[torch.nn.Module], on_layer: Callable[[], None]) -> None:
    def handle_output(*_: object) -> None:
        # A compiled or captured graph cannot contain the call.
        if torch.compiler.is_compiling():
            return
        if not (torch.cuda.is_available() and torch.cuda.is_current_stream_capturing()):
            on_layer()

    for layer in layers:
        layer.register_forward_hook(handle_output)


def calls_connector(layer: torch.nn.Module) -> bool:
    """Whether vLLM calls `save_kv_layer` when `layer` has written its cache."""
    return type(layer).forward in (Attention.forward, MLAAttention.forward)


def watch_unreported_layers(config: VllmConfig, model: Any, on_layer: Callable[[], None]) -> None:
    """Calls `on_layer` after each decoder layer of `model`, which may be None, if vLLM reports none
    of them, as with DeepSeek-V4 and Inkling. A compiled model would not run the hooks."""
    modules = [] if model is None else list(model.modules())
    is_compiled = any(not getattr(module, "do_not_compile", True) for module in modules)
    if is_compiled or any(map(calls_connector, modules)):
        return
    named_layers = set(config.compilation_config.static_forward_context.values())
    for module in modules:
        if isinstance(module, torch.nn.ModuleList) and named_layers.intersection(module.modules()):
            add_layer_hooks(module, on_layer)
