"""Finds the objects that vLLM's connector interface does not pass to a connector."""

import inspect
import traceback
from typing import Any


def find_caller(attribute_name: str) -> Any:
    """Returns the innermost `self` on the call stack that has `attribute_name`, or None."""
    frames = traceback.walk_stack(inspect.currentframe())
    callers = (frame.f_locals.get("self") for frame, _ in frames)
    return next((caller for caller in callers if hasattr(caller, attribute_name)), None)


def find_model() -> Any:
    """Returns the loaded model if vLLM's worker or model runner is a caller, or None."""
    runner = find_caller("get_model")
    return runner.get_model() if runner else None


def find_draft_model() -> Any:
    """Returns the draft model of `find_model`, or None."""
    runner = find_caller("get_draft_model")
    return runner.get_draft_model() if runner else None


def find_models() -> list[Any]:
    """Returns the model of `find_model` and its draft model, as far as they exist."""
    return [model for model in (find_model(), find_draft_model()) if model is not None]


def find_draft_slot_mapping() -> Any:
    """Returns the tensor of cache slots that the V1 model runner's draft model writes, or None."""
    runner = find_caller("drafter")
    return getattr(runner.drafter, "_slot_mapping_buffer", None) if runner else None


def find_executor() -> Any:
    """Returns the executor if vLLM's engine core is a caller, or None."""
    core = find_caller("model_executor")
    return core.model_executor if core else None
