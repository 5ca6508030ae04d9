"""One cluster with two fake models."""

import json

from support.client import create_prompt, fetch_text

SETTINGS = {"models": "small,large", "pods": 2, "decode_workers": 4}


def test_each_model_answers_from_its_own_instances(start_cluster):
    cluster = start_cluster(**SETTINGS, prefix_cache_tokens=100_000)
    prompt = create_prompt(300)
    completions = [
        cluster.complete_by_transfer(model=model, prompt=prompt) for model in ("small", "large")
    ]

    assert [completion.pod for completion in completions] == ["pod/0", "pod/1"]
    assert completions[0].text != completions[1].text
    assert cluster.run_reference(completions[1].body) == completions[1].text
    models = json.loads(fetch_text(cluster.gateways[0] + "/v1/models")[1])["data"]
    assert sorted(model["id"] for model in models) == ["large", "small"]
    for name, expected_status in (("small", 200), ("large", 200), ("other", 404)):
        assert fetch_text(f"{cluster.gateways[0]}/v1/models/{name}")[0] == expected_status
    assert cluster.start_completion(model="other").wait_for_end().status == 404
    assert cluster.start_completion(model=None).wait_for_end().status == 400
    cluster.assert_promises()


def test_failover_stays_within_the_model(start_cluster):
    cluster = start_cluster(**SETTINGS)
    cluster.inject_fault("kill", "pod/1")
    stream = cluster.start_completion(model="large", max_tokens=60)
    stream.wait_for_tokens(3)
    cluster.inject_fault("kill", cluster.get_decode_worker(stream))

    cluster.assert_succeeded(stream)
    admissions = cluster.events.wait_for_count(2, "admit", request_id=stream.request_id)
    assert {event["node"] for event in admissions} == {"decode/1", "decode/3"}
    assert cluster.complete_by_transfer(model="small").pod == "pod/0"
    cluster.assert_promises()
