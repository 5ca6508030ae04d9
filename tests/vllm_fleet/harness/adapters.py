"""Random LoRA adapters."""

import json
import shutil
from pathlib import Path

import safetensors.torch
import torch
import transformers


def write_adapter(directory: Path, model_directory: Path, seed: int) -> Path:
    config = transformers.AutoConfig.from_pretrained(model_directory)
    shapes = {"A": (8, config.hidden_size), "B": (config.num_key_value_heads * config.head_dim, 8)}
    torch.manual_seed(seed)
    tensors = {
        f"base_model.model.model.layers.{index}.self_attn.v_proj.lora_{matrix}.weight": (
            0.03 * torch.randn(shape)
        )
        for index in range(config.num_hidden_layers)
        for matrix, shape in shapes.items()
    }
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    safetensors.torch.save_file(tensors, directory / "adapter_model.safetensors")
    settings = {"r": 8, "lora_alpha": 8, "target_modules": ["v_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(settings))
    return directory
