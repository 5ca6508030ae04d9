"""A logits processor and a middleware with which tests make an instance cut its streams."""

import math
import os
from pathlib import Path

from vllm.v1.sample.logits_processor import AdapterLogitsProcessor

SCRIPT_ARGUMENT = "script"
ANY_TOKEN = -1
# Each of these has the text "w" and its id.
ANY_WORD = -2
WORD_TOKENS = slice(256, 900)
MARKER_VARIABLE = "FAULT_DIRECTORY"
EVENTS_BEFORE_TOKENS = (b"event: response.created", b"event: response.in_progress")
SUFFIXES = {b'replay: "': ".recorded", b"replay: \n": ".replayed", b"replay: ,": ".replayed"}


class ScriptProcessor(AdapterLogitsProcessor):
    """Makes a random model write the token ids of `vllm_xargs.script`, such as a parser's tags."""

    def is_argmax_invariant(self):
        return False

    def new_req_logits_processor(self, params):
        script = (params.extra_args or {}).get(SCRIPT_ARGUMENT)

        def prefer_next_token(output_token_ids, logits):
            for token_id in script[len(output_token_ids) :][:1]:
                if token_id != ANY_TOKEN:
                    logits[WORD_TOKENS if token_id == ANY_WORD else token_id] += 500
            return logits

        return prefer_next_token if script else None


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
