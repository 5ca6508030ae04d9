"""The model architectures whose answers after a handoff were compared with a plain instance's.

The kind of a cache says neither whether it holds all of a model's state, nor how that state is
divided between ranks. Only a comparison shows that.
"""

import enum
import math
from pathlib import Path
from typing import Any

import vllm
from pydantic import BaseModel, TypeAdapter
from vllm.config import ModelConfig
from vllm.model_executor.models.registry import _VLLM_MODELS, _resolve_module_name


class RankCounts(enum.Enum):
    """The tensor parallel sizes that may exchange state. Each member includes the previous one."""

    # With several ranks, the connector also has to know which of them hold the same state.
    ONE = "one"
    EQUAL = "equal"
    ANY = "any"


class Comparison(BaseModel):
    """A passed comparison, as `python -m kvhandoff.vllm.compare` stores it."""

    architecture: str
    rank_counts: RankCounts
    vllm_version: str
    error: float
    tolerance: float
    sensitivity: float
    # The connector does not read the other fields.
    model: str = ""
    device: str = ""
    dtype: str = ""

    def find_problem(self) -> str | None:
        """Returns None if the figures show a passed comparison."""
        if not self.tolerance < self.sensitivity < math.inf:
            return (
                f"the result is inconclusive: rounding needs a tolerance of {self.tolerance:.3g}, "
                f"but a wrong block would change the log probabilities by {self.sensitivity:.3g}; "
                "try a more precise --dtype and --kv-cache-dtype"
            )
        if not 0 <= self.error <= self.tolerance:
            return (
                f"after a handoff the log probabilities differ by {self.error:.3g}, and the "
                f"tolerance is {self.tolerance:.3g}"
            )
        return None


COMPARISON_LIST = TypeAdapter(list[Comparison])

# tests/vllm_fleet/test_architectures.py compares every entry.
COMPARED_ARCHITECTURES = {
    **dict.fromkeys(
        [
            "ApertusForCausalLM",
            "Cohere2ForCausalLM",
            "CohereForCausalLM",
            "DeepseekV2ForCausalLM",
            "DeepseekV3ForCausalLM",
            "DeepseekV4ForCausalLM",
            "Ernie4_5_MoeForCausalLM",
            "Ernie4_5ForCausalLM",
            "Ernie4_5ForCausalLM/transformers",
            "Exaone4ForCausalLM",
            "FalconH1ForCausalLM",
            "Gemma2ForCausalLM",
            "Gemma3ForCausalLM",
            "Gemma3ForConditionalGeneration/gemma3_text",
            "Gemma4ForCausalLM",
            "Gemma4ForConditionalGeneration/gemma4_text",
            "GemmaForCausalLM",
            "GemmaForCausalLM/transformers",
            "Glm4ForCausalLM",
            "Glm4MoeForCausalLM",
            "Glm4MoeLiteForCausalLM",
            "Glm4vForConditionalGeneration/glm4v_text",
            "Glm4vMoeForConditionalGeneration/glm4v_moe_text",
            "GlmForCausalLM/transformers",
            "GPT2LMHeadModel",
            "GPTNeoXForCausalLM/transformers",
            "GptOssForCausalLM",
            "GraniteForCausalLM",
            "GraniteMoeForCausalLM",
            "GraniteMoeHybridForCausalLM",
            "GraniteMoeSharedForCausalLM",
            "HunYuanDenseV1ForCausalLM/transformers",
            "Idefics3ForConditionalGeneration/llama",
            "InternVLForConditionalGeneration/qwen2",
            "Llama4ForCausalLM",
            "Llama4ForConditionalGeneration/llama4_text",
            "LlamaForCausalLM",
            "LlamaForCausalLM/transformers",
            "LlavaForConditionalGeneration/llama",
            "MiMoForCausalLM",
            "MiniMaxM2ForCausalLM",
            "Ministral3ForCausalLM",
            "Mistral3ForConditionalGeneration/ministral3",
            "Mistral3ForConditionalGeneration/mistral",
            "MistralForCausalLM",
            "MixtralForCausalLM",
            "NemotronForCausalLM",
            "NemotronHForCausalLM",
            "Olmo2ForCausalLM/transformers",
            "Olmo3ForCausalLM/transformers",
            "OlmoeForCausalLM",
            "OlmoeForCausalLM/transformers",
            "OPTForCausalLM",
            "Phi3ForCausalLM",
            "PhiForCausalLM/transformers",
            "PhiMoEForCausalLM",
            "Qwen2_5_VLForConditionalGeneration/qwen2_5_vl_text",
            "Qwen2ForCausalLM",
            "Qwen2ForCausalLM/transformers",
            "Qwen2MoeForCausalLM",
            "Qwen2MoeForCausalLM/transformers",
            "Qwen2VLForConditionalGeneration/qwen2_vl_text",
            "Qwen3_5ForCausalLM",
            "Qwen3_5ForConditionalGeneration/qwen3_5_text",
            "Qwen3_5MoeForCausalLM",
            "Qwen3_5MoeForConditionalGeneration/qwen3_5_moe_text",
            "Qwen3ForCausalLM",
            "Qwen3MoeForCausalLM",
            "Qwen3NextForCausalLM",
            "Qwen3VLForConditionalGeneration/qwen3_vl_text",
            "Qwen3VLMoeForConditionalGeneration/qwen3_vl_moe_text",
            "SeedOssForCausalLM/transformers",
            "SmolLM3ForCausalLM/transformers",
            "Starcoder2ForCausalLM/transformers",
        ],
        RankCounts.ANY,
    ),
    # The connector does not divide the state of short convolutions.
    "Lfm2ForCausalLM": RankCounts.EQUAL,
    "Lfm2MoeForCausalLM": RankCounts.EQUAL,
    # A plain instance of vLLM 0.33 fails with two ranks.
    "Phi3ForCausalLM/transformers": RankCounts.ONE,
}


