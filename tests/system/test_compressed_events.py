"""An event file in an unsupported format is an error, not a file without events."""

import lzma


def test_explain_names_a_file_that_xz_has_compressed(binary, tmp_path):
    (tmp_path / "gateway.jsonl").touch()
    (tmp_path / "gateway.jsonl.1.xz").write_bytes(lzma.compress(b"{}\n"))
    result = binary.run("explain", tmp_path, "request-1", check=False)
    assert result.returncode == 2
    assert "gateway.jsonl.1.xz: gzip is the only supported compression" in result.stderr
