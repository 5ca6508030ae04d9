"""Runs the kvhandoff binary and detects sanitizer reports in its output."""

import json
import re
import subprocess
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

COMMAND_TIMEOUT_S = 180
EXIT_TIMEOUT_S = 30
SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|FATAL): \w+Sanitizer|: runtime error: ")


def assert_no_sanitizer_report(text: str, origin: object) -> None:
    if match := SANITIZER_REPORT.search(text):
        raise AssertionError(f"sanitizer report in {origin}:\n{text[match.start() :][:8000]}")


def wait_for_exit(process: subprocess.Popen[bytes]) -> None:
    """Raises after EXIT_TIMEOUT_S, and leaves no process behind in either case."""
    try:
        process.wait(EXIT_TIMEOUT_S)
    finally:
        process.kill()


def format_flags(options: Mapping[str, object]) -> list[str]:
    """Converts {"block_bytes": 4, "json": True} to ["--block-bytes", "4", "--json"]."""
    flags = []
    for name, value in options.items():
        if value is not None and value is not False:
            flags.append("--" + name.replace("_", "-"))
            if value is not True:
                flags.append(str(value))
    return flags


@dataclass(frozen=True)
class BenchResult:
    exit_code: int
    output: str
    directory: Path

    def read_report(self) -> Any:
        return json.loads((self.directory / "report.json").read_text())

    def read_lines(self, file_name: str) -> list[Any]:
        return [json.loads(line) for line in (self.directory / file_name).read_text().splitlines()]


@dataclass(frozen=True)
class Binary:
    """Keyword arguments of its methods become flags, as in `format_flags`."""

    path: Path

    def run(
        self, *arguments: object, stdin: str = "", check: bool = True, **options: object
    ) -> subprocess.CompletedProcess[str]:
        """Runs a command to its end. With `check`, asserts exit code 0."""
        command = [str(self.path), *map(str, arguments), *format_flags(options)]
        result = subprocess.run(
            command, input=stdin, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
        )
        assert_no_sanitizer_report(result.stderr, command)
        if check and result.returncode != 0:
            raise AssertionError(
                f"{command} exited with {result.returncode}:\n{result.stdout}{result.stderr}"
            )
        return result

    def start(
        self, subcommand: str, log_path: Path, prefix: Sequence[str] = (), **options: object
    ) -> subprocess.Popen[bytes]:
        """Starts a command in the background. `prefix` is a wrapper, such as `ip netns exec`."""
        with log_path.open("ab") as log_file:
            return subprocess.Popen(
                [*prefix, str(self.path), subcommand, *format_flags(options)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )

    def run_bench(
        self,
        directory: Path,
        scenario: Mapping[str, object],
        trace: Sequence[Mapping[str, object]] | None = None,
        **options: Any,
    ) -> BenchResult:
        """Writes `scenario` and `trace` into `directory`, and runs `bench` on them."""
        scenario_path, output_directory = directory / "scenario.json", directory / "output"
        scenario_path.write_text(json.dumps(scenario))
        if trace is not None:
            options["trace"] = directory / "trace.jsonl"
            options["trace"].write_text("".join(json.dumps(line) + "\n" for line in trace))
        result = self.run(
            "bench", check=False, scenario=scenario_path, output_dir=output_directory, **options
        )
        return BenchResult(result.returncode, result.stdout + result.stderr, output_directory)
