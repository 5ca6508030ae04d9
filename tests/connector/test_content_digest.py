"""LoRA adapters, media and embeddings are compared by their content."""

import json
import shutil
import struct
from types import SimpleNamespace

import pytest
import safetensors.torch
import torch
from vllm import SamplingParams
from vllm.config import ECTransferConfig, MultiModalConfig
from vllm.lora.request import LoRARequest
from vllm.multimodal import inputs
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_utils
from vllm.v1.request import Request

from handoffs import (
    assert_computed_locally,
    assert_transferred,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
)
from kvhandoff.vllm import _identity
from kvhandoff.vllm._configuration import list_engine_problems
from synthetic_engine import BLOCK_SIZE, create_config

PROMPT = create_prompt(200)


def write_adapter(directory, value, **settings):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir()
    defaults = {"r": 8, "lora_alpha": 8, "target_modules": ["k_proj", "v_proj"]}
    (directory / "adapter_config.json").write_text(json.dumps(defaults | settings))
    tensors = {"k_proj.lora_A.weight": torch.full((8, 256), value)}
    safetensors.torch.save_file(tensors, directory / "adapter_model.safetensors")
    return directory


class EngineCore:
    """Has the executor through which vLLM's engine core loads adapters."""

    def __init__(self, start_engine, role, **arguments):
        self.model_executor = SimpleNamespace(add_lora=lambda _: True, remove_lora=lambda _: True)
        arguments |= {"enable_lora": True, "max_cpu_loras": 1}
        self.engine = start_engine(role, arguments=arguments)
        self.inputs = {}

    def load_adapter(self, directory, name="tenant", adapter_id=1):
        request = LoRARequest(name, adapter_id, str(directory), load_inplace=True)
        assert self.model_executor.add_lora(request)
        self.inputs = {"lora_request": LoRARequest(name, adapter_id, str(directory))}


@pytest.fixture
def adapter(tmp_path):
    return write_adapter(tmp_path / "adapter", 1.0)


@pytest.fixture
def cores(start_engine, adapter):
    """A prefill and a decode instance that have loaded `adapter`."""
    cores = [EngineCore(start_engine, role) for role in ("kv_producer", "kv_consumer")]
    for core in cores:
        core.load_adapter(adapter)
    return cores


def run_handoff(prefill, decode, prompt=PROMPT):
    parameters = run_prefill(prefill.engine, prompt, inputs=prefill.inputs)
    prefill.engine.run_step()  # The state of an adapter is published after its last step.
    return run_decode(decode.engine, prompt, parameters, inputs=decode.inputs)


@pytest.mark.parametrize("adapter_id", [1, 2], ids=["in place", "unloaded first"])
@pytest.mark.parametrize("change", [{"value": 2.0}, {"value": 1.0, "lora_alpha": 16}], ids=str)
def test_rolling_update_of_an_adapter(cores, adapter, adapter_id, change):
    write_adapter(adapter, **change)
    cores[0].load_adapter(adapter, adapter_id=adapter_id)
    assert_computed_locally(run_handoff(*cores))
    cores[1].load_adapter(adapter, adapter_id=adapter_id)
    assert_transferred(run_handoff(*cores, create_prompt(200, seed=1)))


@pytest.mark.parametrize("setting", ["alpha_pattern", "rank_pattern"])
def test_order_of_an_adapters_patterns_counts(cores, tmp_path, setting):
    """vLLM scales a module by the first pattern that matches it."""
    patterns = [("k_proj", 4), (".*_proj", 16)]
    for index, (core, items) in enumerate(zip(cores, [patterns, patterns[::-1]], strict=True)):
        core.load_adapter(write_adapter(tmp_path / str(index), 1.0, **{setting: dict(items)}))
    assert_computed_locally(run_handoff(*cores))
    cores[1].load_adapter(write_adapter(tmp_path / "copy", 1.0, **{setting: dict(patterns)}))
    assert_transferred(run_handoff(*cores, create_prompt(200, seed=1)))


def test_same_adapter_with_another_name_and_path(cores, tmp_path):
    settings = {"target_modules": ["v_proj", "k_proj"], "base_model_name_or_path": "/other"}
    cores[1].load_adapter(write_adapter(tmp_path / "copy", 1.0, **settings), "other", 2)
    assert_transferred(run_handoff(*cores))


