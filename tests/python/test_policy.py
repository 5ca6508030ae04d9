import contextlib
import math
import pathlib
import random
import time

import pytest

from helpers import wait_until
from kvhandoff import FleetWatcher, Source, Tracker
from kvhandoff.policy import (
    AdmissionController,
    Availability,
    CostEstimator,
    Demand,
    InstanceRole,
    InstanceSelector,
    OutlierChange,
    RescuePolicy,
)

NOW = 100.0
DAY = 86_400


def create_selector(role=InstanceRole.PREFILL, instance_count=2, **options):
    selector = InstanceSelector(role, seed=1)
    for index in range(instance_count):
        selector.update_instance(index, host=f"host/{index}", pod=f"pod/{index}", **options)
        selector.update_load(NOW, index, wait=0, unit_time=0.001)
    return selector


def test_router_places_a_request_from_the_fleet_view():
    selector, backlogs = InstanceSelector(InstanceRole.PREFILL, seed=1), {}
    instance_ids = {"busy": 1, "idle": 2}
    with (
        Tracker() as tracker,
        Source(pod="busy", host="host/0", trackers=[tracker.address]) as busy,
        Source(pod="idle", host="host/1", trackers=[tracker.address]),
        FleetWatcher([tracker.address], on_backlogs=backlogs.__setitem__) as watcher,
    ):
        busy.set_backlog(60)
        wait_until(lambda: len(watcher.get_pods()) == 2 and backlogs.get("busy", [0])[0] > 30)
        for status in watcher.get_pods():
            selector.update_instance(instance_ids[status.pod], host=status.host, pod=status.pod)
        now = time.monotonic()
        selector.update_load(now, 1, wait=backlogs["busy"][0])
    assert selector.select_instance(now, Demand(token_count=100)).instance_id == 2
    urgent_demand = Demand(token_count=100, is_urgent=True, excluded_ids=[2])
    assert selector.select_instance(now, urgent_demand).wait > 30
    selector.update_instance(1, host="host/0", pod="busy", availability=Availability.UNAVAILABLE)
    assert selector.count_available_instances() == 1
    assert selector.select_instance(now, urgent_demand) is None


def test_booking_takes_time_and_memory_until_it_ends():
    selector = create_selector(InstanceRole.DECODE, instance_count=1)
    selector.update_load(NOW, 0, wait=0, unit_time=0.001, free_tokens=150)
    demand = Demand(token_count=100)
    booking_id = selector.add_booking(NOW, demand, selector.select_instance(NOW, demand))
    choice = selector.select_instance(NOW, demand)
    assert (choice.wait, choice.published_wait, choice.has_room) == (pytest.approx(0.1), 0, False)
    selector.end_booking(booking_id)
    assert selector.select_instance(NOW, demand).has_room
    assert selector.get_wait(NOW, 0) == 0


def test_request_follows_its_cached_prefix():
    selector = create_selector(instance_count=8, prefix_cache_tokens=10_000)
    selector.add_prefixes(5, [11, 2**64 - 1], new_tokens=750)
    demand = Demand(token_count=1000, prefixes=[(11, 0.5), (2**64 - 1, 0.75), (13, 1)])
    choice = selector.select_instance(NOW, demand)
    assert (choice.instance_id, choice.cached_share) == (5, 0.75)
    assert choice.service_time == pytest.approx(0.25)


def test_histories_of_several_instances_are_found_until_they_are_removed():
    selector = create_selector(instance_count=8, prefix_cache_tokens=10_000)
    selector.add_prefixes(2, [11], new_tokens=0)
    selector.add_prefixes(5, [12, 99], new_tokens=0)
    demand = Demand(token_count=1000, prefixes=[(11, 0.5), (12, 0.75)])
    histories = selector.find_histories(demand, max_count=4)
    assert [(each.instance_id, each.token_count, each.key) for each in histories] == [
        (5, 750, 12),
        (2, 500, 11),
    ]
    selector.remove_prefixes(5, [12])
    selector.clear_prefixes(2)
    assert selector.find_histories(demand, max_count=4) == []
    assert selector.select_instance(NOW, Demand(token_count=1000, session_key=99)).instance_id == 5


def test_failing_pod_is_degraded():
    selector = create_selector(instance_count=4)
    changes = [
        selector.record_result(NOW + index, index % 4, NOW + index - 0.5, index % 4 == 3)
        for index in range(40)
    ]
    assert changes.count(OutlierChange.DEGRADED) == 1
    assert selector.get_degraded_pods() == ["pod/3"]


def test_admission_limits_follow_throughput_and_sustained_waits():
    controller = AdmissionController(max_queue_wait=0.5, lateness_tolerance=1)
    initial_limit = controller.get_overdue_limit()
    for _ in range(100):
        controller.record_first_token(NOW)
    assert controller.get_overdue_limit() == initial_limit + 100
    assert controller.get_device_limit() == 16 + 100
    assert controller.estimate_hold_time(NOW, held_count=50) == pytest.approx(0.5)
    limits = [controller.update_wait_limit(NOW + offset, 2) for offset in range(10, 13)]
    assert limits == [1.5, 1.5, 0.5]
    assert controller.get_wait_limit(NOW + 12) == 0.5


