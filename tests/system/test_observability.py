"""Metrics as a real Prometheus sees them, the alert rules, and logs."""

import json
import re
import subprocess
import urllib.parse
import urllib.request
from collections import defaultdict
from pathlib import Path

from support.client import fetch_text
from support.prometheus import Prometheus
from support.waiting import wait_until

REPOSITORY = Path(__file__).parents[2]
ROLES = {"gateway": "gateway", "decode": "decode", "pod": "prefill", "tracker": "tracker"}


def run_promtool(*arguments, stdin=None):
    result = subprocess.run(["promtool", *arguments], input=stdin, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def get_admin_urls(cluster):
    return {t: p["admin_url"] for t, p in cluster.get_processes().items() if "admin_url" in p}


def start_prometheus(cluster, directory, exit_stack):
    addresses = defaultdict(list)
    for target, url in get_admin_urls(cluster).items():
        addresses[ROLES[target.split("/")[0]]].append(urllib.parse.urlsplit(url).netloc)
    return Prometheus(addresses, directory, exit_stack)


def test_alert_rules_pass_their_unit_tests():
    run_promtool("test", "rules", REPOSITORY / "deploy" / "alerts_test.yml")


def test_every_role_is_healthy_and_its_metrics_are_valid_and_documented(shared_cluster):
    shared_cluster.complete()
    exported_names = set()
    for url in get_admin_urls(shared_cluster).values():
        assert [fetch_text(url + path)[0] for path in ("/healthz", "/readyz")] == [200, 200]
        _, text = fetch_text(url + "/metrics")
        run_promtool("check", "metrics", stdin=text)
        exported_names.update(re.findall(r"^# TYPE kvhandoff_(\w+)", text, re.M))

    documented_names = re.findall(r"`(\w+)`", (REPOSITORY / "docs" / "metrics.md").read_text())
    assert exported_names - set(documented_names) == set()


def test_prometheus_scrapes_every_role_and_alerts_on_a_dead_pod(
    start_cluster, tmp_path, exit_stack
):
    cluster = start_cluster()
    evaluate_query = start_prometheus(cluster, tmp_path, exit_stack).evaluate_query
    for _ in range(3):
        cluster.complete()
    expected_values = {
        "sum(up)": len(get_admin_urls(cluster)),
        "count(count by (job) (up))": len(ROLES),
        'sum(kvhandoff_time_to_first_token_seconds_count{path="transfer"})': 3,
        "sum(kvhandoff_transfer_seconds_count)": 3,
        'sum(kvhandoff_request_seconds_count{outcome="completed"})': 3,
        'sum(kvhandoff_first_token_seconds_count{path="transfer"})': 3,
        "sum(kvhandoff_request_errors_total)": 0,
    }
    for query, value in expected_values.items():
        wait_until(lambda query=query, value=value: evaluate_query(query) == [value], query)
    # The majority alert is pending until two trackers have had their first scrape.
    wait_until(lambda: evaluate_query("ALERTS") == [], "no alert")
    assert evaluate_query('count_over_time(ALERTS{alertstate="firing"}[1h])') == []

    cluster.inject_fault("kill", "pod/0")
    alert = 'ALERTS{alertname="KvhandoffPodExcluded", alertstate="firing", verdict="dead"}'
    wait_until(lambda: evaluate_query(alert), alert)


def test_every_alert_and_dashboard_query_has_data(start_cluster, tmp_path, exit_stack):
    cluster = start_cluster()
    prometheus = start_prometheus(cluster, tmp_path, exit_stack)
    cluster.complete()
    wait_until(lambda: prometheus.evaluate_query("kvhandoff_required_instances"), "the signal", 90)
    alerts = (REPOSITORY / "deploy" / "alerts.yml").read_text()
    for name in set(re.findall(r"kvhandoff_\w+", alerts)):
        wait_until(lambda name=name: prometheus.evaluate_query(name), name)
    # That alert compares the gateways' view with vLLM's own metrics.
    wait_until(
        lambda: prometheus.list_queries_without_data() == {"KvhandoffInstanceUnused"}, "all data"
    )


def test_gateway_counts_tokens_and_their_gaps(start_cluster):
    cluster = start_cluster(prefix_cache_tokens=10_000)
    for is_streaming in (True, False):
        body = {"prompt": list(range(1, 301)), "max_tokens": 20, "stream": is_streaming}
        url = cluster.gateways[0] + "/v1/completions"
        with urllib.request.urlopen(url, json.dumps(body).encode(), timeout=60) as response:
            response.read()
    cluster.wait_until_idle()
    _, text = fetch_text(cluster.gateways[0] + "/metrics")
    values = {
        name: float(value) for name, value in re.findall(r"^kvhandoff_(\S+) (\S+)$", text, re.M)
    }

    assert values['tokens_total{kind="prompt"}'] == 600
    assert 0 < values['tokens_total{kind="cached"}'] < 300
    assert values['tokens_total{kind="output"}'] == 40
    # One write can have several tokens.
    assert 0 < values["token_gap_seconds_count"] <= 21


def test_status_of_a_gateway_lists_the_instances_of_both_roles(shared_cluster, binary):
    shared_cluster.complete()
    address = shared_cluster.gateways[0]
    instances = json.loads(binary.run("status", address=address, json=True).stdout)["instances"]
    text = binary.run("status", address=address).stdout

    workers = [target for target in shared_cluster.get_targets() if target.startswith("decode/")]
    assert sorted(each["name"] for each in instances if each["role"] == "decode") == sorted(workers)
    assert re.search(r"Prefill instances.*\n  pod/\d .* ms for 1,000 tokens", text)
    assert re.search(r"Decode instances.*\n  decode/\d .* is available: \d+ running", text)


def test_default_logs_have_a_requests_story_and_a_verdicts_evidence_but_no_api_key(
    start_cluster, secret_file
):
    cluster = start_cluster(api_key_file=secret_file)
    request = urllib.request.Request(
        cluster.gateways[0] + "/v1/completions",
        b'{"prompt":"confidential words","max_tokens":2}',
        {"Authorization": f"Bearer {secret_file.read_text()}"},
    )
    with urllib.request.urlopen(request, timeout=60) as response:
        request_id = response.headers["X-Request-Id"]
    cluster.wait_until_idle()
    cluster.inject_fault("kill", "pod/1")
    cluster.events.wait_for("verdict")
    cluster.stop()
    log = "".join(path.read_text() for path in cluster.run_directory.rglob("*.log"))

    logged_events = re.findall(rf'^\S+ info (\w+)\S* (\w+) request_id="{request_id}"', log, re.M)
    assert set(logged_events) >= {
        *(("gateway", event) for event in ("request", "dispatch", "finish")),
        *(("decode", event) for event in ("admit", "transfer_end", "first_token", "decode_end")),
    }
    assert re.search(r'warning tracker/\d verdict .*pod="pod/1".* verdict="dead".* detail="', log)
    assert "confidential" not in log
    assert secret_file.read_text() not in log
