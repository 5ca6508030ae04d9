"""The API server of a plain instance that serves as a reference."""

from vllm.v1.engine.output_processor import RequestOutputCollector


class ReferenceMiddleware:
    """Gives each output of a request the first prompt log probabilities that the request had.
    vLLM drops those of a sequence whose first output it merges into another sequence's."""

    def __init__(self, app):
        self._app = app
        put = RequestOutputCollector.put

        def put_with_prompt_logprobs(collector, output):
            if not isinstance(output, Exception):
                output.prompt_logprobs = collector.prompt_logprobs = (
                    getattr(collector, "prompt_logprobs", None) or output.prompt_logprobs
                )
            put(collector, output)

        RequestOutputCollector.put = put_with_prompt_logprobs

    async def __call__(self, scope, receive, send):
        await self._app(scope, receive, send)
