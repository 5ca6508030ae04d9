"""On real engines, state moves exactly if the weights, the adapter and the media are equal."""

import base64
import contextlib
import io
import json
import re
import secrets
import shutil
import sys
import urllib.error
from pathlib import Path

import pytest
import safetensors.torch
import torch
import transformers
from huggingface_hub import try_to_load_from_cache
from PIL import Image

from harness.adapters import write_adapter
from harness.engine import ENVIRONMENT, MODEL, START_TIMEOUT_S, download_model
from harness.processes import ProcessGroup, fetch_json, fetch_text, find_free_port

FLAGS = (
    "--served-model-name base --enforce-eager --max-model-len 256 --max-num-batched-tokens 256 "
    "--block-size 32 --max-num-seqs 4 --kv-cache-memory-bytes 268435456 --host 127.0.0.1"
)
TIMEOUT_S = 300
# Longer than one block, so that the prefix cache keeps a part of it.
PROMPT = "This is a short story about a harbor, as my grandmother told it to me. " * 3 + "One day,"


class Instance:
    def __init__(self, log_path, role, model, flags):
        port = find_free_port()
        connector = {
            "kv_connector": "KvHandoffConnector",
            "kv_connector_module_path": "kvhandoff.vllm",
            "kv_role": role,
            "kv_load_failure_policy": "recompute",
        }
        command = [Path(sys.executable).with_name("vllm"), "serve", model, *FLAGS.split(), *flags]
        command += ["--port", port, "--kv-transfer-config", json.dumps(connector)]
        environment = ENVIRONMENT | {"VLLM_ALLOW_RUNTIME_LORA_UPDATING": "1"}
        self.url = f"http://127.0.0.1:{port}"
        self.group = ProcessGroup(command, log_path, environment)
        self._log_path = log_path

    def read_fingerprints(self):
        return re.findall(r"KV handoff fingerprint (\w+)", self._log_path.read_text())

    def load_adapter(self, name, directory):
        body = {"lora_name": name, "lora_path": str(directory), "load_inplace": True}
        fetch_text(self.url + "/v1/load_lora_adapter", body, TIMEOUT_S)

    def complete_chat(self, content=PROMPT, **fields):
        messages = [{"role": "user", "content": content}]
        body = {"model": "base", "messages": messages, "max_tokens": 8, "temperature": 0}
        return fetch_json(self.url + "/v1/chat/completions", body | fields, TIMEOUT_S)

    def run_prefill(self, content=PROMPT, **fields):
        fields |= {"max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
        return self.complete_chat(content, **fields)["kv_transfer_params"]

    def run_decode(self, parameters, content=PROMPT, **fields):
        """Returns `kv_path`. The response has to equal one that this instance computes alone."""
        fields |= {"logprobs": True, "ignore_eos": True}
        actual = self.complete_chat(content, kv_transfer_params=parameters, **fields)
        expected = self.complete_chat(content, cache_salt=secrets.token_hex(8), **fields)
        assert actual["choices"][0]["message"] == expected["choices"][0]["message"]
        assert get_logprobs(actual) == pytest.approx(get_logprobs(expected), abs=1e-3)
        return actual["kv_transfer_params"]["kv_path"]


def wait_until_ready(*instances):
    for instance in instances:
        instance.group.wait_for_url(instance.url + "/health", START_TIMEOUT_S)


def get_logprobs(response):
    return [token["logprob"] for token in response["choices"][0]["logprobs"]["content"]]


@pytest.fixture
def start_instance(tmp_path):
    with contextlib.ExitStack() as stack:

        def start(role, model, *flags):
            log_path = tmp_path / f"{role}-{secrets.token_hex(4)}.log"
            instance = Instance(log_path, role, model, ("--dtype", "float32", *flags))
            stack.callback(instance.group.kill)
            return instance

        yield start


@pytest.fixture(scope="module")
def model_directory():
    download_model()
    return Path(try_to_load_from_cache(MODEL, "config.json")).parent


def test_checkpoint(start_instance, model_directory, tmp_path):
    changed_directory = shutil.copytree(model_directory, tmp_path / "changed")
    tensors = safetensors.torch.load_file(model_directory / "model.safetensors")
    tensors["model.layers.3.input_layernorm.weight"] *= 2
    safetensors.torch.save_file(tensors, changed_directory / "model.safetensors", {"format": "pt"})
    changed_prefill = start_instance("kv_producer", changed_directory)
    prefill = start_instance("kv_producer", model_directory, "--max-model-len", 128, "--seed", 7)
    decode = start_instance("kv_consumer", MODEL)
    wait_until_ready(changed_prefill, prefill, decode)
    assert decode.run_decode(changed_prefill.run_prefill()) == "local_prefill"
    assert decode.run_decode(prefill.run_prefill()) == "transfer"


def test_fingerprint_at_another_tensor_parallel_size(start_instance, model_directory, tmp_path):
    model = write_vision_model(tmp_path / "model", model_directory)
    single, double = (
        start_instance("kv_producer", model, "--tensor-parallel-size", size) for size in (1, 2)
    )
    wait_until_ready(single, double)
    [fingerprint] = single.read_fingerprints()
    assert double.read_fingerprints() == [fingerprint] * 2


def test_rolling_update_of_an_adapter(start_instance, model_directory, tmp_path):
    adapter = write_adapter(tmp_path / "adapter", model_directory, seed=1)
    flags = "--enable-lora", "--lora-modules", f"tenant={adapter}"
    prefill = start_instance("kv_producer", model_directory, *flags)
    decode = start_instance("kv_consumer", model_directory, *flags)
    wait_until_ready(prefill, decode)

    def run_handoff(decode_adapter_name):
        return decode.run_decode(prefill.run_prefill(model="tenant"), model=decode_adapter_name)

    assert run_handoff("tenant") == "transfer"
    prefill.load_adapter("tenant", write_adapter(adapter, model_directory, seed=2))
    assert run_handoff("tenant") == "local_prefill"
    # Both prefix caches still have the old version's blocks of this prompt.
    decode.load_adapter("tenant", adapter)
    assert run_handoff("tenant") == "transfer"
    decode.load_adapter("copy", shutil.copytree(adapter, tmp_path / "copy"))
    assert run_handoff("copy") == "transfer"


def write_vision_model(directory, model_directory):
    """Writes a small Idefics3 with random weights."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(model_directory)
    tokens = ["<image>", "<fake_token_around_image>", "<end_of_utterance>", "<global-img>"]
    tokenizer.add_tokens(tokens, special_tokens=True)
    sizes = {"hidden_size": 128, "intermediate_size": 128, "num_attention_heads": 2}
    sizes |= {"num_hidden_layers": 2, "initializer_range": 0.1}
    config = transformers.Idefics3Config(
        vision_config={"image_size": 64, "patch_size": 8, **sizes},
        text_config={"model_type": "llama", "vocab_size": len(tokenizer), **sizes},
        image_token_id=tokenizer.convert_tokens_to_ids("<image>"),
        pad_token_id=tokenizer.pad_token_id,
    )
    torch.manual_seed(0)
    transformers.Idefics3ForConditionalGeneration(config).save_pretrained(directory)
    size = {"longest_edge": 64}
    transformers.Idefics3Processor(
        transformers.Idefics3ImageProcessorPil(size=size, max_image_size=size),
        tokenizer,
        image_seq_len=16,
        chat_template=tokenizer.chat_template,
    ).save_pretrained(directory)
    return directory


def create_image_content(color, **fields):
    Image.new("RGB", (64, 64), color).save(buffer := io.BytesIO(), "PNG")
    url = "data:image/png;base64," + base64.b64encode(buffer.getvalue()).decode()
    return [{"type": "image_url", "image_url": {"url": url}, **fields}]


def test_images(start_instance, model_directory, tmp_path):
    model = write_vision_model(tmp_path / "model", model_directory)
    prefill = start_instance("kv_producer", model)
    decode = start_instance("kv_consumer", shutil.copytree(model, tmp_path / "copy"))
    wait_until_ready(prefill, decode)
    blue, green = (create_image_content(color, uuid="photo") for color in ("blue", "green"))
    assert decode.run_decode(prefill.run_prefill(blue), green) == "local_prefill"
    red = create_image_content("red")
    for _ in range(2):  # The second time, the image comes from vLLM's processor cache.
        assert decode.run_decode(prefill.run_prefill(red), red) == "transfer"


def test_client_identifier_selects_no_other_image(start_instance, model_directory, tmp_path):
    model = write_vision_model(tmp_path / "model", model_directory)
    instance = start_instance("kv_consumer", model, "--enable-scale-out")
    wait_until_ready(instance)

    def post_json(path, body):
        return fetch_json(instance.url + path, body, TIMEOUT_S)

    def complete_chat(color, **fields):
        content = create_image_content(color, **fields)
        return get_logprobs(instance.complete_chat(content, logprobs=True, ignore_eos=True))

    def render_chat(color):
        messages = [{"role": "user", "content": create_image_content(color)}]
        return post_json("/v1/chat/completions/render", {"messages": messages, "max_tokens": 1})

    expected = {color: pytest.approx(complete_chat(color), abs=1e-3) for color in ("red", "blue")}
    assert complete_chat("red", uuid="photo") == expected["red"] != complete_chat("blue")
    assert complete_chat("blue", uuid="photo") == expected["blue"]

    # Plain vLLM would store the blue tensors as those of the red image.
    request = render_chat("blue")
    request["features"]["mm_hashes"] = render_chat("red")["features"]["mm_hashes"]
    # vLLM's range includes the tokens around the image, with which its engine would stop.
    [placeholder] = request["features"]["mm_placeholders"]["image"]
    placeholder |= {"offset": placeholder["offset"] + 2, "length": 16}
    post_json("/inference/v1/generate", request)
    assert complete_chat("red") == expected["red"]

    request["features"] |= {"kwargs_data": None, "mm_metadata": None}
    for send_without_content in (
        lambda: complete_chat("red", uuid="photo", image_url=None),
        lambda: post_json("/inference/v1/generate", request),
    ):
        with pytest.raises(urllib.error.HTTPError, match="400"):
            send_without_content()
