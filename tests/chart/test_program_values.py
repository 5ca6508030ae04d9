"""The chart renders only what the programs accept, and what fits their instances."""

import tomllib

import pytest
import yaml

from commands import CHART, render_chart


def test_drain_above_the_limit_of_the_programs_is_refused():
    with pytest.raises(RuntimeError, match=r"(?s)failed: .*drainSeconds"):
        render_chart({"drainSeconds": 3601})


@pytest.mark.parametrize(("value", "expected"), [(False, "off"), (True, "on"), ("off", "off")])
def test_choice_that_yaml_reads_as_a_boolean_stays_a_choice(value, expected):
    documents = render_chart({"settings": {"history_transfer": value}})
    text = documents["ConfigMap", "kvhandoff-settings"]["data"]["settings.toml"]
    assert tomllib.loads(text)["history_transfer"] == expected


@pytest.mark.parametrize(("sharding", "expected"), [("striped", "1"), ("single", "4"), (None, "4")])
def test_scaling_threshold_is_the_instance_count_of_a_fake_pod(sharding, expected):
    settings = {"ranks_per_pod": 4} | ({"sharding": sharding} if sharding else {})
    engines = {"common": {"autoscaling": {"enabled": True}}}
    documents = render_chart({"backend": "fake", "settings": settings, "engines": engines})
    [trigger] = documents["ScaledObject", "kvhandoff-prefill"]["spec"]["triggers"]
    assert trigger["metadata"]["threshold"] == expected


def test_gateways_are_scraped_at_the_admin_port_without_a_key():
    monitor = render_chart({"monitoring": {"enabled": True}})["PodMonitor", "kvhandoff-gateway"]
    [endpoint] = monitor["spec"]["podMetricsEndpoints"]
    assert (endpoint["port"], endpoint.get("authorization")) == ("admin", None)
    jobs = yaml.safe_load((CHART / "kubernetes/prometheus.yml").read_text())["scrape_configs"]
    [job] = (job for job in jobs if job["job_name"] == "kvhandoff-gateway")
    assert (job["relabel_configs"][0]["regex"], job.get("authorization")) == ("gateway;admin", None)
