"""Uses each distributed form of the project from outside the checkout. Needs `make build`."""

import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from commands import ROOT, run_command

BUILD = ROOT / "build"
RELEASED_COMMIT = "554d556"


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


@pytest.fixture
def released_examples(tmp_path):
    """The examples of the last release, which have to keep working."""
    archive = tmp_path / "released.tar"
    command = ["git", "archive", f"--output={archive}", f"{RELEASED_COMMIT}:examples"]
    if subprocess.run(command, cwd=ROOT).returncode != 0:
        pytest.skip(f"the checkout lacks commit {RELEASED_COMMIT}")
    shutil.unpack_archive(archive, tmp_path / "released")
    return tmp_path / "released"


@pytest.fixture(scope="module")
def wheel_environment(git_url, tmp_path_factory):
    """A venv with NumPy from the system, and the wheel that pip builds from `git_url`."""
    directory = tmp_path_factory.mktemp("wheel")
    run_command(sys.executable, "-m", "venv", "--system-site-packages", directory / "venv")
    pip = [directory / "venv" / "bin" / "python", "-m", "pip"]
    # The compiler's name and the relative paths equal those of BUILD, so ccache shares its objects.
    variables = {"CXX": "c++", "TMPDIR": str(directory), "CCACHE_BASEDIR": str(directory)}
    arguments = ["wheel", "--no-clean", "--config-settings", "build-dir=build", f"git+{git_url}"]
    run_command(*pip, *arguments, cwd=directory, env=os.environ | variables)
    [wheel] = directory.glob("kvhandoff-*.whl")
    run_command(*pip, "install", "--no-index", wheel)
    return directory / "venv"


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


def test_released_examples(prefix, released_examples):
    check_examples(build_with_cmake(released_examples, f"-DCMAKE_PREFIX_PATH={prefix}"))


def test_engine_with_its_own_transfer_proto(prefix, tmp_path):
    """Protobuf derives symbols from a file's path, and aborts if two files register one path."""
    for name in ("handshake", "liveness", "transfer"):
        (tmp_path / f"{name}.proto").write_text(
            f'syntax = "proto3"; package engine; message {name.title()} {{ string text = 1; }}'
        )
    (tmp_path / "main.cpp").write_text("""
        #include <kvhandoff/event_loop.h>
        #include <kvhandoff/source.h>
        #include <iostream>
        #include "transfer.pb.h"
        int main() {
          const auto runtime = kvhandoff::start_event_loop();
          kvhandoff::Source source(*runtime, {.domain = {.host = "host", .pod = "pod"}});
          engine::Transfer message;
          message.set_text(source.create_offer("request", 1, {1, 1}).get_ticket().to_json());
          std::cout << message.GetDescriptor()->file()->name() << " " << message.text();
        }
    """)
    (tmp_path / "CMakeLists.txt").write_text("""
        cmake_minimum_required(VERSION 3.25)
        project(engine LANGUAGES CXX)
        find_package(kvhandoff REQUIRED)
        add_executable(engine main.cpp handshake.proto liveness.proto transfer.proto)
        protobuf_generate(TARGET engine)
        target_include_directories(engine PRIVATE ${PROJECT_BINARY_DIR})
        target_link_libraries(engine PRIVATE kvhandoff::kvhandoff protobuf::libprotobuf)
    """)
    output = run_command(build_with_cmake(tmp_path, f"-DCMAKE_PREFIX_PATH={prefix}") / "engine")
    assert output.startswith('transfer.proto {"request_id":"request"')


def test_wheel_runs_the_examples(wheel_environment, examples, released_examples):
    for directory in (examples, released_examples):
        output = run_command(wheel_environment / "bin" / "python", directory / "paged_cache.py")
        assert output.count("correct: True") == 2


