"""A decode worker's device: hung, shared with other programs, or busy with local prefill."""

import contextlib
import os
import subprocess
import sys

import pytest

from support.client import fetch_text
from support.cluster import MAX_SILENCE_TIMEOUT
from support.deadlines import (
    assert_ended_within,
    assert_finished_or_refused,
    assert_refused_as_overload,
)
from support.known_issues import (
    KnownIssueError,
    may_miss_deadlines,
    raise_if_late,
    split_late_beside_busy_loops,
)
from support.promises import PROMISE_MS, assert_token_gaps
from support.run_queue_monitor import RunQueueMonitor
from support.thread_stop import stop_thread
from support.waiting import get_time_ms, sleep_until, wait_until


def test_requests_leave_a_worker_whose_compute_hangs_and_its_probes_fail(
    start_cluster, pause_monitor
):
    cluster = start_cluster(pods=1, ranks_per_pod=1, decode_workers=2)
    completion, _ = cluster.start_long_transfer(timeout_ms=8000)
    worker = cluster.get_decode_worker(completion)
    process = cluster.get_processes()[worker]

    def get_probe_statuses():
        return [fetch_text(process["admin_url"] + path)[0] for path in ("/healthz", "/readyz")]

    with stop_thread(process["pid"], "compute"):
        cluster.assert_succeeded(completion)
        assert_ended_within(cluster, pause_monitor, completion, 8000)
        assert cluster.events.wait_for("first_token")["node"] != worker
        assert get_probe_statuses() == [503, 503]
        assert cluster.get_decode_worker(cluster.complete()) != worker

    wait_until(lambda: get_probe_statuses() == [200, 200], "the worker to recover")
    cluster.assert_promises()


@may_miss_deadlines
def test_no_accepted_request_is_late_while_other_programs_take_every_cpu(
    start_cluster, pause_monitor, exit_stack
):
    cluster = start_cluster(decode_step_us=20_000)
    run_queue_monitor = exit_stack.enter_context(contextlib.closing(RunQueueMonitor(cluster)))
    for cpu in os.sched_getaffinity(0):
        busy_loop = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        exit_stack.callback(busy_loop.wait)
        exit_stack.callback(busy_loop.kill)
        os.sched_setaffinity(busy_loop.pid, {cpu})
    # An idle worker measures its device once a second.
    start_ms = get_time_ms() + PROMISE_MS
    completions = []
    for index in range(60):
        sleep_until(start_ms + 100 * index)
        completions.append(cluster.start_completion(1000, max_tokens=20, timeout_ms=8000))

    late, others = split_late_beside_busy_loops(
        cluster, pause_monitor, run_queue_monitor, completions, 8000
    )
    refused = assert_finished_or_refused(cluster, pause_monitor, others, 8000)
    assert_refused_as_overload(pause_monitor, refused)
    assert len(completions) - len(refused) >= 3
    cluster.assert_promises()
    raise_if_late(late)


@pytest.mark.heavy
@pytest.mark.xfail(
    raises=KnownIssueError,
    strict=False,
    reason="first touches of memory can take far longer than admission assumes",
)
def test_long_prompt_on_untouched_memory_is_in_time_or_refused_at_once(start_cluster):
    cluster = start_cluster(
        pods=1,
        ranks_per_pod=1,
        decode_workers=1,
        kv_bytes_per_token=16_384,
        block_bytes=None,
        prefill_us_per_token=0,
        prefault_bytes=0,
        **MAX_SILENCE_TIMEOUT,
    )
    # Writing these 2 GiB takes 0.5 s at the nominal rate, and the first touches take longer.
    body = {"token_count": 131_072, "max_tokens": 1}
    tight = cluster.start_completion(timeout_ms=900, **body).wait_for_end()
    assert tight.status == 429, tight
    cluster.events.assert_absent("admit")
    cluster.default_gateway_index = cluster.start_baseline_gateway()
    control = cluster.start_completion(**body).wait_for_end()
    if control.is_complete:
        return
    is_late = control.has_deadline_error and cluster.events.find("admit")
    assert is_late or control.status == 429, control
    # The request is slow, and does not hang. A worker that has measured that may predict minutes.
    cluster.wait_until_idle()
    retry = cluster.start_completion(timeout_ms=3_600_000, **control.body).wait_for_end()
    assert retry.is_complete, retry
    if is_late:
        raise KnownIssueError(f"an admitted request missed its deadline: {control}")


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
