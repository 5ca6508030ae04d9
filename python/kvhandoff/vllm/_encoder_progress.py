"""vLLM tells a connector of each attention layer of a language model, but of no media encoder."""

from collections.abc import Callable
from typing import Any

import torch

from kvhandoff.vllm._step_progress import add_layer_hooks


def watch_encoder_layers(model: Any, on_layer: Callable[[], None]) -> None:
    """Calls `on_layer` after each layer of the encoders of `model`, which may be None."""
    if not (names := getattr(model, "_tower_model_names", ())):
        return
    prefixes = tuple(f"{name}." for name in names)
    for name, module in model.named_modules():
        if isinstance(module, torch.nn.ModuleList) and f"{name}.".startswith(prefixes):
            add_layer_hooks(module, on_layer)
