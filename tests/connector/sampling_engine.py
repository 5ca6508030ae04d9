"""A synthetic engine that samples with the batch and the samplers of vLLM's first model runner.

The logits are a function of the tokens that the batch has for a row. Only vLLM 0.33 can import it.
"""

from types import SimpleNamespace
from unittest import mock

import numpy
import torch
from vllm.v1.attention.backends.utils import reorder_batch_to_split_decodes_and_prefills
from vllm.v1.outputs import DraftTokenIds
from vllm.v1.sample import rejection_sampler
from vllm.v1.sample.ops import topk_topp_sampler
from vllm.v1.worker import gpu_model_runner
from vllm.v1.worker.cpu_model_runner import CPUModelRunner

from synthetic_engine import VOCABULARY_SIZE, Engine, compute_sequence

# The model prefers these tokens, so that penalties and bad words have an effect.
LIKELY_TOKENS = slice(10, 16)
REASONING_START, REASONING_END = [1], [2, 3, 4]
SINGLE_RANK = SimpleNamespace(is_last_rank=True, is_first_rank=True, world_size=1, ranks=[0])


def compute_logits(token_ids):
    generator = torch.Generator().manual_seed(hash(tuple(token_ids)) % 2**63)
    logits = torch.randn(VOCABULARY_SIZE, generator=generator)
    logits[LIKELY_TOKENS] += 8
    return logits


def propose_tokens(token_ids):
    """Returns up to two tokens, which greedy sampling without further parameters accepts."""
    proposal = []
    for _ in range(hash(tuple(token_ids)) % 4 - 1):
        proposal.append(int(compute_logits([*token_ids, *proposal]).argmax()))
    return proposal


def verify_proposals(
    draft_token_ids, counts, max_count, _ends, _probabilities, logits, bonus_ids, metadata, **_
):
    """Replaces vLLM's compiled kernels. Like them, it draws only for rows with proposals."""
    output = torch.full((len(counts), max_count + 1), -1, dtype=torch.int32)
    for row, (proposal, rows) in enumerate(
        zip(draft_token_ids.split(counts), logits.split(counts), strict=True)
    ):
        if len(rows) and (generator := metadata.generators.get(row)):
            rows = rows - torch.empty_like(rows).exponential_(generator=generator).log()
        token_ids = [*rows.argmax(dim=1).tolist(), int(bonus_ids[row])]
        for index, token_id in enumerate(token_ids):
            output[row, index] = token_id
            if index < len(proposal) and proposal[index] != token_id:
                break
    return output


class Runner(CPUModelRunner):
    def get_model(self):
        return None

    def get_draft_model(self):
        return None

    def call_function(self, function):
        """The connector finds the runner on the call stack."""
        return function()

    def _may_reorder_batch(self, output):
        """Swaps rows, as most attention backends of a GPU do."""
        reorder_batch_to_split_decodes_and_prefills(self.input_batch, output)

    def prepare_step(self, output):
        self._update_states(output)
        batch = self.input_batch
        self.token_counts = [output.num_scheduled_tokens[key] for key in batch.req_ids]
        self.ends = batch.num_computed_tokens_cpu[: batch.num_reqs] + self.token_counts
        lengths = [self.requests[key].num_tokens for key in batch.req_ids]
        self.discard_request_mask.np[: batch.num_reqs] = self.ends < lengths

    def sample_tokens(self, output):
        """Returns fields of a `ModelRunnerOutput`."""
        batch, proposals = self.input_batch, output.scheduled_spec_decode_tokens
        proposal_counts = numpy.array([len(proposals.get(key, ())) for key in batch.req_ids])
        inputs, logits = [], []
        for row, end in enumerate(self.ends):
            token_ids = batch.token_ids_cpu[row, :end].tolist()
            inputs += token_ids[end - self.token_counts[row] :]
            lengths = range(end - proposal_counts[row], end + 1)
            logits += (compute_logits(token_ids[:length]) for length in lengths)
        self.input_ids.np[: len(inputs)] = inputs
        input_ends = numpy.cumsum(self.token_counts)
        metadata = None
        if self.speculative_config:
            metadata = self._calc_spec_decode_metadata(proposal_counts, input_ends)
        sampled = self._sample(torch.stack(logits), metadata)
        _, _, _, token_ids, *_ = self._bookkeeping_sync(output, sampled, None, torch.empty(0), 0)
        return {
            "req_ids": list(batch.req_ids),
            "req_id_to_index": dict(batch.req_id_to_index),
            "sampled_token_ids": token_ids,
        }


class SamplingEngine(Engine):
    """It needs VLLM_USE_V2_MODEL_RUNNER=0 and `replace_kernels`."""

    def __init__(self, config, **options):
        config.reasoning_config = SimpleNamespace(
            reasoning_start_token_ids=REASONING_START, reasoning_end_token_ids=REASONING_END
        )
        self.runner = Runner(config, torch.device("cpu"))
        sampler = self.runner.sampler
        sampler.greedy_sample = lambda logits: logits.argmax(dim=-1)
        sampler.topk_topp_sampler.forward = sampler.topk_topp_sampler.forward_native
        super().__init__(config, **options)

    def _create_rank(self, rank):
        create_rank = super()._create_rank
        return self.runner.call_function(lambda: create_rank(rank))

    def _execute_model(self, rank, output):
        with mock.patch("synthetic_engine.Response.get_sequence", get_long_sequence):
            result = super()._execute_model(rank, output)
        self.runner.prepare_step(output)
        if output.num_scheduled_tokens:
            vars(result).update(self.runner.sample_tokens(output))
        return result

    def _process_output(self, scheduler_output, model_output):
        super()._process_output(scheduler_output, model_output)
        if self.config.speculative_config:
            keys = [key for key in model_output.req_ids if key in self.scheduler.requests]
            proposals = [propose_tokens(self.scheduler.requests[key].all_token_ids) for key in keys]
            self.scheduler.update_draft_token_ids(DraftTokenIds(keys, proposals))


def get_long_sequence(response):
    """The cache's contents also cover the positions of proposals beyond `max_tokens`."""
    request = response.request
    length = request.num_prompt_tokens + request.max_tokens + 8
    return compute_sequence(tuple(request.prompt_token_ids), response.cache_salt, length)


def replace_kernels(monkeypatch):
    """The official package has no kernel for a CPU."""
    monkeypatch.setattr(gpu_model_runner, "get_pp_group", lambda: SINGLE_RANK)
    monkeypatch.setattr(gpu_model_runner, "NgramProposer", mock.Mock(), raising=False)
    monkeypatch.setattr(rejection_sampler, "rejection_sample", verify_proposals)
    # The CPU kernel leaves its output unchanged too, unless that is int64.
    monkeypatch.setattr(rejection_sampler, "_expand", mock.Mock())
    # This restores the functions after the test, because the connector replaces them.
    for name in ("expand_batch_to_tokens", "apply_top_k_top_p"):
        monkeypatch.setattr(rejection_sampler, name, getattr(rejection_sampler, name))
    monkeypatch.setattr(topk_topp_sampler, "HAS_TRITON", False)
