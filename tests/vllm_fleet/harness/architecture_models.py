"""The dimensions of a random model for each compared architecture.

Every token uses all experts, because rounding could otherwise select other ones.
"""

from dataclasses import replace

import torch

from harness.architectures import Media, RandomModel
from harness.random_models import FIELDS_BY_MODEL_TYPE, HIDDEN_SIZE

WINDOWS = {"layer_types": ["sliding_attention", "full_attention"] * 2, "sliding_window": 64}
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 4, "moe_intermediate_size": 64}
LOCAL_EXPERTS = {"num_local_experts": 4, "num_experts_per_tok": 4}
ROUTED_EXPERTS = {
    "n_routed_experts": 4,
    "n_shared_experts": 1,
    "num_experts_per_tok": 4,
    "moe_intermediate_size": 64,
    "n_group": 1,
    "topk_group": 1,
    "first_k_dense_replace": 2,
}
SHARED_EXPERT = {"shared_expert_intermediate_size": 64}
LATENT = {"num_key_value_heads": 4, "head_dim": ..., "q_lora_rank": 64}
DELTA_NET = {
    "layer_types": ["linear_attention", "full_attention"] * 2,
    "linear_num_key_heads": 2,
    "linear_num_value_heads": 4,
    "linear_key_head_dim": 64,
    "linear_value_head_dim": 64,
    "head_dim": 128,
}
LFM2_SIZES = {"conv_dim": HIDDEN_SIZE, "block_dim": HIDDEN_SIZE, "block_auto_adjust_ff_dim": False}
TIED = {"tie_word_embeddings": True}
CONVOLUTIONS = {"layer_types": ["conv", "full_attention"] * 2}
# vLLM's CPU kernels have no other type for Gated DeltaNet, and no prefix caching for Mamba-2.
BFLOAT16 = {"dtype": "bfloat16"}
UNCACHED = {"enable_prefix_caching": False}
ROUTING_BIAS = {"topk_method": "noaux_tc", "scoring_func": "sigmoid"}

