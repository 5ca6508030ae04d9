"""Derives each turn's figures from the record of a trial. docs/bench.md defines the terms."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from chat.setups import BLOCK_TOKENS
from chat.workload import APPLICATION_TOKENS, SYSTEM_PROMPT_TOKENS
from harness.oracle import LOGPROB_TOLERANCE

# An exclusion is false if its instance has had no fault for this long.
VERDICT_GRACE_MS = 2000

Record = dict[str, Any]


@dataclass(frozen=True)
class TurnFigures:
    trial: Record
    record: Record
    conversation_index: int
    index: int
    # What one cache of all earlier prompts would hold, and one that also has their answers.
    cached_prompt_tokens: int
    cached_tokens: int
    # The last prefill instance that its conversation has used before.
    previous_pod: str | None

    def is_wrong(self) -> bool:
        return not self.record["logprob_error"] <= LOGPROB_TOLERANCE

    def is_correct(self) -> bool:
        return self.record["outcome"] == "completed" and not self.is_wrong()

    def get_time_ms(self, name: str) -> float:
        """`name` is an event, "sent", "token_1" or "token_2". Returns NaN if it did not occur."""
        times_ms = dict(
            zip(("token_1", "token_2"), self.record["first_token_times_ms"], strict=False)
        )
        times_ms |= self.record["event_times_ms"] | {"sent": self.record["sent_ms"]}
        return float(times_ms.get(name, math.nan))

    def get_ttft_ms(self) -> float:
        ttft_ms = self.get_time_ms("token_1") - self.get_time_ms("sent")
        return ttft_ms if self.is_correct() else math.inf

    def get_decode_ttft_ms(self) -> float:
        """The TTFT without credit for a token from the prefill instance: at least the time until
        one usual gap before the second token."""
        if not self.is_correct():
            return math.inf
        time_ms = self.get_time_ms("token_2") - float(self.record["gap_p50_ms"])
        return max(self.get_ttft_ms(), time_ms - self.get_time_ms("sent"))

    def estimate_prefill_ms(self, cached_tokens: int) -> float:
        constant, linear, quadratic = self.trial["prefill_cost"]
        begin, end = cached_tokens, self.record["prompt_tokens"]
        return float(constant + linear * (end - begin) + quadratic * (end**2 - begin**2))

    def find_fault(self) -> Record | None:
        """Returns the first fault that affected the turn. A turn that was retried or has failed
        does not show its first instance, so any fault during its handoff counts."""
        is_unattributed = self.record["retry_count"] > 0 or not self.is_correct()
        faults = self.list_concurrent_faults()
        return next((f for f in faults if is_unattributed or self.has_used_pod(f)), None)

    def has_used_pod(self, fault: Record) -> bool:
        replacement_ms = self.record.get("replaced_pods", {}).get(fault["pod"], -math.inf)
        return bool(fault["pod"] == self.record["pod"] or fault["start_ms"] <= replacement_ms)

    def get_pair_key(self) -> tuple[object, ...]:
        """Equal for the same turn in trials that differ only in their faults."""
        trial_values = (self.trial[key] for key in ("setup", "seed", "rate"))
        return *trial_values, self.conversation_index, self.index

    def has_lost_its_pod(self) -> bool:
        """Whether the turn was sent during a fault of `previous_pod`."""
        return any(
            fault["pod"] == self.previous_pod
            and fault["start_ms"] <= self.record["sent_ms"] < fault["end_ms"]
            for fault in self.trial["faults"]
        )

    def list_concurrent_faults(self) -> list[Record]:
        end_ms = min(self.record["sent_ms"] + self.get_decode_ttft_ms(), self.record["end_ms"])
        return [
            fault
            for fault in self.trial["faults"]
            if fault["start_ms"] < end_ms and self.record["sent_ms"] < fault["end_ms"]
        ]

    def get_exposure_ms(self) -> float:
        """Returns the start of the turn's fault, or its arrival if that is later."""
        fault = self.find_fault()
        assert fault is not None
        return float(max(fault["start_ms"], self.record["sent_ms"]))

    def get_departure_ms(self) -> float:
        """Returns when the turn left the pod of its fault, or NaN if it stayed."""
        fault = self.find_fault()
        assert fault is not None
        replaced_pods = self.record.get("replaced_pods", {})
        return float(replaced_pods.get(fault["pod"], self.get_time_ms("fallback")))

    def get_extra_wait_ms(self) -> float:
        return self.get_decode_ttft_ms() - self.estimate_prefill_ms(self.cached_tokens)

    def get_added_ttft_ms(self) -> float:
        return self.get_extra_wait_ms() - (self.get_exposure_ms() - self.get_time_ms("sent"))

    def get_cold_added_ttft_ms(self) -> float:
        """It allows for the prefill of the whole prompt, instead of that of the new tokens."""
        cached_ms = self.estimate_prefill_ms(0) - self.estimate_prefill_ms(self.cached_tokens)
        return self.get_added_ttft_ms() - cached_ms


def list_all_turns(trial: Record) -> Iterator[TurnFigures]:
    applications: set[int] = set()
    for conversation_index, conversation in enumerate(trial["conversations"]):
        prompt_tokens, output_tokens = SYSTEM_PROMPT_TOKENS if applications else 0, 0
        if conversation["application_index"] in applications:
            prompt_tokens += APPLICATION_TOKENS
        applications.add(conversation["application_index"])
        pod = None
        for index, record in enumerate(conversation["turns"]):
            counts = [n - n % BLOCK_TOKENS for n in (prompt_tokens, prompt_tokens + output_tokens)]
            yield TurnFigures(trial, record, conversation_index, index, counts[0], counts[1], pod)
            pod = record["pod"] or pod
            prompt_tokens, output_tokens = record["prompt_tokens"], record["output_tokens"]


def list_measured_turns(*trials: Record) -> list[TurnFigures]:
    turns = (turn for trial in trials for turn in list_all_turns(trial))
    return [turn for turn in turns if turn.record["sent_ms"] >= turn.trial["start_ms"]]


def count_false_exclusions(trial: Record) -> int:
    """Each tracker's and each gateway's event counts."""
    return sum(
        not any(
            fault["pod"] == event["pod"]
            and fault["start_ms"] <= event["time_ms"] <= fault["end_ms"] + VERDICT_GRACE_MS
            for fault in trial["faults"]
        )
        for event in trial["exclusions"]
    )
