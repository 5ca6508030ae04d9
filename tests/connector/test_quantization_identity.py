"""The fingerprint covers the quantization settings that vLLM reads from other files than
config.json."""

import json

import pytest
import torch
from vllm import envs
from vllm.model_executor.model_loader.weight_utils import get_quant_config

from synthetic_engine import write_model
from test_fingerprint import ModelRunner


def create_mixed_settings(layer_index):
    layers = {f"model.layers.{layer_index}.mlp.down_proj": {"quant_algo": "FP8"}}
    return {
        "producer": {"name": "modelopt"},
        "quantization": {"quant_algo": "MIXED_PRECISION", "quantized_layers": layers},
    }


# For each method: the name of its file, and two different contents.
SETTINGS = {
    "auto_gptq": (
        "quantize_config.json",
        [{"bits": 4, "group_size": each, "sym": True, "desc_act": False} for each in (64, 128)],
    ),
    "auto_awq": (
        "quant_config.json",
        [{"bits": 4, "group_size": each, "zero_point": True} for each in (64, 128)],
    ),
    "inc": (
        "quantization_config.json",
        [{"bits": 4, "group_size": 128, "sym": each} for each in (True, False)],
    ),
    "modelopt_mixed": ("hf_quant_config.json", [create_mixed_settings(each) for each in (0, 1)]),
}


def write_settings(directory, method, version):
    name, contents = SETTINGS[method]
    (directory / name).write_text(json.dumps(contents[version]))


def load_settings(model_config, load_config, method):
    model_config.quantization = method
    if method == "modelopt_mixed":  # Older checkpoints list the layers only in the other file.
        model_config.hf_config.quantization_config = {"quant_algo": "MIXED_PRECISION"}
    return get_quant_config(model_config, load_config)


def start_runner(directory, method, version):
    write_settings(write_model(directory), method, version)
    runner = ModelRunner(directory)
    config = runner.config
    config.quant_config = load_settings(config.model_config, config.load_config, method)
    return runner


@pytest.mark.parametrize("method", SETTINGS)
def test_settings_count_by_content(tmp_path, method):
    original, copy, changed = (
        start_runner(tmp_path / str(index), method, version).compute_fingerprint()
        for index, version in enumerate([0, 0, 1])
    )
    assert original == copy != changed


@pytest.mark.parametrize("method", SETTINGS)
def test_file_that_is_replaced_during_startup_does_not_count(tmp_path, method):
    expected = start_runner(tmp_path / "original", method, 0).compute_fingerprint()
    runner = start_runner(tmp_path / "replaced", method, 0)
    write_settings(tmp_path / "replaced", method, 1)
    assert runner.compute_fingerprint() == expected


def test_order_of_module_names_does_not_count(tmp_path):
    """vLLM makes this list from a set, whose order differs between processes."""
    runner = start_runner(tmp_path / "model", "auto_gptq", 0)
    fingerprints = []
    for names in (["a", "b"], ["b", "a"], ["a", "c"]):
        runner.config.quant_config.modules_in_block_to_quantize = names
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_settings_of_a_draft_model_count(model, tmp_path):
    fingerprints = []
    for index, version in enumerate([0, 0, 1]):
        write_settings(directory := write_model(tmp_path / str(index)), "auto_gptq", version)
        speculation = {
            "method": "draft_model",
            "model": str(directory),
            "num_speculative_tokens": 1,
        }
        runner = ModelRunner(model, speculative_config=speculation)
        draft = torch.nn.Module()
        draft.quant_config = load_settings(
            runner.config.speculative_config.draft_model_config,
            runner.config.load_config,
            "auto_gptq",
        )
        runner.get_draft_model = lambda draft=draft: draft
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_file_of_an_override_counts_by_content(model):
    """As with torchao, whose settings come from the file that this override names."""
    fingerprints = []
    for group_size in (64, 64, 128):
        runner = ModelRunner(model, hf_overrides={"quantization_config_file": "settings.json"})
        runner.config.quant_config = FileSettings(group_size)
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


class FileSettings:
    def __init__(self, group_size):
        self.group_size = group_size

    @staticmethod
    def get_config_filenames():
        return []


# vLLM applies the first of these rules that matches a layer.
OVERLAPPING_RULES = {"+:.*down_proj": {"bits": 8, "group_size": 64}, "-:.*mlp.*": {}}


def compute_fingerprint_with_rules(directory, rules, file_name):
    settings = SETTINGS["auto_gptq"][1][0] | {"dynamic": rules}
    (write_model(directory) / "quantize_config.json").write_text(json.dumps(settings))
    runner = ModelRunner(directory)
    config = runner.config
    if file_name == "config.json":
        config.model_config.hf_config.quantization_config = settings
    config.quant_config = load_settings(config.model_config, config.load_config, "auto_gptq")
    return runner.compute_fingerprint()


def test_order_of_the_fields_of_a_quark_rule_does_not_count(model):
    rule = {"weight": {"dtype": "int8"}, "input_tensors": {"dtype": "int8"}, "bias": None}
    fingerprints = set()
    for fields in (rule, dict(sorted(rule.items()))):
        runner = ModelRunner(model)
        runner.config.model_config.hf_config.quantization_config = {
            "quant_method": "quark",
            "global_quant_config": fields,
        }
        fingerprints.add(runner.compute_fingerprint())
    assert len(fingerprints) == 1


@pytest.mark.parametrize(
    ("name", "value"), [("VLLM_MARLIN_INPUT_DTYPE", "int8"), ("VLLM_CPU_INT4_W4A8", "0")]
)
def test_variable_that_quantizes_activations_counts(model, monkeypatch, name, value):
    if name not in envs.environment_variables:
        pytest.skip(f"this release of vLLM has no {name}")
    original = ModelRunner(model).compute_fingerprint()
    monkeypatch.setenv(name, value)
    assert ModelRunner(model).compute_fingerprint() != original


@pytest.mark.parametrize("file_name", ["config.json", "quantize_config.json"])
def test_order_of_rules_counts_but_not_that_of_their_fields(tmp_path, file_name):
    variants = [
        OVERLAPPING_RULES,
        {name: dict(reversed(rule.items())) for name, rule in OVERLAPPING_RULES.items()},
        dict(reversed(OVERLAPPING_RULES.items())),
    ]
    original, reversed_fields, reversed_rules = (
        compute_fingerprint_with_rules(tmp_path / str(index), rules, file_name)
        for index, rules in enumerate(variants)
    )
    assert original == reversed_fields != reversed_rules
