"""`bench` with conversations: what its clients send, and the paired figures."""

import contextlib
import http.server
import itertools
import json
import threading
import urllib.request

import pytest

SETTINGS = {
    "pods": 2,
    "ranks_per_pod": 1,
    "decode_workers": 2,
    "device": "timed",
    "kv_bytes_per_token": 16,
    "block_bytes": 4096,
    "prefill_us_per_token": 20,
    "prefix_cache_tokens": 1_000_000,
}


def read_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


@contextlib.contextmanager
def record_exchanges(gateway_url, refused_index):
    """Yields the URL of a proxy for `gateway_url`, and a list of its requests and answers."""
    exchanges = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            request = urllib.request.Request(
                gateway_url + self.path, body, {"Content-Type": "application/json"}
            )
            with urllib.request.urlopen(request) as response:
                events = response.read()
            chunks = [
                json.loads(line[6:]) for line in events.splitlines() if line.startswith(b"data: {")
            ]
            answer = "".join(chunk["choices"][0]["delta"]["content"] for chunk in chunks)
            self.send_response(429 if len(exchanges) == refused_index else 200)
            exchanges.append((json.loads(body)["messages"], answer, self.headers["X-Session-ID"]))
            self.send_header("Content-Length", str(len(events)))
            self.end_headers()
            self.wfile.write(events)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", exchanges
        finally:
            server.shutdown()


def test_turns_follow_their_answers_and_outlast_a_refusal(binary, start_cluster, tmp_path):
    cluster = start_cluster(**SETTINGS)
    turn = {"session_id": "a", "input_length": 40, "output_length": 3}
    lines = [turn | {"timestamp": 0}] + [turn | {"delay": 150}] * 3
    with record_exchanges(cluster.gateways[0], refused_index=1) as (url, exchanges):
        binary.run_bench(tmp_path, SETTINGS, lines, gateway=url, send_session_id=True)
    for (messages, answer, _), (next_messages, _, _) in itertools.pairwise(exchanges):
        assert next_messages[:-1] == [*messages, {"role": "assistant", "content": answer}]
    (session_id,) = {exchange[2] for exchange in exchanges}
    assert session_id.endswith("session-1")
    requests = read_lines(tmp_path / "output" / "requests.jsonl")
    assert [request["correct"] for request in requests] == [True, False, True, True]
    assert [request["input_length"] for request in requests] == [40, 84, 128, 172]
    for request, next_request in itertools.pairwise(requests):
        assert next_request["sent_ms"] >= request["end_ms"] + 149.999


ONE_NODE_OF_EACH_ROLE = [(1800, "pod/0"), (2600, "decode/0")]
EVERY_NODE = [(1400, "decode/1"), *ONE_NODE_OF_EACH_ROLE, (2600, "pod/1"), (2600, "pod/0")]


@pytest.mark.parametrize(
    ("history_transfer", "kills"), [("on", ONE_NODE_OF_EACH_ROLE), ("off", EVERY_NODE)]
)
def test_paired_run_counts_the_turns_that_lose_their_history(
    binary, tmp_path, history_transfer, kills
):
    conversations = {"preload_ms": 1000, "mean_turn_count": 8, "mean_think_ms": 300}
    scenario = {
        **SETTINGS,
        "history_transfer": history_transfer,
        "traffic": {
            "requests_per_second": 6,
            "duration_ms": 2500,
            "mean_input_length": 500,
            "mean_output_length": 3,
            "conversations": conversations,
        },
        "faults": [
            {"at_ms": at_ms, "action": "kill", "target": target, "duration_ms": 300}
            for at_ms, target in kills
        ],
    }
    (tmp_path / "scenario.json").write_text(json.dumps(scenario))
    output = tmp_path / "output"
    result = binary.run("bench", "--paired", scenario=tmp_path / "scenario.json", output_dir=output)
    assert "Session goodput" in result.stdout

    def list_turns(directory):
        keys = ("line", "conversation", "turn", "input_length", "output_length")
        requests = read_lines(directory / "requests.jsonl")
        return sorted([request.get(key) for key in keys] for request in requests)

    assert list_turns(output) == list_turns(output / "no-faults")
    report = json.loads((output / "report.json").read_text())
    assert report["wrong_output"] == 0
    for role in ("prefill", "decode"):
        affected = report["sessions"]["roles"][role]["affected"]
        assert affected["paired_wait_ms"]["count"] == affected["count"] > 0
    baseline = json.loads((output / "no-faults" / "report.json").read_text())
    assert baseline["work"]["computed_over_new"] >= 1
    # Only the loss of every copy is sure to make an instance compute a history again.
    if kills == EVERY_NODE:
        assert baseline["work"]["computed_over_new"] < report["work"]["computed_over_new"]
    phases = baseline["ttft_phases"]["all"]
    assert phases["count"] == baseline["sessions"]["all"]["count"]
    assert phases["phases_ms"]["prefill_compute"]["p50"] > 0

    binary.run("report", output, baseline_report=output / "no-faults" / "report.json")
    rewritten = json.loads((output / "report.json").read_text())
    assert rewritten["sessions"]["affected"]["count"] == report["sessions"]["affected"]["count"]
