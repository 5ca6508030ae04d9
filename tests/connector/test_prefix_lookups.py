"""vLLM does not repeat the prefix lookup of a request in each step for which it waits."""

from unittest import mock

from handoffs import assert_transferred, create_prompt, run_until_empty
from scripted_gateway import ONE_HOUR_US
from synthetic_engine import PAGE_BYTES
from synthetic_layers import BLOCK_SIZE

HISTORY = create_prompt(10 * BLOCK_SIZE)
MESSAGE = create_prompt(2 * BLOCK_SIZE, seed=1)


def test_waiting_requests_are_looked_up_when_they_start(gateway):
    engines = [gateway.start_engine(role) for role in ("kv_producer", "kv_consumer")]
    gateway.start_handoff(*engines, HISTORY)
    run_until_empty(*engines)
    loaded_bytes = engines[1].sum_samples("loaded_bytes")

    prefill = gateway.dispatch_prefill(engines[0], HISTORY + MESSAGE, plan_timeout_us=ONE_HOUR_US)
    decode = gateway.dispatch_decode(engines[1], HISTORY + MESSAGE)
    for engine in engines:
        with mock.patch.object(engine.scheduler.kv_cache_manager, "get_computed_blocks") as look_up:
            for _ in range(3):
                engine.run_step()
        look_up.assert_not_called()

    gateway.plan_prefill(prefill, decode)
    gateway.assign_prefill(decode, prefill)
    run_until_empty(*engines)
    assert_transferred(decode.response)
    assert decode.response.has_expected_tokens()
    assert prefill.response.computed_token_count == len(MESSAGE)
    assert engines[1].sum_samples("loaded_bytes") - loaded_bytes == 2 * PAGE_BYTES
