"""`kvhandoff explain` on running clusters, stored records and collected event files."""

import gzip
import json
import re
from pathlib import Path

import pytest

STORED_RECORD = Path(__file__).parent / "data" / "first_release" / "record"


def parse_rows(text):
    """Returns the time, the node, the event and the remaining text of each line of a timeline."""
    rows = re.findall(r"^ *([\d.]+)  (\S+) +(?:\* )?(\w+) ?(.*)$", text, re.M)
    return [(float(time_ms), *fields) for time_ms, *fields in rows]


def create_event_text(node, events, clock_id="a", clock_offset_ms=0):
    """`events` are pairs of a Unix time and fields. The node's clock is ahead by the offset."""
    start = (0, {"event": "node_start", "clock_id": clock_id, "wall_time_ms": 0})
    lines = [
        json.dumps({"time_ms": time_ms + clock_offset_ms, "node": node, **fields}) + "\n"
        for time_ms, fields in [start, *events]
    ]
    return "".join(lines)


def create_event(name, **fields):
    return {"event": name, "request_id": "r", **fields}


def test_timeline_of_a_running_cluster_explains_a_fallback(start_cluster, binary):
    cluster = start_cluster(prefill_us_per_token=500)
    bystander = cluster.complete()
    completion, prefill = cluster.start_long_transfer()
    cluster.inject_fault("kill", prefill["pod"])
    cluster.assert_succeeded(completion.wait_for_end())
    cluster.events.wait_for("finish", request_id=completion.request_id)
    fallback = cluster.events.wait_for("fallback", request_id=completion.request_id)

    text = binary.run("explain", cluster.run_directory, completion.request_id).stdout
    assert text.startswith(f"{completion.request_id}: completed after ")
    rows = parse_rows(text)
    assert rows[0][:3] == (0, "gateway/0", "request")
    assert [row[0] for row in rows] == sorted(row[0] for row in rows)
    assert {prefill["node"], fallback["node"]} <= {row[1] for row in rows}
    assert re.search(rf"fallback .*pod={prefill['pod']} reason={fallback['reason']} \(\w", text)
    assert re.search(rf"\* verdict pod={prefill['pod']} verdict=dead", text)
    assert (
        "verdict" not in binary.run("explain", cluster.run_directory, bystander.request_id).stdout
    )


def test_stored_record_shows_every_event_of_a_request(binary):
    events = [json.loads(line) for line in (STORED_RECORD / "events.jsonl").open()]
    request_id = next(event["request_id"] for event in events if event["event"] == "fallback")
    expected = [(e["node"], e["event"]) for e in events if e.get("request_id") == request_id]

    lines = binary.run("explain", STORED_RECORD, request_id).stdout.splitlines()
    own_rows = parse_rows("\n".join(line for line in lines if " * " not in line))
    assert [row[1:3] for row in own_rows] == expected
    assert any(re.search(r"bench +\* fault_active peer=pod/0 reason=pause", line) for line in lines)


def test_rotated_files_of_several_machines_merge_by_wall_clock(binary, tmp_path):
    older = create_event_text("gateway", [(100, create_event("request"))])
    (tmp_path / "gateway.jsonl.1").write_text(older)
    (tmp_path / "gateway.jsonl.1.gz").write_bytes(gzip.compress(older.encode()))
    newer = [(400, create_event("finish", reason="completed"))]
    (tmp_path / "gateway.jsonl").write_text(create_event_text("gateway", newer))
    decode = [
        (110, create_event("admit")),
        (120, create_event("admit", request_id="other")),
        (350, create_event("first_token", reason="transfer")),
    ]
    (tmp_path / "decode.jsonl").write_text(create_event_text("decode", decode, "b", 5e6))
    (tmp_path / "decode.log").write_text("no event\n")

    result = binary.run("explain", tmp_path, "r")
    assert [row[:3] for row in parse_rows(result.stdout)] == [
        (0, "gateway", "request"),
        (10, "decode", "admit"),
        (250, "decode", "first_token"),
        (300, "gateway", "finish"),
    ]
    assert "was 240.0 ms, from admit on decode to first_token on decode" in result.stdout
    assert "2 machines" in result.stderr


def test_each_use_of_an_id_has_a_timeline_and_control_characters_are_escaped(binary, tmp_path):
    events = [
        (100, create_event("request")),
        (150, create_event("finish", reason="failed", detail="\x1b[2J\nline")),
        (900, create_event("request")),
    ]
    (tmp_path / "gateway.jsonl").write_text(create_event_text("gateway", events))

    text = binary.run("explain", tmp_path, "r").stdout
    assert re.findall(r"^r: (.*),", text, re.M) == [
        "failed after 50.0 ms",
        "no gateway has recorded its end",
    ]
    assert r'detail="\x1b[2J\nline"' in text


def test_remainder_of_a_truncated_line_is_left_out_with_a_warning(binary, tmp_path):
    text = create_event_text("gateway", [(100, create_event("request"))])
    (tmp_path / "gateway.jsonl").write_text('ay","event":"view"}\n' + text)

    result = binary.run("explain", tmp_path, "r")
    assert [row[2] for row in parse_rows(result.stdout)] == ["request"]
    assert "gateway.jsonl: line 1 is not valid JSON" in result.stderr


@pytest.mark.parametrize(
    ("text", "request_id", "message"),
    [
        (None, "r", "has no event file"),
        (create_event_text("gateway", []), "r", 'has the request id "r"'),
        (create_event_text("gateway", []), "", 'has the request id ""'),
        ('{"line": 1}\n', "r", "gateway.jsonl: line 1: field time_ms is missing"),
    ],
)
def test_bad_input_gets_an_error(binary, tmp_path, text, request_id, message):
    if text is not None:
        (tmp_path / "gateway.jsonl").write_text(text)
    result = binary.run("explain", tmp_path, request_id, check=False)
    assert result.returncode == 2
    assert message in result.stderr


def test_events_of_a_gateway_alone_explain_a_slow_start_and_a_failure(binary, tmp_path):
    events = [
        (100, create_event("request")),
        (900, create_event("first_output", reason="prefill_queue", detail="prefill_queue 800 ms")),
        (950, create_event("finish", reason="failed", detail="decode_lost")),
    ]
    (tmp_path / "gateway.jsonl").write_text(create_event_text("gateway", events))

    text = binary.run("explain", tmp_path, "r").stdout
    assert "r: failed after 850.0 ms. First token after 800.0 ms." in text
    assert "(the prefill instance computed other prompts)" in text
    assert "detail=decode_lost (its decode instance failed" in text
