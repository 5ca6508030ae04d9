"""Runs conversations: each turn's prompt contains the answers that the earlier ones received."""

import random
import secrets
from collections.abc import Sequence
from dataclasses import dataclass

from chat.workload import Conversation, Message, TurnPlan
from harness.client import Stream
from harness.engine import MODEL
from harness.oracle import Document, request_logprobs
from harness.processes import get_time_ms, sleep_until

# A response that is silent for this long has failed.
SILENCE_TIMEOUT_S = 20
# A retrying client waits this long for the first token, plus the time of the text that is probably
# not cached. The timeout doubles with each retry, so that overload does not become a retry storm.
FIRST_TOKEN_TIMEOUT_S = 2.0
TIMEOUT_PER_CHARACTER_S = 1e-4
MAX_RETRY_COUNT = 3


@dataclass
class Turn:
    plan: TurnPlan
    messages: list[Message]
    sent_ms: float
    # That of the last try.
    stream: Stream
    retry_count: int
    prompt_token_count: int = 0
    logprob_error: float = 0.0

    def is_completed(self) -> bool:
        return self.stream.outcome == "completed"


class ChatClient:
    """One user, and a proxy that costs nothing. With `has_session`, it keeps to one router and
    sends a session id; otherwise each turn goes to a random router. With `has_retries`, it repeats
    a request that fails or is late, under a new session id."""

    def __init__(self, urls: Sequence[str], has_session: bool, has_retries: bool) -> None:
        self._urls = [random.choice(urls)] if has_session else urls
        self._has_session = has_session
        self._has_retries = has_retries
        self._session_id = secrets.token_hex(8)

    def run_conversation(
        self, conversation: Conversation, start_ms: float, end_ms: float
    ) -> list[Turn]:
        turns = []
        messages = [{"role": "system", "content": conversation.system_prompt}]
        for plan in conversation.plans:
            if max(start_ms + plan.time_ms, get_time_ms()) >= end_ms:
                break
            sleep_until(start_ms + plan.time_ms)
            turn = self._run_turn(plan, [*messages, {"role": "user", "content": plan.text}])
            messages = [*turn.messages, {"role": "assistant", "content": turn.stream.text}]
            turns.append(turn)
        return turns

    def _run_turn(self, plan: TurnPlan, messages: list[Message]) -> Turn:
        body = {
            "model": MODEL,
            "messages": messages,
            "max_tokens": plan.output_token_count,
            "temperature": 0,
        }
        if plan.has_logprobs:
            body = request_logprobs(body)
        stream = self._send_request(body)
        sent_ms, retry_count, new_character_count = stream.sent_ms, 0, len(plan.text)
        while self._has_retries and retry_count < MAX_RETRY_COUNT:
            prefill_s = new_character_count * TIMEOUT_PER_CHARACTER_S
            if stream.wait_for_first_token(FIRST_TOKEN_TIMEOUT_S * 2**retry_count + prefill_s):
                break
            stream.cancel()
            retry_count += 1
            new_character_count = sum(len(message["content"]) for message in messages)
            self._session_id = secrets.token_hex(8)
            stream = self._send_request(body)
        return Turn(plan, messages, sent_ms, stream.wait_for_end(), retry_count)

    def _send_request(self, body: Document) -> Stream:
        headers = {"X-Session-ID": self._session_id} if self._has_session else {}
        return Stream(random.choice(self._urls), body, SILENCE_TIMEOUT_S, headers)
