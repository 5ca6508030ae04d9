"""Bad flags, configuration files and fault commands get an error that names the cause."""

import pytest


def assert_error_names(result, *expected_fragments):
    """A key may be spelled as a flag or as in a file."""
    assert result.returncode == 2, result.stderr
    for fragment in expected_fragments:
        assert fragment in result.stderr.replace("-", "_")


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("pods", "-1"),
        ("pods", "many"),
        ("pods", 2**40),
        ("ranks_per_pod", 0),
        ("decode_workers", 0),
        ("kv_bytes_per_token", 0),
        ("block_bytes", 0),
        ("block_bytes", "1.5"),
        ("prefill_us_per_token", "nan"),
        ("pool_bytes", 1),
        ("sharding", "diagonal"),
        ("transport", "udp"),
        ("liveness", "none"),
        ("failure_domain", "rack"),
        ("port", 65_536),
        ("unknown_flag", 1),
    ],
)
def test_bad_flag_is_named(binary, tmp_path, name, value):
    result = binary.run("up", check=False, run_dir=tmp_path / "run", **{"port": 0, name: value})

    assert_error_names(result, name)
    assert not (tmp_path / "run" / "cluster.json").exists()


@pytest.mark.parametrize(
    ("text", "expected_fragments"),
    [
        ("pods = 2\nranks_per_pdo = 8\n", ["ranks_per_pdo"]),
        ('pods = "two"\n', ["pods"]),
        ("pods = -3\n", ["pods"]),
        ("sharding = 1\n", ["sharding"]),
        ("[pods]\ncount = 2\n", ["pods"]),
        ("pods = 2\n\nblock_bytes = = 4\n", ["3"]),
    ],
)
def test_bad_configuration_file_names_the_key_or_line(binary, tmp_path, text, expected_fragments):
    config_path = tmp_path / "cluster.toml"
    config_path.write_text(text)
    result = binary.run("up", check=False, run_dir=tmp_path / "run", config=config_path, port=0)

    assert "cluster.toml" in result.stderr
    result.stderr = result.stderr.replace(str(tmp_path), "")
    assert_error_names(result, *expected_fragments)


def test_configuration_with_crlf_and_byte_order_mark_is_read_and_flags_override_it(
    start_cluster, tmp_path
):
    config_path = tmp_path / "cluster.toml"
    config_path.write_bytes("\ufeffgateways = 2\r\n\r\n# comment\r\npods = 5\r\n".encode())
    cluster = start_cluster(config=config_path, pods=1)

    assert len(cluster.gateways) == 2
    assert cluster.get_targets("pod/1") == []


@pytest.mark.parametrize("option", ["config", "secret_file", "api_key_file"])
def test_missing_file_is_named(binary, tmp_path, option):
    options = {option: tmp_path / "absent.txt"}
    result = binary.run("up", check=False, run_dir=tmp_path / "run", port=0, **options)

    assert_error_names(result, "absent.txt")


def test_port_in_use_is_named(binary, tmp_path, shared_cluster):
    port = shared_cluster.gateways[0].rpartition(":")[2]
    result = binary.run("up", check=False, run_dir=tmp_path / "run", port=port)

    assert_error_names(result, port)


@pytest.mark.parametrize("arguments", [["status"], ["reference"], ["fault", "kill", "pod/0"]])
def test_command_without_a_cluster_names_the_run_directory(binary, tmp_path, arguments):
    result = binary.run(*arguments, check=False, run_dir=tmp_path / "no_cluster")

    assert_error_names(result, "no_cluster")


@pytest.mark.parametrize(
    ("arguments", "expected_fragment"),
    [
        ("explode pod/0", "explode"),
        ("kill pod/2", "pod/2"),
        ("kill pod/0/rank/2", "pod/0/rank/2"),
        ("kill rack/0", "rack/0"),
        ("pause pod/0 --duration-ms -5", "duration_ms"),
        ("partition pod/0 --peer decode/9", "decode/9"),
        ("throttle_data pod/0", "bytes_per_second"),
    ],
)
def test_bad_fault_is_named_and_changes_nothing(shared_cluster, arguments, expected_fragment):
    result = shared_cluster.binary.run(
        "fault", *arguments.split(), check=False, run_dir=shared_cluster.run_directory
    )

    assert_error_names(result, expected_fragment)
    assert shared_cluster.complete().path == "transfer"


@pytest.mark.parametrize(
    ("body", "expected_fragment"),
    [
        ("{", "JSON"),
        ('{"model": "fake-model", "prompt": [128000]}', "prompt"),
        ('{"model": "fake-model", "prompt": "a", "max_tokens": 0}', "max_tokens"),
    ],
)
def test_reference_names_the_bad_field(shared_cluster, body, expected_fragment):
    result = shared_cluster.binary.run(
        "reference", stdin=body, check=False, run_dir=shared_cluster.run_directory
    )

    assert_error_names(result, expected_fragment)
    assert result.stdout == ""
