"""Digests of everything that determines a request's KV bytes, which both sides compare."""

import array
import collections
import hashlib
import json
import logging
from pathlib import Path

import huggingface_hub
import torch
import vllm
from vllm.config import VllmConfig
from vllm.v1.core.kv_cache_utils import generate_block_hash_extra_keys
from vllm.v1.request import Request

logger = logging.getLogger("vllm.kvhandoff")

# In the order in which vLLM prefers them.
WEIGHT_FILE_PATTERNS = ("*.safetensors", "*.bin", "*.pt", "*.gguf")
SAMPLES_PER_WEIGHT_FILE = 512
SAMPLE_BYTES = 4096
# These keys of the model's configuration say where it was loaded from, not what it computes.
ORIGIN_KEYS = ("_name_or_path", "_commit_hash", "transformers_version")


def find_weight_files(model: str, revision: str | None, download_dir: str | None) -> list[Path]:
    """Returns nothing if the weights are not in local files."""
    location = Path(model)
    if location.is_file():
        return [location]
    if not location.is_dir():
        try:
            config_path = huggingface_hub.try_to_load_from_cache(
                model, "config.json", cache_dir=download_dir, revision=revision
            )
        except ValueError:  # `model` is a URL.
            return []
        if not isinstance(config_path, str):
            return []
        location = Path(config_path).parent
    return next(filter(None, (sorted(location.glob(name)) for name in WEIGHT_FILE_PATTERNS)), [])


def sample_weights(paths: list[Path]) -> str:
    """Hashes evenly spaced samples, which tell fine-tuned models apart without a second read."""
    digest = hashlib.sha256()
    for path in paths:
        size = path.stat().st_size
        digest.update(size.to_bytes(8))
        with path.open("rb", buffering=0) as file:
            for offset in range(0, size, max(SAMPLE_BYTES, size // SAMPLES_PER_WEIGHT_FILE)):
                file.seek(offset)
                digest.update(file.read(SAMPLE_BYTES))
    return digest.hexdigest()


def identify_weights(config: VllmConfig) -> str:
    model = config.model_config
    if config.load_config.load_format == "dummy":
        return f"random, seed {model.seed}"
    location = model.model_weights or model.model
    paths = find_weight_files(location, model.revision, config.load_config.download_dir)
    return sample_weights(paths) if paths else f"{location}@{model.revision}"


def hash_json(value: object) -> str:
    return hashlib.sha256(json.dumps(value, default=str, sort_keys=True).encode()).hexdigest()[:32]


def remove_origin(value: object) -> object:
    if not isinstance(value, dict):
        return value
    return {str(key): remove_origin(item) for key, item in value.items() if key not in ORIGIN_KEYS}


def compute_fingerprint(
    config: VllmConfig, caches: dict[str, torch.Tensor], block_size: int
) -> str:
    """Call it in a worker, after the model is loaded. It logs its inputs, for comparison."""
    model = config.model_config
    layers = config.compilation_config.static_forward_context
    factors = {
        "vllm_version": vllm.__version__.partition("+")[0],
        "weights": identify_weights(config),
        "model_config": hash_json(remove_origin(model.hf_config.to_dict())),
        "dtype": model.dtype,
        "quantization": model.quantization,
        "sliding_window": model.get_sliding_window(),
        # LongRoPE chooses its factors by max_model_len.
        "long_rope_length": model.max_model_len if "longrope" in str(model.hf_config) else None,
        "cache_dtype": config.cache_config.cache_dtype,
        "block_size": block_size,
        "tensor_parallel_size": config.parallel_config.tensor_parallel_size,
        "page_layouts": collections.Counter(
            f"shape {tuple(cache.shape[1:])}, strides {cache.stride()[1:]}"
            for cache in caches.values()
        ),
        # The CPU backend packs a page differently for each instruction set.
        "attention": sorted(
            {
                f"{layers[name].get_attn_backend().get_name()} {getattr(layers[name], 'isa', '')}"
                for name in caches
                if name in layers
            }
        ),
    }
    fingerprint = hash_json(factors)
    logger.info("KV handoff fingerprint %s of %s", fingerprint, factors)
    return fingerprint


def compute_content_digests(request: Request, rank_count: int) -> list[bytes]:
    """Returns a digest for each rank's share, so that tickets in the wrong order do not load."""
    token_count = request.num_prompt_tokens
    # The LoRA adapter, multimodal inputs, prompt embeddings and cache salt.
    extra_keys, _ = generate_block_hash_extra_keys(request, 0, token_count, 0)
    digest = hashlib.sha256(token_count.to_bytes(8))
    digest.update(array.array("q", request.all_token_ids[:token_count]))
    digest.update(ascii(extra_keys).encode())
    return [
        hashlib.sha256(digest.digest() + rank.to_bytes(8)).digest() for rank in range(rank_count)
    ]
