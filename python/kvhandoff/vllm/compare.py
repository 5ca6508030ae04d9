"""Compares a model's answers after a handoff with those of a plain vLLM instance.

If they agree, it adds the model's architecture to the file for the setting `comparison_file`.
"""

import argparse
import contextlib
import dataclasses
import itertools
import math
import random
import secrets
import statistics
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import vllm
from PIL import Image
from vllm import LLM, EngineArgs, SamplingParams
from vllm.config import KVTransferConfig, ModelConfig
from vllm.platforms import current_platform
from vllm.utils.argparse_utils import FlexibleArgumentParser

from kvhandoff.vllm._architectures import (
    COMPARISON_LIST,
    Comparison,
    RankCounts,
    get_architecture_name,
    read_comparisons,
)

OUTPUT_TOKEN_COUNT = 8
TOP_TOKEN_COUNT = 20
PROMPT_TOKEN_COUNTS = (70, 257, 600)
# One prompt is as long as the model allows, up to this. It exceeds the usual sliding windows.
MAX_PROMPT_TOKEN_COUNT = 9000
# Far above the rounding errors of float32, which can measure 0 by chance.
MIN_TOLERANCE = 2e-4
ROUNDING_FACTOR = 2
# A prompt ends by repeating this many earlier tokens, so a trained model copies their successors.
REPEATED_TOKEN_COUNT = 8
# This many of those successors are replaced to measure the effect of one wrong block.
CHANGED_TOKEN_COUNT = 16
IMAGE_SIZE = 224, 168

# For each output token, its id and the log probabilities of the most likely candidates.
Answer = list[tuple[int, dict[int, float]]]


class ComparisonError(Exception):
    pass


class Prompt(NamedTuple):
    token_ids: list[int]
    # The index of the first token that a trained model copies.
    source_index: int
    image: Image.Image | None = None


class Reference(NamedTuple):
    """What the plain instance gives for `prompt`."""

    prompt: Prompt
    answer: Answer
    # The difference if the output tokens are computed as a part of the prompt.
    rounding_error: float
    # The difference if the tokens at its `source_index` are replaced.
    sensitivity: float


def compute_error(actual: Answer, expected: Answer) -> float:
    """Returns the mean difference of the log probabilities, up to the first unequal token.

    A candidate that `actual` lacks counts with the least difference that this allows.
    """
    errors = []
    for (token, row), (expected_token, expected_row) in zip(actual, expected, strict=True):
        errors += [
            abs(row[key] - value) if key in row else max(value - min(row.values()), 0)
            for key, value in expected_row.items()
        ]
        if token != expected_token:
            break
    is_valid = all(math.isfinite(value) for _, row in actual + expected for value in row.values())
    return statistics.mean(errors) if is_valid else math.inf


def generate_output(
    instance: LLM,
    prompt: Prompt,
    max_tokens: int = OUTPUT_TOKEN_COUNT,
    parameters: object = None,
    cache_salt: str | None = None,
) -> Any:
    """Without `cache_salt`, the request hits no prefix cache."""
    inputs = {
        "prompt_token_ids": prompt.token_ids,
        "cache_salt": cache_salt or secrets.token_hex(),
        **({"multi_modal_data": {"image": prompt.image}} if prompt.image else {}),
    }
    sampling = SamplingParams(
        temperature=0,
        max_tokens=max_tokens,
        ignore_eos=True,
        detokenize=False,
        logprobs=TOP_TOKEN_COUNT,
        extra_args={"kv_transfer_params": parameters} if parameters else None,
    )
    return instance.generate(inputs, sampling, use_tqdm=False)[0]


def read_answer(output: Any) -> Answer:
    completion = output.outputs[0]
    return [
        (token, {key: value.logprob for key, value in row.items()})
        for token, row in zip(completion.token_ids, completion.logprobs, strict=True)
    ]


def run_handoff(prefill: LLM, decode: LLM, prompt: Prompt, cache_salt: str) -> Answer:
    offer = generate_output(prefill, prompt, 1, {"do_remote_decode": True}, cache_salt)
    output = generate_output(
        decode, prompt, parameters=offer.kv_transfer_params, cache_salt=cache_salt
    )
    if (output.kv_transfer_params or {}).get("kv_path") != "transfer":
        raise ComparisonError(
            f"the state of a prompt of {len(prompt.token_ids)} tokens was not transferred; the "
            "instances have logged the reason"
        )
    return read_answer(output)


