"""The gateway as the HTTP proxy of a mock router, which calls the two instances in turn."""

import contextlib
import json
import socket

from support.client import create_prompt, open_connection
from support.waiting import wait_until

DECODE_API_PORT = 20_998


def post_completion(url, target_url, body):
    with contextlib.closing(open_connection(url)) as connection:
        connection.request("POST", target_url + "/v1/completions", json.dumps(body))
        response = connection.getresponse()
        assert response.status == 200, response.read()
        return json.load(response)


def test_router_gets_a_handoff_while_a_pod_runs_and_none_after_it_dies(start_role_cluster):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        proxy_port = listener.getsockname()[1]
    cluster = start_role_cluster()
    cluster.start_pod(0)
    cluster.start_decode_worker(1, api_port=DECODE_API_PORT)
    cluster.start_gateway(1, proxy_port=proxy_port)
    cluster.wait_until_ready("pod/0")
    # The router names decode/1, which loads only once it has a lease for the pod.
    cluster.events.wait_for("view", node="decode/1", pod="pod/0", verdict="healthy")
    expected_gauges = {"kvhandoff_prefill_instances": 1, "kvhandoff_connected_workers": 2}
    wait_until(
        lambda: expected_gauges.items() <= cluster.get_metrics("gateway/1").items(), "the instances"
    )
    proxy_url, decode_url = (
        f"http://127.0.0.1:{proxy_port}",
        f"http://{cluster.host}:{DECODE_API_PORT}",
    )

    def route_request():
        body = {"prompt": create_prompt(200), "max_tokens": 4}
        fields = {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
        parameters = post_completion(proxy_url, "", body | fields).get("kv_transfer_params")
        response = post_completion(proxy_url, decode_url, body | {"kv_transfer_params": parameters})
        assert response["choices"] == post_completion(proxy_url, decode_url, body)["choices"]
        return parameters

    assert route_request() is not None
    cluster.events.wait_for("first_token", node="decode/1", reason="transfer")
    cluster.send_signal("SIGKILL", "pod/0/rank/0")
    assert route_request() is None
