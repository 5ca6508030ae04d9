"""The connector's metrics and event files."""

import json

import prometheus_client
import pytest
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorLogging, KVConnectorProm

from handoffs import create_prompt, run_decode, run_prefill, run_until, run_until_empty
from kvhandoff.vllm._telemetry import Telemetry
from synthetic_engine import PAGE_BYTES

PROMPT = create_prompt(100)


def test_metrics(prefill, decode):
    metrics = KVConnectorProm(decode.config, ["engine"], {0: ["0"]})

    def read_metric(name, **labels):
        for engine in (prefill, decode):
            metrics.observe({"samples": engine.samples})
            engine.samples.clear()
        return prometheus_client.REGISTRY.get_sample_value(
            f"kvhandoff_{name}", labels | {"engine": "0"}
        )

    parameters = run_prefill(prefill, PROMPT)
    assert read_metric("held_blocks") == 4
    run_decode(decode, PROMPT, parameters)
    run_until_empty(prefill)
    run_decode(decode, PROMPT, parameters)
    lines = []
    logging = KVConnectorLogging(decode.config.kv_transfer_config)
    logging.observe({"samples": decode.samples})
    logging.log(lambda message, *arguments: lines.append(message % arguments))

    assert "transfer=1" in lines[0]
    assert read_metric("held_blocks") == 0
    assert read_metric("requests_total", path="transfer") == 1
    assert read_metric("requests_total", path="local_prefill") == 1
    assert read_metric("events_total", event="fallback", reason="offer_unavailable") == 1
    assert read_metric("loaded_bytes_total") == 4 * PAGE_BYTES
    assert read_metric("load_seconds_count") == 1

    telemetry = Telemetry("decode", None)
    for event, expected_value in (("rdma_connect", 1), ("rdma_failover", 0)):
        telemetry.handle_event({"event": event, "peer": "192.0.2.1:1"})
        metrics.observe({"samples": telemetry.take_samples()})
        assert read_metric("peer_uses_rdma", peer="192.0.2.1:1") == expected_value


def test_event_files(start_engine, tmp_path):
    secret_file = tmp_path / "secret"
    secret_file.write_text("0123456789abcdef\n")
    options = {"event_file": str(tmp_path / "events.jsonl"), "secret_file": str(secret_file)}
    prefill = start_engine("kv_producer", {"name": "pod/0", "max_decode_ranks": 1, **options})
    decode = start_engine("kv_consumer", {"name": "decode/0", **options})
    attempt = {"request_id": "first", "attempt": 1}
    response = prefill.submit_request(PROMPT, 1, {"do_remote_decode": True, "request_id": "first"})
    run_until(lambda: response.is_finished, prefill)
    run_decode(decode, PROMPT, response.parameters)
    run_until_empty(prefill, decode)
    prefill.close()
    decode.close()

    lines = (tmp_path / "events.jsonl").read_text().splitlines()
    events = sorted(map(json.loads, lines), key=lambda event: event["time_ms"])

    def list_events(node):
        own_events = [event for event in events if event["node"] == node]
        assert all(
            attempt.items() <= event.items()
            for event in own_events
            if event["event"] != "node_start"
        )
        return " ".join(event["event"] for event in own_events)

    assert list_events("pod/0/rank/0") == "node_start offer prefill_start prefill_end release"
    assert (
        list_events("decode/0")
        == "node_start node_start admit transfer_start transfer_end first_token decode_end"
    )


@pytest.mark.parametrize("rotation", ["rename", "remove", "truncate"])
def test_event_file_continues_after_rotation(tmp_path, resources, rotation):
    path = tmp_path / "events.jsonl"
    ranks = [Telemetry(name, path) for name in ("first", "second")]
    for rank in ranks:
        resources.callback(rank.close)

    def list_events(node):
        lines = path.read_text().splitlines(keepends=True) if path.exists() else []
        events = (json.loads(line) for line in lines if line.endswith("\n"))
        return [event["event"] for event in events if event["node"] == node]

    run_until(lambda: list_events("first") and list_events("second"))
    if rotation == "rename":
        path.rename(tmp_path / "events.jsonl.1")
    elif rotation == "remove":
        path.unlink()
    else:
        path.write_text("")
    # The second rank finds a file that is longer than before.
    ranks[0].record_event("offer", detail="x" * 1000)
    run_until(lambda: "offer" in list_events("first"))
    ranks[1].record_event("offer")
    run_until(lambda: "offer" in list_events("second"))
    assert list_events("first") == list_events("second") == ["node_start", "offer"]
