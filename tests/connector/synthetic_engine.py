"""A vLLM instance in the test's process: the real scheduler, cache allocation and connector hooks
around a model that writes a known function of each prefix, and checks every byte that it reads."""

import collections
import contextlib
import copy
import functools
import inspect
import json
import math
import pickle
import time
import uuid
from unittest import mock

import numpy
import safetensors.torch
import torch
from vllm import SamplingParams
from vllm.config import KVTransferConfig, set_current_vllm_config
from vllm.distributed.kv_transfer import kv_transfer_state
from vllm.distributed.kv_transfer.kv_connector.factory import KVConnectorFactory
from vllm.distributed.kv_transfer.kv_connector.utils import KVOutputAggregator
from vllm.distributed.kv_transfer.kv_connector.v1 import KVConnectorRole
from vllm.engine.arg_utils import EngineArgs
from vllm.model_executor.model_loader import DefaultModelLoader, get_model_loader
from vllm.utils.hashing import sha256
from vllm.v1.core import kv_cache_planning, kv_cache_utils
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.outputs import ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm.v1.structured_output import StructuredOutputManager
from vllm.v1.worker.gpu.kv_connector import ActiveKVConnector
from vllm.v1.worker.utils import allocate_kv_cache

from kvhandoff.vllm import _connector, register_connector
from kvhandoff.vllm._cache_groups import get_layer_specs
from kvhandoff.vllm._checkpoint_files import get_file_format
from simulated_device import DeviceTensor, SimulatedDevice
from synthetic_layers import BLOCK_SIZE, HEAD_COUNT, HEAD_SIZE, AttentionLayer, RecurrentLayer

LAYER_NAMES = [f"model.layers.{index}.self_attn.attn" for index in range(3)]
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
DEFAULT_LAYERS = (AttentionLayer(),) * len(LAYER_NAMES)


def write_model(directory, weights=b"weights", **config):
    directory.mkdir()
    (directory / "config.json").write_text(json.dumps(MODEL_CONFIG | config))
    tensors = {"weight": torch.tensor(list(weights))} if isinstance(weights, bytes) else weights
    safetensors.torch.save_file(tensors, directory / "model.safetensors")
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
        enforce_eager=True,
        max_num_seqs=16,
        kv_transfer_config=transfer_config,
        **defaults | {"skip_tokenizer_init": True} | arguments,
    ).create_engine_config()


def read_checkpoints(config, module=None):
    """Reads the weights as a worker does, after it has run vLLM's plugins."""
    register_connector()
    load_config = copy.deepcopy(config.load_config)
    load_config.load_format = get_file_format(load_config)  # The other formats need a GPU.
    load_config.use_tqdm_on_load = False
    if isinstance(loader := get_model_loader(load_config), DefaultModelLoader):
        list(loader.get_all_weights(config.model_config, module))
        if draft_config := getattr(config.speculative_config, "draft_model_config", None):
            list(loader.get_all_weights(draft_config, None))


def call_with_known_arguments(function, **arguments):
    """vLLM's internal functions gain and lose parameters between releases."""
    names = inspect.signature(function).parameters
    return function(**{name: value for name, value in arguments.items() if name in names})


def create_cache_config(config, block_count=64, layout="LBHNC", layers=DEFAULT_LAYERS):
    config.cache_config.kv_cache_layout = layout
    config.cache_config.num_gpu_blocks = config.cache_config.num_gpu_blocks_override = block_count
    specs = {
        name: layer.create_spec(config) for name, layer in zip(LAYER_NAMES, layers, strict=True)
    }
    config.compilation_config.static_forward_context.update(
        (name, layer.create_module())
        for name, layer in zip(LAYER_NAMES, layers, strict=True)
        if isinstance(layer, RecurrentLayer)
    )
    return call_with_known_arguments(
        kv_cache_planning.get_kv_cache_config_from_groups,
        vllm_config=config,
        kv_cache_groups=kv_cache_planning.get_kv_cache_groups(config, specs),
        available_memory=block_count * PAGE_BYTES,
        num_blocks=block_count,
    )


def create_worker_connector(config, cache_config):
    with set_current_vllm_config(config):
        return KVConnectorFactory.create_connector(config, KVConnectorRole.WORKER, cache_config)


class Response:
    def __init__(self, request):
        self.request = request
        # As the client sent it. The connector can extend the request's salt.
        self.cache_salt = request.cache_salt
        self.token_ids = []
        self.parameters = None
        self.is_finished = False
        # The number of token positions that the model computed, over all preemptions.
        self.computed_token_count = 0

    def get_sequence(self):
        request = self.request
        length = request.num_prompt_tokens + request.max_tokens + 1
        return compute_sequence(tuple(request.prompt_token_ids), self.cache_salt, length)

    def has_expected_tokens(self):
        return self.token_ids == self.get_sequence()[0][self.request.num_prompt_tokens : -1]


