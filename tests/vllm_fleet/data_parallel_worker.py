"""For --worker-cls. It adds the two collectives for divided experts that vLLM lacks on a CPU."""

import torch
from vllm.distributed.device_communicators.cpu_communicator import CpuCommunicator
from vllm.v1.worker.cpu_worker import CPUWorker


def gather_rows(communicator, tensors, dim=0, sizes=None):
    tensors_by_rank = [None] * communicator.world_size
    own_tensors = [tensor.clone() for tensor in tensors]
    torch.distributed.all_gather_object(tensors_by_rank, own_tensors, group=communicator.cpu_group)
    return [torch.cat(parts, dim) for parts in zip(*tensors_by_rank, strict=True)]


def reduce_rows(communicator, tensor, dim, sizes):
    return communicator.all_reduce(tensor.clone()).split(sizes, dim)[communicator.rank_in_group]


class DataParallelWorker(CPUWorker):
    def init_device(self):
        CpuCommunicator.all_gatherv = gather_rows
        CpuCommunicator.reduce_scatterv = reduce_rows
        super().init_device()
