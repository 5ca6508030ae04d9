"""Identifies the quantization settings that vLLM has read from other files than config.json."""

from collections.abc import Iterable
from typing import Any

from vllm.config import ModelConfig

from kvhandoff.vllm._hashing import hash_value

# The first refers back to its owner. The others follow from the model's class and from arguments
# that are compared by themselves.
DERIVED_ATTRIBUTES = ("config_parser", "packed_modules_mapping", "online_quantization_config")


def is_read_from_file(model_config: ModelConfig, quant_config: Any) -> bool:
    overrides = model_config.hf_overrides
    if isinstance(overrides, dict) and "quantization_config_file" in overrides:
        return True
    is_in_config_json = bool(getattr(model_config.hf_config, "quantization_config", None))
    # For this method, config.json may lack the list of layers.
    is_partial = model_config.quantization == "modelopt_mixed"
    return bool(quant_config.get_config_filenames()) and (is_partial or not is_in_config_json)


def describe_settings(quant_config: Any) -> dict[str, object]:
    """vLLM makes lists of module names from sets, so their order differs between processes."""
    return {
        name: set(value)
        if isinstance(value, list) and all(isinstance(item, str) for item in value)
        else value
        for name, value in vars(quant_config).items()
        if name not in DERIVED_ATTRIBUTES
    }


def hash_quantization_settings(model_config: ModelConfig, owners: Iterable[object]) -> list[str]:
    """Hashes the `quant_config` of each of `owners`. The files may have changed since."""
    quant_configs = (getattr(owner, "quant_config", None) for owner in owners)
    # Some layers keep a kernel's parameters under the same name.
    distinct_configs = {
        id(each): each for each in quant_configs if hasattr(each, "get_config_filenames")
    }.values()
    return sorted(
        {
            hash_value(describe_settings(each))
            for each in distinct_configs
            if is_read_from_file(model_config, each)
        }
    )
