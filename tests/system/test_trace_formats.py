"""`bench` replays each published trace format."""

import json
from pathlib import Path

import pytest

TRACE_DIRECTORY = Path(__file__).parents[1] / "fuzz" / "seeds" / "trace"


@pytest.mark.parametrize(
    ("file_name", "expected_requests"),
    [
        ("azure.csv", [(0, 1310), (250, 25), (884, 2048)]),
        ("burstgpt.csv", [(0, 1310), (1000, 25), (2000, 2048)]),
        ("bailian.jsonl", [(0, 40), (750, 60)]),
    ],
)
def test_trace_is_replayed_at_its_times(binary, tmp_path, file_name, expected_requests):
    binary.run(
        "bench", trace=TRACE_DIRECTORY / file_name, output_dir=tmp_path, kv_bytes_per_token=16
    )
    requests = list(map(json.loads, (tmp_path / "requests.jsonl").read_text().splitlines()))
    assert [
        (round(line["sent_ms"]), line["input_length"]) for line in requests
    ] == expected_requests
    assert all(request["correct"] for request in requests)