def create_token_ids(plain: LLM, count: int, generator: random.Random) -> list[int]:
    """Vocabularies have their special tokens at either end."""
    size = plain.model_config.get_vocab_size()
    return generator.choices(range(size // 4, size // 2), k=count)


def create_prompt(
    token_ids: list[int], distance: int = 32, image: Image.Image | None = None
) -> Prompt:
    """Replaces the last of `token_ids` with those that are `distance` tokens earlier."""
    source_index = len(token_ids) - distance
    repeated_ids = token_ids[source_index - REPEATED_TOKEN_COUNT : source_index]
    return Prompt(token_ids[:-REPEATED_TOKEN_COUNT] + repeated_ids, source_index, image)


def create_prompts(plain: LLM, generator: random.Random) -> list[Prompt]:
    """The short ones share a prefix, so that the decode instance loads only a suffix."""
    config = plain.model_config
    max_count = min(config.max_model_len - OUTPUT_TOKEN_COUNT - 1, MAX_PROMPT_TOKEN_COUNT)
    if max_count < PROMPT_TOKEN_COUNTS[1]:
        raise ComparisonError(f"max_model_len is {config.max_model_len}; set it to 512 or more")
    counts = [count for count in PROMPT_TOKEN_COUNTS if count < max_count]
    token_ids = create_token_ids(plain, max_count, generator)
    prompts = [create_prompt(token_ids[:count]) for count in counts]
    prompts.append(create_prompt(create_token_ids(plain, max_count, generator), max_count // 2))
    processor = plain.renderer.mm_processor
    if processor and processor.info.allowed_mm_limits.get("image"):
        limits = config.multimodal_config.limit_per_prompt
        placeholder_ids = processor.get_dummy_inputs(max_count, {"image": 1}, limits).prompt
        image = Image.frombytes("RGB", IMAGE_SIZE, generator.randbytes(3 * math.prod(IMAGE_SIZE)))
        prompts.append(create_prompt(placeholder_ids + token_ids[-40:], image=image))
    return prompts


def compute_reference(plain: LLM, prompt: Prompt, generator: random.Random) -> Reference:
    answer = read_answer(generate_output(plain, prompt))
    extended_ids = prompt.token_ids + [token for token, _ in answer[:-1]]
    last_row = read_answer(generate_output(plain, prompt._replace(token_ids=extended_ids), 1))
    changed_ids = prompt.token_ids.copy()
    changed_range = slice(prompt.source_index, prompt.source_index + CHANGED_TOKEN_COUNT)
    changed_ids[changed_range] = create_token_ids(plain, CHANGED_TOKEN_COUNT, generator)
    changed_answer = read_answer(generate_output(plain, prompt._replace(token_ids=changed_ids)))
    return Reference(
        prompt, answer, compute_error(last_row, answer[-1:]), compute_error(changed_answer, answer)
    )


@contextlib.contextmanager
def start_instance(
    arguments: EngineArgs, devices: range, transfer_config: KVTransferConfig | None = None
) -> Iterator[LLM]:
    """The instance has one rank for each of `devices`."""
    arguments = dataclasses.replace(
        arguments,
        tensor_parallel_size=len(devices),
        device_ids=None if current_platform.is_cpu() else list(devices),
        kv_transfer_config=transfer_config,
        disable_log_stats=True,  # A process can register the metrics of only one instance.
    )
    instance = LLM.from_engine_args(arguments)
    try:
        yield instance
    finally:
        instance.llm_engine.engine_core.shutdown()


def start_handoff_instances(
    stack: contextlib.ExitStack,
    arguments: EngineArgs,
    rank_counts: Sequence[int],
    hypothesis: Comparison,
) -> list[LLM]:
    """Only these instances accept the architecture before it has passed."""
    path = Path(stack.enter_context(tempfile.TemporaryDirectory()), "hypothesis.json")
    path.write_bytes(COMPARISON_LIST.dump_json([hypothesis]))
    instances = []
    for begin, end in itertools.pairwise(itertools.accumulate(rank_counts, initial=0)):
        transfer_config = KVTransferConfig(
            kv_connector="KvHandoffConnector",
            kv_connector_module_path="kvhandoff.vllm",
            kv_role="kv_both",
            kv_load_failure_policy="recompute",
            # An instance compiles kernels during its first requests.
            kv_connector_extra_config={
                "comparison_file": str(path),
                "max_decode_ranks": max(rank_counts),
                "claim_timeout": 600,
                "progress_timeout": 600,
            },
        )
        instance = start_instance(arguments, range(begin, end), transfer_config)
        instances.append(stack.enter_context(instance))
    return instances


def create_hypothesis(config: ModelConfig, rank_counts: Sequence[int]) -> Comparison:
    equal_counts = RankCounts.ONE if rank_counts[0] == 1 else RankCounts.EQUAL
    return Comparison(
        architecture=get_architecture_name(config),
        rank_counts=RankCounts.ANY if len(set(rank_counts)) > 1 else equal_counts,
        model=config.model,
        vllm_version=vllm.__version__,
        device=current_platform.get_device_name(),
        dtype=str(config.dtype),
        # The measured figures replace these, with which the compared instances start.
        error=0,
        tolerance=0,
        sensitivity=1,
    )


def compare_model(arguments: EngineArgs, rank_counts: Sequence[int]) -> Comparison:
    """Starts an instance for each of `rank_counts`. Each hands prompts to the next, in a cycle.

    Raises ComparisonError unless all answers agree. Every handoff has new prompts, and precedes the
    decode instance's own computation of them, so no earlier request has left the right state.
    """
    generator = random.Random(0)
    with start_instance(arguments, range(rank_counts[0])) as plain:
        result = create_hypothesis(plain.model_config, rank_counts)
        reference_lists = [
            [compute_reference(plain, each, generator) for each in create_prompts(plain, generator)]
            for _ in rank_counts
        ]
    all_references = list(itertools.chain(*reference_lists))
    errors, rounding_errors = [], [each.rounding_error for each in all_references]
    with contextlib.ExitStack() as stack:
        instances = start_handoff_instances(stack, arguments, rank_counts, result)
        pairs = itertools.pairwise([*instances, instances[0]])
        for (prefill, decode), references in zip(pairs, reference_lists, strict=True):
            cache_salt = secrets.token_hex()
            for prompt, expected, *_ in references:
                errors.append(
                    compute_error(run_handoff(prefill, decode, prompt, cache_salt), expected)
                )
            # Another rank count rounds differently, also without a transfer.
            rounding_errors += [
                compute_error(read_answer(generate_output(decode, prompt)), expected)
                for prompt, expected, *_ in references
            ]
    result.error = max(errors)
    result.tolerance = max(MIN_TOLERANCE, ROUNDING_FACTOR * max(rounding_errors))
    result.sensitivity = statistics.median(each.sensitivity for each in all_references)
    if problem := result.find_problem():
        raise ComparisonError(problem)
    return result


def parse_arguments(words: Sequence[str] | None) -> argparse.Namespace:
    parser = FlexibleArgumentParser(prog="python -m kvhandoff.vllm.compare", description=__doc__)
    parser.add_argument("--comparison-file", type=Path, required=True, help="created if missing")
    parser.add_argument(
        "--rank-counts",
        type=int,
        nargs="+",
        default=[1, 1],
        help="the tensor parallel size of each instance; all run at once, on separate devices",
    )
    options: argparse.Namespace = EngineArgs.add_cli_args(parser).parse_args(words)
    if len(options.rank_counts) < 2 or min(options.rank_counts) < 1:
        parser.error(f"--rank-counts needs two or more positive values, not {options.rank_counts}")
    return options


def check_output_path(path: Path) -> None:
    """Raises ValueError unless `path` can be written. It changes no file."""
    try:
        with path.open("ab") if path.exists() else tempfile.TemporaryFile(dir=path.parent):
            pass
    except OSError as error:
        raise ValueError(f"cannot write the comparison file {path}: {error.strerror}") from error


def main(words: Sequence[str] | None = None) -> int:
    options = parse_arguments(words)
    path = options.comparison_file
    try:
        check_output_path(path)
        comparisons = read_comparisons(path) if path.exists() else []
        result = compare_model(EngineArgs.from_cli_args(options), options.rank_counts)
    except (ComparisonError, ValueError) as error:
        print(f"The comparison failed: {error}", file=sys.stderr)
        return 1
    path.write_bytes(COMPARISON_LIST.dump_json([*comparisons, result], indent=2))
    print(f"The comparison passed, and {path} has its result: {result.model_dump_json()}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
