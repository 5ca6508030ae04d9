"""A vLLM instance in the test's process: the real scheduler, cache allocation and connector hooks
around a model that writes a known function of each prefix, and checks every byte that it reads."""

import collections
import functools
import inspect
import json
import pickle
import time
import uuid
from unittest import mock

import numpy
import torch
from vllm import SamplingParams
from vllm.config import KVTransferConfig, set_current_vllm_config
from vllm.distributed.kv_transfer import kv_transfer_state
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.distributed.kv_transfer.kv_connector.v1 import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.utils.hashing import sha256
from vllm.v1 import kv_cache_interface
from vllm.v1.core import kv_cache_planning, kv_cache_utils
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager, SlidingWindowManager
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.worker.gpu.kv_connector import ActiveKVConnector
from vllm.v1.worker.utils import allocate_kv_cache

from kvhandoff.vllm import _connector
from kvhandoff.vllm._pages import StagedPages

BLOCK_SIZE = 32
LAYER_NAMES = [f"model.layers.{index}.self_attn.attn" for index in range(3)]
HEAD_COUNT = 2
HEAD_SIZE = 32
VOCABULARY_SIZE = 1000
PAGE_BYTES = len(LAYER_NAMES) * HEAD_COUNT * BLOCK_SIZE * 2 * HEAD_SIZE * 2
MODEL_CONFIG = {
    "architectures": ["LlamaForCausalLM"],
    "model_type": "llama",
    "dtype": "bfloat16",
    "hidden_size": 256,
    "intermediate_size": 256,
    "max_position_embeddings": 4096,
    "num_attention_heads": 8,
    "num_hidden_layers": len(LAYER_NAMES),
    "vocab_size": VOCABULARY_SIZE,
}
SPEC_FIELDS = {
    "block_size": BLOCK_SIZE,
    "num_kv_heads": HEAD_COUNT,
    "head_size": HEAD_SIZE,
    "dtype": torch.bfloat16,
}


def write_model(directory, weights=b"weights", **config):
    directory.mkdir()
    (directory / "config.json").write_text(json.dumps(MODEL_CONFIG | config))
    (directory / "model.safetensors").write_bytes(weights)
    return directory


@functools.lru_cache(maxsize=1024)
def compute_sequence(prompt, salt, length):
    """Returns `length` tokens that begin with `prompt`, and a hash of each of their prefixes."""
    tokens, hashes = list(prompt), [hash(salt)]
    for index in range(length):
        if index == len(tokens):
            tokens.append(hashes[-1] % VOCABULARY_SIZE)
        hashes.append(hash((hashes[-1], tokens[index])))
    return tokens, numpy.array(hashes[1:])


def compute_state(prefix_hashes, rank, layer_index):
    """Returns the expected cache contents, with the shape [token, head, channel]."""
    keys = numpy.random.default_rng([rank, layer_index]).integers(2**62, size=HEAD_COUNT * 64) | 1
    values = (prefix_hashes[:, None] * keys >> 48).astype(numpy.int16)
    return torch.from_numpy(values).view(-1, HEAD_COUNT, 2 * HEAD_SIZE)


# The CPU platform would demand its Triton compiler, although no kernel runs.
@mock.patch("vllm.triton_utils.HAS_TRITON", True)
def create_config(model, role, extra_config=None, policy="recompute", **arguments):
    transfer_config = KVTransferConfig(
        kv_connector="KvHandoffConnector",
        kv_connector_module_path="kvhandoff.vllm",
        kv_role=role,
        kv_load_failure_policy=policy,
        kv_connector_extra_config=extra_config or {},
    )
    defaults = {"block_size": BLOCK_SIZE, "max_model_len": 1024, "max_num_batched_tokens": 128}
    return EngineArgs(
        model=str(model),
        skip_tokenizer_init=True,
        enforce_eager=True,
        max_num_seqs=16,
        kv_transfer_config=transfer_config,
        **defaults | arguments,
    ).create_engine_config()


def call_with_known_arguments(function, **arguments):
    """vLLM's internal functions gain and lose parameters between releases."""
    names = inspect.signature(function).parameters
    return function(**{name: value for name, value in arguments.items() if name in names})


