"""The code outside vLLM that takes part in selecting tokens."""

import functools
import importlib.metadata
import pkgutil
import sys
from pathlib import Path

from blake3 import blake3
from vllm import envs
from vllm.plugins import DEFAULT_PLUGINS_GROUP

from kvhandoff.vllm._hashing import hash_value

# vLLM loads the logits processors of these entry points without any flag.
PROCESSOR_GROUP = "vllm.logits_processors"
# The fingerprint has vLLM's version, and the digest has that of the records' format.
VERSIONED_PACKAGES = ("vllm", "kvhandoff")


@functools.cache
def load_processor_classes(*names: str | type) -> list[type]:
    """`names` has those of --logits-processors. The result is in the order of application."""
    classes = [each.load() for each in importlib.metadata.entry_points(group=PROCESSOR_GROUP)]
    return classes + [
        pkgutil.resolve_name(each) if isinstance(each, str) else each for each in names
    ]


def hash_file(path: str | None) -> str | None:
    return blake3(Path(path).read_bytes()).hexdigest() if path and Path(path).is_file() else None


def hash_module(name: str) -> str | None:
    if name.partition(".")[0] in VERSIONED_PACKAGES:
        return None
    return hash_file(getattr(sys.modules.get(name), "__file__", None))


def list_plugin_versions(group: str, names: list[str] | None = None) -> list[tuple[str, str]]:
    return sorted(
        (each.value, each.dist.version if each.dist else "")
        for each in importlib.metadata.entry_points(group=group)
        if each.module.partition(".")[0] not in VERSIONED_PACKAGES
        and (names is None or each.name in names)
    )


@functools.cache
def hash_plugins(reasoning_parser_path: str | None, *processor_names: str | type) -> str:
    """Call it at start-up, because the files can change after they were imported."""
    factors = [
        [
            (each, [hash_module(base.__module__) for base in each.__mro__])
            for each in load_processor_classes(*processor_names)
        ],
        list_plugin_versions(PROCESSOR_GROUP),
        # A general plugin can replace any part of the sampler.
        list_plugin_versions(DEFAULT_PLUGINS_GROUP, envs.VLLM_PLUGINS),
        # The parser decides at which token a grammar starts to apply.
        hash_file(reasoning_parser_path),
    ]
    return hash_value(factors)
