"""Evaluates the NetworkPolicy of the vLLM manifests by the rules of Kubernetes."""

from pathlib import Path

import pytest
import yaml

DIRECTORY = Path(__file__).parents[2] / "deploy" / "kubernetes"
NAMESPACE = "kvhandoff"
ENGINE_FILES = ["vllm/prefill.yaml", "vllm/decode.yaml"]
PROMETHEUS_LABELS = {"app.kubernetes.io/name": "prometheus"}


def read_documents(file_name):
    return list(yaml.safe_load_all((DIRECTORY / file_name).read_text()))


def read_pod_labels(file_name):
    [spec] = (item["spec"] for item in read_documents(file_name) if "template" in item["spec"])
    return spec["template"]["metadata"]["labels"]


def matches_selector(selector, labels):
    expressions = selector.get("matchExpressions", [])
    assert all(expression["operator"] == "In" for expression in expressions)
    return selector.get("matchLabels", {}).items() <= labels.items() and all(
        labels.get(expression["key"]) in expression["values"] for expression in expressions
    )


def matches_peer(peer, namespace, labels):
    assert "ipBlock" not in peer
    own_namespace = {"matchLabels": {"kubernetes.io/metadata.name": NAMESPACE}}
    return matches_selector(
        peer.get("namespaceSelector", own_namespace), {"kubernetes.io/metadata.name": namespace}
    ) and matches_selector(peer.get("podSelector", {}), labels)


def is_allowed(namespace, labels, destination_file, port):
    [kustomization] = read_documents("vllm/kustomization.yaml")
    policies = [
        document["spec"]
        for name in kustomization["resources"]
        for document in read_documents(f"vllm/{name}")
        if document["kind"] == "NetworkPolicy"
        and matches_selector(document["spec"]["podSelector"], read_pod_labels(destination_file))
    ]
    return not policies or any(
        ("ports" not in rule or {"port": port} in rule["ports"])
        and ("from" not in rule or any(matches_peer(p, namespace, labels) for p in rule["from"]))
        for policy in policies
        for rule in policy["ingress"]
    )


@pytest.mark.parametrize("namespace", [NAMESPACE, "default", "monitoring"])
def test_client_reaches_a_gateway_but_no_instance(namespace):
    labels = {"app.kubernetes.io/name": "chat"}
    assert is_allowed(namespace, labels, "gateways.yaml", "http")
    for engine_file in ENGINE_FILES:
        assert not is_allowed(namespace, labels, engine_file, "http")


@pytest.mark.parametrize("engine_file", ENGINE_FILES)
def test_fleet_and_prometheus_reach_an_instance(engine_file):
    for file_name in ["gateways.yaml", "trackers.yaml", *ENGINE_FILES]:
        assert is_allowed(NAMESPACE, read_pod_labels(file_name), engine_file, 40000)
        assert not is_allowed("default", read_pod_labels(file_name), engine_file, "http")
    assert is_allowed("monitoring", PROMETHEUS_LABELS, engine_file, "http")
    assert not is_allowed("monitoring", PROMETHEUS_LABELS, engine_file, 40000)
