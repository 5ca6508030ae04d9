"""Loopback by default, the cluster secret, opt-in fault injection, and frame limits."""

import contextlib
import ipaddress
import urllib.parse

import pytest

from support.promises import assert_no_verdict
from support.wire import FRAME_HEADER, Frame, FrameSocket, parse_address

PROBE = {"probe": {"read_id": 1}}


def get_address(cluster, target, key="address"):
    return parse_address(cluster.get_processes()[target][key])


def test_every_node_listens_on_loopback_by_default(shared_cluster):
    hosts = {urllib.parse.urlsplit(url).hostname for url in shared_cluster.gateways}
    for process in shared_cluster.get_processes().values():
        hosts |= {parse_address(process[k])[0] for k in ("address", "data_address") if k in process}
        if "admin_url" in process:
            hosts.add(urllib.parse.urlsplit(process["admin_url"]).hostname)

    assert all(ipaddress.ip_address(host).is_loopback for host in hosts)


@pytest.mark.parametrize("command", ["tracker", "prefill", "decode", "gateway", "up"])
def test_non_loopback_address_requires_a_credential(binary, tmp_path, shared_cluster, command):
    trackers = shared_cluster.get_processes()["tracker/0"]["address"]
    role_options = {"trackers": trackers, "advertised_host": "127.0.0.1"}
    options, credential = {
        "tracker": ({"trackers": trackers, "port": 0}, "secret"),
        "prefill": ({**role_options, "pod": "pod/9"}, "secret"),
        "decode": ({**role_options, "port": 0}, "secret"),
        "gateway": ({"trackers": trackers, "port": 0}, "API key"),
        "up": ({"run_dir": tmp_path / "run", "port": 0}, "API key"),
    }[command]
    result = binary.run(command, check=False, listen_host="0.0.0.0", **options)

    assert result.returncode != 0
    assert credential in result.stderr


@pytest.mark.parametrize("secret", [b"", b"wrong secret"], ids=["no_secret", "wrong_secret"])
def test_peer_without_the_secret_can_neither_read_nor_evict(start_cluster, secret_file, secret):
    cluster = start_cluster(pods=1, secret_file=secret_file)
    data_address = get_address(cluster, "pod/0/rank/0", "data_address")
    with contextlib.closing(FrameSocket.connect(data_address)) as authorized_peer:
        authorized_peer.send_handshake(secret_file.read_bytes())
        authorized_peer.send(Frame.create("ConsumerMessage", **PROBE))
        assert next(authorized_peer.receive_frames()).payload

    # If a tracker accepted this, it would vote that the real rank 0 was replaced.
    registration = {"host": "host/0", "pod": "pod/0", "rank_count": 2, "process_id": 1}
    registration["data_address"] = cluster.get_processes()["pod/0/rank/0"]["data_address"]
    tracker_frames = [
        Frame.create("ClientMessage", registration=registration),
        Frame.create("ClientMessage", report={"pod": "pod/0"}),
    ]
    attempts = {get_address(cluster, t): tracker_frames for t in cluster.get_targets("tracker/")}
    attempts[data_address] = [Frame.create("ConsumerMessage", **PROBE)]
    for address, frames in attempts.items():
        with contextlib.closing(FrameSocket.connect(address)) as peer:
            peer.send_handshake(secret)
            for frame in frames:
                peer.send(frame)
            assert list(peer.receive_frames()) == []

    for node in ["pod/0/rank/0", *cluster.get_targets("tracker/")]:
        cluster.events.wait_for("connection_rejected", node=node)
    assert cluster.complete().path == "transfer"
    cluster.events.assert_absent("vote")


def test_pod_with_another_secret_does_not_join(start_role_cluster, secret_file, tmp_path):
    cluster = start_role_cluster(secret_file=secret_file)
    other_secret_file = tmp_path / "other_secret"
    other_secret_file.write_text(secret_file.read_text()[::-1])
    cluster.start_pod(0)
    cluster.start_pod(1, secret_file=other_secret_file)
    cluster.wait_until_ready("pod/0")

    assert "secret" in cluster.events.wait_for("connection_rejected", node="tracker/0")["detail"]
    assert {cluster.complete().pod for _ in range(10)} == {"pod/0"}
    cluster.events.assert_absent("readmit", pod="pod/1")


def test_secret_and_prompt_appear_in_no_log_event_or_command_line(start_cluster, secret_file):
    cluster = start_cluster(secret_file=secret_file)
    cluster.start_completion(prompt="confidential words").wait_for_end()
    cluster.inject_fault("kill", "pod/0")
    cluster.events.wait_for("verdict")

    paths = [path for path in cluster.run_directory.rglob("*") if path.suffix in (".log", ".jsonl")]
    paths += [cluster.log_path, cluster.run_directory / "cluster.json"]
    paths += [
        f"/proc/{cluster.get_processes()[t]['pid']}/cmdline" for t in ("decode/0", "tracker/0")
    ]
    for path in paths:
        with open(path, "rb") as file:
            content = file.read()
        assert secret_file.read_bytes() not in content, path
        assert b"confidential" not in content, path


def test_cooperative_faults_are_refused_unless_enabled(start_cluster):
    cluster = start_cluster(pods=1, enable_fault_injection=False)
    for action in ("partition", "freeze_data", "corrupt_data"):
        result = cluster.binary.run(
            "fault", action, "pod/0", check=False, run_dir=cluster.run_directory
        )
        assert result.returncode != 0
        assert "--enable-fault-injection" in result.stderr

    assert cluster.complete().path == "transfer"


@pytest.mark.parametrize(
    ("target", "address_key"),
    [
        ("tracker/0", "address"),
        ("decode/0", "address"),
        ("pod/0/rank/0", "address"),
        ("pod/0/rank/0", "data_address"),
    ],
)
def test_bad_frame_closes_only_its_own_connection(shared_cluster, target, address_key):
    cluster = shared_cluster
    oversized_header = FRAME_HEADER.pack(2**32 - 1, 0)
    bad_inputs = [
        (False, oversized_header),
        (False, b"GET / HTTP/1.1\r\n\r\n"),
        (True, oversized_header),
        (True, FRAME_HEADER.pack(0, 2**32 - 1)),
        (True, Frame(b"\xff" * 16).encode()),
    ]
    completion, _ = cluster.start_long_transfer()
    for is_after_handshake, data in bad_inputs:
        with contextlib.closing(
            FrameSocket.connect(get_address(cluster, target, address_key))
        ) as peer:
            if is_after_handshake:
                peer.send_handshake()
            peer.send(data)
            assert not any(frame.payload for frame in peer.receive_frames())

    cluster.assert_succeeded(completion)
    assert completion.path == "transfer"
    rejections = cluster.events.wait_for_count(
        len(bad_inputs), "connection_rejected", completion.sent_ms, node=target
    )
    assert len(rejections) == len(bad_inputs)
    cluster.events.assert_absent("vote")
    assert_no_verdict(cluster)
