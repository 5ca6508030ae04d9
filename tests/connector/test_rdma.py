"""The connector's RDMA options. tests/rdma has the transfers."""

from types import SimpleNamespace

import pytest
import torch

from kvhandoff.vllm._worker import find_pci_address


def test_missing_device_stops_the_start(start_engine):
    with pytest.raises(RuntimeError, match=r"transport rdma (found no port for|requires)"):
        start_engine("kv_producer", {"transport": "rdma", "rdma_device": "absent0"})


def test_traffic_class_is_one_byte(start_engine):
    with pytest.raises(ValueError, match="rdma_traffic_class is 256"):
        start_engine("kv_producer", {"rdma_traffic_class": 256})


def test_pci_address_has_the_format_of_sysfs(monkeypatch):
    properties = SimpleNamespace(pci_domain_id=0, pci_bus_id=0x3B, pci_device_id=1)
    monkeypatch.setattr(torch.cuda, "is_initialized", lambda: True)
    monkeypatch.setattr(torch.cuda, "current_device", lambda: 2)
    monkeypatch.setattr(torch.cuda, "get_device_properties", {2: properties}.get)
    assert find_pci_address() == "0000:3b:01.0"
