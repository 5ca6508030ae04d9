"""A real API server validates the chart, and its controllers create the pods."""

import collections
import json
import shutil

import pytest

from commands import CHART, run_command, run_helm, wait_until

DEFAULT_COUNTS = {"tracker": 3, "gateway": 2, "prefill": 2, "decode": 2}


def list_pods(namespace):
    return json.loads(run_command("kubectl", "get", "pods", "-n", namespace, "-o=json"))["items"]


def count_pods(namespace, image=""):
    return collections.Counter(
        pod["metadata"]["labels"]["app.kubernetes.io/component"]
        for pod in list_pods(namespace)
        if image in pod["spec"]["containers"][0]["image"]
    )


@pytest.mark.parametrize("backend", ["vllm", "fake"])
def test_default_values_give_restricted_pods(namespace, backend):
    run_helm("install", namespace=namespace, values={"backend": backend})
    wait_until(lambda: count_pods(namespace) == DEFAULT_COUNTS)


def test_second_model_and_rdma_can_be_added_to_a_release(namespace):
    values = {"trackers": {"groupCount": 2}, "models": {"default": {"path": "org/small"}}}
    run_helm("install", namespace=namespace, values=values)
    volume = {"persistentVolumeClaim": {"claimName": "weights"}}
    values |= {
        "models": {
            "default": {"path": "org/small"},
            "large": {"path": "/models/large", "volume": volume, "decode": {"replicas": 3}},
        },
        "rdma": {"resourceName": "rdma/hca"},
        "engines": {"common": {"tolerations": [{"key": "gpu", "operator": "Exists"}]}},
    }
    run_helm("upgrade", namespace=namespace, values=values)
    expected = DEFAULT_COUNTS | {"tracker-g2": 3, "prefill-large": 2, "decode-large": 3}
    wait_until(lambda: count_pods(namespace) == expected)


@pytest.mark.parametrize(("replica_count", "replaced_count"), [(200, 20), (2, 1)])
def test_update_replaces_a_tenth_of_the_pods_at_once(namespace, replica_count, replaced_count):
    """No pod becomes ready, so the update stays at its first step."""
    values = {"engines": {"decode": {"replicas": replica_count}}}
    run_helm("install", namespace=namespace, values=values)
    wait_until(lambda: count_pods(namespace)["decode"] == replica_count)
    run_helm("upgrade", namespace=namespace, values=values | {"vllmImage": "successor"})
    wait_until(lambda: count_pods(namespace, "successor")["decode"] == replaced_count)
    assert count_pods(namespace)["decode"] == replica_count


def test_both_variants_of_the_plain_manifests_apply(kustomize_namespace, tmp_path):
    copy = shutil.copytree(CHART, tmp_path / "deploy")
    run_command("kubectl", "apply", "--validate=strict", "-k", copy)
    wait_until(lambda: count_pods(kustomize_namespace) == DEFAULT_COUNTS)
    path = copy / "kustomization.yaml"
    path.write_text(path.read_text().replace("- kubernetes/fake-model", "- kubernetes/vllm"))
    run_command("kubectl", "apply", "--validate=strict", "-k", copy)
    wait_until(lambda: count_pods(kustomize_namespace, "-vllm").keys() == {"prefill", "decode"})
