"""A release of vLLM with a new field fails here until someone has decided whether a replay may
ignore it."""

import dataclasses
import sys
from unittest import mock

import msgspec
import pytest
from vllm.config import ModelConfig, VllmConfig
from vllm.sampling_params import SamplingParams
from vllm.v1.engine import EngineCoreRequest

from kvhandoff.vllm._fields import FIELDS_BY_CLASS
from kvhandoff.vllm._limits import compute_validation_digest
from kvhandoff.vllm._plugins import PROCESSOR_GROUP, hash_plugins, load_processor_classes
from kvhandoff.vllm._replay_digest import (
    REPLAY_FIELDS_BY_CLASS,
    compute_request_digest,
    list_compared_names,
)
from synthetic_engine import create_config


def create_request(sampling):
    return EngineCoreRequest("id", [1, 2], None, sampling, None, 0, None, None, None)


def create_renderer(vocabulary):
    return mock.Mock(**{"tokenizer.get_vocab.return_value": vocabulary})


@pytest.mark.parametrize("cls", [SamplingParams, EngineCoreRequest, VllmConfig, ModelConfig])
def test_every_field_is_classified_once(cls):
    if dataclasses.is_dataclass(cls):
        names = {field.name for field in dataclasses.fields(cls)}
        names &= set(FIELDS_BY_CLASS[cls.__name__].unrelated.split())  # See test_fields.py.
    else:
        names = set(cls.__struct_fields__)
    fields = REPLAY_FIELDS_BY_CLASS[cls.__name__]
    classified_names = " ".join(fields).split()
    assert sorted(names.difference(classified_names)) == []
    assert len(classified_names) == len(set(classified_names))
    assert list_compared_names(cls) == sorted(names.intersection(fields.compared.split()))


def test_field_of_a_later_release_is_compared(model):
    later_class = msgspec.defstruct("Later", [("new_penalty", int, 0)], bases=(SamplingParams,))
    config, renderer = create_config(model, "kv_consumer"), create_renderer({})
    digests = [
        compute_request_digest(config, renderer, create_request(later_class(new_penalty=value)))
        for value in (0, 0, 1)
    ]
    assert digests[0] == digests[1] != digests[2]


def test_digest_covers_the_vocabulary(model):
    config, request = create_config(model, "kv_consumer"), create_request(SamplingParams())
    digests = [
        compute_request_digest(config, create_renderer(vocabulary), request)
        for vocabulary in ({"a": 0, "b": 1}, {"b": 1, "a": 0}, {"a": 0, "c": 1})
    ]
    assert digests[0] == digests[1] != digests[2]


def test_digest_ignores_the_capacity_and_the_seed_of_an_instance(model):
    request, renderer = create_request(SamplingParams()), create_renderer({})
    arguments = {"max_model_len": 512, "seed": 7, "served_model_name": "a"}
    configs = create_config(model, "kv_consumer"), create_config(model, "kv_both", **arguments)
    assert len({compute_request_digest(config, renderer, request) for config in configs}) == 1


def clear_plugin_caches():
    hash_plugins.cache_clear()
    load_processor_classes.cache_clear()
    sys.modules.pop("custom", None)


@pytest.fixture
def compute_plugin_digests(model, tmp_path):
    """Returns both digests of an instance that has the module `custom` in a new directory."""
    request, renderer = create_request(SamplingParams()), create_renderer({})

    def compute_digests(group="unrelated", version="1", value=0, processors=None, is_parser=False):
        config = create_config(model, "kv_consumer")
        directory = tmp_path / str(len(list(tmp_path.iterdir())))
        (metadata := directory / "custom.dist-info").mkdir(parents=True)
        (metadata / "METADATA").write_text(f"Name: custom\nVersion: {version}\n")
        (metadata / "entry_points.txt").write_text(f"[{group}]\ncustom = custom:Plugin\n")
        (directory / "custom.py").write_text(f"class Plugin:\n    value = {value}\n")
        config.model_config.logits_processors = processors
        config.structured_outputs_config.reasoning_parser_plugin = "custom.py" * is_parser
        clear_plugin_caches()
        with pytest.MonkeyPatch.context() as patch:
            patch.syspath_prepend(directory)
            patch.chdir(directory)
            digest = compute_request_digest(config, renderer, request)
            return digest, compute_validation_digest(config)

    yield compute_digests
    clear_plugin_caches()


@pytest.mark.parametrize(
    ("settings", "change"),
    [
        ({}, {"group": PROCESSOR_GROUP}),
        ({"group": PROCESSOR_GROUP}, {"version": "2"}),
        ({"group": PROCESSOR_GROUP}, {"value": 1}),
        ({"processors": ["custom:Plugin"]}, {"value": 1}),
        ({}, {"group": "vllm.general_plugins"}),
        ({"group": "vllm.general_plugins"}, {"version": "2"}),
        ({"is_parser": True}, {"value": 1}),
    ],
    ids=str,
)
def test_digests_cover_plugins(compute_plugin_digests, settings, change):
    expected = compute_plugin_digests(**settings)
    assert compute_plugin_digests(**settings) == expected
    assert set(compute_plugin_digests(**settings | change)).isdisjoint(expected)
