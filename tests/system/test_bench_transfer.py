"""`bench-transfer` verifies what it reports, in every mode, and names a bad flag."""

import json

import pytest

HANDOFF_BYTES = (9 << 20) + 13
SMALL_RUN = {"handoff_bytes": HANDOFF_BYTES, "handoffs_per_round": 2, "rounds": 2, "json": True}


@pytest.mark.parametrize(
    "flags",
    [
        {},
        {"memory": "caller", "small_pages": True, "block_bytes": 1000},
        {"memory": "caller", "scatter": True, "block_bytes": 65536},
        {"ranks": 3, "receive_threads": 2, "sequential": True, "window_bytes": 1},
    ],
    ids=["pool", "small_pages", "scattered", "striped"],
)
def test_every_byte_is_verified(binary, transport, flags):
    output = binary.run("bench-transfer", pairs=2, transport=transport, **SMALL_RUN, **flags)
    result = json.loads(output.stdout)

    assert result["verified_bytes"] == 2 * 2 * 2 * HANDOFF_BYTES
    assert result["gigabytes_per_second"] > 0
    with_checksum = result["gigabytes_per_cpu_second_with_source_checksum"]
    assert 0 < with_checksum < result["gigabytes_per_cpu_second"]


def test_background_handoffs_are_not_counted(binary):
    output = binary.run("bench-transfer", background=1, background_bytes=4 << 30, **SMALL_RUN)
    assert json.loads(output.stdout)["verified_bytes"] == 2 * 2 * HANDOFF_BYTES


@pytest.mark.parametrize(
    ("flags", "expected_flag"),
    [
        ({"pairs": 0}, "--pairs"),
        ({"transport": "udp"}, "--transport"),
        ({"scatter": True}, "--scatter"),
        ({"ranks": 8, "handoff_bytes": 1000}, "--ranks"),
        ({"pairs": 256, "handoffs_per_round": 4096}, "--pairs"),
    ],
)
def test_bad_settings_are_named(binary, flags, expected_flag):
    result = binary.run("bench-transfer", check=False, **flags)
    assert result.returncode == 2
    assert expected_flag in result.stderr
