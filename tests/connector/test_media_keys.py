"""The API server of an instance with the connector finds cached media only by their content."""

import asyncio
from unittest import mock

import pytest
import tokenizers
import torch
import transformers
from PIL import Image
from vllm.entrypoints.scale_out.token_in_token_out.protocol import GenerateRequest
from vllm.entrypoints.scale_out.token_in_token_out.serving import ServingTokens
from vllm.exceptions import VLLMValidationError
from vllm.renderers import renderer_from_config

from kvhandoff.vllm import register_connector
from synthetic_engine import create_config

TOKENS = ["<|endoftext|>", "<|image_pad|>", "<|video_pad|>", "<|vision_start|>", "<|vision_end|>"]
IMAGE_TOKEN_ID, VIDEO_TOKEN_ID = 1, 2
HIDDEN_SIZE = 256


@pytest.fixture(scope="module")
def vision_model(tmp_path_factory):
    """Qwen2-VL without weights."""
    directory = tmp_path_factory.mktemp("vision")
    vocabulary = {token: index for index, token in enumerate(TOKENS)}
    backend = tokenizers.Tokenizer(tokenizers.models.WordLevel(vocabulary, TOKENS[0]))
    tokenizer = transformers.PreTrainedTokenizerFast(tokenizer_object=backend)
    tokenizer.add_tokens(TOKENS, special_tokens=True)
    transformers.Qwen2VLProcessor(
        transformers.Qwen2VLImageProcessor(), tokenizer, transformers.Qwen2VLVideoProcessor()
    ).save_pretrained(directory)
    transformers.Qwen2VLConfig(
        architectures=["Qwen2VLForConditionalGeneration"],
        text_config={"hidden_size": HIDDEN_SIZE, "num_attention_heads": 8, "dtype": "bfloat16"},
        image_token_id=IMAGE_TOKEN_ID,
        video_token_id=VIDEO_TOKEN_ID,
    ).save_pretrained(directory)
    return directory


def create_renderer(model, has_connector=True):
    register_connector()
    config = create_config(model, "kv_consumer", skip_tokenizer_init=False)
    if not has_connector:
        config.kv_transfer_config = None
    return renderer_from_config(config)


@pytest.fixture(scope="module")
def renderer(vision_model):
    return create_renderer(vision_model)


def render_item(renderer, item, uuid=None, modality="image"):
    """Returns the item's cache key, and its tensors unless the engine core has them cached."""
    prompt = {
        "prompt_token_ids": [IMAGE_TOKEN_ID if modality == "image" else VIDEO_TOKEN_ID],
        "multi_modal_data": {modality: item if isinstance(item, dict) else [item]},
        "multi_modal_uuids": {modality: [uuid]},
    }
    [result] = renderer.render_cmpl([prompt])
    return result["mm_hashes"][modality][0], result["mm_kwargs"][modality][0]


def create_image(color):
    return Image.new("RGB", (56, 56), color)


def test_reused_uuid_selects_no_other_image(renderer):
    red_key, red = render_item(renderer, create_image("red"), "photo")
    blue_key, blue = render_item(renderer, create_image("blue"), "photo")
    assert blue_key != red_key
    assert not torch.equal(blue.get_data()["pixel_values"], red.get_data()["pixel_values"])
    assert render_item(renderer, create_image("red"), "other") == (red_key, None)


def test_uuid_cannot_name_the_content_hash_of_another_image(renderer):
    key, _ = render_item(renderer, create_image("green"))
    assert render_item(renderer, create_image("yellow"), key)[0] != key


def test_embeddings_are_found_by_content(renderer):
    def get_key(value):
        embeddings = torch.full((4, HIDDEN_SIZE), value)
        item = {"image_embeds": embeddings, "image_grid_thw": torch.tensor([[1, 4, 4]])}
        return render_item(renderer, item, "embeddings")[0]

    assert get_key(1.0) == get_key(1.0) != get_key(2.0)


@pytest.mark.parametrize(
    ("modality", "item"),
    [("image", None), ("video", None), ("image", {"image_grid_thw": torch.tensor([[1, 4, 4]])})],
    ids=["image", "video", "metadata"],
)
def test_uuid_without_content_is_refused(renderer, modality, item):
    render_item(renderer, create_image("white"), "stored")
    with pytest.raises(VLLMValidationError, match=f"{modality} 0 has no content"):
        render_item(renderer, item, "stored", modality)


@pytest.mark.usefixtures("renderer")
def test_instance_without_the_connector_keeps_uuids(vision_model):
    plain = create_renderer(vision_model, has_connector=False)
    assert render_item(plain, create_image("red"), "photo")[0].endswith("photo")


@pytest.mark.usefixtures("renderer")
def test_preprocessed_media_are_found_by_content():
    def get_key(serialized_tensors):
        features = {
            "mm_hashes": {"image": ["name"]},
            "mm_placeholders": {"image": [{"offset": 0, "length": 1}]},
            "kwargs_data": serialized_tensors and {"image": [serialized_tensors]},
        }
        request = GenerateRequest(token_ids=[1], sampling_params={}, features=features)
        serving = object.__new__(ServingTokens)
        serving._check_model = mock.AsyncMock(return_value="an error, which ends the request")
        asyncio.run(serving.serve_tokens(request, None))
        return request.features.mm_hashes["image"][0]

    assert get_key("AAAA") == get_key("AAAA") != get_key("BBBB")
    with pytest.raises(VLLMValidationError, match="image 0 has no content"):
        get_key(None)