def get_release(vllm_version: str) -> str:
    """Removes the label of the build, such as `+cpu`."""
    return vllm_version.partition("+")[0]


def get_class_path(registry_entry: Any) -> str:
    if model_class := getattr(registry_entry, "model_cls", None):
        return f"{model_class.__module__}:{model_class.__qualname__}"
    return f"{registry_entry.module_name}:{registry_entry.class_name}"


def list_registered_classes(model_config: ModelConfig) -> list[str]:
    """Returns ARCHITECTURE=MODULE:CLASS for each class that runs in the model instead of vLLM's
    own choice, because model_class_overrides or a plugin has registered it."""
    registry = model_config.registry
    names = {registry._normalize_arch(model_config.architecture, model_config)}
    if model_config.hf_text_config is not model_config.hf_config:
        # A wrapper's code can select any of vLLM's architectures as its language model.
        names.update(_VLLM_MODELS, model_config.hf_text_config.architectures or ())
    default_paths = {
        name: f"{_resolve_module_name(module_name)}:{class_name}"
        for name, (module_name, class_name) in _VLLM_MODELS.items()
    }
    paths = {name: get_class_path(registry.models[name]) for name in names & registry.models.keys()}
    return sorted(
        f"{name}={path}" for name, path in paths.items() if path != default_paths.get(name)
    )


def get_architecture_name(model_config: ModelConfig) -> str:
    """Includes the language model of a multimodal architecture, which can wrap any of them."""
    name: str = model_config.architectures[0]
    if model_config.architecture in model_config.architectures:  # The first that vLLM knows.
        name = model_config.architecture
    if model_config.hf_text_config is not model_config.hf_config:
        name += f"/{model_config.hf_text_config.model_type}"
    if model_config.using_transformers_backend():
        name += "/transformers"
    return "/".join([name, *list_registered_classes(model_config)])


def read_comparisons(path: Path) -> list[Comparison]:
    try:
        comparisons = COMPARISON_LIST.validate_json(path.read_bytes())
        for comparison in comparisons:
            if problem := comparison.find_problem():
                raise ValueError(f"{comparison.architecture} has not passed: {problem}")
    except (OSError, ValueError) as error:
        raise ValueError(f"cannot read the comparison file {path}: {error}") from error
    return comparisons


def find_rank_counts(model_config: ModelConfig, comparison_file: Path | None) -> RankCounts | None:
    """Returns None if the architecture was never compared."""
    name = get_architecture_name(model_config)
    comparisons = read_comparisons(comparison_file) if comparison_file else []
    release = get_release(vllm.__version__)
    results = {
        each.rank_counts
        for each in comparisons
        if each.architecture == name and get_release(each.vllm_version) == release
    }
    results.update([COMPARED_ARCHITECTURES[name]] if name in COMPARED_ARCHITECTURES else [])
    return max(results, key=list(RankCounts).index, default=None)
