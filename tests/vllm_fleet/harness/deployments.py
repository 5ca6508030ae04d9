"""Fleets of random models with speculation, parallelism or several cache groups."""

import contextlib
import json
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import torch

from harness import random_models
from harness.fleet import Fleet, FleetOptions
from harness.oracle import (
    RESPONSE_TIMEOUT_S,
    Document,
    assert_same_answer,
    compute_logprob_error,
    fetch_reference,
    parse_answer,
)
from harness.processes import fetch_json

BLOCK_SIZE = 32
PREFILL_FLAGS = "--num-gpu-blocks-override 512"
STAGING_PAGE_COUNT = 128
BFLOAT16_LOGPROB_TOLERANCE = 0.2


@dataclass(frozen=True)
class Features:
    speculative_method: str | None = None
    data_parallel_size: int = 1
    has_experts: bool = False
    has_external_balancer: bool = False
    is_staged: bool = False
    # A key of `random_models.FIELDS_BY_MODEL_TYPE`.
    model_type: str = "llama"
    dtype: str = "float32"
    # The tensor parallel sizes for prefill and for decode.
    rank_counts: tuple[int, int] = (1, 1)
    has_prefix_cache: bool = True
    # Enough for two prompts of 900 tokens, but not for 200 output tokens each.
    decode_block_count: int = 64
    decode_context_tokens: int = 1536


def write_models(directory: Path, features: Features) -> tuple[str, list[str]]:
    """Returns the target model, and the flags for its draft model."""
    method = features.speculative_method
    if method == "mtp":
        target = random_models.create_mtp_model()
    elif features.model_type == "deepseek_v4":
        target = random_models.create_deepseek_v4_model()
    else:
        model_type = "qwen3_moe" if features.has_experts else features.model_type
        fields = random_models.FIELDS_BY_MODEL_TYPE[model_type]
        target = random_models.create_model(model_type, **fields)
    speculation = {"method": method, "num_speculative_tokens": 3}
    if method not in (None, "mtp"):
        draft = random_models.create_draft_model(method)
        speculation["model"] = random_models.write_model(directory / "draft", *draft)
    flags = ["--speculative-config", json.dumps(speculation)] if method else []
    return random_models.write_model(directory / "target", *target), flags


def create_fleet_options(directory: Path, features: Features) -> FleetOptions:
    model, flags = write_models(directory / "models", features)
    size = features.data_parallel_size
    flags += f"--block-size {BLOCK_SIZE} --max-num-seqs 8 --api-server-count 1".split()
    flags += ["--data-parallel-size", str(size)]
    if features.has_experts:
        # The CPU kernel cannot run --enable-expert-parallel. Without it, vLLM divides each expert
        # between the ranks, which run their steps and dummy steps together in the same way.
        flags += ["--worker-cls", "data_parallel_worker.DataParallelWorker"]
    if has_compression := features.model_type == "deepseek_v4":
        flags += ["--worker-cls", "compressed_attention_worker.CompressedAttentionWorker"]
        flags += ["--kv-cache-dtype", "fp8"]
    if not features.has_prefix_cache:
        flags += ["--no-enable-prefix-caching"]
    decode_flags = f"--num-gpu-blocks-override {features.decode_block_count}"
    decode_flags += f" --max-model-len {features.decode_context_tokens}"
    decode_flags += " --middleware replay_plugins.CuttingMiddleware"
    engine_count = size if features.has_external_balancer else 1
    python_path = [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH", "")]
    return FleetOptions(
        directory,
        prefill_count=engine_count,
        decode_count=engine_count,
        instances_per_engine=size // engine_count,
        has_external_balancer=features.has_external_balancer,
        dtype=features.dtype,
        model=model,
        prefill_flags=[*flags, "-tp", str(features.rank_counts[0]), *PREFILL_FLAGS.split()],
        decode_flags=[*flags, "-tp", str(features.rank_counts[1]), *decode_flags.split()],
        connector_class="staging_connector.StagingConnector",
        environment={
            "PYTHONPATH": os.pathsep.join(python_path),
            "FAULT_DIRECTORY": str(directory),
            "STAGING_PAGE_COUNT": str(STAGING_PAGE_COUNT if features.is_staged else 0),
            # Otherwise vLLM demands a NUMA node for each data parallel rank.
            "VLLM_CPU_SIM_MULTI_NUMA": "0",
            # The model keeps its own attention, and gets chunks and a prefix cache without AMX.
            "VLLM_MLA_DISABLE": str(int(has_compression)),
        },
    )


class Deployment(Fleet):
    def __init__(self, directory: Path, features: Features, stack: contextlib.ExitStack) -> None:
        super().__init__(create_fleet_options(directory, features), stack)
        self.features = features
        self.prefill_url, self.decode_url = self.prefill_engines[0].url, self.decode_engines[0].url

    @contextlib.contextmanager
    def enable_fault(self, name: str) -> Iterator[None]:
        """`name` is one of the faults of staging_connector.py."""
        (self.directory / name).touch()
        try:
            yield
        finally:
            (self.directory / name).unlink()

    def assert_same_answer(self, body: Document, documents: list[Document]) -> None:
        """In bfloat16, rounding can change the text, so only the first token is compared."""
        if self.features.dtype == "float32":
            assert_same_answer(self.prefill_url, body, documents)
            return
        expected = parse_answer([fetch_reference(self.prefill_url, {**body, "max_tokens": 1})])
        assert compute_logprob_error(expected, parse_answer(documents)) < BFLOAT16_LOGPROB_TOLERANCE

    def read_recorded_pages(self, rank: int) -> list[torch.Tensor]:
        """Returns each layer's pages of the last request that ran with the fault "record_state"."""
        block_ids_by_group = torch.load(self.directory / "block_ids.pt")
        groups = torch.load(self.directory / f"caches-{rank}.pt")
        pages = []
        for caches, block_ids in zip(groups, block_ids_by_group, strict=True):
            for cache in caches:
                if isinstance(cache, tuple):
                    pages += [state[block_ids[-1]] for state in cache]
                else:  # Block 0 replaces those outside a window.
                    pages += [cache[block_id] for block_id in block_ids if block_id]
        return pages

    def run_prefill(self, body: Document) -> dict[str, Any]:
        """Returns `body` for a decode instance."""
        fields = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
        response = call_first_rank(self.prefill_url, {**body, **fields})
        return {**body, "kv_transfer_params": response["kv_transfer_params"]}


def call_first_rank(engine_url: str, body: Document) -> Any:
    headers = {"X-data-parallel-rank": "0"}
    return fetch_json(engine_url + "/v1/completions", body, RESPONSE_TIMEOUT_S, headers)
