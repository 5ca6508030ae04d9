"""Small models with random weights and the tokenizer of `MODEL`."""

import shutil
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from transformers import AutoConfig, AutoModelForCausalLM

from harness.engine import download_model

HIDDEN_SIZE = 128
DIMENSIONS = {
    "hidden_size": HIDDEN_SIZE,
    "intermediate_size": 256,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 32,
    "max_position_embeddings": 4096,
    "vocab_size": 49152,
    "tie_word_embeddings": False,
    # With the default, attention would be nearly uniform, and a wrong block would change little.
    "initializer_range": 0.12,
}
EXPERT_FIELDS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 64}
FIELDS_BY_MODEL_TYPE: dict[str, dict[str, Any]] = {
    "llama": {},
    "qwen3_moe": EXPERT_FIELDS | {"mlp_only_layers": [0, 1, 3]},
    "deepseek_v2": {
        "first_k_dense_replace": 4,
        "num_key_value_heads": 4,
        "q_lora_rank": None,
        "head_dim": 64,
    },
    "gemma3_text": {
        "layer_types": ["sliding_attention", "full_attention"] * 2,
        "sliding_window": 64,
        "query_pre_attn_scalar": 32,
    },
    "granitemoehybrid": {
        "layer_types": ["mamba", "attention"] * 2,
        "mamba_n_heads": 8,
        "mamba_d_state": 16,
        "num_local_experts": 0,
        "shared_intermediate_size": 256,
    },
    "qwen3_next": {
        "layer_types": ["linear_attention", "full_attention"] * 2,
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 4,
        "head_dim": 128,
        "linear_key_head_dim": 64,
        "linear_value_head_dim": 64,
        "mlp_only_layers": [1, 2, 3],
        "shared_expert_intermediate_size": 64,
        # With fewer, rounding could select other experts.
        **EXPERT_FIELDS | {"num_experts_per_tok": 4},
    },
}
DEEPSEEK_V4_FIELDS = {
    "architectures": ["DeepseekV4ForCausalLM"],
    "compress_ratios": [0, 4, 128, 4],
    "max_position_embeddings": 4096,
    "num_hash_layers": 0,
    "num_hidden_layers": 4,
    "scoring_func": "softmax",
    "topk_method": "noaux_tc",
    "vocab_size": DIMENSIONS["vocab_size"],
    **dict.fromkeys(["hidden_size", "moe_intermediate_size"], HIDDEN_SIZE),
    **dict.fromkeys(["o_lora_rank", "q_lora_rank"], HIDDEN_SIZE),
    **dict.fromkeys(["num_attention_heads", "o_groups"], 4),
    **dict.fromkeys(["n_routed_experts", "num_experts_per_tok"], 4),
}
# The models produce only these tokens, so a random draft model's proposal is often accepted.
OUTPUT_TOKEN_IDS = [1000, 2000, 3000]

Tensors = dict[str, torch.Tensor]
Shapes = dict[str, tuple[int, ...]]


def create_model(model_type: str, seed: int = 0, **fields: object) -> tuple[Any, Tensors]:
    """Returns the configuration and the weights. `fields` override `DIMENSIONS`."""
    torch.manual_seed(seed)
    config = AutoConfig.for_model(model_type, **DIMENSIONS | fields)
    model = AutoModelForCausalLM.from_config(config, dtype=torch.float32)
    config.architectures = [type(model).__name__]
    tensors = {name: tensor.clone() for name, tensor in model.state_dict().items()}
    rows = tensors["lm_head.weight"][OUTPUT_TOKEN_IDS]
    tensors["lm_head.weight"] /= 100
    tensors["lm_head.weight"][OUTPUT_TOKEN_IDS] = rows - rows.mean(0)
    split_experts(tensors)
    return config, tensors


def write_model(directory: Path, config: Any, tensors: Tensors) -> str:
    config.save_pretrained(directory)
    safetensors.torch.save_file(tensors, directory / "model.safetensors")
    for path in download_model().glob("tokenizer*.json"):
        shutil.copyfile(path, directory / path.name)
    return str(directory)


def create_projection(input_size: int, output_size: int = HIDDEN_SIZE) -> torch.Tensor:
    return torch.randn(output_size, input_size) / input_size**0.5


def create_eagle_model(version: int) -> tuple[Any, Tensors]:
    """Like many published ones, it is trained for fewer positions than its target."""
    config, tensors = create_model("llama", 1, num_hidden_layers=1, max_position_embeddings=2048)
    tensors = {name.removeprefix("model."): tensor for name, tensor in tensors.items()}
    del tensors["embed_tokens.weight"]
    if version == 1:
        del tensors["lm_head.weight"], tensors["norm.weight"]
        del tensors["layers.0.input_layernorm.weight"]
        return config, tensors | {"fc.weight": create_projection(2 * HIDDEN_SIZE)}
    config.eagle_aux_hidden_state_layer_ids = [1, 2, 3]
    tensors["layers.0.hidden_norm.weight"] = torch.ones(HIDDEN_SIZE)
    for name in (f"layers.0.self_attn.{kind}_proj.weight" for kind in "qkv"):
        tensors[name] = 1.5 * create_projection(2 * HIDDEN_SIZE, len(tensors[name]))
    return config, tensors | {"fc.weight": create_projection(3 * HIDDEN_SIZE) / 10}


def create_dflash_model() -> tuple[Any, Tensors]:
    config, tensors = create_model("qwen3", 1, num_hidden_layers=1)
    config.architectures = ["DFlashDraftModel"]
    config.dflash_config = {"mask_token_id": 0, "target_layer_ids": [0, 1, 2]}
    tensors = {name.removeprefix("model."): tensor for name, tensor in tensors.items()}
    del tensors["embed_tokens.weight"], tensors["lm_head.weight"]
    tensors["hidden_norm.weight"] = torch.ones(HIDDEN_SIZE)
    return config, tensors | {"fc.weight": create_projection(3 * HIDDEN_SIZE)}


