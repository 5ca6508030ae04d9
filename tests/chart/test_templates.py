"""What the chart renders for a user's values."""

import json
import tomllib

import pytest

from commands import CHART, REPOSITORY, render_chart, run_command

TWO_MODELS = {
    "default": {"path": "org/small"},
    "large": {
        "path": "/models/large",
        "servedName": 'org/"large"',
        "volume": {"persistentVolumeClaim": {"claimName": "weights"}},
    },
}


def get_pod(documents, component, kind="Deployment"):
    return documents[kind, f"kvhandoff-{component}"]["spec"]["template"]


def get_container(documents, component, kind="Deployment"):
    [container] = get_pod(documents, component, kind)["spec"]["containers"]
    return container


def test_plain_manifests_are_rendered_from_the_chart(tmp_path):
    run_command(REPOSITORY / "scripts/render-manifests.sh", tmp_path)
    paths = [path.relative_to(tmp_path) for path in tmp_path.rglob("*.*")]
    assert len(paths) == 10
    for path in paths:
        assert (CHART / "kubernetes" / path).read_text() == (tmp_path / path).read_text(), path


def test_values_of_a_model_override_those_of_its_role_and_the_common_ones():
    engines = {
        "common": {"args": ["--common"], "autoscaling": {"enabled": True}},
        "decode": {"args": ["--role"], "resources": {"limits": {"nvidia.com/gpu": 8}}},
    }
    override = {"args": [], "replicas": 0, "autoscaling": {"enabled": False}}
    models = TWO_MODELS | {"large": TWO_MODELS["large"] | {"decode": override}}
    documents = render_chart({"engines": engines, "models": models})
    assert {"--common", "--role"}.isdisjoint(get_container(documents, "decode-large")["args"])
    assert "--role" in get_container(documents, "decode")["args"]
    assert "--common" in get_container(documents, "prefill-large")["args"]
    assert documents["Deployment", "kvhandoff-decode-large"]["spec"]["replicas"] == 0
    assert ("ScaledObject", "kvhandoff-decode-large") not in documents
    # A replica count would undo the autoscaler's at each upgrade.
    assert "replicas" not in documents["Deployment", "kvhandoff-decode"]["spec"]
    for component, gpu_count in {"decode-large": 8, "prefill-large": 1}.items():
        limits = get_container(documents, component)["resources"]["limits"]
        assert limits == {"memory": "24Gi", "nvidia.com/gpu": gpu_count}


def test_each_model_has_its_own_volume_and_scaling_signal_and_is_in_the_network_policy():
    engines = {"prefill": {"autoscaling": {"enabled": True, "instancesPerPod": 4}}}
    documents = render_chart({"models": TWO_MODELS, "engines": engines})
    volume = {"name": "models"} | TWO_MODELS["large"]["volume"]
    assert volume in get_pod(documents, "prefill-large")["spec"]["volumes"]
    assert volume not in get_pod(documents, "prefill")["spec"]["volumes"]
    assert '--served-model-name=org/"large"' in get_container(documents, "decode-large")["args"]
    for component, label in {"prefill": '"org/small"', "prefill-large": r'"org/\"large\""'}.items():
        [trigger] = documents["ScaledObject", f"kvhandoff-{component}"]["spec"]["triggers"]
        selector = f'namespace="serving",role="prefill",model={label}'
        assert trigger["metadata"]["query"] == f"max(kvhandoff_required_instances{{{selector}}})"
        assert trigger["metadata"]["threshold"] == "4"
    selector = documents["NetworkPolicy", "kvhandoff-engines"]["spec"]["podSelector"]
    components = selector["matchExpressions"][0]["values"]
    assert sorted(components) == ["decode", "decode-large", "prefill", "prefill-large"]


def test_rdma_requests_a_device_and_selects_the_transport():
    values = {"rdma": {"resourceName": "rdma/hca"}}
    vllm, fake = render_chart(values), render_chart(values | {"backend": "fake"})
    for role in ("prefill", "decode"):
        config = get_container(vllm, role)["args"][-1].replace("$(TRACKERS_JSON)", "[]")
        assert json.loads(config)["kv_connector_extra_config"]["transport"] == "rdma"
        assert "--transport=rdma" in get_container(fake, role)["args"]
        for documents in (vllm, fake):
            assert get_container(documents, role)["resources"]["limits"]["rdma/hca"] == 1


