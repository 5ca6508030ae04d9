import pytest

from commands import ROOT, run_command


@pytest.fixture(scope="session")
def git_url(tmp_path_factory):
    """A repository with the library's files as they are now, committed or not."""
    directory = tmp_path_factory.mktemp("repository")
    names = ["CMakeLists.txt", "pyproject.toml", "cmake", "include", "proto", "python", "src"]
    run_command("cp", "-r", ".gitignore", *names, directory, cwd=ROOT)
    identity = ["-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "-b", "main"], ["add", "."], ["commit", "-m", "Snapshot"]):
        run_command("git", *identity, *arguments, cwd=directory)
    return directory.as_uri()
