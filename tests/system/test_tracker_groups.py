"""A cluster whose pods and decode workers are divided between two groups of trackers."""

from support.waiting import wait_until

PODS = [f"pod/{index}" for index in range(4)]
GROUPS = [{f"tracker/{index}" for index in range(first, first + 3)} for first in (0, 3)]


def test_each_group_judges_its_own_pods_and_serves_without_the_other(start_role_cluster):
    cluster = start_role_cluster(tracker_group_count=2)
    for index in range(len(PODS)):
        cluster.start_pod(index)
    cluster.wait_until_ready(*PODS)
    admitters = {pod: cluster.events.wait_for("readmit", pod=pod)["node"] for pod in PODS}
    first_pods, second_pods = ([pod for pod in PODS if admitters[pod] in each] for each in GROUPS)
    assert first_pods
    assert second_pods

    def wait_for_handoff(pods):
        def has_handoff():
            completion = cluster.complete()
            cluster.assert_succeeded(completion)
            return completion.pod in pods

        wait_until(has_handoff, f"a handoff from one of {pods}")

    wait_for_handoff(first_pods)
    for tracker in GROUPS[0]:
        cluster.send_signal("SIGKILL", tracker)
    for pod in first_pods:
        cluster.events.wait_for("view", node="gateway/0", pod=pod, verdict="unknown")
    wait_for_handoff(second_pods)

    cluster.send_signal("SIGKILL", f"{second_pods[0]}/rank/0")
    cluster.events.wait_for("view", node="gateway/0", pod=second_pods[0], verdict="dead")