def test_one_drain_time_reaches_every_role_and_settings_keep_their_types():
    settings = {"max_queue_wait_ms": 20_000_000, "liveness": "domain", "load": 0.5}
    documents = render_chart({"drainSeconds": 3600, "settings": settings})
    text = documents["ConfigMap", "kvhandoff-settings"]["data"]["settings.toml"]
    assert "max_queue_wait_ms = 20000000\n" in text
    assert tomllib.loads(text).items() >= (settings | {"drain_timeout_ms": 3_600_000}).items()
    assert "--shutdown-timeout=3600" in get_container(documents, "decode")["args"]
    for component in ("gateway", "prefill", "decode"):
        assert get_pod(documents, component)["spec"]["terminationGracePeriodSeconds"] == 3610
    annotations = get_pod(render_chart({}), "gateway")["metadata"]["annotations"]
    assert get_pod(documents, "gateway")["metadata"]["annotations"] != annotations


def test_each_tracker_group_is_listed_with_its_number():
    documents = render_chart({"trackers": {"groupCount": 2}})
    trackers = documents["ConfigMap", "kvhandoff-trackers"]["data"]["KVHANDOFF_TRACKERS"]
    expected = []
    for group, component in enumerate(["tracker", "tracker-g2"], 1):
        assert f"--group={group}" in get_container(documents, component, "StatefulSet")["args"]
        name = f"kvhandoff-{component}"
        expected += [f"{name}-{index}.{name}:7000/{group}" for index in range(3)]
    assert trackers.split(",") == expected


@pytest.mark.parametrize(
    "values",
    [{"models": TWO_MODELS}, {"backend": "fake", "settings": {"ranks_per_pod": 3}}],
    ids=["vllm", "fake"],
)
def test_one_monitor_scrapes_each_pod_at_ports_that_it_has(values):
    documents = render_chart(values | {"monitoring": {"enabled": True}})
    monitors = [item["spec"] for (kind, _), item in documents.items() if kind == "PodMonitor"]
    for (kind, name), _ in documents.items():
        if kind not in ("Deployment", "StatefulSet"):
            continue
        component = name.removeprefix("kvhandoff-")
        container = get_container(documents, component, kind)
        [endpoints] = (
            monitor["podMetricsEndpoints"]
            for monitor in monitors
            if component in monitor["selector"]["matchExpressions"][0]["values"]
        )
        assert {each["port"] for each in endpoints} <= {port["name"] for port in container["ports"]}
        jobs = {each["relabelings"][0]["replacement"] for each in endpoints}
        assert jobs == {f"kvhandoff-{container['name']}"}


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"engines": {"decode": {"replica": 3}}}, "replica"),
        ({"backend": "sglang"}, "backend"),
        ({"models": {"large": {"servedName": "large"}}}, "path"),
        ({"models": {"Large": {"path": "large"}}}, "Large"),
        ({"backend": "fake", "models": TWO_MODELS}, "models.large needs backend=vllm"),
        ({"settings": {"drain_timeout_ms": 1000}}, "drain_timeout_ms"),
        ({"engines": {"common": {"autoscaling": None}}}, "missing property 'autoscaling'"),
    ],
)
def test_invalid_value_is_named(values, message):
    with pytest.raises(RuntimeError, match=f"(?s)failed: .*{message}"):
        render_chart(values)


def test_monitoring_ships_the_dashboard():
    config_map = render_chart({"monitoring": {"enabled": True}})["ConfigMap", "kvhandoff-dashboard"]
    assert config_map["data"]["kvhandoff.json"] == (CHART / "dashboard.json").read_text()


def test_named_model_replaces_the_default_one():
    documents = render_chart({"models": {"chat": {"path": "/models/chat"}}})
    names = {name.removeprefix("kvhandoff-") for kind, name in documents if kind == "Deployment"}
    assert names == {"gateway", "prefill-chat", "decode-chat"}


def test_prometheus_labels_replace_the_default_ones():
    documents = render_chart({"monitoring": {"prometheus": {"podLabels": {"app": "metrics"}}}})
    [peer] = documents["NetworkPolicy", "kvhandoff-engines"]["spec"]["ingress"][1]["from"]
    assert peer["podSelector"] == {"matchLabels": {"app": "metrics"}}


def test_null_annotations_and_arguments_are_empty():
    values = {"engines": {"common": {"podAnnotations": None}}, "gateways": {"args": None}}
    assert render_chart(values) == render_chart({})


def test_fake_engines_scale_by_the_signal_of_their_model():
    engines = {"common": {"autoscaling": {"enabled": True}}}
    values = {"backend": "fake", "settings": {"models": "first,second"}, "engines": engines}
    [trigger] = render_chart(values)["ScaledObject", "kvhandoff-decode"]["spec"]["triggers"]
    assert 'model="first"' in trigger["metadata"]["query"]
