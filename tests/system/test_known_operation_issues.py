"""Tests of docs/known-issues.md for drains, admission and the operator's tools."""

import json
import secrets
import time
import urllib.request

import pytest

from support.client import create_prompt
from support.known_issues import KnownIssueError
from support.waiting import wait_until

DRAIN_TIMEOUT_MS = 3000
TRAFFIC = {"requests_per_second": 10, "mean_input_length": 200, "mean_output_length": 2}


def expect_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def assert_stream_moves_during_a_drain(cluster, prompt):
    """The stream takes 30 s, and another worker is idle."""
    body = json.dumps({"prompt": prompt, "max_tokens": 600, "stream": True}).encode()
    headers = {"Content-Type": "application/json", "X-Request-Timeout-Ms": "120000"}
    request = urllib.request.Request(cluster.gateways[0] + "/v1/completions", body, headers)
    with urllib.request.urlopen(request, timeout=30) as response:
        wait_until(lambda: response.readline().startswith(b"data:"), "the first token")
        worker = cluster.events.wait_for("admit")["node"]
        drain_ms = cluster.send_signal("SIGTERM", worker)
        admissions = wait_until(
            lambda: [event for event in cluster.events.find("admit") if event["node"] != worker],
            "an attempt on the other worker",
        )
    if admissions[0]["time_ms"] >= drain_ms + DRAIN_TIMEOUT_MS:
        raise KnownIssueError("the second attempt started only after the worker's exit")


@expect_known_issue("a batch is repeatable, but not resumable")
def test_streamed_batch_moves_during_a_drain(start_cluster):
    cluster = start_cluster(pods=0, drain_timeout_ms=DRAIN_TIMEOUT_MS)
    assert_stream_moves_during_a_drain(cluster, [create_prompt(5), create_prompt(5)])


@expect_known_issue("a gateway takes its own drain_timeout_ms for that of the decode instances")
def test_stream_moves_during_a_drain_that_is_shorter_than_the_gateways(start_role_cluster):
    cluster = start_role_cluster(drain_timeout_ms=DRAIN_TIMEOUT_MS)
    cluster.start_decode_worker(1)
    cluster.start_gateway(1, drain_timeout_ms=600_000)
    cluster.wait_until_ready()
    assert_stream_moves_during_a_drain(cluster, create_prompt(5))


@expect_known_issue("the minimum time assumes local prefill between decode steps")
def test_idle_cluster_does_not_reject_three_times_the_prefill_time(start_cluster):
    # 5,000 tokens take 0.5 s on a rank or an idle worker.
    cluster = start_cluster(decode_step_us=40_000)
    completion = cluster.start_completion(5000, max_tokens=1, timeout_ms=1500).wait_for_end()
    if completion.status == 400:
        raise KnownIssueError(f"timeout_too_short: {completion}")
    assert completion.status in (200, 429), completion


@expect_known_issue("report takes the topology from the settings instead of the events")
def test_report_accepts_a_fault_of_any_pod_in_the_events(start_role_cluster, binary, tmp_path):
    cluster = start_role_cluster()
    pods = [f"pod/{index}" for index in range(3)]
    for index in range(len(pods)):
        cluster.start_pod(index)
    cluster.wait_until_ready(*pods)
    start_unix_ms = time.time() * 1000
    scenario = {"traffic": TRAFFIC | {"duration_ms": 1000}}
    bench = binary.run_bench(tmp_path, scenario, gateway=cluster.gateways[0], **cluster.settings)
    assert bench.exit_code == 0, bench.output
    fault = {"at_unix_ms": start_unix_ms, "action": "pause", "target": "pod/2", "duration_ms": 1}
    fault_path = tmp_path / "faults.jsonl"
    fault_path.write_text(json.dumps(fault) + "\n")

    events = cluster.run_directory / "events"
    result = binary.run("report", bench.directory, check=False, events=events, faults=fault_path)
    if result.returncode == 2 and "pod/2" in result.stderr:
        raise KnownIssueError(result.stderr)
    assert result.returncode != 2, result.stderr


@expect_known_issue("the rule missing_verdict ignores heartbeat_timeout_ms")
def test_bench_passes_with_a_heartbeat_timeout_above_two_seconds(binary, tmp_path):
    scenario = {
        "device": "timed",
        "kv_bytes_per_token": 1024,
        "block_bytes": 65_536,
        "ranks_per_pod": 1,
        "heartbeat_timeout_ms": 10_000,
        "traffic": TRAFFIC | {"duration_ms": 5000},
        "faults": [{"at_ms": 500, "action": "pause", "target": "pod/0", "duration_ms": 3500}],
    }
    bench = binary.run_bench(tmp_path, scenario)
    if "missing_verdict" in {each["rule"] for each in bench.read_report()["violations"]}:
        raise KnownIssueError(bench.output)
    assert bench.exit_code == 0, bench.output


@expect_known_issue("the launcher does not report the exit of a restarted node")
def test_restart_fails_if_the_new_process_exits(start_cluster, binary, secret_file):
    cluster = start_cluster(pods=0, secret_file=secret_file)
    secret_file.write_text(secrets.token_hex(4))
    result = binary.run("fault", "restart", "decode/0", check=False, run_dir=cluster.run_directory)
    if result.returncode == 0:
        raise KnownIssueError("the command succeeded, although the secret is too short")
