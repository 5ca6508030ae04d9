"""Shows that `kvhandoff check` passes the real build and fails each deliberately broken one.

The mutations are applied to a temporary copy of the sources, so no production file has a switch.
"""

import contextlib
import dataclasses
import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from mutations import DEFAULT_SETTINGS, GATEWAY_PAUSE, LATE_RESCUE, MUTATIONS

REPOSITORY = Path(__file__).parents[2]
RUN_TIMEOUT_SECONDS = 120

for_each_mutation = pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda item: item.name)


def apply_replacement(source_text, replacement):
    pattern = r"\s+".join(map(re.escape, replacement.anchor.split()))
    mutated_text, match_count = re.subn(pattern, lambda _: replacement.text, source_text)
    assert match_count == 1, (
        f"{replacement.path} has {match_count} matches of `{replacement.anchor}`, expected 1: "
        "update the mutation in mutations.py"
    )
    return mutated_text


def run_command(*arguments, expected_exit_code=0, timeout_seconds=RUN_TIMEOUT_SECONDS):
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=timeout_seconds)
    assert result.returncode == expected_exit_code, result.stdout[-4000:] + result.stderr[-4000:]
    return result.stdout


class SourceCopy:
    """A copy of the sources, with one build directory that is rebuilt incrementally."""

    def __init__(self, directory):
        self._source_directory = directory / "source"
        # The relative paths equal those of the checkout's build, so ccache shares its objects.
        self._build_directory = self._source_directory / "build"
        ignored_names = shutil.ignore_patterns(".*", "build", "build-*")
        shutil.copytree(REPOSITORY, self._source_directory, ignore=ignored_names)
        run_command(
            "cmake",
            "-GNinja",
            f"-S{self._source_directory}",
            f"-B{self._build_directory}",
            "-DCMAKE_BUILD_TYPE=Release",
            "-DKVHANDOFF_BUILD_TESTS=OFF",
        )
        self.unmodified_binary = Path(shutil.copy(self._build_binary(), directory))

    def _build_binary(self):
        arguments = ["cmake", "--build", self._build_directory, "--target", "bin/kvhandoff"]
        run_command(*arguments, timeout_seconds=None)
        return self._build_directory / "bin" / "kvhandoff"

    def build_mutant(self, mutation):
        with contextlib.ExitStack() as restorations:
            for replacement in mutation.replacements:
                path = self._source_directory / replacement.path
                source_text = path.read_text()
                restorations.callback(path.write_text, source_text)
                path.write_text(apply_replacement(source_text, replacement))
            return self._build_binary()


@pytest.fixture(scope="session")
def source_copy(tmp_path_factory):
    directory = tmp_path_factory.mktemp("mutation")
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("CCACHE_BASEDIR", str(directory))
        yield SourceCopy(directory)


def run_scenario(binary, mutation, directory, expected_exit_code):
    """Returns the directory of the run's record."""
    directory.mkdir()
    scenario_path, trace_path = directory / "scenario.json", directory / "trace.jsonl"
    scenario = DEFAULT_SETTINGS | mutation.settings | {"faults": mutation.faults}
    if mutation.suspends_rescues:
        scenario |= LATE_RESCUE | {"faults": [GATEWAY_PAUSE, *mutation.faults]}
    scenario_path.write_text(json.dumps(scenario))
    trace_path.write_text("".join(json.dumps(line) + "\n" for line in mutation.trace))
    record_directory = directory / "record"
    flags = ["--scenario", scenario_path, "--trace", trace_path, "--output-dir", record_directory]
    run_command(binary, "bench", *flags, expected_exit_code=expected_exit_code)
    return record_directory


@for_each_mutation
def test_anchors_match_the_sources(mutation):
    for replacement in mutation.replacements:
        source_text = (REPOSITORY / replacement.path).read_text()
        assert apply_replacement(source_text, replacement) != source_text


@for_each_mutation
def test_check_fails_only_the_mutant(mutation, source_copy, tmp_path):
    checker = source_copy.unmodified_binary
    promise = mutation.expected_violation.partition(":")[0]

    if mutation.suspends_rescues:
        with_rescues = dataclasses.replace(mutation, suspends_rescues=False)
        run_scenario(checker, with_rescues, tmp_path / "with_rescues", expected_exit_code=0)
    record = run_scenario(checker, mutation, tmp_path / "unmodified", expected_exit_code=0)
    report = run_command(checker, "check", record)
    assert re.search(rf"^{promise} +held", report, re.MULTILINE), report

    mutant = source_copy.build_mutant(mutation)
    record = run_scenario(mutant, mutation, tmp_path / "mutant", expected_exit_code=1)
    report = run_command(checker, "check", record, expected_exit_code=1)
    assert mutation.expected_violation in report, report
