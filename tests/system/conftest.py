"""Fixtures for tests on real kvhandoff processes. Every test has its own ports and directory."""

import contextlib
import gc
import itertools
import os
import secrets
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import Cluster
from support.command import Binary, assert_no_sanitizer_report
from support.launched_cluster import LaunchedCluster
from support.pause_monitor import PauseMonitor
from support.role_cluster import RoleCluster, get_loopback_host

DEFAULT_BINARY = Path(__file__).parents[2] / "build" / "bin" / "kvhandoff"
TRANSPORTS = ["tcp"]


def pytest_addoption(parser):
    parser.addoption(
        "--kvhandoff-binary",
        type=Path,
        default=os.environ.get("KVHANDOFF_BINARY", DEFAULT_BINARY),
        help="the program under test (default: $KVHANDOFF_BINARY, or build/bin/kvhandoff)",
    )
    parser.addoption(
        "--gateway-threads",
        type=int,
        default=Cluster.default_gateway_threads,
        help="`gateway_threads` of the tests that do not run with both 1 and 2 (default: 2)",
    )
    parser.addoption(
        "--idle-machine",
        action="store_true",
        help="also overload CPU devices, which can fail if a hypervisor takes CPU time",
    )


def pytest_configure(config):
    """Gives each xdist worker its own CPUs, so that no cluster starves another one's compute."""
    Cluster.default_gateway_threads = config.getoption("gateway_threads")
    if worker := getattr(config, "workerinput", None):
        worker_index = int(worker["workerid"].removeprefix("gw"))
        cpus = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cpus[worker_index :: worker["workercount"]] or cpus)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol():
    """Runs the garbage collector only between tests.

    A full collection stops each client and relay thread for up to 0.5 s, which PauseMonitor cannot
    measure from its own process.
    """
    gc.disable()
    yield
    gc.collect()
    gc.enable()


@pytest.fixture(scope="session")
def binary(pytestconfig):
    path = pytestconfig.getoption("kvhandoff_binary").resolve()
    if not path.is_file():
        pytest.exit(f"{path} does not exist: run `make build` or pass --kvhandoff-binary", 2)
    return Binary(path)


@contextlib.contextmanager
def scan_logs_afterwards(directory):
    yield
    for log_path in directory.rglob("*.log"):
        assert_no_sanitizer_report(log_path.read_text(errors="replace"), log_path)


@pytest.fixture(autouse=True)
def exit_stack(tmp_path):
    """Runs a test's cleanups, and then fails it if any log in `tmp_path` has a sanitizer report."""
    with scan_logs_afterwards(tmp_path), contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture
def pause_monitor():
    with contextlib.closing(PauseMonitor()) as monitor:
        yield monitor


@pytest.fixture
def start_busy_loops(exit_stack):
    """A function that starts a busy loop on each CPU of this process, and returns the processes."""

    def start():
        processes = []
        for cpu in os.sched_getaffinity(0):
            process = subprocess.Popen([sys.executable, "-c", "while True: pass"])
            exit_stack.callback(process.wait)
            exit_stack.callback(process.kill)
            os.sched_setaffinity(process.pid, {cpu})
            processes.append(process)
        return processes

    return start


@pytest.fixture
def start_cluster(binary, tmp_path, exit_stack):
    """A function that runs `up` with its keyword arguments as flags, until it is ready."""
    cluster_numbers = itertools.count()

    def start(**settings):
        cluster = LaunchedCluster(binary, tmp_path / f"run{next(cluster_numbers)}", settings)
        exit_stack.callback(cluster.stop)
        exit_stack.callback(cluster.events.check_paused_nodes)
        cluster.wait_until_ready()
        return cluster

    return start


@pytest.fixture(scope="module")
def shared_cluster(binary, tmp_path_factory):
    """One cluster for the tests of a module that inject no fault."""
    directory = tmp_path_factory.mktemp("shared")
    with scan_logs_afterwards(directory), contextlib.ExitStack() as stack:
        cluster = LaunchedCluster(binary, directory / "run", {})
        stack.callback(cluster.stop)
        cluster.wait_until_ready()
        yield cluster


@pytest.fixture(params=TRANSPORTS)
def transport(request):
    """Repeats a test for each transport. Its value is for the `transport` setting."""
    return request.param


@pytest.fixture(params=[1, 2], ids=["one_thread", "relay_threads"])
def each_gateway_thread_count(request, monkeypatch):
    """Repeats a test for both defaults: `up` on a small machine, and the command `gateway`."""
    monkeypatch.setattr(Cluster, "default_gateway_threads", request.param)


@pytest.fixture(params=[{}, {"device": "cpu"}], ids=["timed", "cpu"])
def device_settings(request, pytestconfig):
    """Repeats a test of overloaded CPUs for each kind of device."""
    if request.param and not pytestconfig.getoption("idle_machine"):
        pytest.skip("needs --idle-machine: a CPU device that loses CPU time is a known issue")
    return request.param


@pytest.fixture
def secret_file(tmp_path):
    path = tmp_path / "secret"
    path.touch(mode=0o600)
    path.write_text(secrets.token_hex(32))
    return path


@pytest.fixture
def start_role_cluster(binary, tmp_path, exit_stack):
    """A function that starts every role except the pods with its own command."""

    def start(host=None, tracker_group_count=1, **settings):
        cluster = RoleCluster(
            binary, tmp_path / "run", host or get_loopback_host(0), settings, tracker_group_count
        )
        exit_stack.callback(cluster.stop)
        exit_stack.callback(cluster.events.check_paused_nodes)
        cluster.start_serving_roles()
        return cluster

    return start
