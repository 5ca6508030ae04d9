"""Configurations in which the connector's own settings differ from those of the instance."""

import pytest
from vllm.config import KVTransferConfig
from vllm.distributed.kv_transfer.kv_connector.v1.multi_connector import MultiConnector

from kvhandoff.vllm._configuration import create_options
from synthetic_engine import Engine, create_cache_config, create_config, create_worker_connector
from synthetic_layers import BLOCK_SIZE, AttentionLayer, RecurrentLayer

CHILD = {
    "kv_connector": "KvHandoffConnector",
    "kv_connector_module_path": "kvhandoff.vllm",
    "kv_role": "kv_consumer",
}
RECOMPUTING_CHILD = CHILD | {"kv_load_failure_policy": "recompute"}


def wrap_connectors(*children, role="kv_consumer", policy="recompute"):
    return {
        "kv_connector": "MultiConnector",
        "kv_role": role,
        "kv_load_failure_policy": policy,
        "kv_connector_extra_config": {"connectors": list(children)},
    }


def create_connector(model, transfer_config):
    config = create_config(model, "kv_consumer")
    config.kv_transfer_config = KVTransferConfig(**transfer_config)
    return create_worker_connector(config, create_cache_config(config))


def test_child_needs_no_failure_policy(model):
    [child] = create_connector(model, wrap_connectors(CHILD)).sub_connectors
    assert type(child).__name__ == "KvHandoffConnector"


def test_multi_connector_deserializes_the_statistics(model):
    create_connector(model, wrap_connectors(RECOMPUTING_CHILD))
    data = {"KvHandoffConnector": {"samples": [("requests", ["transfer"], 1)]}}
    statistics = MultiConnector.build_kv_connector_stats(data)
    assert statistics.reduce() == {"KvHandoffConnector": {"transfer": 1}}


@pytest.mark.parametrize(
    ("transfer_config", "message"),
    [
        (wrap_connectors(RECOMPUTING_CHILD, policy="fail"), "top-level kv_load_failure_policy"),
        (
            wrap_connectors(wrap_connectors(RECOMPUTING_CHILD), policy="fail"),
            "top-level kv_load_failure_policy",
        ),
        (wrap_connectors(RECOMPUTING_CHILD, RECOMPUTING_CHILD), "handshake metadata"),
    ],
    ids=["policy", "nested policy", "two handshakes"],
)
def test_unsafe_multi_connector_is_refused(model, transfer_config, message):
    with pytest.raises(ValueError, match=message):
        create_connector(model, transfer_config)


def test_producer_with_a_consumer_child_is_refused_unless_block_frees_are_deferred(
    model, resources
):
    """Since release 0.34, vLLM derives a MultiConnector's role from its children."""
    config = create_config(model, "kv_consumer")
    config.kv_transfer_config = KVTransferConfig(
        **wrap_connectors(RECOMPUTING_CHILD, role="kv_producer")
    )
    if config.kv_transfer_config.is_kv_consumer:
        engine = Engine(config, is_asynchronous=True)
        resources.callback(engine.close)
        assert engine.scheduler.defer_block_free
    else:
        with pytest.raises(ValueError, match="top-level kv_role"):
            Engine(config, is_asynchronous=True)


@pytest.mark.parametrize("name", ["enable_elastic_ep", "enable_fault_tolerance"])
def test_changing_set_of_ranks_is_refused(model, name):
    config = create_config(model, "kv_producer", data_parallel_size=2)
    setattr(config.parallel_config, name, True)
    with pytest.raises(ValueError, match=f"{name} would change the ranks"):
        create_worker_connector(config, create_cache_config(config))


def test_routed_experts_output_is_refused(model):
    config = create_config(model, "kv_consumer")
    config.aux_output_config.enable_return_routed_experts = True
    with pytest.raises(ValueError, match="enable_return_routed_experts"):
        create_worker_connector(config, create_cache_config(config))


def test_instance_without_the_plugin_is_refused(model, monkeypatch):
    config = create_config(model, "kv_consumer")
    monkeypatch.setenv("VLLM_PLUGINS", "other")
    with pytest.raises(ValueError, match="VLLM_PLUGINS"):
        create_worker_connector(config, create_cache_config(config))


def test_request_ids_without_randomization_are_refused(model, monkeypatch):
    monkeypatch.setenv("VLLM_DISABLE_REQUEST_ID_RANDOMIZATION", "1")
    config = create_config(model, "kv_consumer")
    with pytest.raises(ValueError, match="VLLM_DISABLE_REQUEST_ID_RANDOMIZATION"):
        create_worker_connector(config, create_cache_config(config))


def test_prefix_match_unit_is_refused_only_with_several_cache_groups(model):
    config = create_config(model, "kv_consumer", prefix_match_unit=BLOCK_SIZE)
    create_worker_connector(config, create_cache_config(config))
    config = create_config(model, "kv_consumer", prefix_match_unit=BLOCK_SIZE // 2)
    layers = [AttentionLayer(), AttentionLayer(), RecurrentLayer()]
    with pytest.raises(ValueError, match="prefix_match_unit must be unset"):
        create_worker_connector(config, create_cache_config(config, layers=layers))


@pytest.mark.parametrize("text", ["\ufeffsecret", "old\n\ufeffsecret"])
def test_secret_with_a_byte_order_mark_is_refused(model, tmp_path, text):
    secret_file = tmp_path / "secret"
    secret_file.write_text(text, encoding="utf-8")
    options = create_options(create_config(model, "kv_consumer", {"secret_file": str(secret_file)}))
    with pytest.raises(ValueError, match="byte order mark"):
        options.read_secret()


def test_engine_ids_with_a_common_prefix_give_distinct_names(model):
    config, names = create_config(model, "kv_producer"), set()
    for engine_id in ("prefill-0", "prefill-1"):
        config.kv_transfer_config.engine_id = engine_id
        names.add(create_options(config).name)
    assert len(names) == 2
