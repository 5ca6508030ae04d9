"""Installs the wheel next to PyTorch for each Python that vLLM supports. `make test-wheels` runs
it; it downloads several gigabytes and builds the library eight times."""

import shutil

import pytest

from commands import run_command

PYTHON_VERSIONS = ["3.11", "3.12", "3.13", "3.14"]
HANDOFF_PROGRAM = """
import {}, {}
sent = torch.randn(64, 1024, dtype=torch.bfloat16)
received = torch.zeros_like(sent)
source_cache, destination_cache = (kvhandoff.PagedCache([x], page_axis=0) for x in (sent, received))
with kvhandoff.Source(pod="pod") as source, kvhandoff.Loader() as loader:
    offer = source.create_offer("request", source_cache.select_pages([7]))
    offer.publish()
    ticket = kvhandoff.Ticket.from_json(offer.ticket.to_json())
    loader.start_load(ticket, destination_cache.select_pages([3])).wait(5)
assert torch.equal(received[3], sent[7])
"""


def create_conda_environment(prefix, *packages):
    """Returns the command that runs the environment's Python with the environment activated."""
    run_command(
        "micromamba", "create", "--yes", "-p", prefix, "-c", "conda-forge", "pip", *packages
    )
    return ["micromamba", "run", "-p", prefix, "python"]


def check_handoff(python):
    for import_order in (("torch", "kvhandoff"), ("kvhandoff", "torch")):
        run_command(*python, "-c", HANDOFF_PROGRAM.format(*import_order), cwd="/")


@pytest.mark.parametrize("version", PYTHON_VERSIONS)
def test_wheel_next_to_pytorch(version, git_url, tmp_path):
    """Each environment builds from `git_url`, and also installs the wheel that the other built."""
    try:
        conda_python = create_conda_environment(
            tmp_path / "conda", f"python={version}", "pytorch-cpu"
        )
        create_conda_environment(tmp_path / "base", f"python={version}")
        run_command(tmp_path / "base" / "bin" / "python", "-m", "venv", tmp_path / "venv")
        venv_python = [tmp_path / "venv" / "bin" / "python"]
        run_command(*venv_python, "-m", "pip", "install", "--no-compile", "torch")
        pythons = [conda_python, venv_python]
        for index, builder in enumerate(pythons):
            wheel_directory = tmp_path / f"wheels-{index}"
            run_command(*builder, "-m", "pip", "wheel", "-w", wheel_directory, f"git+{git_url}")
            [wheel] = wheel_directory.glob("kvhandoff-*.whl")
            for python in pythons:
                run_command(
                    *python, "-m", "pip", "install", "--no-index", "--force-reinstall", wheel
                )
                check_handoff(python)
    finally:
        shutil.rmtree(tmp_path)
