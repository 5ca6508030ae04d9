"""Identifies quantization settings: the order of their rules, and those outside config.json."""

from collections.abc import Iterable
from typing import Any

from vllm.config import ModelConfig

from kvhandoff.vllm._hashing import hash_value, normalize_value

# The first refers back to its owner. The others follow from the model's class and from arguments
# that are compared by themselves.
DERIVED_ATTRIBUTES = ("config_parser", "packed_modules_mapping", "online_quantization_config")
# The keys under which a model's configuration, or one of its parts, has quantization settings.
SETTINGS_KEYS = ("quantization_config", "compression_config")


def preserve_rule_order(settings: object) -> object:
    """Replaces each table of rules in the JSON data `settings` with a list of its items.

    If several rules match a layer, their order selects one, but `hash_value` sorts all keys.
    """
    if not isinstance(settings, dict):
        return settings
    result = {key: preserve_rule_order(item) for key, item in settings.items()}
    value_types = set(map(type, settings.values()))
    # A rule that excludes layers needs no settings. The fields of one Quark rule look like a table.
    is_table = value_types - {bool, type(None)} == {dict} and "input_tensors" not in settings
    return list(result.items()) if is_table else result


def preserve_nested_rule_order(hf_config: object) -> object:
    """Applies `preserve_rule_order` to all quantization settings in the JSON data `hf_config`."""
    if not isinstance(hf_config, dict):
        return hf_config
    return {
        key: preserve_rule_order(item) if key in SETTINGS_KEYS else preserve_nested_rule_order(item)
        for key, item in hf_config.items()
    }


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
            hash_value(preserve_rule_order(normalize_value(describe_settings(each))))
            for each in distinct_configs
            if is_read_from_file(model_config, each)
        }
    )
