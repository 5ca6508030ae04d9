"""An assertion on events covers those that a node has not written yet."""

import threading

import pytest

from support.events import EventLog
from support.processes import is_process_active
from support.waiting import wait_until

WRITE_DELAY_S = 0.3


@pytest.fixture
def late_log(start_cluster, tmp_path, exit_stack):
    """A cluster that has served a request, and a log that lacks the gateway's events.

    The last value is a thread that copies them into the log's directory.
    """
    cluster = start_cluster(pods=0, decode_workers=1)
    cluster.complete()
    gateway = cluster.get_processes()["gateway/0"]
    (directory := tmp_path / "late_events").mkdir()
    copy_path = directory / "gateway.jsonl"
    stop_event = threading.Event()

    def copy_events(line_count=None):
        with open(gateway["event_file"]) as event_file, copy_path.open("a") as copy:
            copy.write("".join(event_file.readlines()[:line_count])[copy.tell() :])

    def copy_events_periodically():
        while not stop_event.wait(WRITE_DELAY_S):
            copy_events()

    cluster.events.flush()
    copy_events(line_count=1)
    exit_stack.callback(stop_event.set)
    log = EventLog(directory, lambda: {gateway["pid"]: gateway["admin_url"]})
    return cluster, log, threading.Thread(target=copy_events_periodically, daemon=True)


def test_absence_is_not_assumed_while_a_running_node_has_unwritten_events(late_log):
    _, log, writer = late_log
    assert not log.find_written("finish")
    writer.start()

    with pytest.raises(AssertionError, match="unexpected event"):
        log.assert_absent("finish")


def test_absence_is_checked_again_when_a_paused_node_resumes(late_log):
    cluster, log, writer = late_log
    cluster.send_signal("SIGSTOP", "gateway/0")
    pid = cluster.get_processes()["gateway/0"]["pid"]
    wait_until(lambda: not is_process_active(pid), "gateway/0 to stop")
    log.assert_absent("finish")
    writer.start()

    with pytest.raises(AssertionError, match="unexpected event of a paused node"):
        log.check_paused_nodes()
