"""The state of a process, from /proc."""

import contextlib
from pathlib import Path


def get_process_state(pid: int) -> str | None:
    """Returns the state letter of /proc/PID/stat, or None if the process has exited."""
    try:
        state = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0]
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if state in "ZX" else state


def is_process_active(pid: int) -> bool:
    """Whether process `pid` is neither paused nor has exited."""
    return get_process_state(pid) not in (None, "T")


def get_run_queue_wait_ms(pid: int, thread_name: str) -> float:
    """Returns for how long in total the threads named `thread_name` have waited for a CPU."""
    wait_ns = 0
    for task in Path(f"/proc/{pid}/task").glob("*"):
        # Other threads may exit meanwhile.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (task / "comm").read_text().strip() == thread_name:
                wait_ns += int((task / "schedstat").read_text().split()[1])
    return wait_ns / 1e6
