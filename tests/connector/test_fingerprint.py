"""Two instances have the same fingerprint exactly if they compute the same KV state."""

import dataclasses
import json
import os
import shutil
import time

import pytest
import safetensors.torch
import torch
from vllm.config.quantization import QuantizationConfigArgs
from vllm.model_executor.model_loader import DefaultModelLoader
from vllm.platforms import current_platform
from vllm.platforms.interface import DeviceCapability
from vllm.v1.worker.utils import allocate_kv_cache

from kvhandoff.vllm import register_connector
from kvhandoff.vllm._identity import compute_fingerprint
from synthetic_engine import (
    DEFAULT_LAYERS,
    create_cache_config,
    create_config,
    read_checkpoints,
    write_model,
)
from synthetic_layers import AttentionLayer, create_layer_without_weights

# Longer than the resolution of file timestamps.
TIMESTAMP_STEP_S = 0.02


class KnownIssueError(Exception):
    pass


class ModelRunner:
    """Calls `compute_fingerprint` as vLLM's model runner does."""

    def __init__(self, directory, module=None, layout="LBHNC", layers=DEFAULT_LAYERS, **arguments):
        self.config = create_config(directory, "kv_producer", **arguments)
        self._module = module or torch.nn.Module()
        self._cache_config = create_cache_config(self.config, layout=layout, layers=layers)
        self.load_model()

    def load_model(self):
        read_checkpoints(self.config, self._module)

    def get_model(self):
        return self._module

    def compute_fingerprint(self):
        layout = self.config.cache_config.get_resolved_kv_cache_layout()
        caches = allocate_kv_cache(self._cache_config, torch.device("cpu"), layout)
        return compute_fingerprint(self.config, self._cache_config, caches, "")


def get_fingerprint(directory, **arguments):
    return ModelRunner(directory, **arguments).compute_fingerprint()


def create_tensors():
    return {
        "a.weight": torch.ones(1 << 20),
        "b.k_scale": torch.tensor(1.0),
        "b.norm.weight": torch.ones(16),
        "c.weight": torch.ones(1 << 21),
    }


@pytest.mark.parametrize("name", create_tensors())
def test_one_changed_element_in_any_tensor(tmp_path, name):
    tensors = create_tensors()
    original = write_model(tmp_path / "original", tensors)
    tensors[name].view(-1)[-1] = 2
    assert get_fingerprint(write_model(tmp_path / "changed", tensors)) != get_fingerprint(original)


def test_same_tensors_in_other_files(tmp_path):
    tensors = create_tensors()
    expected = get_fingerprint(write_model(tmp_path / "single", tensors))
    # The index does not list this directory's model.safetensors, so vLLM does not load it.
    sharded = write_model(tmp_path / "sharded")
    weight_map = {name: f"{9 - index}.safetensors" for index, name in enumerate(tensors)}
    for name, file_name in weight_map.items():
        safetensors.torch.save_file({name: tensors[name]}, sharded / file_name, {"author": "x"})
    (sharded / "model.safetensors.index.json").write_text(json.dumps({"weight_map": weight_map}))
    assert get_fingerprint(sharded) == expected
    torch.save(tensors, sharded / "model.pt")
    assert get_fingerprint(sharded, load_format="pt") == expected


def test_tensor_with_two_versions_counts_as_it_was_loaded(tmp_path):
    """vLLM keeps the version that it reads last, and its order of files can vary."""
    fingerprints = []
    for index, loaded_value in enumerate([1.0, 1.0, 2.0]):
        directory = write_model(tmp_path / str(index), {"weight": torch.ones(4, 4)})
        safetensors.torch.save_file(
            {"weight": torch.full((4, 4), 2.0)}, directory / "a.safetensors"
        )
        module = torch.nn.Linear(4, 4, bias=False)
        torch.nn.init.constant_(module.weight, loaded_value)
        fingerprints.append(get_fingerprint(directory, module=module))
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_equal_copy_of_a_tensor_does_not_count(tmp_path):
    tensors = {"weight": torch.ones(4, 4)}
    expected = get_fingerprint(write_model(tmp_path / "original", tensors))
    directory = write_model(tmp_path / "copy", tensors)
    safetensors.torch.save_file(tensors, directory / "a.safetensors")
    assert get_fingerprint(directory) == expected


def test_secondary_weights(model, tmp_path):
    fingerprints = []
    for index, weights in enumerate([b"a", b"a", b"b"]):
        module = torch.nn.Module()
        encoder = write_model(tmp_path / str(index), weights)
        module.secondary_weights = [DefaultModelLoader.Source(str(encoder), None, prefix="audio.")]
        fingerprints.append(get_fingerprint(model, module=module))
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_weights_under_download_dir(model, tmp_path, monkeypatch):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    fingerprints = []
    for commit, weights in [("a" * 40, b"weights"), ("b" * 40, b"fine-tuned")]:
        repository = tmp_path / commit / "models--owner--model"
        for name in ("refs", "snapshots"):
            (repository / name).mkdir(parents=True)
        (repository / "refs" / "main").write_text(commit)
        # vLLM keeps config.json in the default cache.
        (write_model(repository / "snapshots" / commit, weights) / "config.json").unlink()
        runner = ModelRunner(model, download_dir=str(tmp_path / commit), load_format="safetensors")
        runner.config.model_config.model = "owner/model"
        runner.load_model()
        fingerprints.append(runner.compute_fingerprint())
    assert get_fingerprint(model) == fingerprints[0] != fingerprints[1]


