"""Fault-free handoffs on real transports with the default timeouts, which most tests raise."""

from support.waiting import get_time_ms

CLUSTER_COUNT = 5
REQUESTS_PER_CLUSTER = 10


def test_cold_and_warm_requests_are_transferred(start_cluster, pause_monitor, transport):
    """A rescue or refusal is correct after a loss of CPU time, so such a request does not count."""
    untransferred = []
    for _ in range(CLUSTER_COUNT):
        cluster = start_cluster(transport=transport)
        start_ms = get_time_ms()
        for index in range(REQUESTS_PER_CLUSTER):
            completion = cluster.start_completion(token_count=500).wait_for_end()
            if completion.status != 429:
                cluster.assert_succeeded(completion)
            if completion.path != "transfer" and not (
                pause_monitor.has_cpu_loss(start_ms - 1000, completion.end_ms)
                or cluster.has_starved_device()
            ):
                untransferred.append((index, completion))
        cluster.assert_promises()
        cluster.stop()

    assert sum(index == 0 for index, _ in untransferred) <= 1, untransferred
    assert len(untransferred) <= CLUSTER_COUNT * REQUESTS_PER_CLUSTER / 10, untransferred