@pytest.mark.parametrize(
    "arguments", [{"lora_target_modules": ["o_proj"]}, {"lora_dtype": "float16"}], ids=str
)
def test_same_adapter_with_other_lora_settings(cores, start_engine, adapter, arguments):
    decode = EngineCore(start_engine, "kv_consumer", **arguments)
    decode.load_adapter(adapter)
    assert_computed_locally(run_handoff(cores[0], decode))


def test_reloaded_adapter_does_not_offer_blocks_of_its_old_weights(cores, adapter):
    prefill = cores[0]
    computed_token_counts = []
    for value in (1.0, 1.0, 2.0, 2.0):
        prefill.load_adapter(write_adapter(adapter, value))
        response = prefill.engine.submit_request(PROMPT, 1, inputs=prefill.inputs)
        run_until(lambda response=response: response.is_finished, prefill.engine)
        computed_token_counts.append(response.computed_token_count)
    assert computed_token_counts == [200, 8, 200, 8]


def test_adapter_that_is_reloaded_during_a_prefill(cores, adapter):
    prefill, decode = cores
    parameters = {"do_remote_decode": True}
    response = prefill.engine.submit_request(PROMPT, 1, parameters, inputs=prefill.inputs)
    prefill.engine.run_step()
    write_adapter(adapter, 2.0)
    for core in cores:
        core.load_adapter(adapter)
    run_until(lambda: response.is_finished, prefill.engine)
    response = run_decode(decode.engine, PROMPT, response.parameters, inputs=decode.inputs)
    assert response.computed_token_count >= len(PROMPT)


@pytest.mark.parametrize("cause", ["eviction", "removal"])
def test_replaced_files_matter_once_a_worker_may_read_them(cores, adapter, cause):
    write_adapter(adapter, 2.0, lora_alpha=16)
    assert_transferred(run_handoff(*cores))
    if cause == "eviction":
        cores[0].model_executor.add_lora(LoRARequest("other", 2, str(adapter)))
    else:
        cores[0].model_executor.remove_lora(1)
    assert run_handoff(*cores, create_prompt(200, seed=1)).computed_token_count >= 200


@pytest.mark.parametrize("directory_name", ["adapter", "other"])
@pytest.mark.parametrize("is_added_again", [False, True])
def test_request_with_load_inplace_replaces_the_adapter(
    cores, adapter, tmp_path, directory_name, is_added_again
):
    """With that flag, a worker reads the request's files in each step that computes the request."""
    prefill, directory = cores[0], tmp_path / directory_name
    inputs = {"lora_request": LoRARequest("tenant", 1, str(directory), load_inplace=True)}
    response = prefill.engine.submit_request(create_prompt(10, seed=1), 1, inputs=inputs)
    if is_added_again:
        prefill.load_adapter(adapter)
    write_adapter(directory, 2.0, lora_alpha=16)
    run_until(lambda: response.is_finished, prefill.engine)
    assert run_handoff(*cores).computed_token_count >= len(PROMPT)


def test_waiting_request_that_can_reload_the_previous_path(cores, adapter, tmp_path):
    prefill = cores[0]
    prefill.engine.submit_request(PROMPT, 1, inputs=prefill.inputs)
    new_adapter = write_adapter(tmp_path / "new", 2.0)
    for core in cores:
        core.load_adapter(new_adapter)
    prefill.model_executor.add_lora(LoRARequest("other", 2, str(adapter)))
    assert run_handoff(*cores).computed_token_count >= len(PROMPT)
    prefill.load_adapter(new_adapter)
    assert_transferred(run_handoff(*cores, create_prompt(200, seed=1)))


def test_unreadable_adapter_matches_nothing(cores, adapter):
    (adapter / "adapter_model.safetensors").write_bytes(b"truncated")
    for core in cores:
        core.load_adapter(adapter)
    assert run_handoff(*cores).computed_token_count >= len(PROMPT)


def create_image(identifier, value, offset=0):
    pixels = torch.zeros(3, 64, 64)
    pixels[1, 32, 32] = value
    element = inputs.MultiModalFieldElem(pixels, inputs.MultiModalBatchedField())
    data = inputs.MultiModalKwargsItem({"pixel_values": element})
    position = inputs.PlaceholderRange(offset, 16)
    return inputs.MultiModalFeatureSpec(data, "image", identifier, position)


