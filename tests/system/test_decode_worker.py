"""A decode worker's device: hung, shared with other programs, or busy with local prefill."""

import pytest

from support.client import fetch_text
from support.deadlines import (
    assert_ended_within,
    assert_finished_or_refused,
)
from support.promises import PROMISE_MS, assert_token_gaps
from support.thread_stop import stop_thread
from support.waiting import get_time_ms, sleep_until, wait_until


def test_requests_leave_a_worker_whose_compute_hangs_and_its_probes_fail(
    start_cluster, pause_monitor
):
    cluster = start_cluster(device="cpu", pods=1, ranks_per_pod=1, decode_workers=2)
    completion, _ = cluster.start_long_transfer(timeout_ms=8000)
    worker = cluster.get_decode_worker(completion)
    process = cluster.get_processes()[worker]

    def get_probe_statuses():
        return [fetch_text(process["admin_url"] + path)[0] for path in ("/healthz", "/readyz")]

    with stop_thread(process["pid"], "compute"):
        cluster.assert_succeeded(completion)
        assert_ended_within(pause_monitor, completion, 8000)
        assert cluster.events.wait_for("first_token")["node"] != worker
        assert get_probe_statuses() == [503, 503]
        assert cluster.get_decode_worker(cluster.complete()) != worker

    wait_until(lambda: get_probe_statuses() == [200, 200], "the worker to recover")
    cluster.assert_promises()


def test_no_accepted_request_is_late_while_other_programs_take_every_cpu(
    start_cluster, pause_monitor, start_busy_loops, device_settings
):
    # Busy loops do not slow down timed devices. Their prefill time and faults stand for that.
    cluster = start_cluster(
        decode_step_us=20_000, **device_settings or {"prefill_us_per_token": 300}
    )
    start_busy_loops()
    for pod in () if device_settings else ("pod/0", "pod/1"):
        cluster.inject_fault("throttle_compute", pod, slowdown=10)
    # An idle worker measures its device once a second.
    start_ms = get_time_ms() + PROMISE_MS
    completions = []
    for index in range(60):
        sleep_until(start_ms + 100 * index)
        completions.append(cluster.start_completion(1000, max_tokens=20, timeout_ms=8000))

    refused = assert_finished_or_refused(cluster, pause_monitor, completions, 8000)
    assert {completion.status for completion in refused} == {429}
    assert len(completions) - len(refused) >= 3
    cluster.assert_promises()


@pytest.mark.heavy
def test_long_prompt_on_untouched_memory_is_in_time_or_refused_at_once(start_cluster):
    cluster = start_cluster(
        pods=1,
        ranks_per_pod=1,
        decode_workers=1,
        kv_bytes_per_token=16_384,
        block_bytes=None,
        prefill_us_per_token=0,
        prefault_bytes=0,
        device="cpu",
    )
    # Writing these 2 GiB takes 0.5 s at the nominal rate, and the first touches take longer.
    body = {"token_count": 131_072, "max_tokens": 1}
    tight = cluster.start_completion(timeout_ms=900, **body).wait_for_end()
    assert tight.status == 429, tight
    cluster.events.assert_absent("admit")
    control = cluster.start_completion(**body).wait_for_end()
    assert control.is_complete, control


def test_local_prefill_uses_only_the_time_between_decode_steps(start_cluster, pause_monitor):
    cluster = start_cluster(pods=1, ranks_per_pod=1, decode_workers=1, decode_step_us=20_000)
    cluster.inject_fault("kill", "pod/0")
    cluster.events.wait_for("view", node="decode/0", verdict="dead")
    stream = cluster.start_completion(max_tokens=70)
    stream.wait_for_tokens(2)
    # 1.5 s of prefill, on a device of which decode steps take 40%.
    long_prompt = cluster.start_completion(15_000, max_tokens=1)
    cluster.events.wait_for("fallback", request_id=long_prompt.request_id)
    # The estimate follows the last steps, so it has the nominal speed until a decode step has run.
    samples = [cluster.get_metrics("decode/0")]
    stream.wait_for_tokens(len(stream.event_ids) + 2)
    samples.append(cluster.get_metrics("decode/0"))
    cluster.assert_all_succeeded()

    assert {sample["kvhandoff_local_prefill_budget_ratio"] for sample in samples} == {0.6}
    assert max(sample["kvhandoff_local_prefill_queue_seconds"] for sample in samples) > 1.5
    assert_token_gaps(pause_monitor, stream, 100)
    assert long_prompt.end_ms - long_prompt.sent_ms > 2300
    cluster.assert_promises()
