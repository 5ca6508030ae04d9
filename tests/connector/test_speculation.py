"""A draft model's state at a position depends on later tokens, which each instance samples anew."""

import pytest

from handoffs import (
    OUTPUT_TOKEN_COUNT,
    assert_computed_locally,
    create_prompt,
    run_decode,
    run_prefill,
    run_until,
    run_until_empty,
)
from scripted_gateway import ScriptedGateway
from synthetic_engine import (
    LAYER_NAMES,
    PAGE_BYTES,
    Engine,
    compute_sequence,
    create_config,
    write_model,
)
from synthetic_layers import BLOCK_SIZE, AttentionLayer, RecurrentLayer

SPECULATIVE_TOKEN_COUNT = 3
PARALLEL_DRAFT_ARCHITECTURES = {"dflash": "DFlashDraftModel", "dspark": "Qwen3DSparkModel"}


class DraftingEngine(Engine):
    """Its last layer is the draft model's. It proposes no tokens."""

    def _get_hashes(self, response, layer_index):
        hashes = super()._get_hashes(response, layer_index)
        # A parallel draft model computes its state from the target's hidden states alone.
        is_parallel = self.config.speculative_config.method in PARALLEL_DRAFT_ARCHITECTURES
        if is_parallel or layer_index < len(LAYER_NAMES) - 1:
            return hashes
        request, shift = response.request, self.config.num_prefill_lookahead_tokens
        tokens = list(request.prompt_token_ids)
        if self.config.kv_transfer_config.is_kv_producer:
            tokens.append(-5)
        return compute_sequence(tuple(tokens), response.cache_salt, len(hashes) + shift)[1][shift:]


@pytest.fixture(params=["eagle", "mtp", "multi-module mtp", "dflash"])
def method(request):
    return request.param


@pytest.fixture
def start_engine(method, model, tmp_path, resources, monkeypatch):
    if method == "dspark":
        monkeypatch.setenv("VLLM_USE_V2_MODEL_RUNNER", "1")
    speculation = {"method": method.split()[-1], "num_speculative_tokens": SPECULATIVE_TOKEN_COUNT}
    if method in ("eagle", "draft_model"):
        speculation["model"] = str(write_model(tmp_path / "draft", max_position_embeddings=512))
    elif method in PARALLEL_DRAFT_ARCHITECTURES:
        draft = write_model(
            tmp_path / "draft",
            architectures=[PARALLEL_DRAFT_ARCHITECTURES[method]],
            model_type="qwen3",
            num_key_value_heads=8,
        )
        speculation["model"] = str(draft)
    else:
        model = write_model(
            tmp_path / "target",
            architectures=["MiMoForCausalLM"],
            model_type="qwen2",
            num_key_value_heads=8,
            num_nextn_predict_layers=1 if method == "mtp" else SPECULATIVE_TOKEN_COUNT,
        )

    def start(role, extra_config=None, max_model_len=1024, changes=None, **options):
        arguments = {"speculative_config": speculation | (changes or {})}
        config = create_config(model, role, extra_config, max_model_len=max_model_len, **arguments)
        engine = DraftingEngine(config, **options)
        resources.callback(engine.close)
        return engine

    return start


def assert_only_sampled_state_was_computed(engine, response):
    assert response.parameters == {"kv_path": "transfer"}
    recomputed_count = engine.config.num_prefill_lookahead_tokens
    assert response.computed_token_count == recomputed_count + OUTPUT_TOKEN_COUNT - 1


@pytest.mark.parametrize("has_device", [False, True])
def test_prompts_that_end_near_a_page_boundary(start_engine, has_device):
    prefill = start_engine("kv_producer", has_device=has_device, max_model_len=2048)
    decode = start_engine("kv_consumer", has_device=has_device)
    for token_count in [4, *range(29, 37), 129, *range(511, 517)]:
        prompt = create_prompt(token_count, token_count)
        response = run_decode(decode, prompt, run_prefill(prefill, prompt))
        assert_only_sampled_state_was_computed(decode, response)
    for token_count in (1, 2, 3):
        prompt = create_prompt(token_count)
        run_decode(decode, prompt, run_prefill(prefill, prompt))
    run_until_empty(prefill, decode)


