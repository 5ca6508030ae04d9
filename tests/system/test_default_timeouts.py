"""Fault-free handoffs of new clusters on real transports."""

CLUSTER_COUNT = 5
REQUESTS_PER_CLUSTER = 10


def test_cold_and_warm_requests_are_transferred(start_cluster, transport):
    for _ in range(CLUSTER_COUNT):
        cluster = start_cluster(transport=transport)
        for _ in range(REQUESTS_PER_CLUSTER):
            cluster.complete_by_transfer(token_count=500)
        cluster.assert_promises()
        cluster.stop()
