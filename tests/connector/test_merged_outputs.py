"""A busy API server merges the outputs of a stream before its route reads them."""

from vllm.logprobs import Logprob
from vllm.outputs import CompletionOutput, RequestOutput
from vllm.sampling_params import RequestOutputKind
from vllm.v1.engine.output_processor import RequestOutputCollector

from kvhandoff.vllm._api_server import install_request_hooks

PROMPT_LOGPROBS = [None, {6: Logprob(-1.5)}]


def create_output(sequence_index, prompt_logprobs):
    completion = CompletionOutput(sequence_index, "a", [7], None, None)
    return RequestOutput("id", "ab", [5, 6], prompt_logprobs, [completion], finished=False)


def test_sequence_that_starts_later_keeps_the_log_probabilities_of_the_prompt():
    install_request_hooks()
    collector = RequestOutputCollector(RequestOutputKind.DELTA, "id")
    collector.put(create_output(0, []))
    collector.put(create_output(1, PROMPT_LOGPROBS))
    collector.put(create_output(0, []))

    output = collector.get_nowait()
    assert [each.token_ids for each in output.outputs] == [[7, 7], [7]]
    assert output.prompt_logprobs == PROMPT_LOGPROBS
