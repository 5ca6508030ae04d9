"""Deliberate defects, each with a run in which `kvhandoff check` must notice it."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Replacement:
    """Replaces `anchor`, which must occur exactly once in the file, ignoring line wrapping."""

    path: str
    anchor: str
    text: str


@dataclass(frozen=True)
class Mutation:
    name: str
    replacements: list[Replacement]
    # "promise: rule", as `check` prints it.
    expected_violation: str
    trace: list[dict]
    faults: list[dict] = field(default_factory=list)
    settings: dict = field(default_factory=dict)
    # On busy CPUs, the gateway would rescue the request as slow before the fault takes effect.
    # With this, it tolerates more lost time, and is paused once the load has started.
    suspends_rescues: bool = False


def create_trace(timestamps_ms, input_length, output_length=4, **fields):
    block_count = -(-input_length // 512)
    return [
        {
            "timestamp": timestamp_ms,
            "input_length": input_length,
            "output_length": output_length,
            "hash_ids": [index * block_count + block for block in range(block_count)],
            **fields,
        }
        for index, timestamp_ms in enumerate(timestamps_ms)
    ]


# A token takes 100 us of prefill, and 256 tokens are 1 MiB.
DEFAULT_SETTINGS = {
    "pods": 1,
    "ranks_per_pod": 1,
    "decode_workers": 1,
    "kv_bytes_per_token": 4096,
    "block_bytes": 65536,
    "prefill_us_per_token": 100,
}
# One request whose transfer runs from 0 to about 1,500 ms.
LONG_PREFILL = create_trace([0], input_length=15_000, timeout_ms=12_000)
LATE_RESCUE = {"silence_timeout_ms": 1200}
GATEWAY_PAUSE = {"at_ms": 400, "action": "pause", "target": "gateway/0", "duration_ms": 4500}
SHORT_PREFILLS = create_trace(range(0, 6000, 50), input_length=100)
ONE_RANK_PAUSED = [
    {"at_ms": 1000, "action": "pause", "target": "pod/0/rank/0", "duration_ms": 4500}
]

# After POD_RESTART, the rank loads the first turn from the decode worker, which does not load it
# back. Local prefill gets a fifth of the device, so the second turn is a handoff.
TWO_TURNS = [
    {"session_id": "a", "timeout_ms": 60_000, **fields}
    for fields in (
        {"timestamp": 0, "input_length": 2000, "output_length": 2},
        {"delay": 6000, "input_length": 3000, "output_length": 4},
    )
]
# Busy CPUs do not slow it down, so they change no placement and no order of first tokens.
TIMED_DEVICE = {"device": "timed"}
HISTORY_SETTINGS = {
    "prefix_cache_tokens": 100_000,
    "decode_step_us": 40_000,
    # Writing the state takes CPU time on a timed device too.
    "kv_bytes_per_token": 64,
    "block_bytes": 4096,
    **TIMED_DEVICE,
    **LATE_RESCUE,
}
POD_RESTART = {"at_ms": 1500, "action": "restart", "target": "pod/0"}

MUTATIONS = [
    Mutation(
        "no_stall_timer",
        [
            Replacement(
                "src/library/transfer/receive_connection.cpp",
                "if (!options_.detects_stalls) return;",
                "return;",
            ),
            # Otherwise the gateway would abandon the load as slow.
            Replacement(
                "src/gateway/handoff.cpp",
                "switch_source(FallbackReason::kSlow, choice);",
                "return;",
            ),
            # Otherwise a decode worker that measures a slowdown would abandon the load to meet the
            # request's deadline.
            Replacement(
                "src/agent/decode_core.cpp",
                "if (try_extend_load(requests_.at(request_id))) continue;",
                "continue;",
            ),
        ],
        "stall_bound: stall_too_long",
        LONG_PREFILL,
        [{"at_ms": 700, "action": "freeze_data", "target": "pod/0/rank/0", "duration_ms": 4000}],
        suspends_rescues=True,
    ),
    # A pod counts as alive while any of its ranks is.
    Mutation(
        "no_pod_wide_verdict",
        [
            Replacement(
                "src/library/tracker/pod_health_votes.cpp",
                "if (!rank.is_silent) pod.loss_time = now;",
                "if (std::ranges::any_of(pod.ranks, &RankRecord::is_alive)) return;",
            )
        ],
        "dead_pod_exclusion: missing_verdict",
        SHORT_PREFILLS,
        ONE_RANK_PAUSED,
        {"ranks_per_pod": 4},
    ),
    # The verdict is reached, but the surviving ranks of the pod keep getting loads.
    Mutation(
        "verdict_ignored",
        [
            Replacement(
                "src/gateway/instance_pool.cpp",
                "status.verdict == Verdict::kHealthy",
                "true",
            ),
            Replacement(
                "src/library/transfer/load_table.cpp",
                "watcher != nullptr && !watcher->has_lease(domain.pod, incarnation)",
                "false",
            ),
        ],
        "dead_pod_exclusion: late_transfer_start",
        SHORT_PREFILLS,
        ONE_RANK_PAUSED,
        {"ranks_per_pod": 4},
    ),
    # The source takes its own timeout for the consumer's acknowledgement, and keeps the pages.
    Mutation(
        "release_on_timeout",
        [
            Replacement(
                "src/library/transfer/offer_lifecycle.cpp",
                "if (!state.is_connection_closed) return std::nullopt;",
                "if (!state.is_connection_closed) return std::nullopt;"
                "return ReleaseProof::kAcknowledged;",
            )
        ],
        "buffer_safety: release_without_proof",
        LONG_PREFILL,
        [{"at_ms": 700, "action": "pause", "target": "decode/0", "duration_ms": 4000}],
        suspends_rescues=True,
    ),
    # The rest of an abandoned load's chunk goes to another load on the same connection.
    Mutation(
        "no_attempt_check",
        [
            Replacement(
                "src/library/transfer/receive_connection.cpp",
                "const auto entry = reads_.extract(read_id);",
                "const auto entry = reads_.extract(read_id);"
                "if (read_id == chunk_read_id_ && !reads_.empty()) {"
                "  chunk_read_id_ = reads_.begin()->first;"
                "}",
            )
        ],
        "buffer_safety: unexplained_checksum_mismatch",
        create_trace(range(0, 4000, 50), input_length=200),
        [{"at_ms": 0, "action": "throttle_data", "target": "pod/0", "bytes_per_second": 400_000}],
        {"block_bytes": 4096},
    ),
    # Decode starts from whatever an abandoned load left in its destination.
    Mutation(
        "abandoned_attempt_used",
        [
            Replacement(
                "src/agent/agent_core.cpp",
                "if (!failure && try_accept_load(request_id)) return true;",
                "if (try_accept_load(request_id)) return true;",
            ),
            # Otherwise the gateway could cancel the load before it fails.
            Replacement(
                "src/gateway/handoff.cpp",
                "void Handoff::rescue_request(const FallbackCause& cause) {",
                "void Handoff::rescue_request(const FallbackCause& cause) { return;",
            ),
        ],
        "exactly_once: wrong_output",
        LONG_PREFILL,
        [{"at_ms": 700, "action": "kill", "target": "pod/0"}],
        suspends_rescues=True,
    ),
    # A source offers the bytes of another block of the history, under valid checksums.
    Mutation(
        "wrong_history_block",
        [
            Replacement(
                "src/backends/fake/history_sender.cpp",
                "write_cached_block(*state, stripe.get_block_index(index),",
                "write_cached_block(*state, stripe.get_block_index(index == 7 ? 8 : index),",
            )
        ],
        "exactly_once: wrong_output",
        TWO_TURNS,
        [POD_RESTART],
        HISTORY_SETTINGS,
    ),
    # After the loss of its decode worker, a stream starts again from its first token.
    Mutation(
        "no_resume_index",
        [
            Replacement(
                "src/backends/fake/completion_response.cpp",
                "begin_index_(request.resumed_tokens.size() + request.skipped_token_count),",
                "begin_index_(request.skipped_token_count),",
            )
        ],
        "exactly_once: token_sequence",
        create_trace(range(0, 400, 50), input_length=100, output_length=40),
        [{"at_ms": 1000, "action": "kill", "target": "decode/0"}],
        {"decode_workers": 2},
    ),
    # A paused worker resumes after the second attempt has won, and its tokens reach the client too.
    Mutation(
        "loser_relayed",
        [
            Replacement(
                "src/gateway/openai/stream_history.h",
                "return output_count_ != history_.output_count_;",
                "return false;",
            )
        ],
        "exactly_once: token_sequence",
        create_trace(range(0, 400, 50), input_length=100, output_length=100),
        [{"at_ms": 1500, "action": "pause", "target": "decode/0", "duration_ms": 2000}],
        {"decode_workers": 2} | TIMED_DEVICE,
    ),
    # Every request is admitted, and then waits for as long as it takes.
    Mutation(
        "no_deadline_check",
        [
            Replacement(
                "src/policy/reservation_schedule.cpp",
                "return end <= reservation.deadline;",
                "return true;",
            ),
            Replacement(
                "src/gateway/client_request.cpp",
                "check_admission(route);",
                "deadline_ += std::chrono::hours(1); max_wait_ = std::chrono::hours(1);"
                "route ? start_attempt(*route) : check_admission(route);",
            ),
        ],
        "overload_refusal: queued_past_deadline",
        create_trace([0] * 40, input_length=2500, timeout_ms=3000),
    ),
]
