"""Whether each field of vLLM's configuration and requests can change a prompt's KV state."""

import dataclasses
from typing import NamedTuple

# Those that change a page's format, the weights, the quantization of activations or a draft model's
# input.
ENVIRONMENT_VARIABLES = (
    "VLLM_B12X_MOE_FP4_FORCE_A16",
    "VLLM_CPU_INT4_W4A8",
    "VLLM_HUMMING_INPUT_QUANT_CONFIG",
    "VLLM_HUMMING_ONLINE_QUANT_CONFIG",
    "VLLM_KIMI_K3_AUX_ATTN_RES_STREAM",
    "VLLM_MARLIN_INPUT_DTYPE",
    "VLLM_ROCM_MUSE_MOE_ONLINE_QUANT",
    "VLLM_ROCM_SHUFFLE_KV_CACHE_LAYOUT",
    "VLLM_SSM_CONV_STATE_LAYOUT",
    "VLLM_XPU_INC_WNA16_BACKEND",
)


class Fields(NamedTuple):
    """The field names of one class, separated by whitespace."""

    # A digest has the field's value.
    compared: str = ""
    # What the field resolves to is compared: the tensors at a path, or the tokens of a tokenizer.
    indirect: str = ""
    # The connector refuses the values, or the kinds of cache, with which the field would matter.
    refused: str = ""
    # The field changes only how the same function is rounded, as the batch size does.
    rounding: str = ""
    # The field has no effect on a prompt's state. For a nested class, none of its fields has.
    unrelated: str = ""