TEXT_MODELS = {
    "LlamaForCausalLM": RandomModel("llama"),
    "Llama4ForCausalLM": RandomModel(
        "llama4_text",
        {
            "attention_chunk_size": 128,
            "intermediate_size_mlp": 256,
            "num_local_experts": 2,
            "num_experts_per_tok": 1,
            "interleave_moe_layer_step": 2,
        },
    ),
    "MistralForCausalLM": RandomModel("mistral", {"sliding_window": 128}),
    "Ministral3ForCausalLM": RandomModel("ministral3"),
    "MixtralForCausalLM": RandomModel("mixtral", LOCAL_EXPERTS),
    "Qwen2ForCausalLM": RandomModel("qwen2"),
    "Qwen2MoeForCausalLM": RandomModel("qwen2_moe", EXPERTS | SHARED_EXPERT),
    "Qwen3ForCausalLM": RandomModel("qwen3"),
    "Qwen3MoeForCausalLM": RandomModel("qwen3_moe", EXPERTS),
    "Qwen3NextForCausalLM": RandomModel(
        "qwen3_next", DELTA_NET | EXPERTS | SHARED_EXPERT, BFLOAT16
    ),
    "Qwen3_5ForCausalLM": RandomModel("qwen3_5_text", DELTA_NET, BFLOAT16),
    "Qwen3_5MoeForCausalLM": RandomModel(
        "qwen3_5_moe_text", DELTA_NET | EXPERTS | SHARED_EXPERT, BFLOAT16
    ),
    "GemmaForCausalLM": RandomModel("gemma", TIED),
    "Gemma2ForCausalLM": RandomModel("gemma2", WINDOWS | TIED | {"query_pre_attn_scalar": 32}),
    "Gemma3ForCausalLM": RandomModel("gemma3_text", FIELDS_BY_MODEL_TYPE["gemma3_text"]),
    "Gemma4ForCausalLM": RandomModel(
        "gemma4_text",
        WINDOWS
        | {
            "global_head_dim": 64,
            "vocab_size_per_layer_input": 1024,
            "hidden_size_per_layer_input": 32,
            "num_kv_shared_layers": 2,
        },
    ),
    "DeepseekV2ForCausalLM": RandomModel("deepseek_v2", LATENT | ROUTED_EXPERTS),
    "DeepseekV3ForCausalLM": RandomModel("deepseek_v3", LATENT | ROUTED_EXPERTS | ROUTING_BIAS),
    "DeepseekV4ForCausalLM": RandomModel(
        "deepseek_v4",
        engine_arguments=BFLOAT16
        | {
            "kv_cache_dtype": "fp8",
            "worker_cls": "compressed_attention_worker.CompressedAttentionWorker",
            "compilation_config": {},
        },
        environment={"VLLM_MLA_DISABLE": "1"},
    ),
    "Phi3ForCausalLM": RandomModel("phi3"),
    "PhiMoEForCausalLM": RandomModel(
        "phimoe",
        {"num_local_experts": 2, "attention_bias": True, "lm_head_bias": True},
        architecture="PhiMoEForCausalLM",
    ),
    "PhiForCausalLM/transformers": RandomModel("phi"),
    "GlmForCausalLM/transformers": RandomModel("glm"),
    "Glm4ForCausalLM": RandomModel("glm4"),
    "Glm4MoeForCausalLM": RandomModel("glm4_moe", ROUTED_EXPERTS),
    "Glm4MoeLiteForCausalLM": RandomModel(
        "glm4_moe_lite",
        LATENT
        | ROUTED_EXPERTS
        | ROUTING_BIAS
        | {"first_k_dense_replace": 1, "qk_nope_head_dim": 128, "v_head_dim": 128},
    ),
    "GptOssForCausalLM": RandomModel("gpt_oss", WINDOWS | LOCAL_EXPERTS),
    "GraniteForCausalLM": RandomModel("granite", {"attention_multiplier": 0.2}),
    "GraniteMoeForCausalLM": RandomModel(
        "granitemoe", LOCAL_EXPERTS | {"attention_multiplier": 0.2}
    ),
    "GraniteMoeHybridForCausalLM": RandomModel(
        "granitemoehybrid",
        FIELDS_BY_MODEL_TYPE["granitemoehybrid"] | {"attention_multiplier": 0.2},
        UNCACHED,
    ),
    "MiMoForCausalLM": RandomModel("qwen2", architecture="MiMoForCausalLM"),
    "MiniMaxM2ForCausalLM": RandomModel(
        "minimax_m2",
        LOCAL_EXPERTS | {"rotary_dim": 32, "scoring_func": "softmax", "use_routing_bias": True},
    ),
    "Lfm2ForCausalLM": RandomModel("lfm2", CONVOLUTIONS | TIED | LFM2_SIZES),
    "Lfm2MoeForCausalLM": RandomModel("lfm2_moe", CONVOLUTIONS | TIED | EXPERTS),
    "NemotronForCausalLM": RandomModel("nemotron"),
    "NemotronHForCausalLM": RandomModel(
        "nemotron_h",
        {
            "hybrid_override_pattern": "M*-M",
            "mamba_num_heads": 8,
            "mamba_head_dim": 32,
            "n_groups": 2,
            "ssm_state_size": 16,
        },
        UNCACHED,
    ),
    "FalconH1ForCausalLM": RandomModel(
        "falcon_h1", {"mamba_d_ssm": 256, "mamba_n_heads": 8, "mamba_d_state": 16}, UNCACHED
    ),
    "CohereForCausalLM": RandomModel("cohere", TIED | {"logit_scale": 1.0}),
    "Cohere2ForCausalLM": RandomModel("cohere2", TIED | WINDOWS | {"logit_scale": 1.0}),
    "Ernie4_5ForCausalLM": RandomModel("ernie4_5"),
    "Ernie4_5_MoeForCausalLM": RandomModel(
        "ernie4_5_moe", {"moe_num_experts": 4, "moe_k": 4, "moe_intermediate_size": 64}
    ),
    "Exaone4ForCausalLM": RandomModel("exaone4", WINDOWS),
    "ApertusForCausalLM": RandomModel("apertus"),
    "OlmoeForCausalLM": RandomModel("olmoe", {"num_experts": 4, "num_experts_per_tok": 4}),
    "Olmo2ForCausalLM/transformers": RandomModel("olmo2"),
    "Olmo3ForCausalLM/transformers": RandomModel("olmo3", WINDOWS),
    "SmolLM3ForCausalLM/transformers": RandomModel("smollm3"),
    "SeedOssForCausalLM/transformers": RandomModel("seed_oss"),
    "HunYuanDenseV1ForCausalLM/transformers": RandomModel("hunyuan_v1_dense"),
    "Starcoder2ForCausalLM/transformers": RandomModel("starcoder2"),
    "GPT2LMHeadModel": RandomModel("gpt2", TIED | {"num_key_value_heads": ...}),
    "OPTForCausalLM": RandomModel(
        "opt", {"num_key_value_heads": ..., "ffn_dim": 256, "init_std": 0.12}
    ),
    "GraniteMoeSharedForCausalLM": RandomModel(
        "granitemoeshared",
        LOCAL_EXPERTS | {"attention_multiplier": 0.2, "shared_intermediate_size": 64},
    ),
    "GPTNeoXForCausalLM/transformers": RandomModel("gpt_neox", {"num_key_value_heads": ...}),
}
# Later releases of vLLM run these with the code of Transformers.
TEXT_MODELS |= {
    f"{name}/transformers": replace(
        TEXT_MODELS[name], engine_arguments={"model_impl": "transformers"}
    )
    for name in (
        "Ernie4_5ForCausalLM",
        "GemmaForCausalLM",
        "LlamaForCausalLM",
        "OlmoeForCausalLM",
        "Phi3ForCausalLM",
        "Qwen2ForCausalLM",
        "Qwen2MoeForCausalLM",
    )
}