def describe_layer(sliding_window):
    window = {"sliding_window": sliding_window} if sliding_window else {}
    if hasattr(kv_cache_interface, "KVCacheLayerConfig"):
        manager = SlidingWindowManager if window else FullAttentionManager
        return manager.layer_config(kv_cache_interface.AttentionSpec(**SPEC_FIELDS), **window)
    spec = kv_cache_interface.SlidingWindowSpec if window else kv_cache_interface.FullAttentionSpec
    return spec(**SPEC_FIELDS, **window)


def create_cache_config(config, block_count=64, layout="LBHNC", sliding_windows=None):
    config.cache_config.kv_cache_layout = layout
    config.cache_config.num_gpu_blocks = block_count
    windows = sliding_windows or [None] * len(LAYER_NAMES)
    layers = dict(zip(LAYER_NAMES, map(describe_layer, windows), strict=True))
    return call_with_known_arguments(
        kv_cache_planning.get_kv_cache_config_from_groups,
        vllm_config=config,
        kv_cache_groups=kv_cache_planning.get_kv_cache_groups(config, layers),
        available_memory=block_count * PAGE_BYTES,
        num_blocks=block_count,
    )


class Response:
    def __init__(self, request):
        self.request = request
        self.token_ids = []
        self.parameters = None
        self.is_finished = False
        # The number of token positions that the model computed, over all preemptions.
        self.computed_token_count = 0

    def get_sequence(self):
        request = self.request
        length = request.num_prompt_tokens + request.max_tokens + 1
        return compute_sequence(tuple(request.prompt_token_ids), request.cache_salt, length)

    def has_expected_tokens(self):
        return self.token_ids == self.get_sequence()[0][self.request.num_prompt_tokens : -1]


