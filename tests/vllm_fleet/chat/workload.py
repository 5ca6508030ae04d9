"""Conversations with Poisson arrivals, a few busy prefixes and log-normal lengths."""

import random
from collections.abc import Iterator
from dataclasses import dataclass

from harness.client import WORDS

Message = dict[str, str]

MAX_CONTEXT_TOKENS = 8000
# The chat template adds fewer tokens than this to each turn.
TEMPLATE_TOKENS = 16
SYSTEM_PROMPT_TOKENS = 400
# Each application appends instructions to the system prompt. The first has 58% of the traffic.
APPLICATION_COUNT = 16
APPLICATION_ZIPF_EXPONENT = 1.8
APPLICATION_TOKENS = 600
TURN_COUNT_RANGE = (3, 9)
FIRST_MESSAGE_MEDIAN_TOKENS = 700
LATER_MESSAGE_MEDIAN_TOKENS = 150
MESSAGE_SIGMA = 1.1
MIN_OUTPUT_TOKENS = 100
EXTRA_OUTPUT_MEDIAN_TOKENS = 15
# From the start of one turn to the start of the next, so the load does not depend on the set-up.
TURN_INTERVAL_RANGE_S = (5, 9)
LOGPROB_SHARE = 0.1


@dataclass(frozen=True)
class TurnPlan:
    time_ms: float
    text: str
    output_token_count: int
    has_logprobs: bool


@dataclass(frozen=True)
class Conversation:
    application_index: int
    system_prompt: str
    plans: list[TurnPlan]


def _create_text(generator: random.Random, token_count: int) -> str:
    return "".join(f" {word}" for word in generator.choices(WORDS, k=token_count))


def _generate_plans(generator: random.Random, time_s: float) -> Iterator[TurnPlan]:
    free_tokens = MAX_CONTEXT_TOKENS - SYSTEM_PROMPT_TOKENS - APPLICATION_TOKENS
    for index in range(generator.randint(*TURN_COUNT_RANGE)):
        extra_tokens = round(EXTRA_OUTPUT_MEDIAN_TOKENS * generator.lognormvariate(0, 1))
        output_tokens = MIN_OUTPUT_TOKENS + extra_tokens
        free_tokens -= output_tokens + TEMPLATE_TOKENS
        if free_tokens <= 0:
            return
        median = LATER_MESSAGE_MEDIAN_TOKENS if index else FIRST_MESSAGE_MEDIAN_TOKENS
        token_count = min(1 + int(median * generator.lognormvariate(0, MESSAGE_SIGMA)), free_tokens)
        free_tokens -= token_count
        text = _create_text(generator, token_count)
        yield TurnPlan(time_s * 1000, text, output_tokens, generator.random() < LOGPROB_SHARE)
        time_s += generator.uniform(*TURN_INTERVAL_RANGE_S)


def generate_conversations(
    seed: int, turns_per_s: float, duration_s: float, variant_index: int = 0
) -> Iterator[Conversation]:
    """The actual rate is lower than `turns_per_s`, because a full context ends a conversation.

    Variants differ only in the first word, so they have equal lengths and share no cached block.
    """
    generator = random.Random(seed)
    common_text = f" {WORDS[variant_index]}" + _create_text(generator, SYSTEM_PROMPT_TOKENS - 1)
    indices = range(APPLICATION_COUNT)
    system_prompts = [common_text + _create_text(generator, APPLICATION_TOKENS) for _ in indices]
    weights = [(index + 1) ** -APPLICATION_ZIPF_EXPONENT for index in indices]
    time_s = 0.0
    while time_s < duration_s:
        [index] = generator.choices(indices, weights)
        yield Conversation(index, system_prompts[index], list(_generate_plans(generator, time_s)))
        time_s += generator.expovariate(turns_per_s / (sum(TURN_COUNT_RANGE) / 2))
