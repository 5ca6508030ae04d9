"""The official client behind nginx, and the HTTP details that proxies and load tools rely on."""

import contextlib
import email.utils
import shutil
import subprocess
import time

import pytest

from support.client import fetch_text, open_connection
from support.command import wait_for_exit
from support.role_cluster import get_loopback_host
from support.waiting import wait_until

NGINX_PORT = 20_999
# Every proxy setting has its default, so nginx sends HTTP/1.0 to the gateway.
NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {{}}
http {{
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .;
  uwsgi_temp_path .; scgi_temp_path .;
  server {{ listen {address}; location / {{ proxy_pass {gateway_url}; }} }}
}}
"""
BODY = {"model": "fake-model", "prompt": "word " * 20, "max_tokens": 4}


@pytest.fixture
def openai():
    return pytest.importorskip("openai")


@pytest.fixture
def start_nginx(tmp_path, exit_stack):
    def start(gateway_url):
        address = f"{get_loopback_host(0)}:{NGINX_PORT}"
        path = tmp_path / "nginx.conf"
        path.write_text(NGINX_CONFIGURATION.format(address=address, gateway_url=gateway_url))
        program = shutil.which("nginx") or "/usr/sbin/nginx"
        nginx = subprocess.Popen([program, "-p", tmp_path, "-c", path, "-e", "stderr"])
        exit_stack.callback(wait_for_exit, nginx)
        exit_stack.callback(nginx.terminate)

        def is_ready():
            with contextlib.suppress(ConnectionRefusedError):
                return fetch_text(f"http://{address}/readyz")[0] == 200

        wait_until(is_ready, "nginx")
        return f"http://{address}"

    return start


def test_stream_that_is_cut_behind_nginx_raises_an_error(start_cluster, start_nginx, openai):
    cluster = start_cluster()
    with openai.OpenAI(base_url=start_nginx(cluster.gateways[0]) + "/v1", api_key="-") as client:
        chunks = client.completions.create(**BODY, stream=True)
        assert "".join(chunk.choices[0].text for chunk in chunks) == cluster.model.compute_text(
            BODY
        )

        stream = client.completions.create(**{**BODY, "max_tokens": 1000}, stream=True)
        next(stream)
        cluster.send_signal("SIGKILL", "gateway/0")
        with pytest.raises(Exception, match=r"incomplete chunked read|Connection error"):
            list(stream)


def test_batch_has_the_text_of_each_prompt(shared_cluster, openai):
    prompts = ["one " * 300, "two", "three " * 20]
    expected_texts = [
        shared_cluster.model.compute_text({**BODY, "prompt": prompt}) for prompt in prompts
    ]
    body = {**BODY, "prompt": prompts}
    with openai.OpenAI(base_url=shared_cluster.gateways[0] + "/v1", api_key="-") as client:
        response = client.completions.create(**body)
        streamed_texts = [""] * len(prompts)
        for chunk in client.completions.create(**body, stream=True):
            streamed_texts[chunk.choices[0].index] += chunk.choices[0].text

    assert [choice.text for choice in response.choices] == expected_texts
    assert streamed_texts == expected_texts
    assert shared_cluster.run_reference(body).split("\n") == expected_texts


@pytest.mark.parametrize("target", ["/health", "{gateway_url}/v1/models"])
def test_target_is_answered_with_the_date(shared_cluster, target):
    gateway_url = shared_cluster.gateways[0]
    with contextlib.closing(open_connection(gateway_url)) as connection:
        connection.request("GET", target.format(gateway_url=gateway_url))
        response = connection.getresponse()

    assert response.status == 200
    date = email.utils.parsedate_to_datetime(response.headers["Date"])
    assert abs(date.timestamp() - time.time()) < 60


def test_refused_burst_gets_different_retry_delays(start_cluster):
    cluster = start_cluster(decode_workers=1, max_streams=1)
    blocking_stream = cluster.start_completion(max_tokens=10_000)
    blocking_stream.wait_for_tokens(1)
    burst = [cluster.start_completion(token_count=1, withholds_last_byte=True) for _ in range(200)]
    for completion in burst:
        completion.send_last_byte()
    delays_s = {completion.wait_for_end().headers["Retry-After"] for completion in burst}
    blocking_stream.cancel()

    assert {completion.status for completion in burst} == {429}
    assert len(delays_s) >= 3