class Engine:
    """`staging_page_count` treats the cache as if it were in device memory."""

    def __init__(
        self,
        config,
        *,
        block_count=64,
        layout="LBHNC",
        is_asynchronous=False,
        staging_page_count=None,
        sliding_windows=None,
    ):
        self.config = config
        config.scheduler_config.async_scheduling = is_asynchronous
        self.layer_seconds = 0
        self.samples = []
        self._responses = {}
        self._steps_in_flight = collections.deque()
        self._cache_config = create_cache_config(config, block_count, layout, sliding_windows)
        rank_count = config.parallel_config.tensor_parallel_size
        self.ranks = [self._create_rank(rank, staging_page_count) for rank in range(rank_count)]
        kv_cache_utils.init_none_hash(sha256)
        statistics = {"log_stats", "collect_stats"} & inspect.signature(Scheduler).parameters.keys()
        self.scheduler = (AsyncScheduler if is_asynchronous else Scheduler)(
            vllm_config=config,
            kv_cache_config=self._cache_config,
            structured_output_manager=StructuredOutputManager(config),
            block_size=BLOCK_SIZE,
            **dict.fromkeys(statistics, True),
        )
        handshake = {
            (0, rank): hooks.kv_connector.get_handshake_metadata()
            for rank, (hooks, _) in enumerate(self.ranks)
        }
        self.scheduler.connector.set_xfer_handshake_metadata_pp_aware(copy_by_pickle(handshake))
        self._aggregator = KVOutputAggregator.from_connector(self.scheduler.connector, rank_count)

    def submit_request(self, prompt, max_tokens, parameters=None, cache_salt=None, **sampling):
        parameters = json.loads(json.dumps(parameters))
        request = Request(
            request_id=uuid.uuid4().hex,
            prompt_token_ids=list(prompt),
            sampling_params=SamplingParams(
                max_tokens=max_tokens,
                ignore_eos=True,
                extra_args={"kv_transfer_params": parameters},
                **sampling,
            ),
            pooling_params=None,
            cache_salt=cache_salt,
            block_hasher=kv_cache_utils.get_request_block_hasher(BLOCK_SIZE, sha256),
        )
        self.scheduler.add_request(request)
        self._responses[request.request_id] = Response(request)
        return self._responses[request.request_id]

    def abort_request(self, response):
        self.scheduler.finish_requests(response.request.request_id, RequestStatus.FINISHED_ABORTED)

    def preempt_running_requests(self):
        while self.scheduler.running:
            request = self.scheduler.running.pop()
            self.scheduler._preempt_request(request, time.monotonic(), drop_stale_output=True)

    def run_step(self):
        """Like vLLM's engine core, it does nothing while the scheduler has no requests."""
        is_scheduled = self.scheduler.has_requests()
        if is_scheduled:
            output = self.scheduler.schedule()
            rank_outputs = [self._execute_model(rank, output) for rank in range(len(self.ranks))]
            self._steps_in_flight.append((output, self._aggregator.aggregate(rank_outputs)))
        is_queue_full = len(self._steps_in_flight) >= self.config.max_concurrent_batches
        if is_queue_full or (self._steps_in_flight and not is_scheduled):
            self._process_output(*self._steps_in_flight.popleft())

    def count_used_blocks(self):
        pool = self.scheduler.kv_cache_manager.block_pool
        return pool.num_gpu_blocks - 1 - pool.get_num_free_blocks()

    def is_idle(self):
        return not (self.scheduler.has_requests() or self._steps_in_flight)

    def sum_samples(self, name, *label_values):
        return sum(value for *key, value in self.samples if key == [name, list(label_values)])

    def close(self):
        for hooks, _ in self.ranks:
            hooks.kv_connector.shutdown()
        self.scheduler.connector.shutdown()

    def _create_rank(self, rank, staging_page_count):
        layout = self.config.cache_config.get_resolved_kv_cache_layout()
        caches = allocate_kv_cache(self._cache_config, torch.device("cpu"), layout)
        connector = KVConnectorFactory.create_connector(
            self.config, KVConnectorRole.WORKER, self._cache_config
        )
        if staging_page_count is not None:
            connector._create_pages = lambda layers: StagedPages(layers, staging_page_count)
        with (
            set_current_vllm_config(self.config),
            mock.patch.object(kv_transfer_state, "_KV_CONNECTOR_AGENT", connector),
            mock.patch.object(_connector, "get_tensor_model_parallel_rank", return_value=rank),
        ):
            hooks = call_with_known_arguments(
                ActiveKVConnector,
                vllm_config=self.config,
                kv_cache_config=self._cache_config,
                kv_caches_dict=caches,
                output_copy_stream=None,
            )
        return hooks, caches

    def _execute_model(self, rank, output):
        hooks, caches = self.ranks[rank]
        output.kv_connector_metadata = copy_by_pickle(output.kv_connector_metadata)
        hooks.kv_connector.handle_preemptions(output.kv_connector_metadata)
        hooks.pre_forward(output)
        for layer_index, name in enumerate(LAYER_NAMES if output.num_scheduled_tokens else ()):
            for request_id, token_count in output.num_scheduled_tokens.items():
                self._run_attention(caches[name], rank, layer_index, request_id, token_count)
            time.sleep(self.layer_seconds)
            hooks.kv_connector.save_kv_layer(name, caches[name], None)
        sampled_token_ids = []
        for request_id, token_count in output.num_scheduled_tokens.items():
            response = self._responses[request_id]
            response.computed_token_count += token_count if rank == 0 else 0
            end = response.request.num_computed_tokens
            is_sampled = end >= response.request.num_tokens
            sampled_token_ids.append([response.get_sequence()[0][end]] if is_sampled else [])
        return call_with_known_arguments(
            ModelRunnerOutput,
            req_ids=list(output.num_scheduled_tokens),
            req_id_to_index={key: index for index, key in enumerate(output.num_scheduled_tokens)},
            sampled_token_ids=sampled_token_ids,
            kv_connector_output=copy_by_pickle(hooks.post_forward(output.finished_req_ids)),
        )

    def _run_attention(self, cache, rank, layer_index, request_id, token_count):
        response = self._responses[request_id]
        end = response.request.num_computed_tokens
        begin = end - token_count
        [block_ids] = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        positions = torch.arange(end)
        pages, slots = torch.tensor(block_ids)[positions // BLOCK_SIZE], positions % BLOCK_SIZE
        expected = compute_state(response.get_sequence()[1][:end], rank, layer_index)
        cache = cache.view(torch.int16)
        assert torch.equal(cache[pages[:begin], :, slots[:begin]], expected[:begin]), "wrong state"
        cache[pages[begin:], :, slots[begin:]] = expected[begin:]

    def _process_output(self, scheduler_output, model_output):
        for outputs in self.scheduler.update_from_output(scheduler_output, model_output).values():
            if outputs.scheduler_stats and outputs.scheduler_stats.kv_connector_stats:
                self.samples += outputs.scheduler_stats.kv_connector_stats["samples"]
            for output in outputs.outputs:
                response = self._responses[output.request_id]
                response.token_ids += output.new_token_ids
                response.parameters = output.kv_transfer_params
                response.is_finished = output.finished


def copy_by_pickle(value):
    """vLLM sends these values to another process."""
    return pickle.loads(pickle.dumps(value))