def create_draft_model(method: str) -> tuple[Any, Tensors]:
    if method == "draft_model":
        return create_model("llama", 1, num_hidden_layers=1, num_key_value_heads=1)
    if method == "dflash":
        return create_dflash_model()
    return create_eagle_model(3 if method == "eagle3" else 1)


def create_mtp_model() -> tuple[Any, Tensors]:
    """MiMo is Qwen2 with one more layer for multi-token prediction."""
    config, tensors = create_model("qwen2", num_nextn_predict_layers=1)
    config.architectures = ["MiMoForCausalLM"]
    prefix = "model.mtp_layers.0."
    for name, tensor in create_model("qwen2", 1)[1].items():
        if name.startswith("model.layers.0."):
            tensors[name.replace("model.layers.0.", prefix)] = tensor
    for name in ("token", "hidden", "final"):
        tensors[f"{prefix}{name}_layernorm.weight"] = torch.ones(HIDDEN_SIZE)
    return config, tensors | {prefix + "input_proj.weight": create_projection(2 * HIDDEN_SIZE)}


def list_compressor_shapes(prefix: str, compression_ratio: int, head_size: int) -> Shapes:
    width = head_size * (2 if compression_ratio == 4 else 1)
    return {
        f"{prefix}.ape": (compression_ratio, width),
        f"{prefix}.norm.weight": (head_size,),
        f"{prefix}.wgate.weight": (width, HIDDEN_SIZE),
        f"{prefix}.wkv.weight": (width, HIDDEN_SIZE),
    }


def list_deepseek_v4_layer_shapes(config: Any, compression_ratio: int | None) -> Shapes:
    head_count, head_size = config.num_attention_heads, config.head_dim
    mix_size = (2 + config.hc_mult) * config.hc_mult
    shapes: Shapes = {
        "attn.attn_sink": (head_count,),
        "attn.kv_norm.weight": (head_size,),
        "attn.q_norm.weight": (HIDDEN_SIZE,),
        "attn.wkv.weight": (head_size, HIDDEN_SIZE),
        "attn.wo_a.weight": (head_count * HIDDEN_SIZE, head_size),
        "attn.wo_b.weight": (HIDDEN_SIZE, head_count * HIDDEN_SIZE),
        "attn.wq_a.weight": (HIDDEN_SIZE, HIDDEN_SIZE),
        "attn.wq_b.weight": (head_count * head_size, HIDDEN_SIZE),
        "ffn.gate.bias": (config.n_routed_experts,),
        "ffn.gate.weight": (config.n_routed_experts, HIDDEN_SIZE),
    }
    for name in ("attn", "ffn"):
        shapes[f"{name}_norm.weight"] = (HIDDEN_SIZE,)
        shapes[f"hc_{name}_fn"] = mix_size, config.hc_mult * HIDDEN_SIZE
        shapes[f"hc_{name}_base"], shapes[f"hc_{name}_scale"] = (mix_size,), (3,)
    experts = ["shared_experts", *(f"experts.{i}" for i in range(config.n_routed_experts))]
    for name in (f"ffn.{expert}.w{index}.weight" for expert in experts for index in (1, 2, 3)):
        shapes[name] = HIDDEN_SIZE, HIDDEN_SIZE
    if compression_ratio:
        shapes |= list_compressor_shapes("attn.compressor", compression_ratio, head_size)
    if compression_ratio == 4:
        head_count, head_size = config.index_n_heads, config.index_head_dim
        shapes |= list_compressor_shapes("attn.indexer.compressor", compression_ratio, head_size)
        shapes["attn.indexer.weights_proj.weight"] = head_count, HIDDEN_SIZE
        shapes["attn.indexer.wq_b.weight"] = head_count * head_size, HIDDEN_SIZE
    return shapes


def create_deepseek_v4_model() -> tuple[Any, Tensors]:
    """vLLM reads the tensor names of DeepSeek's checkpoints, which Transformers does not use."""
    torch.manual_seed(0)
    config = AutoConfig.for_model("deepseek_v4", **DEEPSEEK_V4_FIELDS)
    shapes: Shapes = {
        "embed.weight": (config.vocab_size, HIDDEN_SIZE),
        "hc_head_base": (config.hc_mult,),
        "hc_head_fn": (config.hc_mult, config.hc_mult * HIDDEN_SIZE),
        "hc_head_scale": (1,),
        "head.weight": (config.vocab_size, HIDDEN_SIZE),
        "norm.weight": (HIDDEN_SIZE,),
    }
    for index, layer_type in enumerate(config.layer_types):
        layer_shapes = list_deepseek_v4_layer_shapes(config, config.compress_rates.get(layer_type))
        shapes |= {f"layers.{index}.{name}": shape for name, shape in layer_shapes.items()}
    return config, {
        name: create_projection(*shape[::-1]) if len(shape) == 2 else torch.ones(shape)
        for name, shape in shapes.items()
    }


def split_experts(tensors: Tensors) -> None:
    """Transformers fuses a layer's experts in memory, but checkpoints have them one by one."""
    for name in [name for name in tensors if ".experts." in name]:
        prefix, _, suffix = name.rpartition(".")
        kinds = suffix.split("_")[:-1]
        for index, expert in enumerate(tensors.pop(name)):
            for kind, weight in zip(kinds, expert.chunk(len(kinds)), strict=True):
                tensors[f"{prefix}.{index}.{kind}_proj.weight"] = weight.clone()