# The fields of all supported releases.
FIELDS_BY_CLASS = {
    "VllmConfig": Fields(
        indirect="""
            attention_config cache_config diffusion_config load_config lora_config model_config
            model_share_config parallel_config quant_config scheduler_config speculative_config
        """,
        refused="weight_transfer_config",
        rounding="""
            additional_config compilation_config device_config kernel_config mamba_config
            optimization_level performance_mode
        """,
        unrelated="""
            aux_output_config ec_events_config ec_manager_config ec_transfer_config engram_config
            instance_id kv_events_config kv_transfer_config logging_config num_hash_lookahead_tokens
            observability_config offload_config profiler_config reasoning_config shutdown_timeout
            structured_outputs_config watchdog_config watermark_config
        """,
    ),
    "ModelConfig": Fields(
        compared="dtype quantization quantization_config",
        indirect="""
            code_revision config_format disable_sliding_window hf_config hf_config_path hf_overrides
            hf_text_config io_processor_plugin max_model_len model model_class_overrides model_impl
            model_weights multimodal_config revision seed spec_target_max_model_len tokenizer
            tokenizer_mode tokenizer_revision trust_remote_code word_embeddings_untied_by_checkpoint
        """,
        refused="checkpoint_prepare_on_startup convert enable_sleep_mode runner",
        rounding="enforce_eager",
        unrelated="""
            allow_deprecated_quantization allowed_local_media_path allowed_media_domains
            disable_cascade_attn enable_cumem_allocator enable_nccl_comm_suspend
            enable_prompt_embeds enable_trace_replay generation_config hf_token is_submodel_config
            logits_processors logprobs_mode masked_token_ids max_logprobs override_generation_config
            pooler_config renderer_num_workers return_sampling_mask served_model_name
            skip_tokenizer_init sleep_mode_backend sleep_mode_offload_cudagraph
            sleep_preserve_parameter_names use_fp64_gumbel
        """,
    ),
    "CacheConfig": Fields(
        compared="mamba_cache_dtype mamba_ssm_cache_dtype sliding_window_cache_dtype",
        indirect="""
            block_size cache_dtype is_attention_free kv_cache_dtype_skip_layers kv_cache_layout
            mamba_page_size_padded skip_page_size_padded sliding_window
        """,
        refused="replayssm_buffer_len swa_bounded_replay use_kda_recoverssm use_replayssm",
        rounding="mamba_block_size mamba_cache_mode",
        unrelated="""
            _block_size_resolved _extensible_kv_cache_resolved cache_hit_alignment_tokens
            effective_attention_block_size enable_extensible_kv_cache
            enable_mamba_shared_prefix_checkpoint enable_prefix_caching gpu_memory_utilization
            hash_block_size kv_cache_max_concurrency kv_cache_memory_bytes kv_cache_size_tokens
            kv_offloading_backend kv_offloading_size kv_sharing_fast_prefill num_cpu_blocks
            num_gpu_blocks num_gpu_blocks_override prefix_cache_retention_interval
            prefix_caching_hash_algo prefix_match_unit simple_cpu_offload_num_blocks
            user_specified_block_size
        """,
    ),
    "AttentionConfig": Fields(
        compared="indexer_kv_dtype use_non_causal",
        indirect="backend backend_per_kind",
        refused="hisparse_config",
        rounding="""
            disable_flashinfer_q_quantization flash_attn_max_num_splits_for_cuda_graph
            flash_attn_version flashinfer_paged_backend flex_attn_block_m flex_attn_block_n
            flex_attn_kv_block_size flex_attn_q_block_size indexer_decode_cp indexer_logits_dtype
            indexer_sparse_logits indexer_tp_shard_min_rows minimax_m3_indexer_cp
            minimax_m3_msa_decode_backend mla_prefill_backend sparse_mla_force_mqa
            sparse_mla_prefill_workspace_factor sparse_mla_shard_q sparse_mla_shard_q_min_tokens
            sparse_mla_shard_q_mode tokenspeed_mla_min_split_kv tq_max_kv_splits_for_cuda_graph
            trtllm_ragged_backend use_prefill_query_quantization use_trtllm_attention
        """,
    ),
    "LoadConfig": Fields(
        indirect="download_dir ignore_patterns load_format model_loader_extra_config",
        unrelated="""
            device pt_load_map_location release_weight_page_cache safetensors_load_strategy
            safetensors_prefetch_block_size safetensors_prefetch_num_threads
            shuffle_safetensors_files use_tqdm_on_load
        """,
    ),
    "ParallelConfig": Fields(
        indirect="tensor_parallel_size",
        refused="""
            cp_kv_cache_interleave_size dcp_kv_cache_interleave_size decode_context_parallel_size
            enable_elastic_ep enable_fault_tolerance pipeline_parallel_size
            prefill_context_parallel_size
        """,
        rounding="""
            all2all_backend data_parallel_size dbo_decode_token_threshold
            dbo_prefill_token_threshold dbo_schedule disable_custom_all_reduce enable_dbo
            enable_eplb enable_expert_parallel enable_hc_sp eplb_config
            expert_placement_strategy mori_ep_v2 ubatch_size worker_cls
        """,
        unrelated="""
            _all2all_backend_auto_one_sided _allow_auto_resolve_cp_interleave_size
            _api_process_count _api_process_rank _coord_store_port _data_parallel_master_port_list
            _numa_bind_auto all2all_timeout_seconds assigned_physical_gpu_ids
            cpu_distributed_timeout_seconds data_parallel_backend
            data_parallel_coordinator_startup_timeout_seconds data_parallel_external_lb
            data_parallel_hybrid_lb data_parallel_index data_parallel_master_ip
            data_parallel_master_port data_parallel_rank data_parallel_rank_local
            data_parallel_rpc_port data_parallel_size_local dcp_comm_backend dcp_q_replicate
            disable_nccl_for_dp_synchronization distributed_executor_backend
            distributed_timeout_seconds dp_sync_interval elastic_ep_max_dp_size
            enable_batch_sharded_sampling enable_ep_weight_filter
            enable_shm_tensor_arena fault_tolerance_config is_moe_model master_addr master_port
            max_parallel_loading_workers nnodes node_rank numa_bind numa_bind_cpus numa_bind_nodes
            placement_group rank ray_runtime_env ray_workers_use_nsight worker_extension_cls
            world_size
        """,
    ),
    "SchedulerConfig": Fields(
        indirect="disable_hybrid_kv_cache_manager",
        refused="runner_type",
        rounding="""
            disable_chunked_mm_input enable_chunked_prefill long_prefill_token_threshold
            long_prefill_token_threshold_adaptive max_num_active_seqs max_num_batched_tokens
            max_num_scheduled_tokens max_num_seqs
        """,
        unrelated="""
            async_scheduling async_scheduling_depth cache_aware_admission_threshold
            cache_aware_admission_window enable_prefill_hold encoder_cache_size is_multimodal_model
            max_async_kv_loads_per_step max_num_encoder_input_tokens max_num_inflight_kv_loads
            max_num_queued_reqs max_num_queued_tokens policy pp_microbatch_min_tokens
            prefill_hold_max_wait prefill_hold_ttft_weight prefill_schedule_interval scheduler_cls
            scheduler_reserve_full_isl stream_interval watermark
        """,
    ),
    "SpeculativeConfig": Fields(
        compared="""
            kv_cache_dtype method parallel_drafting speculator_options use_heterogeneous_vocab
        """,
        indirect="""
            attention_backend code_revision custom_method draft_load_config draft_model_config
            draft_parallel_config draft_tensor_parallel_size max_model_len model
            num_speculative_tokens quantization revision subfolder target_model_config
            target_parallel_config
        """,
        refused="draft_decode_context_parallel_size",
        rounding="disable_padded_drafter_batch draft_enable_eplb enforce_eager moe_backend",
        unrelated="""
            disable_eagle_block_drop disable_lookahead_block_hashes draft_lm_head_quantization
            draft_sample_method draft_temperature_scale dspark_draft_topk
            enable_adaptive_verification fly_entropy_threshold fly_entropy_top_k fly_window_size
            index_share_for_mtp_iteration
            num_speculative_tokens_per_batch_size prefill_context_kv_only
            prefill_skip_draft_verification prompt_lookup_max prompt_lookup_min
            rejection_sample_method resolved_draft_num_redundant_experts
            suffix_decoding_corpus_tokens suffix_decoding_max_cached_requests
            suffix_decoding_max_spec_factor suffix_decoding_max_tree_depth
            suffix_decoding_min_token_prob synthetic_acceptance_length synthetic_acceptance_rates
            tensor_parallel_size use_local_argmax_reduction xpress_topc
        """,
    ),
    "DiffusionConfig": Fields(
        compared="canvas_length model_options",
        unrelated="max_denoising_steps",
    ),
    "LoRAConfig": Fields(
        compared="""
            enable_embedding_modules enable_mixed_moe_lora_format enable_moe_shared_loras
            enable_tower_connector_lora lora_dtype
        """,
        indirect="default_mm_loras target_modules",
        rounding="""
            fully_sharded_loras max_expert_lora_rank max_lora_rank specialize_active_lora
            split_k_reduction
        """,
        unrelated="max_cpu_loras max_lora_cls_labels max_loras",
    ),
    "MultiModalConfig": Fields(
        compared="""
            mm_device_do_normalize mm_encoder_attn_dtype video_pruning_method video_pruning_rate
        """,
        indirect="""
            allow_missing_mm_embeddings interleave_mm_strings media_io_kwargs
            mm_encoder_fp8_scale_path mm_processor_kwargs
        """,
        refused="mm_encoder_only mm_processor_cache_type",
        rounding="language_model_only mm_encoder_attn_backend mm_encoder_tp_mode",
        unrelated="""
            enable_mm_embeds limit_per_prompt mm_encoder_fp8_scale_save_every_wrap
            mm_encoder_fp8_scale_save_margin mm_encoder_fp8_scale_save_path mm_hasher_algorithm
            mm_ipc_gpu_memory_gb mm_processor_cache_gb mm_shm_cache_buffer_name
            mm_shm_cache_max_object_size_mb mm_tensor_ipc skip_mm_profiling
        """,
    ),
    "Request": Fields(
        indirect="""
            cache_salt lora_request mm_features prompt_embeds prompt_is_token_ids prompt_token_ids
        """,
        refused="pooling_params resumable",
        unrelated="""
            abort_immediately arrival_time block_hasher block_hashes client_index kv_hints priority
            reasoning_ended reasoning_parser_kwargs request_id sampling_params session_id
            trace_headers
        """,
    ),
    "LoRARequest": Fields(
        indirect="is_3d_lora_weight load_inplace lora_int_id lora_path",
        unrelated="base_model_name lora_name",
    ),
    "MultiModalFeatureSpec": Fields(
        indirect="data is_metadata_only mm_position modality",
        refused="shm_encoder_input_source",
        unrelated="encoder_input_is_fallback identifier mm_hash skip_mm_cache",
    ),
}


def get_compared_values(config: object) -> dict[str, object]:
    """`config` is None, or an instance of a class in `FIELDS_BY_CLASS` or of a subclass.

    A field that is not classified, as one of a later release or of a plugin, is compared too.
    """
    classes = [FIELDS_BY_CLASS.get(base.__name__, Fields()) for base in type(config).__mro__]
    names = {name for fields in classes for name in fields.compared.split()}
    if dataclasses.is_dataclass(config):
        classified_names = {name for fields in classes for name in " ".join(fields).split()}
        names |= {field.name for field in dataclasses.fields(config)} - classified_names
    return {name: getattr(config, name, None) for name in sorted(names)}
