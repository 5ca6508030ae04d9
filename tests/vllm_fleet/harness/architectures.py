"""A small random checkpoint of each architecture, and its comparison with a plain instance."""

import itertools
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
import transformers
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from vllm import EngineArgs, envs
from vllm.v1.worker import cpu_worker  # noqa: F401  (forked workers inherit this slow import)

from harness.engine import ENVIRONMENT
from harness.random_models import DIMENSIONS, create_deepseek_v4_model
from kvhandoff.vllm._architectures import Comparison
from kvhandoff.vllm.compare import compare_model

VOCABULARY_SIZE = 1024
FIRST_SPECIAL_ID = 900
COMMON_FIELDS = DIMENSIONS | {
    "vocab_size": VOCABULARY_SIZE,
    "pad_token_id": 0,
    "bos_token_id": 1,
    "eos_token_id": 2,
}
ENGINE_ARGUMENTS = {
    "dtype": "float32",
    "enforce_eager": True,
    "max_model_len": 1024,
    "max_num_batched_tokens": 512,
    "max_num_seqs": 2,
    "block_size": 32,
    "kv_cache_memory_bytes": 128 << 20,
    # With its default kernels, vLLM on a CPU gives wrong answers for some models by itself.
    "compilation_config": {"custom_ops": ["none"]},
}

Fields = dict[str, Any]


@dataclass(frozen=True)
class Media:
    """The parts of a multimodal model beside its language model."""

    model_type: str
    vision_fields: Fields
    # The text of each special token, by the name of its attribute in the tokenizer.
    tokens: dict[str, str]
    # The name of a token for each field of the configuration that has its id.
    token_fields: dict[str, str]
    processor_class: str
    # The arguments of the processor. A pair is the name of a class and its arguments.
    processor_fields: Fields
    fields: Fields = field(default_factory=dict)


@dataclass(frozen=True)
class RandomModel:
    model_type: str
    # They override `COMMON_FIELDS`. The value ... omits a field.
    fields: Fields = field(default_factory=dict)
    engine_arguments: Fields = field(default_factory=dict)
    media: Media | None = None
    # For an architecture that Transformers lacks, but whose tensors are those of `model_type`.
    architecture: str | None = None
    # For tensors that Transformers does not save as the published checkpoints have them.
    convert_tensor: Callable[[str, torch.Tensor], tuple[str, torch.Tensor]] | None = None
    environment: dict[str, str] = field(default_factory=dict)


def create_tokenizer(special_tokens: dict[str, str]) -> Any:
    """Text has a token for each byte. The other tokens have the text "w" and their id."""
    names = sorted(pre_tokenizers.ByteLevel.alphabet())
    names += (f"w{index}" for index in range(len(names), FIRST_SPECIAL_ID))
    backend = Tokenizer(models.BPE({name: index for index, name in enumerate(names)}, []))
    backend.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    backend.decoder = decoders.ByteLevel()
    return transformers.PreTrainedTokenizerFast(
        tokenizer_object=backend,
        extra_special_tokens=special_tokens,
        **{f"{name}_token": f"<{name}>" for name in ("bos", "eos", "pad")},
    )


def write_processor(directory: Path, media: Media) -> Fields:
    """Returns the fields of the configuration that have token ids."""
    tokenizer = create_tokenizer(media.tokens)
    arguments = {
        name: getattr(transformers, value[0])(**value[1]) if isinstance(value, tuple) else value
        for name, value in media.processor_fields.items()
    }
    processor = getattr(transformers, media.processor_class)(tokenizer=tokenizer, **arguments)
    processor.save_pretrained(directory)
    return {
        name: tokenizer.convert_tokens_to_ids(media.tokens[token_name])
        for name, token_name in media.token_fields.items()
    }


def write_checkpoint(directory: Path, model: RandomModel) -> None:
    if model.model_type == "deepseek_v4":
        config, tensors = create_deepseek_v4_model()
        config.save_pretrained(directory)
        safetensors.torch.save_file(tensors, directory / "model.safetensors")
        return
    torch.manual_seed(0)
    fields = {
        name: each for name, each in (COMMON_FIELDS | model.fields).items() if each is not ...
    }
    config = transformers.AutoConfig.for_model(model.model_type, **fields)
    auto_class: Any = transformers.AutoModelForCausalLM
    if media := model.media:
        config = transformers.AutoConfig.for_model(
            media.model_type,
            text_config=config.to_dict(),
            vision_config=dict(media.vision_fields),
            initializer_range=fields["initializer_range"],
            tie_word_embeddings=fields["tie_word_embeddings"],
            **media.fields | write_processor(directory, media),
        )
        auto_class = transformers.AutoModelForImageTextToText
    module = auto_class.from_config(config, dtype=torch.float32)
    for name, parameter in module.named_parameters():
        if name.endswith(".A_log"):  # By default, a recurrent state decays within a few tokens.
            parameter.data.uniform_(-6, -4)
    module.save_pretrained(directory)
    if model.convert_tensor:
        path = directory / "model.safetensors"
        tensors = itertools.starmap(model.convert_tensor, safetensors.torch.load_file(path).items())
        safetensors.torch.save_file({name: tensor.clone() for name, tensor in tensors}, path)
    if model.architecture:
        config.architectures = [model.architecture]
        config.save_pretrained(directory)


def compare_in_process(directory: Path, model: RandomModel, rank_counts: list[int]) -> Comparison:
    os.environ.update(ENVIRONMENT | model.environment)
    # PyTorch has already read its environment variables.
    torch.set_num_threads(1)
    torch._dynamo.config.disable = True
    # On a CPU vLLM demands "spawn", with which each of nine processes would import it again.
    envs.VLLM_WORKER_MULTIPROC_METHOD = "fork"
    write_checkpoint(directory, model)
    arguments = ENGINE_ARGUMENTS | {"skip_tokenizer_init": not model.media} | model.engine_arguments
    return compare_model(EngineArgs(model=str(directory), **arguments), rank_counts)


def compare_random_model(directory: Path, model: RandomModel, rank_counts: list[int]) -> Comparison:
    """Runs in a child process, because vLLM changes its environment for each model."""
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        return executor.submit(compare_in_process, directory, model, rank_counts).result()