class Engine:
    """With `has_device` or `staging_page_count`, the cache is on a simulated device."""

    def __init__(
        self,
        config,
        *,
        block_count=64,
        layout="LBHNC",
        is_asynchronous=False,
        has_device=False,
        staging_page_count=None,
        layers=DEFAULT_LAYERS,
    ):
        self.config = config
        config.scheduler_config.async_scheduling = is_asynchronous
        self.device = SimulatedDevice() if has_device or staging_page_count else None
        if staging_page_count:
            extra_config = config.kv_transfer_config.kv_connector_extra_config
            extra_config["staging_bytes"] = staging_page_count * PAGE_BYTES
        self.shutdown_state = "running"
        self.layer_seconds = 0
        self.samples = []
        self._responses = {}
        self._steps_in_flight = collections.deque()
        self._cache_config = create_cache_config(config, block_count, layout, layers)
        self._layers = layers
        rank_count = config.parallel_config.tensor_parallel_size
        read_checkpoints(config)
        self.ranks = [self._create_rank(rank) for rank in range(rank_count)]
        kv_cache_utils.init_none_hash(sha256)
        merge_configs = getattr(kv_cache_utils, "generate_scheduler_kv_cache_config", list.pop)
        statistics = {"log_stats", "collect_stats"} & inspect.signature(Scheduler).parameters.keys()
        self.scheduler = (AsyncScheduler if is_asynchronous else Scheduler)(
            vllm_config=config,
            kv_cache_config=merge_configs([self._cache_config]),
            structured_output_manager=StructuredOutputManager(config),
            block_size=math.lcm(
                *(
                    spec.block_size
                    for group in self._cache_config.kv_cache_groups
                    for spec in get_layer_specs(group).values()
                )
            ),
            **dict.fromkeys(statistics, True),
        )
        handshake = {
            (0, rank): hooks.kv_connector.get_handshake_metadata()
            for rank, (hooks, _) in enumerate(self.ranks)
        }
        self.scheduler.connector.set_xfer_handshake_metadata_pp_aware(copy_by_pickle(handshake))
        self._aggregator = KVOutputAggregator.from_connector(self.scheduler.connector, rank_count)

    def submit_request(
        self, prompt, max_tokens, parameters=None, cache_salt=None, inputs=None, **sampling
    ):
        """`inputs` has further arguments of vLLM's `Request`."""
        parameters = json.loads(json.dumps(parameters))
        request = Request(
            request_id=uuid.uuid4().hex,
            prompt_token_ids=list(prompt),
            sampling_params=SamplingParams(
                max_tokens=max_tokens,
                extra_args={"kv_transfer_params": parameters},
                **{"ignore_eos": True} | sampling,
            ),
            pooling_params=None,
            cache_salt=cache_salt,
            block_hasher=kv_cache_utils.get_request_block_hasher(
                BLOCK_SIZE, sha256, self.config.num_hash_lookahead_tokens
            ),
            **inputs or {},
        )
        self._responses[request.request_id] = Response(request)
        self.scheduler.add_request(request)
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

    def is_running(self):
        return self.shutdown_state == "running"

    def is_idle(self):
        return not (self.scheduler.has_requests() or self._steps_in_flight)

    def sum_samples(self, name, *label_values):
        return sum(value for *key, value in self.samples if key == [name, list(label_values)])

    def close(self):
        if self.device:
            self.device.resume()
        for hooks, _ in self.ranks:
            hooks.kv_connector.shutdown()
        self.scheduler.connector.shutdown()

    def _create_rank(self, rank):
        layout = self.config.cache_config.get_resolved_kv_cache_layout()
        caches = allocate_kv_cache(self._cache_config, torch.device("cpu"), layout)
        connector = create_worker_connector(self.config, self._cache_config)
        tensor_class = DeviceTensor if self.device else torch.Tensor
        registered_caches = {name: caches[name].as_subclass(tensor_class) for name in caches}
        with (
            self.device.replace_cuda() if self.device else contextlib.nullcontext(),
            set_current_vllm_config(self.config),
            mock.patch.object(kv_transfer_state, "_KV_CONNECTOR_AGENT", connector),
            mock.patch.object(_connector, "get_tensor_model_parallel_rank", return_value=rank),
        ):
            hooks = call_with_known_arguments(
                ActiveKVConnector,
                vllm_config=self.config,
                kv_cache_config=self._cache_config,
                kv_caches_dict=registered_caches,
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
        groups = self._cache_config.kv_cache_groups
        all_block_ids = self.scheduler.kv_cache_manager.get_block_ids(request_id)
        [block_ids] = (
            block_ids
            for group, block_ids in zip(groups, all_block_ids, strict=True)
            if LAYER_NAMES[layer_index] in group.layer_names
        )
        hashes = self._get_hashes(response, layer_index)[:end]
        self._layers[layer_index].run_step(
            cache, block_ids, hashes, end - token_count, layer_index, rank, len(self.ranks)
        )

    def _get_hashes(self, response, layer_index):
        return response.get_sequence()[1]

    def _process_output(self, scheduler_output, model_output):
        for outputs in self.scheduler.update_from_output(scheduler_output, model_output).values():
            if outputs.scheduler_stats and outputs.scheduler_stats.kv_connector_stats:
                statistics = outputs.scheduler_stats.kv_connector_stats
                # MultiConnector has one entry for each child.
                self.samples += statistics.get("KvHandoffConnector", statistics)["samples"]
            for output in outputs.outputs:
                response = self._responses[output.request_id]
                response.token_ids += output.new_token_ids
                response.parameters = output.kv_transfer_params
                response.is_finished = output.finished


def copy_by_pickle(value):
    """vLLM sends these values to another process."""
    return pickle.loads(pickle.dumps(value))
