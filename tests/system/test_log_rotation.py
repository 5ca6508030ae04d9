"""A log continues at its original path after a rotation."""

import contextlib
import os
import signal
import subprocess

from support.client import Completion, fetch_text
from support.command import format_flags, wait_for_exit
from support.role_cluster import FIRST_PORT, get_loopback_host
from support.waiting import wait_until


def test_cause_of_a_pod_exit_is_logged_after_rotation(start_role_cluster):
    cluster = start_role_cluster()
    cluster.start_pod(0, rank_count=2)
    cluster.wait_until_ready("pod/0")
    pid = cluster.events.wait_for("node_start", node="pod/0/rank/1")["pid"]
    log_path = cluster.run_directory / "pod-0-supervisor.log"
    log_path.rename(log_path.with_suffix(".log.1")).unlink()

    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not cluster.is_running("pod/0/supervisor"), "the supervisor to exit")

    assert "killing the pod because" in log_path.read_text()


def test_truncated_log_continues_at_offset_0(binary, tmp_path, exit_stack):
    host, log_path = get_loopback_host(0), tmp_path / "gateway.log"
    flags = {"listen_host": host, "port": FIRST_PORT, "trackers": f"{host}:{FIRST_PORT + 1}"}
    with log_path.open("wb") as log_file:  # As with `2> gateway.log`.
        gateway = subprocess.Popen([binary.path, "gateway", *format_flags(flags)], stderr=log_file)
    exit_stack.callback(wait_for_exit, gateway)
    exit_stack.callback(gateway.send_signal, signal.SIGQUIT)
    url = f"http://{host}:{FIRST_PORT}"

    def is_listening():
        with contextlib.suppress(ConnectionError):
            return fetch_text(url + "/healthz")[0] == 200
        return False

    wait_until(is_listening, "the gateway's /healthz")

    def log_request(request_id):
        completion = Completion(url, {"prompt": "hello"}, {"X-Request-Id": request_id})
        completion.send_last_byte()
        completion.wait_for_end()
        wait_until(lambda: request_id in log_path.read_text(), f"{request_id} in the log")

    log_request("first-request")
    os.truncate(log_path, 0)
    log_request("second-request")

    assert log_path.read_bytes().count(0) == 0
