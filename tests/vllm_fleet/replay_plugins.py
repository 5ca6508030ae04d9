"""A logits processor and a middleware with which tests make an instance cut its streams."""

import importlib.util
import math
import os
from pathlib import Path

import numpy

HAS_FIRST_MODEL_RUNNER = bool(importlib.util.find_spec("vllm.v1.sample.logits_processor"))
SCRIPT_ARGUMENT = "script"
ANY_TOKEN = -1
# Each of these has the text "w" and its id.
ANY_WORD = -2
WORD_TOKENS = slice(256, 900)
MARKER_VARIABLE = "FAULT_DIRECTORY"
EVENTS_BEFORE_TOKENS = (b"event: response.created", b"event: response.in_progress")
SUFFIXES = {b'replay: "': ".recorded", b"replay: \n": ".replayed", b"replay: ,": ".replayed"}


def get_script(params):
    """The token ids that a random model is to write, such as a parser's tags."""
    return (params.extra_args or {}).get(SCRIPT_ARGUMENT) or []


def prefer_script_token(script, output_index, logits):
    for token_id in script[output_index:][:1]:
        if token_id != ANY_TOKEN:
            logits[WORD_TOKENS if token_id == ANY_WORD else token_id] += 500
    return logits


if HAS_FIRST_MODEL_RUNNER:
    from vllm.v1.sample.logits_processor import AdapterLogitsProcessor

    SCRIPT_FLAG = "--logits-processors=replay_plugins:ScriptProcessor"

    class ScriptProcessor(AdapterLogitsProcessor):
        supports_replay = True

        def is_argmax_invariant(self):
            return False

        def new_req_logits_processor(self, params):
            if not (script := get_script(params)):
                return None
            return lambda token_ids, logits: prefer_script_token(script, len(token_ids), logits)

else:
    from vllm.v1.worker.cpu_worker import CPUWorker

    # The CPU's second model runner ignores --logits-processors.
    SCRIPT_FLAG = "--worker-cls=replay_plugins.ScriptWorker"

    class ScriptProcessor:
        def __init__(self, request_states):
            self._prompt_lengths = request_states.prompt_len_np
            self._scripts = {}

        def add_request(self, request_index, params):
            self._scripts[request_index] = get_script(params)
            return bool(self._scripts[request_index])

        def apply(self, logits, context):
            for row, index, position in zip(
                logits, context.idx_mapping_np, context.pos.tolist(), strict=True
            ):
                output_index = max(position + 1 - self._prompt_lengths[index], 0)
                prefer_script_token(self._scripts.get(index, []), output_index, row)
            return logits

    class ScriptWorker(CPUWorker):
        def load_model(self, *arguments, **options):
            super().load_model(*arguments, **options)
            sampler = self.model_runner.sampler
            sampler.logits_processors.append(ScriptProcessor(sampler.req_states))

        def compile_or_warm_up_model(self):
            """Instances with one --seed would give their nth requests the same random numbers."""
            times = super().compile_or_warm_up_model()
            numpy.random.seed(os.getpid())
            return times


class CuttingMiddleware:
    """Ends the first response to the request "cut-N-..." after N events.

    It creates files in the marker directory: ID.cut, and for each response ID.recorded if it starts
    new records, ID.replayed if it confirms a replay, or ID.declined if it does neither.
    """

    def __init__(self, app):
        self._app = app

    async def __call__(self, scope, receive, send):
        request_id = dict(scope.get("headers", ())).get(b"x-request-id", b"").decode()
        if not request_id.startswith("cut-"):
            return await self._app(scope, receive, send)
        marker = Path(os.environ[MARKER_VARIABLE], request_id + ".cut")
        remaining_count = math.inf if marker.exists() else int(request_id.split("-")[1])
        has_token = False

        async def send_until_cut(message):
            nonlocal remaining_count, has_token
            body = message.get("body", b"")
            if remaining_count == 0:
                return
            if body and not has_token and not body.startswith(EVENTS_BEFORE_TOKENS):
                has_token = True
                marker.with_suffix(SUFFIXES.get(body[: len('replay: "')], ".declined")).touch()
            await send(message)
            remaining_count -= b"data: " in body
            if remaining_count == 0:
                marker.touch()
                await send({"type": "http.response.body"})

        return await self._app(scope, receive, send_until_cut)
