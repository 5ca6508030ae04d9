"""Merges the output directories of run_machine.py into one record, and checks it.

merge_records.py --binary kvhandoff --output-directory record machines/*
"""

import argparse
import gc
import json
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

REQUEST_TIME_KEYS = ("sent_ms", "deadline_ms", "first_token_ms", "end_ms")


def read_lines(path: Path) -> Iterator[dict[str, Any]]:
    with path.open() as file:
        yield from map(json.loads, file)


def write_lines(path: Path, lines: Iterable[dict[str, Any]]) -> None:
    with path.open("w") as file:
        file.writelines(json.dumps(line) + "\n" for line in lines)


def merge_load_records(records: list[Path], output_directory: Path) -> None:
    """The earliest zero becomes that of the result."""
    runs = [json.loads((record / "run.json").read_text()) for record in records]
    merged_run = dict(min(runs, key=lambda run: run["zero_unix_ms"]))
    requests: list[dict[str, Any]] = []
    output_directory.mkdir(parents=True)
    for index, (record, run) in enumerate(zip(records, runs, strict=True)):
        offset_ms = run["zero_unix_ms"] - merged_run["zero_unix_ms"]
        for key in ("warmup_ms", "traffic_end_ms", "end_ms"):
            merged_run[key] = max(merged_run[key], run[key] + offset_ms)
        for request in read_lines(record / "requests.jsonl"):
            for key in REQUEST_TIME_KEYS:
                if request[key] is not None:
                    request[key] += offset_ms
            for key in request.keys() & {"line", "conversation"}:
                request[key] = (request[key] - 1) * len(records) + index + 1
            requests.append(request)
        with (output_directory / "token_gaps.jsonl").open("a") as file:
            for line in read_lines(record / "token_gaps.jsonl"):
                print(json.dumps(line | {"time_ms": line["time_ms"] + offset_ms}), file=file)
    for key in ("request_count", "unsent_count", "steal_seconds"):
        merged_run[key] = sum(run[key] for run in runs)
    (output_directory / "run.json").write_text(json.dumps(merged_run))
    requests.sort(key=lambda request: request["sent_ms"])
    write_lines(output_directory / "requests.jsonl", requests)
    for name in ("events.jsonl", "faults.jsonl"):
        (output_directory / name).touch()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("machine_directories", type=Path, nargs="+")
    options = parser.parse_args()
    # The cycle collector would traverse millions of requests again and again.
    gc.disable()
    machines: list[Path] = options.machine_directories
    records = [machine / "record" for machine in machines if (machine / "load.json").exists()]
    merge_load_records(records, options.output_directory)
    fault_path = options.output_directory.with_suffix(".faults.jsonl")
    write_lines(
        fault_path,
        (
            line
            for machine in machines
            for path in machine.glob("faults.jsonl")
            for line in read_lines(path)
        ),
    )
    command = [options.binary, "report", options.output_directory, f"--faults={fault_path}"]
    return subprocess.call(command + [f"--events={machine / 'events'}" for machine in machines])


if __name__ == "__main__":
    sys.exit(main())
