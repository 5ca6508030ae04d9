"""The text that `bench` and `report` print agrees with the record."""

import json
import shutil

from test_stored_data import STORED_RECORD


def test_summary_calls_the_fallback_count_by_its_name(binary, tmp_path):
    record = shutil.copytree(STORED_RECORD, tmp_path / "record")
    summary = binary.run("report", record).stdout
    fallback_count = json.loads((record / "report.json").read_text())["fallback_count"]
    assert f"0 wrong; {fallback_count} fell back\n" in summary
