"""The state of a process, from /proc."""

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
