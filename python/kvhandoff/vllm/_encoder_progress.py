"""vLLM tells a connector of each attention layer of a language model, but of no media encoder."""

from collections.abc import Callable
from typing import Any

import torch


def watch_encoder_layers(model: Any, on_layer: Callable[[], None]) -> None:
    """Calls `on_layer` after each layer of the encoders of `model`, which may be None."""

    def handle_output(*_: object) -> None:
        # A compiled or captured graph cannot contain the call.
        if torch.compiler.is_compiling():
            return
        if not (torch.cuda.is_available() and torch.cuda.is_current_stream_capturing()):
            on_layer()

    if not (names := getattr(model, "_tower_model_names", ())):
        return
    prefixes = tuple(f"{name}." for name in names)
    for name, module in model.named_modules():
        if isinstance(module, torch.nn.ModuleList) and f"{name}.".startswith(prefixes):
            for layer in module:
                layer.register_forward_hook(handle_output)
