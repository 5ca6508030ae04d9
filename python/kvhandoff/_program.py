"""The `kvhandoff` console script, which executes the program that the wheel contains."""

import os
import signal
import sys
from pathlib import Path
from typing import NoReturn


def execute_program() -> NoReturn:
    """Replaces this process, so that the program receives its signals and sets its exit code."""
    path = Path(__file__).with_name("kvhandoff")
    if not path.is_file():
        sys.exit(f"{path} does not exist: the wheel was built with KVHANDOFF_BUILD_CLUSTER=OFF")
    # CPython ignores both signals at startup, and execve preserves that disposition.
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(path, sys.argv)
