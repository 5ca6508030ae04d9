"""A Kubernetes API server with its controllers, on loopback. It has no nodes."""

import contextlib
import secrets
import socket
import subprocess

import pytest

from commands import run_command, wait_until


def find_free_ports(count):
    with contextlib.ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [listener.getsockname()[1] for listener in listeners]


@pytest.fixture(scope="session")
def api_server(tmp_path_factory):
    """Sets KUBECONFIG, so that no command can reach another cluster."""
    directory = tmp_path_factory.mktemp("kubernetes")
    etcd_port, peer_port, api_port = find_free_ports(3)
    etcd_url, key, token = f"http://127.0.0.1:{etcd_port}", directory / "key", secrets.token_hex(16)
    run_command("openssl", "genrsa", "-out", key, "2048")
    (directory / "tokens").write_text(f"{token},admin,admin,system:masters\n")
    with contextlib.ExitStack() as stack, pytest.MonkeyPatch.context() as patch:

        def start_process(*command):
            log = stack.enter_context((directory / f"{command[0]}.log").open("w"))
            process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
            stack.callback(process.wait)
            stack.callback(process.kill)

        patch.setenv("KUBECONFIG", str(directory / "config"))
        for arguments in [
            f"set-cluster test --server=https://127.0.0.1:{api_port} --insecure-skip-tls-verify",
            f"set-credentials admin --token={token}",
            "set-context test --cluster=test --user=admin",
            "use-context test",
        ]:
            run_command("kubectl", "config", *arguments.split())
        start_process(
            "etcd",
            f"--listen-client-urls={etcd_url}",
            f"--advertise-client-urls={etcd_url}",
            f"--listen-peer-urls=http://127.0.0.1:{peer_port}",
        )
        start_process(
            "kube-apiserver",
            f"--etcd-servers={etcd_url}",
            *("--bind-address=127.0.0.1", "--advertise-address=127.0.0.1"),
            *(f"--secure-port={api_port}", "--cert-dir=.", "--token-auth-file=tokens"),
            *("--endpoint-reconciler-type=none", "--service-cluster-ip-range=10.96.0.0/16"),
            "--service-account-issuer=test",
            *(f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"),
        )
        readiness = ["kubectl", "get", "--raw=/readyz"]
        wait_until(lambda: subprocess.run(readiness, capture_output=True).returncode == 0)
        start_process(
            "kube-controller-manager",
            *("--kubeconfig=config", "--secure-port=0", "--leader-elect=false"),
            "--controllers=deployment,replicaset,statefulset,serviceaccount,disruption",
            *("--kube-api-qps=500", "--kube-api-burst=500"),
        )
        yield


@pytest.fixture
def namespace(api_server):
    return create_namespace(f"test-{secrets.token_hex(4)}")


@pytest.fixture
def kustomize_namespace(api_server):
    return create_namespace("kvhandoff")


def create_namespace(name):
    run_command("kubectl", "create", "namespace", name)
    run_command(
        "kubectl", "label", "namespace", name, "pod-security.kubernetes.io/enforce=restricted"
    )
    return name
