"""What an operator relies on: start-up checks, cgroup limits, shutdown and `status`."""

import contextlib
import json
import os
import subprocess

import pytest

from support.client import fetch_text, open_connection
from support.command import format_flags
from support.network_namespace import POD_HOST, SERVING_HOST, enter_test_network
from support.waiting import wait_until

REFUSAL_TIMEOUT_S = 10
GIBIBYTE = 1 << 30


def assert_start_is_refused(binary, command, message, prefix=(), **options):
    result = subprocess.run(
        [*prefix, binary.path, command, *format_flags(options)],
        capture_output=True,
        text=True,
        timeout=REFUSAL_TIMEOUT_S,
    )
    assert result.returncode == 2
    assert message in result.stderr
    return result.stderr


@pytest.mark.parametrize(
    ("role", "options"),
    [
        ("prefill", {"pod": "a\r\nSet-Cookie: b"}),
        ("prefill", {"pod": os.fsdecode(b"a\xff")}),
        ("prefill", {"pod": "a" * 254}),
        ("prefill", {"host": "a\nb", "pod": "a"}),
        ("decode", {"name": "a\x1b[2J"}),
    ],
    ids=["line_break", "invalid_utf8", "too_long", "host", "name"],
)
def test_invalid_label_is_refused(binary, role, options):
    message = f"--{next(iter(options))} must be 1 to 253 ASCII"
    error = assert_start_is_refused(binary, role, message, trackers="127.0.0.1:1", **options)
    assert error.rstrip("\n").isprintable()


@pytest.mark.parametrize(
    ("role", "options", "message"),
    [
        ("decode", {}, "--listen-host is the loopback address"),
        ("tracker", {}, "--listen-host is the loopback address"),
        ("prefill", {"pod": "a"}, "--listen-host is the loopback address"),
        ("decode", {"advertised_host": SERVING_HOST}, "--listen-host is the loopback address"),
        ("decode", {"listen_host": "0.0.0.0", "advertised_host": "localhost"}, "is the loopback"),
        ("decode", {"listen_host": "0.0.0.0", "advertised_host": "0.0.0.0"}, "is a wildcard"),
        ("decode", {"advertised_host": f"{SERVING_HOST}:7000"}, "without a port"),
        ("decode", {"listen_host": f"{SERVING_HOST}:7000"}, "without a port"),
    ],
)
def test_unreachable_address_is_refused(binary, secret_file, role, options, message):
    with enter_test_network():
        assert_start_is_refused(
            binary, role, message, trackers=f"{POD_HOST}:7000", secret_file=secret_file, **options
        )


@pytest.fixture
def create_cgroup_prefix(tmp_path):
    """A function that returns a command prefix under which /sys/fs/cgroup has the given files."""
    directory = tmp_path / "cgroup"
    directory.mkdir()
    prefix = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /sys/fs/cgroup && exec "$@"']
    if subprocess.run([*prefix, directory, "true"], capture_output=True).returncode != 0:
        pytest.skip("mount namespaces need root")

    def create_prefix(files):
        for name, content in files.items():
            (directory / name).parent.mkdir(exist_ok=True)
            (directory / name).write_text(f"{content}\n")
        return [*prefix, str(directory)]

    return create_prefix


def get_memory_limit_files(limit_bytes):
    return {"memory.max": limit_bytes, "memory/memory.limit_in_bytes": limit_bytes}


def test_pools_that_cannot_fit_the_memory_limit_are_refused(binary, tmp_path, create_cgroup_prefix):
    prefix = create_cgroup_prefix(get_memory_limit_files(2 * GIBIBYTE))
    assert_start_is_refused(
        binary, "up", "memory limit of 2048 MiB", prefix, run_dir=tmp_path / "run", port=0
    )


def test_default_pools_fit_the_memory_limit(binary, tmp_path, exit_stack, create_cgroup_prefix):
    prefix = create_cgroup_prefix(get_memory_limit_files(3 * GIBIBYTE))
    launcher = binary.start(
        "up", tmp_path / "up.log", prefix, run_dir=tmp_path, port=0, prefault_bytes=0
    )
    exit_stack.callback(launcher.wait)
    exit_stack.callback(launcher.terminate)
    wait_until((tmp_path / "cluster.json").exists, "cluster.json")
    status = json.loads(binary.run("status", run_dir=tmp_path, json=True).stdout)
    block_count = sum(node.get("gauges", {}).get("pool_blocks", 0) for node in status["processes"])
    assert 1.5 * GIBIBYTE < block_count * (2 << 20) < 0.9 * 3 * GIBIBYTE


def test_defaults_follow_the_cpu_quota(binary, tmp_path, create_cgroup_prefix):
    prefix = create_cgroup_prefix(
        {
            "cpu.max": "50000 100000",
            "cpu/cpu.cfs_quota_us": 50_000,
            "cpu/cpu.cfs_period_us": 100_000,
        }
    )
    trace_path = tmp_path / "trace.jsonl"
    trace_path.write_text('{"timestamp": 0, "input_length": 1, "output_length": 1}')
    flags = format_flags({"trace": trace_path, "output_dir": tmp_path, "kv_bytes_per_token": 16})
    subprocess.run([*prefix, binary.path, "bench", *flags], check=True, capture_output=True)
    assert json.loads((tmp_path / "run.json").read_text())["cpu_count"] == 1


def test_gateway_reports_not_ready_and_keeps_serving_after_sigterm(start_cluster):
    cluster = start_cluster()
    ready_url = cluster.gateways[0] + "/readyz"
    cluster.send_signal("SIGTERM", "gateway/0")
    wait_until(lambda: fetch_text(ready_url)[0] == 503, "/readyz to fail")

    assert cluster.complete().path == "transfer"
    with contextlib.closing(open_connection(ready_url)) as connection:
        connection.request("GET", "/v1/models")
        assert connection.getresponse().getheader("Connection") == "close"
    wait_until(lambda: not cluster.is_running("gateway/0"), "gateway/0 to exit")


def test_status_works_from_the_address_of_a_tracker_or_gateway(binary, start_cluster, secret_file):
    cluster = start_cluster(api_key_file=secret_file)
    cluster.inject_fault("kill", "pod/1")
    cluster.events.wait_for("view", node="gateway/0", pod="pod/1", verdict="dead")
    cluster.events.wait_for("verdict", node="tracker/0", pod="pod/1")
    tracker = cluster.get_processes()["tracker/0"]

    text = binary.run("status", address=tracker["admin_url"].removeprefix("http://")).stdout
    assert "1 of 2 pods are healthy" in text
    assert "pod/1 is dead: " in text
    result = binary.run("status", address=cluster.gateways[0], api_key_file=secret_file, json=True)
    assert [pod["verdict"] for pod in json.loads(result.stdout)["pods"]] == ["healthy", "dead"]
    assert_start_is_refused(binary, "status", "API key is missing", address=cluster.gateways[0])
    assert_start_is_refused(binary, "status", "--admin-port", address=tracker["address"])
