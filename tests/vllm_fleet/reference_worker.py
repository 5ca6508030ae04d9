"""The worker of a plain instance with speculation, which serves as a reference."""

import torch
from vllm.v1.sample import rejection_sampler
from vllm.v1.sample.ops.topk_topp_sampler import apply_top_k_top_p_pytorch
from vllm.v1.worker.cpu_worker import CPUWorker


def expand_values(output, values, ends, replace_from, replace_to):
    """Does what vLLM's Triton kernel does. Its CPU kernel leaves `output` uninitialized."""
    rows = torch.searchsorted(ends, torch.arange(len(output)), right=True)
    output.copy_(torch.where(values == replace_from, replace_to, values)[rows])


class ReferenceWorker(CPUWorker):
    def load_model(self, *arguments, **options):
        rejection_sampler._expand = expand_values
        # The variant for a CPU crashes on `top_k` in a step without proposals.
        rejection_sampler.apply_top_k_top_p = apply_top_k_top_p_pytorch
        super().load_model(*arguments, **options)
