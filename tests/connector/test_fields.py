"""A release of vLLM with a new field fails here until someone has decided what it changes."""

import dataclasses
import inspect

import pytest
import vllm.config
from vllm.lora.request import LoRARequest
from vllm.multimodal.inputs import MultiModalFeatureSpec
from vllm.v1.request import Request

from kvhandoff.vllm._fields import FIELDS_BY_CLASS

REQUEST_CLASSES = {cls.__name__: cls for cls in (Request, LoRARequest, MultiModalFeatureSpec)}


@pytest.mark.parametrize("class_name", FIELDS_BY_CLASS)
def test_every_field_is_classified_once(class_name):
    cls = REQUEST_CLASSES.get(class_name) or getattr(vllm.config, class_name)
    if dataclasses.is_dataclass(cls):
        names = {field.name for field in dataclasses.fields(cls)}
    else:
        names = set(inspect.signature(cls).parameters)
    classified_names = " ".join(FIELDS_BY_CLASS[class_name]).split()
    assert names
    assert sorted(names.difference(classified_names)) == []
    assert len(classified_names) == len(set(classified_names))
