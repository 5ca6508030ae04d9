import time

import pytest

from helpers import wait_until
from kvhandoff import FleetWatcher, Loader, Source, Tracker
from kvhandoff.policy import (
    AdmissionController,
    CostEstimator,
    Decision,
    Forecast,
    HandoffOutcome,
    RankSelector,
    WorkerDemand,
    WorkerSelector,
)


def test_router_places_a_request_from_the_fleet_view():
    ranks, workers, backlogs = RankSelector(seed=1), WorkerSelector(seed=1), {}
    demand = WorkerDemand(host="host/1", prefill_time=0.1, state_bytes=100)
    with (
        Tracker() as tracker,
        Source(pod="busy", host="host/0", trackers=[tracker.address]) as busy,
        Source(pod="idle", host="host/1", trackers=[tracker.address], service_address="rpc:1"),
        Loader(trackers=[tracker.address], advertisement=("decode/0", tracker.address)),
        FleetWatcher(
            [tracker.address],
            on_pod=lambda status: ranks.update_pod(time.monotonic(), status),
            on_backlogs=backlogs.__setitem__,
            on_consumer=lambda name, _, is_listed: workers.update_worker(name, 100 * is_listed),
        ) as watcher,
    ):
        busy.set_backlog(60)
        wait_until(lambda: ranks.get_usable_count() == 2 and backlogs.get("busy", [0])[0] > 30)
        wait_until(lambda: workers.select_worker(time.monotonic(), demand))
        watcher.close()
    now = time.monotonic()
    ranks.update_backlogs(now, "busy", backlogs["busy"])
    placement = ranks.select_ranks(now, 0.1)
    assert (placement.pod, placement.ranks[0].service_address) == ("idle", "rpc:1")
    assert ranks.select_ranks(now, 0.1, excluded_host="host/1").queue_wait > 30
    handoff_id = ranks.start_handoff(now, placement, 0.1)
    ranks.finish_handoff(now + 0.1, handoff_id, HandoffOutcome.DELIVERED)
    with pytest.raises(ValueError, match="handoff"):
        ranks.finish_handoff(now + 0.1, handoff_id, HandoffOutcome.DELIVERED)
    assert workers.select_worker(now, demand).worker == "decode/0"
    assert workers.select_worker(now, demand, ["decode/0"]) is None


def test_admission_holds_a_request_above_the_limit_and_refuses_a_hopeless_one():
    controller = AdmissionController(initial_concurrency=1)
    forecast = Forecast(queue_wait=0, service_time=0.1)
    assert controller.check_arrival(100, forecast, first_token_deadline=110) is None
    first_id, second_id = (controller.add_request(0.1, 110) for _ in range(2))
    assert controller.try_start(100, first_id, forecast) == Decision.START
    assert controller.try_start(100, second_id, forecast) == Decision.HOLD
    controller.finish_request(100.1, first_id, has_first_token=True)
    assert controller.find_next_request(100.1) == second_id
    assert controller.check_arrival(100.1, Forecast(queue_wait=20, service_time=0.1), 110) >= 20


def test_cost_estimate_follows_its_samples():
    estimator = CostEstimator(prior_time_per_unit=0.001)
    assert estimator.estimate_mean(100, 1000) == pytest.approx(1)
    estimator.add_sample(100, 500, 1)
    assert estimator.estimate_mean(100, 1000) == pytest.approx(2)
    assert estimator.estimate_bound(100, 1000) >= 2.5
