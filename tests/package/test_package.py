"""Uses each distributed form of the project from outside the checkout. Needs `make build`."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
BUILD = ROOT / "build"


def run_command(*command, **options):
    result = subprocess.run(command, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def build_with_cmake(directory, *options):
    run_command("cmake", "-S", directory, "-B", directory / "build", "-G", "Ninja", *options)
    run_command("cmake", "--build", directory / "build")
    return directory / "build"


def check_examples(directory):
    pipeline = "set -o pipefail; ./source_example | ./loader_example"
    output = run_command("bash", "-c", pipeline, cwd=directory, timeout=60)
    assert output == "loaded 67108864 bytes, the last of which is 31\n"


@pytest.fixture
def examples(tmp_path):
    return shutil.copytree(ROOT / "examples", tmp_path / "examples")


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    """An installation that was moved afterwards, so that no absolute path in it works."""
    directory = tmp_path_factory.mktemp("prefix")
    run_command("cmake", "--install", BUILD, "--prefix", directory / "original")
    return (directory / "original").rename(directory / "moved")


@pytest.fixture(scope="module")
def git_url(tmp_path_factory):
    """A repository with the library's files as they are now, committed or not."""
    directory = tmp_path_factory.mktemp("repository")
    names = ["CMakeLists.txt", "pyproject.toml", "cmake", "include", "proto", "python", "src"]
    run_command("cp", "-r", *names, directory, cwd=ROOT)
    identity = ["-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "-b", "main"], ["add", "."], ["commit", "-m", "Snapshot"]):
        run_command("git", *identity, *arguments, cwd=directory)
    return directory.as_uri()


def test_find_package(prefix, examples):
    check_examples(build_with_cmake(examples, f"-DCMAKE_PREFIX_PATH={prefix}"))


def test_pkg_config(prefix, examples):
    [pc_file] = prefix.rglob("kvhandoff.pc")
    environment = os.environ | {"PKG_CONFIG_PATH": str(pc_file.parent)}
    flags = shlex.split(run_command("pkgconf", "--cflags", "--libs", "kvhandoff", env=environment))
    for name in ("source", "loader"):
        command = ["c++", "-std=c++20", f"{name}.cpp", "-o", f"{name}_example", *flags]
        run_command(*command, cwd=examples)
    check_examples(examples)


def test_each_installed_header_compiles_alone(prefix):
    headers = sorted((prefix / "include" / "kvhandoff").glob("*.h"))
    assert headers
    run_command("c++", "-std=c++20", "-fsyntax-only", f"-I{prefix}/include", "-xc++", *headers)


def test_fetch_content(git_url, examples):
    (examples.parent / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(engine LANGUAGES CXX)
        include(FetchContent)
        FetchContent_Declare(kvhandoff GIT_REPOSITORY {git_url} GIT_TAG main)
        FetchContent_MakeAvailable(kvhandoff)
        add_subdirectory(examples)
    """)
    check_examples(build_with_cmake(examples.parent) / "examples")


def test_wheel_from_git_url_installs_without_an_index(git_url, tmp_path):
    run_command(sys.executable, "-m", "venv", "--system-site-packages", tmp_path / "venv")
    python = tmp_path / "venv" / "bin" / "python"
    run_command(python, "-m", "pip", "wheel", "--no-index", f"git+{git_url}", cwd=tmp_path)
    [wheel] = tmp_path.glob("kvhandoff-*.whl")
    run_command(python, "-m", "pip", "install", "--no-index", wheel)

    assert run_command(python, ROOT / "examples" / "paged_cache.py").count("correct: True") == 2
    [package] = tmp_path.glob("venv/lib/*/site-packages/kvhandoff")
    assert (package / "py.typed").exists()
    assert (package / "_native.pyi").exists()
    # pyproject.toml and CMakeLists.txt each state the version.
    assert wheel.name.split("-")[1] in run_command(BUILD / "bin" / "kvhandoff", "--version")


@pytest.mark.skipif(not shutil.which("dpkg-deb"), reason="needs Debian's packaging tools")
def test_debian_package_runs_the_demo(tmp_path):
    run_command("cpack", "-B", tmp_path, cwd=BUILD)
    [package] = tmp_path.glob("*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends")
    for library in ("libc6", "libisal2", "libprotobuf32", "libsodium23"):
        assert library in dependencies

    run_command("dpkg-deb", "--extract", package, tmp_path / "root")
    run_command(
        "promtool", "check", "rules", tmp_path / "root/usr/share/kvhandoff/deploy/alerts.yml"
    )
    run_command(tmp_path / "root/usr/bin/kvhandoff", "demo", cwd=tmp_path, timeout=300)
