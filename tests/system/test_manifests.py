"""The containers of the Kubernetes manifests, started as processes with their own arguments."""

import contextlib
import json
import re
import secrets
import signal
import subprocess

from support.client import Completion, fetch_text
from support.manifests import DIRECTORY, read_container
from support.network_namespace import enter_test_network
from support.waiting import wait_until

TRACKER_ADDRESSES = ["127.0.1.0", "127.0.1.1", "127.0.1.2"]


def read_shared_variables():
    lines = (DIRECTORY / "trackers.env").read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if not line.startswith("#"))


def expand_arguments(container, address):
    """Replaces each $(NAME) as the kubelet does."""
    fields = {
        "metadata.name": f"{container['name']}-{address}",
        "spec.nodeName": "node-a",
        "status.podIP": address,
    }
    variables = read_shared_variables()
    for entry in container["env"]:
        field_path = entry["valueFrom"].get("fieldRef", {}).get("fieldPath")
        variables[entry["name"]] = fields[field_path] if field_path else "value"
    return [
        re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], argument)
        for argument in container["args"]
    ]


def wait_for_probes(container, address):
    ports = {port["name"]: port["containerPort"] for port in container["ports"]}

    def is_successful(probe):
        with contextlib.suppress(ConnectionError):
            return fetch_text(f"http://{address}:{ports[probe['port']]}{probe['path']}")[0] == 200

    for name in ("startupProbe", "livenessProbe", "readinessProbe"):
        probe = container[name]["httpGet"]
        wait_until(lambda probe=probe: is_successful(probe), f"{name} of {container['name']}")


def test_fake_model_containers_pass_their_probes_and_transfer(binary, tmp_path, exit_stack):
    exit_stack.enter_context(enter_test_network())
    api_key = secrets.token_hex(16)
    (tmp_path / "api-key").write_text(api_key)
    (tmp_path / "secret").write_text(secrets.token_hex(32))
    settings = (DIRECTORY / "settings.toml").read_text().replace("/run/secrets/kvhandoff/", "")
    (tmp_path / "settings.toml").write_text(settings + "kv_bytes_per_token = 1024\n")
    trackers = re.sub(
        r"kvhandoff-tracker-(\d)\.kvhandoff-tracker",
        lambda match: TRACKER_ADDRESSES[int(match[1])],
        read_shared_variables()["KVHANDOFF_TRACKERS"],
    )
    file_names = dict.fromkeys(TRACKER_ADDRESSES, "trackers.yaml") | {
        "127.0.2.1": "fake-model/prefill.yaml",
        "127.0.2.2": "fake-model/decode.yaml",
        "127.0.2.3": "gateways.yaml",
    }
    containers = {address: read_container(name) for address, name in file_names.items()}
    for address, container in containers.items():
        arguments = [
            argument.replace("/etc/kvhandoff", str(tmp_path))
            for argument in expand_arguments(container, address)
        ]
        process = subprocess.Popen([binary.path, *arguments], env={"KVHANDOFF_TRACKERS": trackers})
        exit_stack.callback(process.wait)
        exit_stack.callback(process.send_signal, signal.SIGQUIT)
    for address, container in containers.items():
        wait_for_probes(container, address)

    def send_request():
        completion = Completion(
            "http://127.0.2.3:8000",
            {"prompt": "hello", "max_tokens": 2, "stream": True, "include_event_ids": True},
            {"X-Request-Id": secrets.token_hex(8), "Authorization": f"Bearer {api_key}"},
        )
        completion.send_last_byte()
        assert completion.wait_for_end().is_complete, completion
        return completion if completion.path == "transfer" else None

    assert wait_until(send_request, "a transfer").pod == "prefill-127.0.2.1"


def test_vllm_containers_name_their_domain_and_the_same_trackers():
    for role in ("prefill", "decode"):
        arguments = expand_arguments(read_container(f"vllm/{role}.yaml"), "192.0.2.1")
        options = json.loads(arguments[-1])["kv_connector_extra_config"]
        assert (options["name"], options["host"]) == (f"{role}-192.0.2.1", "node-a")
        assert ",".join(options["trackers"]) == read_shared_variables()["KVHANDOFF_TRACKERS"]


def test_vllm_containers_ask_the_connector_for_readiness():
    for role in ("prefill", "decode"):
        container = read_container(f"vllm/{role}.yaml")
        arguments = expand_arguments(container, "192.0.2.1")
        options = json.loads(arguments[-1])["kv_connector_extra_config"]
        ports = {port["name"]: port["containerPort"] for port in container["ports"]}
        probe = container["readinessProbe"]["httpGet"]
        assert (ports[probe["port"]], probe["path"]) == (options["admin_port"], "/readyz")