def test_wheel_program_runs_a_cluster(wheel_environment, tmp_path):
    (tmp_path / "scenario.json").write_text('{"pods": 1, "ranks_per_pod": 1, "decode_workers": 1}')
    (tmp_path / "trace.jsonl").write_text(
        '{"timestamp": 0, "input_length": 500, "output_length": 4, "hash_ids": [0]}\n'
    )
    program = wheel_environment / "bin" / "kvhandoff"
    flags = ["--scenario", "scenario.json", "--trace", "trace.jsonl", "--output-dir", "record"]
    run_command(program, "bench", *flags, cwd=tmp_path, timeout=120)
    assert " held" in run_command(program, "check", "record", cwd=tmp_path)


def test_wheel_program_reports_a_usage_error(wheel_environment):
    actual, expected = (
        subprocess.run([directory / "bin" / "kvhandoff", "--unknown"], capture_output=True)
        for directory in (wheel_environment, BUILD)
    )
    assert actual.returncode == expected.returncode != 0
    assert actual.stderr == expected.stderr


def test_wheel_contents(wheel_environment):
    [package] = wheel_environment.glob("lib/*/site-packages/kvhandoff")
    for name in ("py.typed", "_native.pyi", "vllm/_connector.py"):
        assert (package / name).exists()
    [metadata] = package.parent.glob("kvhandoff-*.dist-info")
    assert "kvhandoff.vllm:register_connector" in (metadata / "entry_points.txt").read_text()
    version = metadata.stem.removeprefix("kvhandoff-")
    assert version in run_command(BUILD / "bin" / "kvhandoff", "--version")


@pytest.mark.parametrize("pattern", ["_native.*.so", "kvhandoff"])
def test_wheel_bundles_its_libraries(wheel_environment, pattern):
    [package] = wheel_environment.glob("lib/*/site-packages/kvhandoff")
    [binary] = package.glob(pattern)
    libraries = re.findall(r"=> (\S+)", run_command("ldd", binary))
    system_libraries = {
        Path(path).name.partition(".")[0] for path in libraries if not path.startswith(str(package))
    }
    assert system_libraries <= {"libc", "libgcc_s", "libm", "libstdc++", "libz"}


@pytest.mark.skipif(not shutil.which("apt-cache"), reason="needs Debian's package database")
def test_make_build_installs_every_header_of_the_wheel(wheel_environment):
    """`make build && pip install .` has to work without the packages of the other groups."""
    [build_directory] = wheel_environment.parent.glob("pip-req-build-*/build")
    dependencies = run_command("ninja", "-C", build_directory, "-t", "deps")
    headers = set(re.findall(r"^ +(/usr/include/\S+)$", dependencies, re.MULTILINE))
    owners = run_command("dpkg-query", "--search", *map(os.path.normpath, headers))
    used_packages = {line.partition(":")[0] for line in owners.splitlines()}
    package_list = (ROOT / "scripts" / "debian-packages.txt").read_text()
    group = re.findall(r"^build (\S+)$", package_list, re.MULTILINE)
    closure = run_command("apt-cache", "depends", "--recurse", "--important", *group)

    assert "libprotobuf-dev" in used_packages
    assert used_packages - set(closure.splitlines()) == set()


def test_wheel_never_binds_to_another_copy_of_its_libraries(wheel_environment):
    """PyTorch from conda loads its own protobuf into the global scope."""
    program = (
        "import ctypes, ctypes.util;"
        "[ctypes.CDLL(ctypes.util.find_library(name), ctypes.RTLD_GLOBAL)"
        " for name in ('protobuf', 'fmt')];"
        "import kvhandoff"
    )
    command = [wheel_environment / "bin" / "python", "-c", program]
    result = subprocess.run(
        command, env={"LD_DEBUG": "bindings", "PATH": os.defpath}, capture_output=True, text=True
    )
    assert result.returncode == 0
    targets = set(re.findall(r"binding file \S*kvhandoff\S* \S+ to (\S+)", result.stderr))
    targets = {Path(path).name.partition(".")[0] for path in targets}
    assert "kvhandoff-libprotobuf" in targets
    assert not targets & {"libprotobuf", "libfmt"}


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
