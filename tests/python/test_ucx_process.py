"""What the UCX transport does to the process that selects it."""

import subprocess
import sys
from pathlib import Path

import pytest

from helpers import TIMEOUT

KEEPS_SIGNAL_DISPOSITIONS = """
def get_caught_signals():
    [line] = [line for line in open("/proc/self/status") if line.startswith("SigCgt")]
    return int(line.split()[1], 16) & 0x7FFFFFFF

received_signals = []
signal.signal(signal.SIGHUP, lambda number, frame: received_signals.append(number))
caught_signals = get_caught_signals()
loader = kvhandoff.Loader(transport="ucx")
signal.raise_signal(signal.SIGHUP)
assert received_signals == [signal.SIGHUP]
assert get_caught_signals() == caught_signals
"""

REFUSES_A_FORKED_CHILD = """
loader = kvhandoff.Loader(transport="ucx")
if os.fork() == 0:
    try:
        kvhandoff.Source(pod="pod/0", transport="ucx")
    except RuntimeError as error:
        os._exit(0 if "forked" in str(error) else 1)
    os._exit(1)
assert os.wait()[1] == 0
"""

SURVIVES_EXHAUSTED_DESCRIPTORS = """
_, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
outcomes = []
for free_count in range(32):
    with (
        kvhandoff.Source(pod="pod/0", transport="ucx") as source,
        create_loader(transport="ucx") as loader,
    ):
        offer = publish_blocks(source, create_destination())
        resource.setrlimit(resource.RLIMIT_NOFILE, (256, hard_limit))
        descriptors = []
        with contextlib.suppress(OSError):
            while True:
                descriptors.append(os.dup(0))
        for _ in range(free_count):
            os.close(descriptors.pop())
        load = loader.start_load(offer.ticket, create_destination(), timeout=0.2)
        try:
            load.wait(TIMEOUT)
        except kvhandoff.FallbackError as error:
            outcomes.append(error.reason)
        for descriptor in descriptors:
            os.close(descriptor)
        with create_loader(transport="ucx") as later_loader:
            transfer_blocks(source, later_loader, create_destination(), create_destination())
assert outcomes, "no load ran short of descriptors"
"""


@pytest.mark.parametrize(
    "script",
    [KEEPS_SIGNAL_DISPOSITIONS, REFUSES_A_FORKED_CHILD, SURVIVES_EXHAUSTED_DESCRIPTORS],
    ids=["signals", "fork", "descriptors"],
)
def test_process_that_uses_ucx(script):
    imports = "import contextlib, os, resource, signal\nfrom helpers import *\n"
    subprocess.run(
        [sys.executable, "-c", imports + script],
        cwd=Path(__file__).parent,
        stdin=subprocess.DEVNULL,
        check=True,
        timeout=12 * TIMEOUT,
    )
