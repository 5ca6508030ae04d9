"""A second implementation of the model, written from docs/fake-model.md alone."""

import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from xxhash import xxh3_64_intdigest as compute_hash

VOCABULARY_SIZE = 128_000
PIECE_BYTES = 16
SYLLABLES = [consonant + vowel for consonant in "bdfghjklmnprstvz" for vowel in "aeiou"]


def _pack_u64(*values: int) -> bytes:
    return struct.pack(f"<{len(values)}Q", *values)


def tokenize_text(text: str) -> list[int]:
    return [
        compute_hash(word[offset : offset + PIECE_BYTES]) % VOCABULARY_SIZE
        for word in text.encode().split()
        for offset in range(0, len(word), PIECE_BYTES)
    ]


def tokenize_request(body: Mapping[str, Any]) -> list[int]:
    if "messages" not in body:
        prompt = body["prompt"]
        return tokenize_text(prompt) if isinstance(prompt, str) else list(prompt)
    tokens = []
    for message in body["messages"]:
        tokens.append(compute_hash(message["role"].encode(), seed=1) % VOCABULARY_SIZE)
        content = message["content"] or []
        for text in [content] if isinstance(content, str) else [part["text"] for part in content]:
            tokens += tokenize_text(text)
    return tokens


def generate_block(seed: int, byte_count: int) -> bytes:
    words = np.arange((byte_count + 3) // 4, dtype="<u4")
    words = np.uint32(seed & 0xFFFFFFFF) + words * np.uint32(0x9E3779B1)
    words = (words ^ (words >> 16)) * np.uint32(0x85EBCA6B)
    words ^= np.uint32(seed >> 32)
    words = (words ^ (words >> 13)) * np.uint32(0xC2B2AE35)
    return (words ^ (words >> 16)).astype("<u4").tobytes()[:byte_count]


def decode_text(blocks: Iterable[bytes], token_indices: Iterable[int]) -> str:
    state = compute_hash(_pack_u64(*map(compute_hash, blocks)))
    tokens = (compute_hash(_pack_u64(i), seed=state) % VOCABULARY_SIZE for i in token_indices)
    return "".join(
        " " + SYLLABLES[token % 80] + SYLLABLES[token // 80 % 80] + SYLLABLES[token // 6400]
        for token in tokens
    )


@dataclass(frozen=True)
class FakeModel:
    kv_bytes_per_token: int = 131_072
    block_bytes: int = 2_097_152
    name: str = "fake-model"

    def compute_blocks(self, prompt: Sequence[int]) -> Iterator[bytes]:
        total_bytes = len(prompt) * self.kv_bytes_per_token
        name_hash = 0 if self.name == "fake-model" else compute_hash(self.name.encode())
        prefix_hash = compute_hash(_pack_u64(self.kv_bytes_per_token, self.block_bytes), name_hash)
        begin_token = 0
        for block_index, begin_byte in enumerate(range(0, total_bytes, self.block_bytes)):
            end_byte = min(begin_byte + self.block_bytes, total_bytes)
            end_token = (end_byte - 1) // self.kv_bytes_per_token + 1
            new_tokens = np.array(prompt[begin_token:end_token], dtype="<u4").tobytes()
            prefix_hash = compute_hash(new_tokens, seed=prefix_hash)
            seed = compute_hash(_pack_u64(block_index), seed=prefix_hash)
            yield generate_block(seed, end_byte - begin_byte)
            begin_token = end_token

    def compute_text(self, body: Mapping[str, Any], first_token_index: int = 0) -> str:
        """Returns the response to a request body, from `first_token_index` on."""
        blocks = self.compute_blocks(tokenize_request(body))
        return decode_text(blocks, range(first_token_index, body["max_tokens"]))
