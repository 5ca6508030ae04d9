"""Logs and event files that block or are rotated affect neither service nor an exit."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

import pytest

from support.client import fetch_text
from support.command import format_flags
from support.promises import assert_no_verdict
from support.role_cluster import get_loopback_host
from support.waiting import wait_until

EXIT_TIMEOUT_S = 5


def fill_pipe(descriptor):
    os.set_blocking(descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(descriptor, b"\n" * 4096)
    os.set_blocking(descriptor, True)


@pytest.fixture
def start_with_blocked_output(binary, exit_stack):
    """A function that starts a command whose output is a full pipe that nobody reads."""
    read_end, write_end = os.pipe()
    for descriptor in (read_end, write_end):
        exit_stack.callback(os.close, descriptor)
    fill_pipe(write_end)

    def start(command, **options):
        arguments = [binary.path, command, *format_flags(options)]
        process = subprocess.Popen(arguments, stdout=write_end, stderr=write_end)
        exit_stack.callback(process.wait)
        exit_stack.callback(process.kill)
        return process

    return start


def start_role(start_with_blocked_output, role):
    host = get_loopback_host(1)
    ports = {"port": 0, "admin_port": 21_902}
    options = {"pod": "pod/0", "base_port": 21_900} if role == "prefill" else ports
    process = start_with_blocked_output(
        role, trackers=f"{host}:21999", listen_host=host, kv_bytes_per_token=16, **options
    )

    def is_running():
        with contextlib.suppress(ConnectionError):
            return fetch_text(f"http://{host}:21902/healthz")

    wait_until(is_running, f"the admin port of {role}")
    return process


@pytest.mark.parametrize(
    ("role", "stop_signal"),
    [
        ("tracker", signal.SIGTERM),
        ("prefill", signal.SIGTERM),
        ("decode", signal.SIGTERM),
        ("gateway", signal.SIGQUIT),
    ],
)
def test_role_exits_while_its_log_is_blocked(start_with_blocked_output, role, stop_signal):
    process = start_role(start_with_blocked_output, role)
    process.send_signal(stop_signal)
    assert process.wait(EXIT_TIMEOUT_S) == 0


def test_pod_with_a_crashed_rank_exits_while_its_log_is_blocked(start_with_blocked_output):
    supervisor = start_role(start_with_blocked_output, "prefill")
    rank_pids = Path(f"/proc/{supervisor.pid}/task/{supervisor.pid}/children").read_text().split()
    os.kill(int(rank_pids[0]), signal.SIGKILL)
    assert supervisor.wait(EXIT_TIMEOUT_S) == 1


def test_start_up_error_exits_while_its_log_is_blocked(start_with_blocked_output):
    assert start_with_blocked_output("decode", trackers="no-port").wait(EXIT_TIMEOUT_S) == 2


def test_launcher_exits_while_its_output_is_blocked(start_with_blocked_output, tmp_path):
    launcher = start_with_blocked_output("up", run_dir=tmp_path, kv_bytes_per_token=16, port=0)
    wait_until((tmp_path / "cluster.json").exists, "cluster.json")
    launcher.terminate()
    assert launcher.wait(EXIT_TIMEOUT_S) == 0


def test_rank_serves_and_exits_while_its_event_file_is_blocked(start_role_cluster, tmp_path):
    fifo_path = tmp_path / "events.fifo"
    os.mkfifo(fifo_path)
    with fifo_path.open("r+b", buffering=0) as fifo:
        cluster = start_role_cluster()
        cluster.start_pod(0, event_file=fifo_path)
        cluster.wait_until_ready("pod/0")
        fill_pipe(fifo.fileno())

        assert [cluster.complete().path for _ in range(5)] == ["transfer"] * 5
        assert_no_verdict(cluster)
        cluster.send_signal("SIGTERM", "pod/0/supervisor")
        wait_until(lambda: not cluster.is_running("pod/0/supervisor"), "the exit", EXIT_TIMEOUT_S)


@pytest.mark.parametrize("is_renamed", [True, False], ids=["renamed", "truncated"])
def test_rotated_files_continue_at_their_paths(start_cluster, tmp_path, is_renamed):
    cluster = start_cluster(pods=0, decode_workers=1)
    gateway = cluster.get_processes()["gateway/0"]
    paths = [Path(gateway["event_file"]), Path(gateway["log_file"])]
    for path in paths:
        if is_renamed:
            path.rename(tmp_path / f"{path.name}.1")
        else:
            os.truncate(path, 0)
    request_id = cluster.complete().request_id

    for path in paths:
        wait_until(lambda path=path: path.exists() and "finish" in path.read_text(), str(path), 5)
        assert request_id in path.read_text()
    first_event = json.loads(paths[0].read_text().splitlines()[0])
    assert (first_event["event"], first_event["pid"]) == ("node_start", gateway["pid"])
