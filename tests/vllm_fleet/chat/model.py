"""The benchmark's checkpoint, and a reference that runs it without vLLM."""

import json
import math
import re
from collections.abc import Sequence
from pathlib import Path

import safetensors.torch
import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from chat.client import Turn
from chat.workload import Message
from harness.engine import download_model
from harness.oracle import TOP_TOKEN_COUNT, Answer, compute_logprob_error, parse_answer

HEAD_SIZE = 64
# vLLM's CPU kernel reads a KV head once only for this many query heads or fewer.
HEAD_COUNT = 8
KEPT_HEADS = {
    "q_proj": slice(HEAD_COUNT * HEAD_SIZE),
    "k_proj": slice(HEAD_SIZE),
    "v_proj": slice(HEAD_SIZE),
    "o_proj": (..., slice(HEAD_COUNT * HEAD_SIZE)),
}


def create_checkpoint(directory: Path, layer_count: int) -> None:
    """Keeps `layer_count` layers and one KV head, so that a CPU core approaches a GPU's rates.

    The output layer becomes random, and zero for all tokens but whole words. So an answer has its
    requested length and is tokenized as it was generated, and a small error changes its text.
    """
    source_directory = download_model()
    tokenizer = AutoTokenizer.from_pretrained(source_directory)
    tokenizer.save_pretrained(directory)
    config = json.loads((source_directory / "config.json").read_text())
    config |= {"num_hidden_layers": layer_count, "tie_word_embeddings": False}
    config |= {"num_attention_heads": HEAD_COUNT, "num_key_value_heads": 1, "head_dim": HEAD_SIZE}
    (directory / "config.json").write_text(json.dumps(config))

    all_weights = safetensors.torch.load_file(source_directory / "model.safetensors")
    weights = {
        name: tensor[KEPT_HEADS.get(name.split(".")[-2], ...)].contiguous()
        for name, tensor in all_weights.items()
        if ".layers." not in name or int(name.split(".")[2]) < layer_count
    }
    is_word = [
        bool(re.fullmatch(" [a-z]{2,}", text)) and tokenizer.encode(text) == [token_id]
        for token_id, text in enumerate(map(tokenizer.decode, range(config["vocab_size"])))
    ]
    shape = config["vocab_size"], config["hidden_size"]
    output_layer = torch.randn(shape, generator=torch.Generator().manual_seed(0)) / 16
    weights["lm_head.weight"] = (output_layer * torch.tensor(is_word)[:, None]).bfloat16()
    safetensors.torch.save_file(weights, directory / "model.safetensors")


class Reference:
    """Checks all answers of a conversation with one forward pass. Threads may share it."""

    def __init__(self, directory: Path) -> None:
        torch.set_num_threads(1)
        self._tokenizer = AutoTokenizer.from_pretrained(directory)
        self._model = AutoModelForCausalLM.from_pretrained(directory, dtype=torch.float32)

    @torch.inference_mode()
    def check_conversation(self, turns: Sequence[Turn]) -> None:
        """Sets `prompt_token_count` and `logprob_error` of each turn."""
        prompts = [self._encode_prompt(turn.messages) for turn in turns]
        outputs = [self._tokenizer.encode(turn.stream.text) for turn in turns]
        token_ids = prompts[-1] + outputs[-1]
        states = self._model.model(torch.tensor([token_ids]), use_cache=False).last_hidden_state[0]
        for turn, prompt, output in zip(turns, prompts, outputs, strict=True):
            turn.prompt_token_count = len(prompt)
            end = len(prompt) + len(output)
            is_truncated = len(output) != turn.plan.output_token_count
            if token_ids[:end] != prompt + output or (turn.is_completed() and is_truncated):
                turn.logprob_error = math.inf
            elif output:
                logits = self._model.lm_head(states[len(prompt) - 1 : end - 1])
                turn.logprob_error = _compute_error(turn, output, logits.log_softmax(dim=1))

    def _encode_prompt(self, messages: Sequence[Message]) -> list[int]:
        text = self._tokenizer.apply_chat_template(
            messages, add_generation_prompt=True, tokenize=False
        )
        return list(self._tokenizer.encode(text))


def _compute_error(turn: Turn, output: Sequence[int], logprobs: torch.Tensor) -> float:
    """Every token must be the most likely one, and any log probabilities must be equal."""
    top_logprobs = logprobs.topk(TOP_TOKEN_COUNT).values
    error = float((top_logprobs[:, 0] - logprobs[range(len(output)), output]).max())
    if not turn.plan.has_logprobs:
        return error
    expected = Answer(turn.stream.text, top_logprobs.flip(1).tolist())
    return max(error, compute_logprob_error(parse_answer(turn.stream.chunks), expected))
