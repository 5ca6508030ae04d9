"""What readiness, statuses, metrics and alerts say during a partial outage."""

import pytest

from support.client import fetch_text
from support.prometheus import Prometheus
from support.waiting import get_time_ms, sleep_until, wait_until


def start_prometheus(cluster, directory, exit_stack):
    addresses = {
        role: [
            cluster.get_processes()[target]["admin_url"].removeprefix("http://")
            for target in cluster.get_targets(role)
        ]
        for role in ("gateway", "tracker")
    }
    prometheus = Prometheus(addresses, directory, exit_stack)
    target_count = sum(map(len, addresses.values()))
    wait_until(lambda: prometheus.evaluate_query("sum(up)") == [target_count], "the first scrapes")
    return prometheus


def find_alerts(prometheus, name):
    """Returns the labels of the pending and the firing ones."""
    return [labels for labels, _ in prometheus.fetch_samples(f'ALERTS{{alertname="{name}"}}')]


def test_lost_tracker_group_pages_and_keeps_a_new_gateway_unready(
    start_role_cluster, tmp_path, exit_stack
):
    cluster = start_role_cluster(tracker_group_count=2)
    # Each group lists one of these two.
    cluster.start_decode_worker(3)
    cluster.wait_until_ready()
    prometheus = start_prometheus(cluster, tmp_path, exit_stack)
    alert_name = "KvhandoffTrackerMajorityLost"
    wait_until(lambda: not find_alerts(prometheus, alert_name), f"no {alert_name}")
    old_gateway = cluster.gateways[0]

    trackers = ("tracker/3", "tracker/4")
    exit_stack.callback(cluster.send_signal, "SIGCONT", *trackers)
    cluster.send_signal("SIGSTOP", *trackers)
    cluster.start_gateway(1)
    cluster.events.wait_for("node_start", node="gateway/1")
    wait_until(lambda: find_alerts(prometheus, alert_name), alert_name)
    wait_until(
        lambda: cluster.get_metrics("gateway/1")["kvhandoff_connected_workers"], "a decode worker"
    )
    sleep_until(get_time_ms() + 1500)
    assert fetch_text(cluster.gateways[0] + "/readyz")[0] == 503
    assert fetch_text(old_gateway + "/readyz")[0] == 200

    cluster.send_signal("SIGCONT", *trackers)
    cluster.wait_until_ready()


def test_model_without_a_decode_worker_pages(start_cluster, tmp_path, exit_stack):
    cluster = start_cluster(models="small,large", pods=0)
    prometheus = start_prometheus(cluster, tmp_path, exit_stack)
    cluster.inject_fault("kill", "decode/1")

    def list_paging_models():
        return [alert.get("model") for alert in find_alerts(prometheus, "KvhandoffNoDecodeWorker")]

    wait_until(lambda: list_paging_models() == ["large"], "a page for the model large")


@pytest.mark.parametrize(("model", "expected_status"), [("large", 503), (None, 400), ("x", 404)])
def test_new_gateway_knows_a_configured_model_without_instances(
    start_role_cluster, model, expected_status
):
    # The decode worker serves the first model.
    cluster = start_role_cluster(models="small,large")
    cluster.wait_until_ready()
    assert cluster.start_completion(model=model).wait_for_end().status == expected_status
    assert cluster.start_completion(model="small").wait_for_end().status == 200


def test_admin_port_of_a_gateway_counts_the_responses_of_its_api_port(start_cluster):
    cluster = start_cluster(pods=0)
    assert cluster.start_completion(model="other").wait_for_end().status == 404
    assert cluster.get_metrics("gateway/0")['kvhandoff_http_responses_total{status="404"}'] == 1
