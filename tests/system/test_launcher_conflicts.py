"""`up` refuses at once what it could not start correctly."""

import socket

from support.cluster import MODEL_SETTINGS
from support.command import wait_for_exit
from support.role_cluster import get_loopback_host
from support.waiting import wait_until


def assert_refused(binary, directory, expected_error, **settings):
    log_path = directory / "refused.log"
    launcher = binary.start("up", log_path, run_dir=directory / "run", **MODEL_SETTINGS | settings)
    wait_for_exit(launcher)
    assert launcher.returncode == 2
    assert expected_error in log_path.read_text()


def test_port_of_a_killed_gateway_stays_reserved(start_cluster, binary, tmp_path):
    host = get_loopback_host(0)
    with socket.create_server((host, 0)) as listener:
        settings = {"pods": 0, "listen_host": host, "port": listener.getsockname()[1]}
    cluster = start_cluster(**settings)
    cluster.inject_fault("kill", "gateway/0")
    wait_until(lambda: not cluster.is_running("gateway/0"), "the gateway's exit")

    assert_refused(binary, tmp_path, "Address already in use", **settings)


def test_model_without_a_pod_beside_other_pods_is_refused(binary, tmp_path):
    settings = {"models": "a,b,c", "pods": 2, "decode_workers": 3, "port": 0}
    assert_refused(binary, tmp_path, "pods (2) must be 0, or at least the 3 models", **settings)