def test_rescue_needs_lost_time_and_a_better_alternative():
    policy = RescuePolicy(max_lost_time=0.25)
    assert not policy.try_rescue(lost_time=0.1, remaining_time=5, alternative_time=1)
    assert not policy.try_rescue(lost_time=0.3, remaining_time=1, alternative_time=5)
    assert policy.try_rescue(lost_time=0.3, remaining_time=5, alternative_time=1)


def test_cost_estimate_follows_its_samples():
    estimator = CostEstimator(prior_time_per_unit=0.001)
    assert estimator.estimate_mean(100, 1000) == pytest.approx(1)
    estimator.add_sample(100, 500, 1)
    assert estimator.estimate_mean(100, 1000) == pytest.approx(2)
    assert estimator.estimate_bound(100, 1000) >= 2.5


@pytest.mark.parametrize("value", [-1, math.nan, math.inf])
def test_invalid_unit_count_leaves_cost_estimates_valid(value):
    estimator = CostEstimator(prior_time_per_unit=0.001)
    estimator.add_sample(NOW, value, 1)
    assert estimator.estimate_mean(NOW, 1000) == pytest.approx(1)
    assert estimator.estimate_bound(NOW, value) >= 0


@pytest.mark.parametrize("value", [-1, math.nan, math.inf])
def test_invalid_number_raises_value_error(value):
    selector = create_selector()
    with pytest.raises(ValueError, match="unit_time"):
        selector.update_load(NOW, 0, wait=0, unit_time=value)
    with pytest.raises(ValueError, match="step_work"):
        selector.update_instance(0, host="host", pod="pod", step_work=value)
    with pytest.raises(ValueError, match="share"):
        Demand(token_count=1, prefixes=[(1, value)])
    with pytest.raises(ValueError, match="seconds"):
        selector.add_wait(NOW, 0, value)


@pytest.mark.parametrize(
    ("role", "prefill_host"), [(InstanceRole.PREFILL, ""), (InstanceRole.DECODE, "host/9")]
)
def test_sum_of_bookings_does_not_overflow(role, prefill_host):
    selector = create_selector(role)
    options = {"token_count": 2**32 - 1, "is_urgent": True, "prefill_host": prefill_host}
    demand = Demand(**options, excluded_ids=[1])
    choice = selector.select_instance(NOW, demand)
    assert choice.service_time == DAY
    # 64 bits of nanoseconds hold 106,751 days.
    booking_ids = [selector.add_booking(NOW, demand, choice) for _ in range(150_000)]
    selector.update_load(NOW, 0, wait=1e9)
    assert all(selector.select_instance(NOW, Demand(**options)).instance_id == 1 for _ in range(20))
    for booking_id in booking_ids:
        selector.end_booking(booking_id)
    selector.update_load(NOW, 0, wait=1)
    assert selector.get_wait(NOW, 0) == 1


def test_sum_of_waits_does_not_overflow():
    selector = create_selector()
    for _ in range(100):
        selector.add_wait(NOW, 0, 1e9)
        assert selector.get_wait(NOW, 0) > DAY


@pytest.mark.parametrize("role", [InstanceRole.PREFILL, InstanceRole.DECODE])
def test_extreme_arguments_in_any_order_give_valid_choices(role):
    choose = random.Random(1).choice
    numbers, counts = [0, 1e-300, 0.5, NOW, 1e9, 1e308], [0, 1, 2, 2**32 - 1, 2**64 - 1]
    selector, booking_ids = create_selector(role), [0]

    def book_request():
        demand = Demand(
            token_count=choose(counts),
            prefixes=[(choose(counts), choose([0, 0.5, 1])) for _ in range(2)],
            is_urgent=choose([False, True]),
            prefill_host=choose(["", "host/0"]),
            affinity_key=choose([None, *counts]),
        )
        if choice := selector.select_instance(choose(numbers), demand):
            assert 0 <= choice.wait < 3e9
            assert 0 <= choice.service_time <= DAY
            booking_ids.append(selector.add_booking(choose(numbers), demand, choice))

    operations = [
        book_request,
        lambda: selector.update_instance(
            choose(counts),
            host=choose(["", "host/0"]),
            pod=choose(["", "pod/0"]),
            availability=choose(list(Availability.__members__.values())),
            step_work=choose(numbers),
            attention_tokens=choose(numbers),
            prefix_cache_tokens=choose(counts),
        ),
        lambda: selector.update_load(
            choose(numbers),
            choose(counts),
            wait=choose(numbers),
            unit_time=choose(numbers),
            stream_count=choose(counts),
            free_tokens=choose(counts),
            pending_count=choose([None, *counts]),
        ),
        lambda: selector.add_prefixes(choose(counts), counts, choose(counts)),
        lambda: selector.remove_instance(choose(counts)),
        lambda: selector.confirm_booking(choose(booking_ids[-4:])),
        lambda: selector.end_booking(choose(booking_ids[-4:])),
        lambda: selector.record_result(
            choose(numbers), choose(counts), choose(numbers), choose([False, True])
        ),
    ]
    for _ in range(100_000):
        with contextlib.suppress(TypeError, ValueError):
            choose(operations)()
    assert len(booking_ids) > 1000


def test_documented_example_runs():
    text = (pathlib.Path(__file__).parents[2] / "docs/policy.md").read_text()
    variables = {}
    exec(text.split("```python\n")[1].split("```")[0], variables)
    assert variables["alternative_time"] == pytest.approx(0.4)
