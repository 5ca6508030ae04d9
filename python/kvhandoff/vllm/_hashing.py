"""Digests of values and tensors that are equal in every process."""

import collections
import dataclasses
import enum
import json
import os
from collections.abc import Iterable, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import numpy
import torch
from blake3 import blake3

MAX_THREAD_COUNT = 16


def hash_tensor(tensor: torch.Tensor) -> str:
    digest = blake3(f"{tensor.dtype} {tuple(tensor.shape)}".encode())
    if tensor.numel():
        flat = tensor.detach().cpu().contiguous().as_strided((tensor.numel(),), (1,))
        digest.update(flat.view(torch.uint8).numpy())
    return digest.hexdigest()


def hash_named_tensors(tensors: Iterable[tuple[str, torch.Tensor]]) -> list[tuple[str, str]]:
    """Returns sorted (name, digest) pairs. It holds only one of `tensors` for each thread."""
    thread_count = min(MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))
    futures = []
    pending: collections.deque[Future[str]] = collections.deque()
    with ThreadPoolExecutor(thread_count, "kvhandoff-hash") as executor:
        for name, tensor in tensors:
            pending.append(executor.submit(hash_tensor, tensor))
            futures.append((name, pending[-1]))
            if len(pending) > thread_count:
                pending.popleft().result()
    return sorted((name, future.result()) for name, future in futures)


def normalize_value(value: Any) -> object:
    """Returns JSON data that depends on neither object addresses nor the order of a set."""
    match value:
        case enum.Enum():
            return value.name
        case None | bool() | int() | float() | str():
            return value
        case torch.Tensor():
            return hash_tensor(value)
        case numpy.ndarray():
            return normalize_value(value.tolist())
        case Mapping():
            return {str(key): normalize_value(item) for key, item in value.items()}
        case list() | tuple():
            return [normalize_value(item) for item in value]
        case set() | frozenset():
            return sorted(map(hash_value, value))
    if hasattr(value, "__qualname__"):
        return f"{value.__module__}.{value.__qualname__}"
    if dataclasses.is_dataclass(value):
        names = [field.name for field in dataclasses.fields(value)]
        return {name: normalize_value(getattr(value, name)) for name in names}
    return normalize_value(vars(value)) if hasattr(value, "__dict__") else str(value)


def hash_value(value: object) -> str:
    return blake3(json.dumps(normalize_value(value), sort_keys=True).encode()).hexdigest()
