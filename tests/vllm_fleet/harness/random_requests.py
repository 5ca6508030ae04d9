"""Requests with random mixes of vLLM's sampling features, each of which has one right answer."""

import random
import string
from typing import Any

from harness.architectures import FIRST_SPECIAL_ID

Body = dict[str, Any]

WORD_TOKEN_IDS = range(256, FIRST_SPECIAL_ID)
# In tokens. A step has 128.
PREFIX_LENGTHS = (0, 64, 300, 700)
SUFFIX_LENGTHS = (2, 30, 33, 97, 200)
FEATURE_PROBABILITY = 0.25
SCHEMA = {
    "type": "object",
    "properties": {"city": {"enum": ["Köln", "京都"]}, "count": {"enum": [7, 42]}},
    "required": ["city", "count"],
    "additionalProperties": False,
}


def create_text(generator: random.Random, length: int) -> str:
    return "".join(generator.choices(string.ascii_letters + " ", k=length))


def create_prompt(generator: random.Random) -> str:
    """Prompts share prefixes, so that some have prefix hits or load a history."""
    prefix = create_text(random.Random(generator.randrange(3)), generator.choice(PREFIX_LENGTHS))
    return prefix + create_text(generator, generator.choice(SUFFIX_LENGTHS))


def select_sampling(generator: random.Random, has_speculation: bool) -> Body:
    kind = generator.choice(["greedy", "greedy", "seeded", "seeded", "unseeded"])
    if kind == "greedy":
        return {"temperature": 0}
    if kind == "unseeded":
        return {"temperature": 0.8, "top_k": 1, "n": generator.choice([1, 1, 2])}
    features: list[Body] = [{"top_k": 20}, {"top_p": 0.8}, {"n": 2}]
    features += [] if has_speculation else [{"min_p": 0.1}]
    sampling = {"temperature": generator.choice([0.6, 1.0]), "seed": generator.randrange(2**31)}
    return sampling | select_features(generator, features)


def select_features(generator: random.Random, features: list[Body]) -> Body:
    selected = [each for each in features if generator.random() < FEATURE_PROBABILITY]
    return {key: value for feature in selected for key, value in feature.items()}


def select_constraints(generator: random.Random, has_speculation: bool) -> Body:
    """A grammar comes without the features that could forbid all of its tokens."""
    words = generator.sample(WORD_TOKEN_IDS, 6)
    features: list[Body] = [
        {"presence_penalty": 1.5},
        {"frequency_penalty": 0.7},
        {"repetition_penalty": 1.3},
    ]
    features += [] if has_speculation else [{"logit_bias": {str(each): 4 for each in words}}]
    if generator.random() < FEATURE_PROBABILITY:
        grammar = generator.choice([{"json": SCHEMA}, {"regex": r"[a-f]{6}-\d{9}"}])
        return select_features(generator, features) | {"structured_outputs": grammar}
    features += [
        {"allowed_token_ids": [*words, *range(64, 70)]},
        {"bad_words": ["a", "bc"]},
        {"min_tokens": 8, "stop_token_ids": generator.sample(WORD_TOKEN_IDS, 100)},
        {"stop": ["7w3", "1w"]},
        {"ignore_eos": True},
    ]
    return select_features(generator, features)


def create_request(generator: random.Random, has_speculation: bool) -> tuple[str, Body]:
    """Returns a route of harness.streams, and a body. vLLM refuses `min_p` and `logit_bias` with
    speculation. The chat template must end inside the reasoning."""
    body = {"max_tokens": generator.choice([8, 24, 48])}
    body |= select_sampling(generator, has_speculation)
    body |= select_constraints(generator, has_speculation)
    prompt, has_logprobs = create_prompt(generator), generator.random() < 0.8
    if generator.random() < 0.6:
        if generator.random() < 0.6 or "structured_outputs" in body:
            body |= {"thinking_token_budget": generator.choice([0, 1, 5, 12, 100])}
        body |= {"logprobs": True, "top_logprobs": 2} if has_logprobs else {}
        return "chat", body | {"messages": [{"role": "user", "content": prompt}]}
    body |= {"logprobs": 2} if has_logprobs else {}
    # With `logprobs`, it also returns those of the prompt.
    body |= {"echo": True} if len(prompt) < 300 and generator.random() < 0.2 else {}
    return "completions", body | {"prompt": prompt}
