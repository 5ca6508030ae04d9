"""A PEP 517 backend that builds the package with CMake.

It needs only the standard library, so `pip install` works on machines without a package index.
"""

import base64
import hashlib
import os
import subprocess
import sys
import sysconfig
import tempfile
import tomllib
import zipfile
from pathlib import Path

PROJECT = tomllib.loads(Path("pyproject.toml").read_text())["project"]
DISTRIBUTION = f"{PROJECT['name']}-{PROJECT['version']}"
METADATA = f"""Metadata-Version: 2.2
Name: {PROJECT["name"]}
Version: {PROJECT["version"]}
Summary: {PROJECT["description"]}
Requires-Python: {PROJECT["requires-python"]}
"""


def compile_package() -> dict[str, bytes]:
    """Returns the contents of the package's files by their path in the wheel."""
    job_count = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
    options = [
        "-DCMAKE_BUILD_TYPE=Release",
        "-DKVHANDOFF_BUILD_CLUSTER=OFF",
        "-DKVHANDOFF_BUILD_TESTS=OFF",
        "-DKVHANDOFF_BUILD_PYTHON=ON",
        f"-DPython_EXECUTABLE={sys.executable}",
    ]
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["cmake", "-S", ".", "-B", directory, *options], check=True)
        subprocess.run(["cmake", "--build", directory, "--parallel", job_count], check=True)
        paths = sorted(Path(directory, "python", "kvhandoff").iterdir())
        return {f"kvhandoff/{path.name}": path.read_bytes() for path in paths}


def format_record_line(path: str, content: bytes) -> str:
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    return f"{path},sha256={digest},{len(content)}\n"


def build_wheel(
    wheel_directory: str, config_settings: object = None, metadata_directory: object = None
) -> str:
    interpreter = f"cp{sys.version_info.major}{sys.version_info.minor}"
    tag = f"{interpreter}-{interpreter}{sys.abiflags}-{sysconfig.get_platform().replace('-', '_')}"
    wheel_fields = f"Wheel-Version: 1.0\nGenerator: kvhandoff\nRoot-Is-Purelib: false\nTag: {tag}\n"
    info_directory = f"{DISTRIBUTION}.dist-info"

    files = compile_package()
    files[f"{info_directory}/METADATA"] = METADATA.encode()
    files[f"{info_directory}/WHEEL"] = wheel_fields.encode()
    record = "".join(format_record_line(path, content) for path, content in files.items())
    files[f"{info_directory}/RECORD"] = f"{record}{info_directory}/RECORD,,\n".encode()

    wheel_name = f"{DISTRIBUTION}-{tag}.whl"
    with zipfile.ZipFile(Path(wheel_directory, wheel_name), "w", zipfile.ZIP_DEFLATED) as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
    return wheel_name


def prepare_metadata_for_build_wheel(
    metadata_directory: str, config_settings: object = None
) -> str:
    info_directory = Path(metadata_directory, f"{DISTRIBUTION}.dist-info")
    info_directory.mkdir()
    (info_directory / "METADATA").write_text(METADATA)
    return info_directory.name


def build_sdist(sdist_directory: str, config_settings: object = None) -> str:
    """Archives the HEAD commit."""
    archive = Path(sdist_directory, f"{DISTRIBUTION}.tar.gz")
    options = [
        f"--prefix={DISTRIBUTION}/",
        f"--add-virtual-file={DISTRIBUTION}/PKG-INFO:{METADATA}",
        f"--output={archive}",
    ]
    subprocess.run(["git", "archive", *options, "HEAD"], check=True)
    return archive.name
