"""A prefill instance and a decode instance with small caches. The caller is their router."""

import contextlib
import json
import os
import random
import secrets
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness.client import WORDS
from harness.engine import ENVIRONMENT, MODEL, START_TIMEOUT_S, download_model
from harness.oracle import Document, assert_same_answer, request_logprobs
from harness.processes import ProcessGroup, fetch_json, fetch_metric, find_free_port, wait_until

BLOCK_SIZE = 32
# The decode instance has room for two requests of 128 tokens, but not for their outputs.
BLOCK_COUNTS = {"kv_producer": 64, "kv_consumer": 10}
FLAGS = (
    f"--dtype float32 --enforce-eager --block-size {BLOCK_SIZE} --max-model-len 288 "
    "--max-num-batched-tokens 96 --max-num-seqs 8 --kv-cache-memory-bytes 268435456"
)
TIMEOUT_S = 600


def create_prompt(token_count: int) -> str:
    return "".join(f" {word}" for word in random.choices(WORDS, k=token_count))


def create_body(prompt: str, max_tokens: int) -> dict[str, Any]:
    return request_logprobs(
        {"prompt": prompt, "max_tokens": max_tokens, "temperature": 0, "ignore_eos": True}
    )


def create_random_body(token_count: int, max_tokens: int = 16) -> dict[str, Any]:
    return create_body(create_prompt(token_count), max_tokens) | {"model": MODEL}


def complete_prompt(
    url: str, prompt: str, max_tokens: int, timeout_s: float = TIMEOUT_S, **fields: object
) -> Any:
    return fetch_json(url + "/v1/completions", create_body(prompt, max_tokens) | fields, timeout_s)


class Pair:
    """`create_transfer_config` returns the --kv-transfer-config for a `kv_role`."""

    def __init__(
        self,
        directory: Path,
        stack: contextlib.ExitStack,
        create_transfer_config: Callable[[str], Document],
        rank_count: int = 1,
        **environment: str,
    ) -> None:
        download_model()
        python_path = [str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH", "")]
        environment |= ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(python_path)}
        groups = {}
        for role, block_count in BLOCK_COUNTS.items():
            port = find_free_port()
            command = [
                *(Path(sys.executable).with_name("vllm"), "serve", MODEL, *FLAGS.split()),
                *("--served-model-name", MODEL, "--host", "127.0.0.1", "--port", port),
                *("--tensor-parallel-size", rank_count, "--num-gpu-blocks-override", block_count),
                *("--kv-transfer-config", json.dumps(create_transfer_config(role))),
            ]
            group = ProcessGroup(command, directory / f"{role}.log", environment)
            stack.callback(group.kill)
            groups[f"http://127.0.0.1:{port}"] = group
        for url, group in groups.items():
            group.wait_for_url(url + "/health", START_TIMEOUT_S)
        self.prefill_url, self.decode_url = groups

    def run_prefill(self, prompt: str, timeout_s: float = TIMEOUT_S) -> Any:
        parameters = {"do_remote_decode": True, "request_id": secrets.token_hex(8)}
        response = complete_prompt(
            self.prefill_url, prompt, 1, timeout_s, kv_transfer_params=parameters
        )
        return response["kv_transfer_params"]

    def run_decode(
        self,
        prompt: str,
        parameters: Document,
        max_tokens: int = 8,
        timeout_s: float = TIMEOUT_S,
        **fields: object,
    ) -> Any:
        return complete_prompt(
            self.decode_url, prompt, max_tokens, timeout_s, kv_transfer_params=parameters, **fields
        )

    def assert_same_answer(self, prompt: str, response: Document) -> None:
        body = create_body(prompt, response["usage"]["completion_tokens"])
        assert_same_answer(self.prefill_url, body, [response])

    def wait_for_free_blocks(self, timeout_s: float) -> None:
        def are_blocks_free() -> bool:
            urls = self.prefill_url, self.decode_url
            return not any(fetch_metric(url, "vllm:kv_cache_usage_perc") for url in urls)

        wait_until(are_blocks_free, "every block to be free", timeout_s)
