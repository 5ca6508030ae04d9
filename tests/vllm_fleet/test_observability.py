"""Spans, the dashboard and the alerts, with real vLLM instances and a real Prometheus."""

import base64
import contextlib
import http.server
import re
import secrets
import shutil
import sys
import threading
from pathlib import Path

import pytest
from google.protobuf import json_format
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from harness.client import Stream, create_body, create_prompt
from harness.engine import download_model
from harness.fleet import Fleet, FleetOptions
from harness.processes import fetch_metric, wait_until

sys.path.append(str(Path(__file__).parents[1] / "system"))
from support.prometheus import Prometheus

PROMPT_TOKEN_COUNT = 300


def decode_json_request(text):
    """OTLP's JSON differs from protobuf's only in its hexadecimal ids."""

    def encode_id(match):
        return f'{match[1]}"{base64.b64encode(bytes.fromhex(match[2])).decode()}"'

    text = re.sub(r'("(?:traceId|spanId|parentSpanId)":)"(\w+)"', encode_id, text)
    return json_format.Parse(text, ExportTraceServiceRequest())


class SpanHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.headers["Content-Type"] == "application/json":
            request = decode_json_request(body.decode())
        else:
            request = ExportTraceServiceRequest.FromString(body)
        for resource in request.resource_spans:
            self.server.spans += [span for scope in resource.scope_spans for span in scope.spans]
        self.send_response(200)
        self.end_headers()


@pytest.fixture(scope="module")
def collector():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SpanHandler) as server:
        server.spans = []
        server.url = f"http://127.0.0.1:{server.server_port}/v1/traces"
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def fleet(tmp_path_factory, collector):
    download_model()
    flags = ("--otlp-traces-endpoint", collector.url)
    options = FleetOptions(
        tmp_path_factory.mktemp("fleet"),
        prefill_count=1,
        prefill_flags=flags,
        decode_flags=flags,
        environment={"OTEL_EXPORTER_OTLP_TRACES_PROTOCOL": "http/protobuf"},
    )
    with contextlib.ExitStack() as stack:
        fleet = Fleet(options, stack)
        fleet.wait_until_ready()
        yield fleet


def send_request(url, headers=None):
    prompt = create_prompt(PROMPT_TOKEN_COUNT)
    stream = Stream(url, create_body(prompt), 120, headers).wait_for_end()
    assert stream.text == prompt.expected_text
    return prompt


def test_one_trace_has_the_client_the_gateway_and_both_instances(fleet, collector, monkeypatch):
    monkeypatch.setenv("OTEL_EXPORTER_OTLP_TRACES_ENDPOINT", collector.url)
    trace_id, client_span_id = secrets.token_bytes(16), secrets.token_bytes(8)

    def find_spans():
        spans = {span.span_id: span for span in collector.spans if span.trace_id == trace_id}
        names = [span.name for span in spans.values()]
        return names.count("llm_request") == 2 and "decode_dispatch" in names and spans

    with fleet.run_gateway() as url:
        prompt = send_request(
            url, {"traceparent": f"00-{trace_id.hex()}-{client_span_id.hex()}-01"}
        )
        spans = wait_until(find_spans, "the spans of both instances and of the gateway")

    (root,) = (span for span in spans.values() if span.parent_span_id == client_span_id)
    engine_spans = [span for span in spans.values() if span.name == "llm_request"]
    dispatches = [spans[span.parent_span_id] for span in engine_spans]
    assert sorted(span.name for span in dispatches) == ["decode_dispatch", "prefill_dispatch"]
    assert {span.parent_span_id for span in dispatches} == {root.span_id}
    assert {span.name for span in spans.values()} >= {"intake", "prefill"}
    for span in engine_spans:
        assert root.start_time_unix_nano < span.start_time_unix_nano < root.end_time_unix_nano
    assert prompt.text[:20] not in str(spans)


@pytest.mark.skipif(not shutil.which("prometheus"), reason="needs Prometheus")
def test_every_alert_and_dashboard_query_has_data(fleet, gateway_url, tmp_path):
    urls = {
        "gateway": [gateway_url],
        "prefill": [engine.url for engine in fleet.prefill_engines],
        "decode": [engine.url for engine in fleet.decode_engines],
        "tracker": [
            re.search(r"admin endpoints are at (\S+)", tracker.log_path.read_text())[1]
            for tracker in fleet.trackers
        ],
    }
    addresses = {role: [url.removeprefix("http://") for url in each] for role, each in urls.items()}
    with contextlib.ExitStack() as stack:
        prometheus = Prometheus(addresses, tmp_path, stack)
        wait_until(lambda: prometheus.evaluate_query("kvhandoff_required_instances"), "the signal")
        send_request(gateway_url)
        wait_until(lambda: not prometheus.list_queries_without_data(), "data for every query")
        # One instance of a role leaves no reserve.
        alerts = {labels["alertname"] for labels, _ in prometheus.fetch_samples("ALERTS")}
        assert alerts <= {"KvhandoffTooFewInstances", "KvhandoffFastPathDegraded"}
    token_count = fetch_metric(gateway_url, "kvhandoff_tokens_total", 'kind="prompt"')
    assert token_count == PROMPT_TOKEN_COUNT