@pytest.mark.parametrize("name", ["weight", "_k_scale"])
def test_loader_without_a_checkpoint_uses_the_loaded_tensors(model, name):
    module = torch.nn.Linear(4, 4).requires_grad_(False)
    module.register_buffer("_k_scale", torch.tensor(1.0))
    runner = ModelRunner(model, module, load_format="sharded_state")
    original = runner.compute_fingerprint()
    assert runner.compute_fingerprint() == original
    getattr(module, name).view(-1)[-1] += 1
    assert runner.compute_fingerprint() != original


def test_loaded_tensors_that_a_kernel_hides_are_refused(model):
    runner = ModelRunner(model, create_layer_without_weights(), load_format="sharded_state")
    with pytest.raises(ValueError, match="cannot be identified"):
        runner.compute_fingerprint()


def test_checkpoint_whose_load_was_not_observed_is_not_trusted(tmp_path, monkeypatch):
    """As when VLLM_PLUGINS excludes the plugin."""
    monkeypatch.setattr(ModelRunner, "load_model", lambda _: register_connector())
    directory = write_model(tmp_path / "model")
    first, second = (get_fingerprint(directory, module=torch.nn.Linear(4, 4)) for _ in range(2))
    assert first != second


@pytest.mark.parametrize(
    "change",
    [
        "write",
        "write with the old time",
        "rename file",
        "rename directory",
        "rename and mark directory",
        "symlink",
        "inner symlink",
    ],
)
def test_checkpoint_that_changes_during_startup_is_refused(tmp_path, change):
    old, new = write_model(tmp_path / "old"), write_model(tmp_path / "new", b"fine-tuned")
    (inner_link := tmp_path / "stable").symlink_to(old)
    (link := tmp_path / "current").symlink_to(inner_link if change == "inner symlink" else old)
    runner = ModelRunner(link)
    time.sleep(TIMESTAMP_STEP_S)
    if change == "write":
        (old / "model.safetensors").write_bytes((new / "model.safetensors").read_bytes())
    elif change == "write with the old time":
        shutil.copy2(new / "model.safetensors", old / "model.safetensors")
    elif change == "rename file":
        (new / "model.safetensors").replace(old / "model.safetensors")
    elif change.endswith("directory"):
        old.rename(tmp_path / "backup")
        new.rename(old)
        if "mark" in change:
            (old / "READY").touch()
    else:
        link = inner_link if change == "inner symlink" else link
        link.unlink()
        link.symlink_to(new)
    with pytest.raises(RuntimeError, match="changed after vLLM started"):
        runner.compute_fingerprint()


@pytest.mark.xfail(
    strict=True, raises=KnownIssueError, reason="stat cannot tell a metadata change from `cp -p`"
)
@pytest.mark.parametrize("operation", ["chmod", "chown", "link"])
def test_metadata_change_of_a_checkpoint_file_during_startup_is_allowed(model, tmp_path, operation):
    runner = ModelRunner(directory := write_model(tmp_path / "model"))
    time.sleep(TIMESTAMP_STEP_S)
    path = directory / "model.safetensors"
    if operation == "chmod":
        path.chmod(0o640)
    elif operation == "chown":
        os.chown(path, -1, path.stat().st_gid)
    else:
        os.link(path, tmp_path / "snapshot")
    try:
        fingerprint = runner.compute_fingerprint()
    except RuntimeError as error:
        if "Any change of a file's ctime counts" not in str(error):
            raise
        raise KnownIssueError from error
    assert fingerprint == get_fingerprint(model)


def test_other_file_operations_during_startup_are_allowed(model, tmp_path):
    runner = ModelRunner(directory := write_model(tmp_path / "model"))
    time.sleep(TIMESTAMP_STEP_S)
    directory.chmod(0o750)
    (directory / "READY").touch()
    (tmp_path / "server.log").touch()
    assert runner.compute_fingerprint() == get_fingerprint(model)


@pytest.mark.parametrize(
    "arguments",
    [
        {"tensor_parallel_size": 2},
        {"data_parallel_size": 2},
        {"layout": "BLHNC"},
        {"kv_cache_dtype": "bfloat16"},
        {"model_impl": "vllm", "load_format": "fastsafetensors"},
        {"seed": 7, "max_model_len": 512, "max_num_batched_tokens": 64, "enable_lora": True},
        {"speculative_config": {"method": "ngram", "num_speculative_tokens": 2}},
    ],
    ids=str,
)
def test_setting_that_keeps_the_state(model, arguments):
    assert get_fingerprint(model, **arguments) == get_fingerprint(model)


