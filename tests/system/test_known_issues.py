"""The README's known issues of probes and manifests. Each test fails once fixed."""

import contextlib
import http.client
import itertools
import json
import os
import signal
import time
from pathlib import Path

import pytest
import yaml

from support.client import fetch_text
from support.known_issues import KnownIssueError
from support.role_cluster import get_loopback_host
from support.waiting import wait_until

MANIFEST_DIRECTORY = Path(__file__).parents[2] / "deploy" / "kubernetes"
MANIFEST_BASE_PORT = 7100
# As docs/kubernetes.md assumes.
DNS_CACHE_TIME_S = 30
MAX_TRACKER_CATCH_UP_TIME_S = 3


def mark_known_issue(reason):
    return pytest.mark.xfail(strict=True, raises=KnownIssueError, reason=reason)


def read_container(file_name):
    documents = yaml.safe_load_all((MANIFEST_DIRECTORY / file_name).read_text())
    [workload] = (document for document in documents if "template" in document["spec"])
    [container] = workload["spec"]["template"]["spec"]["containers"]
    return container


def is_probe_successful(url):
    with contextlib.suppress(ConnectionError, http.client.HTTPException):
        return fetch_text(url)[0] == 200
    return False


def poll_condition(is_met, timeout_s=20):
    """Returns whether `is_met` holds at any time within `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not is_met():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.02)
    return True


@mark_known_issue("a decode worker is ready although gateways cannot reach its advertised address")
def test_decode_worker_with_an_unreachable_address_is_not_ready(start_role_cluster):
    cluster = start_role_cluster()
    cluster.wait_until_ready()
    # The worker listens only on cluster.host.
    advertised_host = get_loopback_host(1)
    cluster.start_decode_worker(1, advertised_host=advertised_host)
    cluster.events.wait_for("node_start", node="decode/1")
    readiness_url = cluster.get_processes()["decode/1"]["admin_url"] + "/readyz"

    def is_ready_but_unreachable():
        failures = cluster.events.find_written("connect_failed", node="gateway/0")
        is_unreachable = any(f"{advertised_host}:" in json.dumps(event) for event in failures)
        return is_unreachable and is_probe_successful(readiness_url)

    if poll_condition(is_ready_but_unreachable):
        raise KnownIssueError(f"decode/1 is ready, and gateway/0 cannot reach {advertised_host}")


@mark_known_issue("the probes of a prefill pod ask only rank 0")
def test_pod_with_a_hung_rank_fails_its_liveness_probe(start_role_cluster, exit_stack):
    cluster = start_role_cluster()
    base_port, _ = cluster.start_pod(0, rank_count=2)
    cluster.wait_until_ready("pod/0")
    container = read_container("fake-model/prefill.yaml")
    probe = container["livenessProbe"]["httpGet"]
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}
    port = base_port + ports[probe["port"]] - MANIFEST_BASE_PORT
    liveness_url = f"http://{cluster.host}:{port}{probe['path']}"
    wait_until(lambda: is_probe_successful(liveness_url), "the liveness probe")
    pid = cluster.events.wait_for("node_start", node="pod/0/rank/1")["pid"]

    def resume_rank():
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)

    exit_stack.callback(resume_rank)
    os.kill(pid, signal.SIGSTOP)
    wait_until(
        lambda: cluster.get_metrics("gateway/0")["kvhandoff_prefill_instances"] == 0,
        "the exclusion of pod/0",
    )
    time.sleep(3)

    if is_probe_successful(liveness_url):
        raise KnownIssueError("the liveness probe succeeds 3 s after the exclusion of pod/0")


@mark_known_issue("vLLM's /health ignores whether the connector has joined the fleet")
@pytest.mark.parametrize("role", ["prefill", "decode"])
def test_vllm_manifest_has_a_probe_that_can_detect_a_wrong_secret(role):
    container = read_container(f"vllm/{role}.yaml")
    probes = [container[name] for name in ("startupProbe", "readinessProbe")]
    if all(probe.get("httpGet") == {"path": "/health", "port": "http"} for probe in probes):
        raise KnownIssueError(f"vllm/{role}.yaml probes only vLLM's /health")


@mark_known_issue("a disruption budget ignores minReadySeconds, which alone covers the DNS cache")
def test_tracker_manifest_delays_readiness_for_the_dns_cache_time():
    container = read_container("trackers.yaml")
    probes = [container[name] for name in ("startupProbe", "readinessProbe")]
    delays_s = [probe.get("initialDelaySeconds", 0) for probe in probes]
    readiness_delay_s = max(MAX_TRACKER_CATCH_UP_TIME_S, *delays_s)
    if readiness_delay_s < DNS_CACHE_TIME_S:
        raise KnownIssueError(f"the next tracker can be evicted after {readiness_delay_s} s")


@mark_known_issue("a stream that a gateway's drain timeout cuts is recorded as cancelled")
def test_stream_cut_by_the_drain_timeout_is_recorded_as_failed(start_role_cluster):
    cluster = start_role_cluster(drain_timeout_ms=100)
    gateway_indexes = itertools.count()

    def start_stream():
        completion = cluster.start_completion(10, max_tokens=500, timeout_ms=120_000)
        wait_until(lambda: completion.event_ids or completion.error, "a token or an error")
        return None if completion.error else completion

    def cut_stream():
        """Returns its `finish` events. A starved gateway can exit before it has written them."""
        if index := next(gateway_indexes):
            cluster.start_gateway(index)
        target = f"gateway/{index}"
        cluster.events.wait_for("node_start", node=target)
        readiness_url = cluster.get_processes()[target]["admin_url"] + "/readyz"
        wait_until(lambda: is_probe_successful(readiness_url), f"the /readyz of {target}")
        completion = wait_until(start_stream, "an accepted stream")
        cluster.send_signal("SIGTERM", target)
        assert not completion.wait_for_end().is_complete
        wait_until(lambda: not cluster.is_running(target), f"{target} to exit")
        return cluster.events.find_written("finish", request_id=completion.request_id)

    [finish] = wait_until(cut_stream, "the finish event of a cut stream")
    reason = finish["reason"]

    if reason == "cancelled":
        raise KnownIssueError("the finish reason is cancelled, but the client did not disconnect")
    assert reason == "failed"
