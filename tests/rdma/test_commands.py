import json
import os
import re
import subprocess
from pathlib import Path

import pytest

from support.command import format_flags

SMALL_RUN = {"handoff_bytes": 4 << 20, "block_bytes": 65_536, "handoffs_per_round": 2, "rounds": 2}


@pytest.mark.parametrize(
    "flags", [{"ranks": 2, "receive_threads": 2}, {"memory": "caller", "scatter": True}]
)
def test_bench_transfer_verifies_every_byte(binary, flags):
    output = binary.run("bench-transfer", transport="rdma", json=True, **SMALL_RUN, **flags)
    assert json.loads(output.stdout)["verified_bytes"] == 16 << 20


def test_measurement_between_two_hosts_reports_both_rates(binary):
    def start_script(role, device):
        script = Path(__file__).parents[2] / "scripts" / "measure-rdma.sh"
        environment = {
            "KVHANDOFF_BINARY": str(binary.path),
            "KVHANDOFF_SECRET": "the secret of this test",
            "PERFTEST_ITERATION_COUNT": "100",
        }
        command = [script, role, "127.0.0.1", device, *format_flags(SMALL_RUN)]
        return subprocess.Popen(
            command, env=os.environ | environment, stdout=subprocess.PIPE, text=True
        )

    with start_script("connect", "rxe1:1:1") as client, start_script("serve", "rxe0:1:1") as server:
        output = client.communicate()[0]
        if client.returncode != 0:
            server.kill()
    assert re.match(r"ib_send_bw: [\d.]+ GB/s\nkvhandoff: [\d.]+ GB/s", output), output
    assert (client.returncode, server.returncode) == (0, 0)


def test_low_memlock_limit_is_an_error_that_names_it(binary):
    command = [
        *("prlimit", "--memlock=1048576", "setpriv", "--bounding-set=-ipc_lock", binary.path),
        *("decode", "--transport=rdma", "--pool-bytes=16777216", "--port=0"),
        *("--name=decode/0", "--trackers=127.0.0.1:1"),
    ]
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    assert result.returncode == 2
    assert "cannot register 16777216 bytes" in result.stderr
    assert "the memlock limit is 1048576 bytes" in result.stderr
