"""No upgrade changes the replica count of an autoscaled role."""

import json

import pytest

from commands import run_command, run_helm

AUTOSCALED = {"engines": {"common": {"autoscaling": {"enabled": True}}}}
# No KEDA runs, so its resource type is enough.
SCALED_OBJECT_TYPE = {
    "apiVersion": "apiextensions.k8s.io/v1",
    "kind": "CustomResourceDefinition",
    "metadata": {"name": "scaledobjects.keda.sh"},
    "spec": {
        "group": "keda.sh",
        "scope": "Namespaced",
        "names": {"kind": "ScaledObject", "plural": "scaledobjects"},
        "versions": [
            {
                "name": "v1alpha1",
                "served": True,
                "storage": True,
                "schema": {
                    "openAPIV3Schema": {
                        "type": "object",
                        "x-kubernetes-preserve-unknown-fields": True,
                    }
                },
            }
        ],
    },
}


class Release:
    def __init__(self, namespace, is_server_side):
        self.namespace, self.is_server_side = namespace, is_server_side

    def apply_values(self, values):
        flags = ["--install", f"--server-side={str(self.is_server_side).lower()}"]
        run_helm("upgrade", *flags, namespace=self.namespace, values=values)

    def roll_back(self):
        run_command("helm", "rollback", "kvhandoff", "-n", self.namespace)

    def run_kubectl(self, verb, *arguments):
        deployment = "deployment/kvhandoff-decode"
        return run_command("kubectl", verb, deployment, "-n", self.namespace, *arguments)

    def set_replica_count(self, count):
        """As the autoscaler does."""
        self.run_kubectl("scale", f"--replicas={count}")

    def get_replica_count(self):
        return int(self.run_kubectl("get", "-o=jsonpath={.spec.replicas}"))


@pytest.fixture(params=[True, False], ids=["server-side apply", "client-side apply"])
def release(request, namespace):
    run_command("kubectl", "apply", "-f", "-", stdin=json.dumps(SCALED_OBJECT_TYPE))
    run_command("kubectl", "wait", "--for=condition=established", "crd/scaledobjects.keda.sh")
    return Release(namespace, request.param)


def test_turning_on_autoscaling_keeps_the_count_in_every_later_upgrade(release):
    release.apply_values({"engines": {"common": {"replicas": 12}}})
    for image in ("first", "second"):
        release.apply_values(AUTOSCALED | {"vllmImage": image})
        assert release.get_replica_count() == 12
    release.set_replica_count(15)
    for image in ("third", "fourth"):
        release.apply_values(AUTOSCALED | {"vllmImage": image})
        assert release.get_replica_count() == 15
    if release.is_server_side:
        release.set_replica_count(9)
        release.roll_back()
        assert release.get_replica_count() == 9


def test_release_that_was_always_autoscaled_keeps_the_count_in_a_rollback(release):
    release.apply_values(AUTOSCALED)
    release.set_replica_count(12)
    release.apply_values(AUTOSCALED | {"vllmImage": "successor"})
    assert release.get_replica_count() == 12
    release.roll_back()
    assert release.get_replica_count() == 12