def test_prefix_hit_that_another_token_follows(prefill, decode):
    for seed, suffix_length in enumerate([0, 1, 2, 40, 40]):
        prompt = create_prompt(4 * BLOCK_SIZE) + create_prompt(suffix_length, seed + 1)
        response = run_decode(decode, prompt, run_prefill(prefill, prompt))
        assert_only_sampled_state_was_computed(decode, response)
    assert decode.sum_samples("loaded_bytes") <= 14 * PAGE_BYTES


def test_failed_transfer(prefill, decode, relay):
    prompt = create_prompt(600)
    relay.byte_limit = 3 * PAGE_BYTES
    parameters = relay.redirect_ticket(run_prefill(prefill, prompt))
    assert_computed_locally(run_decode(decode, prompt, parameters))


def test_lookahead_block_is_reserved_but_not_transferred(start_engine, resources):
    gateway = ScriptedGateway(start_engine, resources)
    prefill, decode = gateway.start_engine("kv_producer"), gateway.start_engine("kv_consumer")
    free_tokens = decode.control.load.free_tokens
    prompt = create_prompt(2 * BLOCK_SIZE - OUTPUT_TOKEN_COUNT)
    response = gateway.start_handoff(prefill, decode, prompt)[1].response
    assert decode.control.load.free_tokens == free_tokens - 3 * BLOCK_SIZE
    run_until(lambda: response.is_finished, prefill, decode)
    run_until_empty(prefill, decode)
    assert decode.sum_samples("loaded_bytes") == 2 * PAGE_BYTES


def test_number_of_proposals_matters_only_with_several_modules(method, start_engine, decode):
    prefill = start_engine("kv_producer", changes={"num_speculative_tokens": 1})
    prompt = create_prompt(100)
    response = run_decode(decode, prompt, run_prefill(prefill, prompt))
    expected_path = "local_prefill" if method == "multi-module mtp" else "transfer"
    assert response.parameters == {"kv_path": expected_path}


def test_several_cache_groups(start_engine):
    layers = [AttentionLayer(sliding_window=64), AttentionLayer(), AttentionLayer()]
    prefill, decode = (start_engine(role, layers=layers) for role in ("kv_producer", "kv_consumer"))
    for token_count in [*range(127, 133), 600]:
        # A hit on every transferred token would leave nothing to load.
        prompt = create_prompt(96) + create_prompt(token_count - 96, token_count)
        response = run_decode(decode, prompt, run_prefill(prefill, prompt))
        assert_only_sampled_state_was_computed(decode, response)
    run_until_empty(prefill, decode)


@pytest.mark.parametrize("kind", ["GDN_ATTN", "MAMBA2"])
@pytest.mark.parametrize("role", ["kv_producer", "kv_consumer"])
def test_recurrent_layers_are_refused(start_engine, kind, role):
    layers = [RecurrentLayer(kind), AttentionLayer(), AttentionLayer()]
    with pytest.raises(ValueError, match="speculative_config is not supported with recurrent"):
        start_engine(role, layers=layers)


@pytest.mark.parametrize("method", ["dspark"])
def test_dspark_is_refused(start_engine):
    with pytest.raises(ValueError, match=r"the speculative method must be .* but is 'dspark'"):
        start_engine("kv_consumer")


@pytest.mark.parametrize("method", ["draft_model"])
@pytest.mark.parametrize("window", [{"sliding_window": 64}, {"attention_chunk_size": 64}])
def test_draft_model_with_windows_is_refused(start_engine, window):
    start_engine("kv_consumer")
    # With equal layers, vLLM has one group whatever that flag says.
    start_engine("kv_consumer", layers=[AttentionLayer(**window)] * 3)
    layers = [AttentionLayer(**window), AttentionLayer(), AttentionLayer()]
    with pytest.raises(ValueError, match="'draft_model' needs --disable-hybrid-kv-cache-manager"):
        start_engine("kv_consumer", layers=layers)


def test_instance_with_a_draft_model_announces_no_histories(start_engine, resources):
    hello = ScriptedGateway(start_engine, resources).start_engine("kv_producer").control.hello
    assert not hello.can_offer_history
    assert not hello.can_load_history