@pytest.mark.parametrize(
    "arguments",
    [
        {"attention_config": {"use_non_causal": True}},
        {"hf_overrides": {"rms_norm_eps": 0.1}},
    ],
    ids=str,
)
def test_setting_that_changes_the_state(model, arguments):
    assert get_fingerprint(model, **arguments) != get_fingerprint(model)


@pytest.mark.parametrize("name", ["attention_config", "parallel_config"])
def test_setting_that_nobody_has_classified(model, name):
    runner = ModelRunner(model)
    config = getattr(runner.config, name)
    config.__class__ = dataclasses.make_dataclass(
        "PluginConfig", [("plugin_setting", int, 0)], bases=(type(config),)
    )
    fingerprints = []
    for value in (1, 1, 2):
        config.plugin_setting = value
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_model_implementation(tmp_path):
    # Each supported release has its own implementation of this architecture.
    settings = {"architectures": ["Qwen3MoeForCausalLM"], "model_type": "qwen3_moe"}
    model = write_model(tmp_path / "model", **settings)
    assert get_fingerprint(model, model_impl="transformers") != get_fingerprint(model)


def test_layers_that_skip_cache_quantization(model):
    runner = ModelRunner(model)
    runner.config.cache_config.cache_dtype = "fp8"
    fingerprints = []
    for layers in (["0", "1"], ["1", "0"], ["1", "2"]):
        runner.config.cache_config.kv_cache_dtype_skip_layers = layers
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


@pytest.mark.parametrize(
    ("cache_dtype", "depends_on_fp8_format", "depends_on_generation"),
    [("auto", False, False), ("fp8", True, False), ("fp8_per_token_head", True, True)],
)
def test_quantized_cache_depends_on_the_hardware(
    model, monkeypatch, cache_dtype, depends_on_fp8_format, depends_on_generation
):
    """vLLM stores every FP8 format as uint8, and one attention backend can serve them all."""
    runner = ModelRunner(model, layers=[AttentionLayer(cache_dtype=cache_dtype)] * 3)

    def get_device_fingerprint(fp8_dtype, generation):
        capability = DeviceCapability(generation, 0)
        monkeypatch.setattr(type(current_platform), "fp8_dtype", lambda _: fp8_dtype)
        monkeypatch.setattr(type(current_platform), "get_device_capability", lambda _: capability)
        return runner.compute_fingerprint()

    original = get_device_fingerprint(torch.float8_e4m3fn, 9)
    assert get_device_fingerprint(torch.float8_e4m3fn, 9) == original
    assert (get_device_fingerprint(torch.float8_e4m3fnuz, 9) != original) == depends_on_fp8_format
    assert (get_device_fingerprint(torch.float8_e4m3fn, 10) != original) == depends_on_generation


def test_online_quantization_settings(model):
    runner = ModelRunner(model)
    fingerprints = []
    for layer in ("q_proj", "q_proj", "k_proj"):
        runner.config.model_config.quantization_config = QuantizationConfigArgs(ignore=[layer])
        fingerprints.append(runner.compute_fingerprint())
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_long_rope_depends_only_on_exceeding_the_trained_length(tmp_path):
    parameters = {
        "rope_type": "longrope",
        "original_max_position_embeddings": 512,
        "short_factor": [1.0] * 16,
        "long_factor": [2.0] * 16,
    }
    model = write_model(tmp_path / "model", rope_parameters=parameters)
    short, long, longer = (get_fingerprint(model, max_model_len=n) for n in (512, 768, 1024))
    assert short != long == longer


def test_temperature_tuning_counts_as_the_layers_apply_it(model):
    """Llama 4's multimodal class derives it from max_model_len in a copy of the configuration."""
    fingerprints = []
    for has_tuning in (False, False, True):
        module = torch.nn.Sequential(torch.nn.Module(), torch.nn.Module())
        module[0].attn_temperature_tuning, module[1].attn_temperature_tuning = False, has_tuning
        fingerprints.append(get_fingerprint(model, module=module))
    assert fingerprints[0] == fingerprints[1] != fingerprints[2]


def test_model_code_outside_vllm(model):
    class PluginModel(torch.nn.Module):
        pass

    assert get_fingerprint(model, module=PluginModel()) != get_fingerprint(model)


def test_draft_model(model, tmp_path):
    fingerprints = []
    for index, weights in enumerate([b"a", b"a", b"b"]):
        speculation = {
            "method": "draft_model",
            "model": str(write_model(tmp_path / str(index), weights)),
            "num_speculative_tokens": index + 1,
        }
        fingerprints.append(get_fingerprint(model, speculative_config=speculation))
    assert get_fingerprint(model) != fingerprints[0] == fingerprints[1] != fingerprints[2]
