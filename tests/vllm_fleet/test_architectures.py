"""Every accepted architecture gives a plain instance's answers after a handoff."""

import json
import os
import subprocess
import sys

import pytest
from vllm.distributed import get_tensor_model_parallel_world_size
from vllm.model_executor.models.registry import _VLLM_MODELS

from harness.architecture_models import MODELS
from harness.architectures import RandomModel, compare_random_model, write_checkpoint
from harness.engine import ENVIRONMENT, START_TIMEOUT_S
from harness.processes import ProcessGroup, find_free_port
from kvhandoff._native import GroupOptions
from kvhandoff.vllm import _cache_groups
from kvhandoff.vllm._architectures import COMPARED_ARCHITECTURES, RankCounts
from kvhandoff.vllm.compare import MIN_TOLERANCE, ComparisonError

# Each instance hands prompts to the next, and the last to the first.
RANK_COUNTS = {RankCounts.ANY: [1, 1, 2], RankCounts.EQUAL: [2, 2], RankCounts.ONE: [1, 1]}


def test_each_random_model_is_listed():
    assert MODELS.keys() == COMPARED_ARCHITECTURES.keys()


@pytest.mark.parametrize(("name", "rank_counts"), COMPARED_ARCHITECTURES.items())
def test_handoff_gives_the_answers_of_a_plain_instance(tmp_path, name, rank_counts):
    if "/" not in name and _VLLM_MODELS[name][0] == "transformers":
        pytest.skip(f"this release of vLLM runs it as {name}/transformers")
    result = compare_random_model(tmp_path, MODELS[name], RANK_COUNTS[rank_counts])
    assert (result.architecture, result.rank_counts) == (name, rank_counts)
    assert result.error <= (MIN_TOLERANCE if result.dtype == "torch.float32" else result.tolerance)


@pytest.mark.parametrize(
    ("name", "retention_name"),
    [
        ("LlamaForCausalLM", "ALL"),
        ("Gemma3ForCausalLM", "WINDOW"),
        ("GraniteMoeHybridForCausalLM", "STATE"),
        ("Qwen3_5ForCausalLM", "ALL"),
        ("Qwen3_5ForCausalLM", "STATE"),
    ],
)
def test_wrong_division_between_ranks_fails_the_comparison(
    tmp_path, monkeypatch, name, retention_name
):
    """With two ranks, the layers of one cache group exchange their state. Engines are forked."""

    def create_wrong_group(page_tokens, retention, retention_tokens, segments):
        if get_tensor_model_parallel_world_size() > 1 and retention.name == retention_name:
            segments = segments[len(segments) // 2 :] + segments[: len(segments) // 2]
        return GroupOptions(page_tokens, retention, retention_tokens, segments)

    monkeypatch.setattr(_cache_groups, "GroupOptions", create_wrong_group)
    with pytest.raises(ComparisonError, match="after a handoff the log probabilities differ"):
        compare_random_model(tmp_path, MODELS[name], [1, 2])


def test_users_comparison_lets_an_instance_start(tmp_path):
    model, path = tmp_path / "model", tmp_path / "comparisons.json"
    write_checkpoint(model, RandomModel("stablelm"))
    flags = ["--dtype", "float32", "--enforce-eager", "--max-model-len", "512"]
    flags += ["--skip-tokenizer-init", "--kv-cache-memory-bytes", str(64 << 20)]

    def start_server(name, settings):
        connector = {
            "kv_connector": "KvHandoffConnector",
            "kv_role": "kv_producer",
            "kv_connector_extra_config": settings,
        }
        port = find_free_port()
        command = [sys.executable, "-m", "vllm.entrypoints.cli.main", "serve", model, *flags]
        command += ["--host", "127.0.0.1", "--port", port]
        command += ["--kv-transfer-config", json.dumps(connector)]
        server = ProcessGroup(command, tmp_path / f"{name}.log", ENVIRONMENT)
        try:
            server.wait_for_url(f"http://127.0.0.1:{port}/health", START_TIMEOUT_S)
        finally:
            server.kill()

    with pytest.raises(RuntimeError):
        start_server("refused", {})
    assert "never compared" in (tmp_path / "refused.log").read_text()

    command = [sys.executable, "-m", "kvhandoff.vllm.compare", "--model", model, *flags]
    subprocess.run([*command, "--comparison-file", path], check=True, env=os.environ | ENVIRONMENT)
    [result] = json.loads(path.read_text())
    assert result["architecture"].startswith("StableLmForCausalLM")
    assert result["rank_counts"] == "one"
    start_server("accepted", {"comparison_file": str(path)})