def compute_digest(config, *media, **arguments):
    request = Request("id", PROMPT, SamplingParams(), None, mm_features=list(media), **arguments)
    identifier = _identity.RequestIdentifier(config)
    identifier.add_request(request)
    return identifier.compute_digest(request)


@pytest.fixture
def config(model):
    config = create_config(model, "kv_producer")
    config.model_config.multimodal_config = MultiModalConfig()
    return config


def test_media_are_compared_by_content(config):
    expected = compute_digest(config, create_image("a", 1))
    assert compute_digest(config, create_image("b", 1)) == expected
    assert compute_digest(config, create_image("a", 2)) != expected
    assert compute_digest(config, create_image("a", 1, offset=1)) != expected


def test_media_match_on_an_instance_that_allows_missing_embeddings(config):
    expected = compute_digest(config, create_image("a", 1))
    # vLLM sets it on every decode instance.
    config.model_config.multimodal_config.allow_missing_mm_embeddings = True
    assert compute_digest(config, create_image("b", 1)) == expected


def test_media_of_an_encoder_instance_are_compared_by_key(config):
    images = [create_image(key, 1) for key in "aab"]
    for image in images:
        grid = inputs.MultiModalFieldElem(torch.tensor([1, 8, 8]), inputs.MultiModalBatchedField())
        image.data = inputs.MultiModalKwargsItem({"image_grid_thw": grid})
    digests = [compute_digest(config, image) for image in images]
    assert digests[0] == digests[1] != digests[2]


def test_reused_media_uuid_hits_no_cached_state_of_another_image(config):
    """The prefill instance would offer that state under the new image's digest."""
    kv_cache_utils.init_none_hash(sha256)
    identifier = _identity.RequestIdentifier(config)
    hasher = kv_cache_utils.get_request_block_hasher(BLOCK_SIZE, sha256)
    images = [create_image("uuid", value) for value in (1, 1, 2)]
    requests = [
        Request("id", PROMPT, SamplingParams(), None, mm_features=[image], block_hasher=hasher)
        for image in images
    ]
    for request in requests:
        identifier.add_request(request)
    assert requests[0].block_hashes == requests[1].block_hashes
    assert set(requests[0].block_hashes).isdisjoint(requests[2].block_hashes)
    assert images[0].identifier == images[1].identifier != images[2].identifier


def test_encoder_cache_connector_gets_no_uuid_of_the_rust_frontend(config):
    config.ec_transfer_config = ECTransferConfig()
    image = create_image("uuid", 1)
    image.mm_hash = "content"
    compute_digest(config, image)
    assert image.identifier == "content"


def test_media_without_content_match_nothing(config):
    image = create_image("a", 1)
    image.data = None
    assert compute_digest(config, image) != compute_digest(config, image)


def test_media_settings_affect_only_requests_with_media(config):
    image = create_image("a", 1)
    text_digest, image_digest = compute_digest(config), compute_digest(config, image)
    config.model_config.multimodal_config.mm_encoder_attn_dtype = "fp8"
    assert compute_digest(config) == text_digest
    assert compute_digest(config, image) != image_digest


def test_media_cache_in_shared_memory_is_refused(config):
    config.model_config.multimodal_config.mm_processor_cache_type = "shm"
    [problem] = list_engine_problems(config)
    assert "mm_processor_cache_type" in problem


@pytest.mark.parametrize("uses_mrope", [False, True])
def test_video_pruning_is_refused_if_it_changes_positions(config, monkeypatch, uses_mrope):
    monkeypatch.setattr(type(config.model_config), "uses_mrope", uses_mrope)
    assert list_engine_problems(config) == []
    config.model_config.multimodal_config.video_pruning_rate = 0.5
    problems = list_engine_problems(config)
    assert ["video_pruning_rate" in problem for problem in problems] == [True] * uses_mrope


def test_prompt_embeddings(config):
    digests = [
        compute_digest(config, prompt_embeds=torch.full((len(PROMPT), 256), value))
        for value in (1.0, 1.0, 2.0)
    ]
    assert digests[0] == digests[1] != digests[2]


@pytest.mark.parametrize("token_ids", [[], [0, 1, 200_000, 2**40], [5, -1]])
def test_token_ids_are_hashed_as_signed_64_bit_integers(token_ids):
    """Instances of different releases compare these digests."""
    assert _identity.pack_token_ids(token_ids) == struct.pack(f"{len(token_ids)}q", *token_ids)
