"""What the workers that run each step together agree on at start-up.

They are one instance's tensor parallel ranks, or with experts those of all data parallel ranks.
"""

import dataclasses
import secrets
from typing import Any

import torch
from vllm import distributed
from vllm.config import ParallelConfig

from kvhandoff.vllm._options import DataParallelRank, Options


def gather_from_ranks(value: Any) -> list[Any]:
    """Returns the `value` of each of those workers. All of them have to call it."""
    if not distributed.model_parallel_is_initialized():
        return [value]
    group = distributed.get_world_group()
    values = [None] * group.world_size
    torch.distributed.all_gather_object(values, value, group=group.cpu_group)
    return values


def get_data_parallel_size(config: ParallelConfig) -> int:
    """vLLM resets `data_parallel_size` to 1 in each engine of a model without experts. This upper
    bound defaults to the original size, and is not reset."""
    return int(config.elastic_ep_max_dp_size)


def is_on_one_host(config: ParallelConfig) -> bool:
    """Whether an instance's engine core and workers share a loopback interface."""
    return config.nnodes_within_dp == 1 and not config.use_ray


def count_host_workers(config: ParallelConfig) -> int:
    """Returns an upper bound, because vLLM also resets `data_parallel_size_local`."""
    worker_count = get_data_parallel_size(config) * config.local_world_size
    device_count = torch.accelerator.device_count() or worker_count
    return int(max(config.local_world_size, min(worker_count, device_count)))


def resolve_options(options: Options, config: ParallelConfig) -> Options:
    """Every worker has to call it. The pod gets the `name` and `host` of its first worker."""
    index = config.data_parallel_index
    workers = gather_from_ranks((index, options, secrets.token_hex(16)))
    _, first_options, step_group = workers[0]
    options = dataclasses.replace(options, name=first_options.name, host=first_options.host)
    if get_data_parallel_size(config) == 1:
        return options
    api_address = options.api_address
    if api_address and config.data_parallel_external_lb:
        # With --data-parallel-multi-port-external-lb, equal options mean consecutive ports.
        indices = {index for index, other, _ in workers if other.api_address == api_address}
        host, _, port = api_address.rpartition(":")
        api_address = f"{host}:{int(port) + index - min(indices)}"
    rank = DataParallelRank(
        index=index,
        api_index=config.data_parallel_rank_local if config.local_engines_only else index,
        step_group=step_group if config.data_parallel_size > 1 else "",
        step_group_size=config.data_parallel_size,
    )
    return dataclasses.replace(options, api_address=api_address, data_parallel_rank=rank)