QWEN_TOKENS = {
    "image_token": "<|image_pad|>",
    "video_token": "<|video_pad|>",
    "vision_start_token": "<|vision_start|>",
    "vision_end_token": "<|vision_end|>",
}
QWEN_VISION = {
    "depth": 2,
    "num_heads": 2,
    "hidden_size": 64,
    "intermediate_size": 64,
    "out_hidden_size": HIDDEN_SIZE,
}
VISION = {
    "hidden_size": 64,
    "intermediate_size": 64,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "image_size": 112,
    "patch_size": 14,
}
IMAGES_ONLY = {"limit_mm_per_prompt": {"image": 1, "video": 0, "audio": 0}}


def create_qwen_media(model_type: str, processor_class: str, **vision_fields: object) -> Media:
    has_version_3 = model_type.startswith("qwen3")
    sizes = {
        "patch_size": 16 if has_version_3 else 14,
        "size": {"shortest_edge": 1 << 12, "longest_edge": 1 << 16},
    }
    video_class = "Qwen3VLVideoProcessor" if has_version_3 else "Qwen2VLVideoProcessor"
    return Media(
        model_type,
        QWEN_VISION | vision_fields,
        QWEN_TOKENS,
        {f"{name}_id": name for name in QWEN_TOKENS},
        processor_class,
        {
            "image_processor": ("Qwen2VLImageProcessor", sizes),
            "video_processor": (video_class, sizes),
        },
    )


def create_rotary_fields(sections: list[int], **fields: object) -> dict[str, object]:
    return {
        "rope_parameters": {
            "rope_type": "default",
            "rope_theta": 1e4,
            "mrope_section": sections,
            **fields,
        }
    }


def transpose_experts(name: str, tensor: torch.Tensor) -> tuple[str, torch.Tensor]:
    return name, tensor.mT.contiguous() if ".experts." in name else tensor


def nest_vision_model(name: str, tensor: torch.Tensor) -> tuple[str, torch.Tensor]:
    return name.replace("vision_tower.", "vision_tower.vision_model."), tensor


MROPE = create_rotary_fields([4, 6, 6])
INTERLEAVED_MROPE = create_rotary_fields([6, 5, 5], mrope_interleaved=True)
PARTIAL_MROPE = create_rotary_fields([6, 5, 5], mrope_interleaved=True, partial_rotary_factor=0.25)
GLM_TOKENS = {"image_token": "<|image|>", "video_token": "<|video|>"} | {
    f"{kind}_{edge}_token": f"<|{word}_of_{kind}|>"
    for kind in ("image", "video")
    for edge, word in (("start", "begin"), ("end", "end"))
}
GLM_SIZE = {"size": {"shortest_edge": 1 << 12, "longest_edge": 1 << 17}}


def create_glm_media(model_type: str) -> Media:
    return Media(
        model_type,
        QWEN_VISION,
        GLM_TOKENS,
        {f"{name}_id": name for name in GLM_TOKENS},
        "Glm4vProcessor",
        {
            "image_processor": ("Glm4vImageProcessor", GLM_SIZE),
            "video_processor": ("Glm4vVideoProcessor", GLM_SIZE),
        },
    )


def create_mistral_media() -> Media:
    return Media(
        "mistral3",
        VISION | {"model_type": "pixtral"},
        {
            "image_token": "[IMG]",
            "image_break_token": "[IMG_BREAK]",
            "image_end_token": "[IMG_END]",
        },
        {"image_token_index": "image_token"},
        "PixtralProcessor",
        {
            "image_processor": (
                "PixtralImageProcessor",
                {"size": {"longest_edge": 112}, "patch_size": 14},
            ),
            "patch_size": 14,
            "spatial_merge_size": 2,
        },
    )


IDEFICS_TOKENS = {
    "image_token": "<image>",
    "fake_image_token": "<fake_token_around_image>",
    "global_image_token": "<global-img>",
    "end_of_utterance_token": "<end_of_utterance>",
}
IDEFICS_SIZES = {
    "size": {"longest_edge": 112},
    "max_image_size": {"longest_edge": 112},
    "do_image_splitting": False,
}

MULTIMODAL_MODELS = {
    "Qwen2VLForConditionalGeneration/qwen2_vl_text": RandomModel(
        "qwen2_vl_text",
        MROPE,
        IMAGES_ONLY,
        create_qwen_media("qwen2_vl", "Qwen2VLProcessor", embed_dim=64, hidden_size=HIDDEN_SIZE),
    ),
    "Qwen2_5_VLForConditionalGeneration/qwen2_5_vl_text": RandomModel(
        "qwen2_5_vl_text",
        MROPE,
        IMAGES_ONLY,
        create_qwen_media("qwen2_5_vl", "Qwen2_5_VLProcessor", fullatt_block_indexes=[1]),
    ),
    "Qwen3VLForConditionalGeneration/qwen3_vl_text": RandomModel(
        "qwen3_vl_text",
        INTERLEAVED_MROPE,
        IMAGES_ONLY,
        create_qwen_media("qwen3_vl", "Qwen3VLProcessor", deepstack_visual_indexes=[0]),
    ),
    "Qwen3VLMoeForConditionalGeneration/qwen3_vl_moe_text": RandomModel(
        "qwen3_vl_moe_text",
        INTERLEAVED_MROPE | EXPERTS | {"norm_topk_prob": True},
        IMAGES_ONLY,
        create_qwen_media("qwen3_vl_moe", "Qwen3VLProcessor", deepstack_visual_indexes=[0]),
        convert_tensor=transpose_experts,
    ),
    "Qwen3_5ForConditionalGeneration/qwen3_5_text": RandomModel(
        "qwen3_5_text",
        PARTIAL_MROPE | DELTA_NET,
        IMAGES_ONLY | BFLOAT16,
        create_qwen_media("qwen3_5", "Qwen3VLProcessor"),
    ),
    "Qwen3_5MoeForConditionalGeneration/qwen3_5_moe_text": RandomModel(
        "qwen3_5_moe_text",
        PARTIAL_MROPE | DELTA_NET | EXPERTS | SHARED_EXPERT,
        IMAGES_ONLY | BFLOAT16,
        create_qwen_media("qwen3_5_moe", "Qwen3VLProcessor"),
    ),
    "Glm4vForConditionalGeneration/glm4v_text": RandomModel(
        "glm4v_text",
        create_rotary_fields([2, 3, 3], partial_rotary_factor=0.5),
        IMAGES_ONLY,
        create_glm_media("glm4v"),
    ),
    "Glm4vMoeForConditionalGeneration/glm4v_moe_text": RandomModel(
        "glm4v_moe_text",
        ROUTED_EXPERTS
        | {"use_qk_norm": False}
        | create_rotary_fields([2, 3, 3], partial_rotary_factor=0.5),
        IMAGES_ONLY,
        create_glm_media("glm4v_moe"),
    ),
    "Mistral3ForConditionalGeneration/mistral": RandomModel(
        "mistral", {"sliding_window": None}, IMAGES_ONLY, create_mistral_media()
    ),
    "Mistral3ForConditionalGeneration/ministral3": RandomModel(
        "ministral3", {}, IMAGES_ONLY, create_mistral_media()
    ),
    "Idefics3ForConditionalGeneration/llama": RandomModel(
        "llama",
        {},
        IMAGES_ONLY,
        Media(
            "idefics3",
            VISION,
            IDEFICS_TOKENS,
            {"image_token_id": "image_token"},
            "Idefics3Processor",
            {"image_processor": ("Idefics3ImageProcessor", IDEFICS_SIZES), "image_seq_len": 16},
            {"pad_token_id": 0},
        ),
    ),
    "LlavaForConditionalGeneration/llama": RandomModel(
        "llama",
        {},
        IMAGES_ONLY,
        Media(
            "llava",
            VISION | {"model_type": "clip_vision_model"},
            {"image_token": "<image>"},
            {"image_token_index": "image_token"},
            "LlavaProcessor",
            {
                "image_processor": (
                    "CLIPImageProcessor",
                    {"size": {"shortest_edge": 112}, "crop_size": 112},
                ),
                "patch_size": 14,
                "vision_feature_select_strategy": "default",
                "num_additional_image_tokens": 1,
            },
        ),
        convert_tensor=nest_vision_model,
    ),
    "Gemma3ForConditionalGeneration/gemma3_text": RandomModel(
        "gemma3_text",
        FIELDS_BY_MODEL_TYPE["gemma3_text"] | TIED,
        {"language_model_only": True},
        Media(
            "gemma3",
            VISION,
            {
                "boi_token": "<start_of_image>",
                "eoi_token": "<end_of_image>",
                "image_token": "<image_soft_token>",
            },
            {f"{name}_index": name for name in ("boi_token", "eoi_token", "image_token")},
            "Gemma3Processor",
            {
                "image_processor": (
                    "Gemma3ImageProcessor",
                    {"size": {"height": 112, "width": 112}},
                ),
                "image_seq_length": 16,
            },
            {"mm_tokens_per_image": 16},
        ),
    ),
    "Gemma4ForConditionalGeneration/gemma4_text": RandomModel(
        "gemma4_text",
        TEXT_MODELS["Gemma4ForCausalLM"].fields | TIED,
        IMAGES_ONLY,
        Media(
            "gemma4",
            {
                "hidden_size": 64,
                "intermediate_size": 64,
                "num_hidden_layers": 2,
                "num_attention_heads": 2,
                "num_key_value_heads": 2,
                "head_dim": 32,
                "default_output_length": 280,
            },
            {
                "boi_token": "<|image>",
                "eoi_token": "<image|>",
                "image_token": "<|image|>",
                "video_token": "<|video|>",
                "audio_token": "<|audio|>",
                "boa_token": "<|audio>",
                "eoa_token": "<audio|>",
            },
            {f"{name}_token_id": f"{name}_token" for name in ("boi", "eoi", "image", "video")},
            "Gemma4Processor",
            {
                "feature_extractor": ("Gemma4AudioFeatureExtractor", {}),
                "image_processor": ("Gemma4ImageProcessor", {}),
                "video_processor": ("Gemma4VideoProcessor", {}),
            },
        ),
    ),
    "InternVLForConditionalGeneration/qwen2": RandomModel(
        "qwen2",
        {},
        IMAGES_ONLY,
        Media(
            "internvl",
            VISION,
            {
                "start_image_token": "<img>",
                "end_image_token": "</img>",
                "context_image_token": "<IMG_CONTEXT>",
                "video_token": "<video>",
            },
            {"image_token_id": "context_image_token"},
            "InternVLProcessor",
            {
                "image_processor": (
                    "GotOcr2ImageProcessor",
                    {"size": {"height": 112, "width": 112}},
                ),
                "video_processor": (
                    "InternVLVideoProcessor",
                    {"size": {"height": 112, "width": 112}},
                ),
                "image_seq_length": 16,
            },
            {"image_seq_length": 16},
        ),
    ),
    "Llama4ForConditionalGeneration/llama4_text": RandomModel(
        "llama4_text",
        TEXT_MODELS["Llama4ForCausalLM"].fields,
        IMAGES_ONLY,
        Media(
            "llama4",
            VISION
            | {
                "intermediate_size": 256,
                "vision_output_dim": 64,
                "projector_input_dim": 64,
                "projector_output_dim": 64,
            },
            {
                "boi_token": "<|image_start|>",
                "eoi_token": "<|image_end|>",
                "image_token": "<|image|>",
                "patch_token": "<|patch|>",
                "x_token": "<|tile_x_separator|>",
                "y_token": "<|tile_y_separator|>",
            },
            {
                "boi_token_index": "boi_token",
                "eoi_token_index": "eoi_token",
                "image_token_index": "patch_token",
            },
            "Llama4Processor",
            {
                "image_processor": (
                    "Llama4ImageProcessor",
                    {"size": {"height": 112, "width": 112}, "max_patches": 4},
                )
            },
        ),
    ),
}
MODELS = TEXT_MODELS | MULTIMODAL_MODELS
