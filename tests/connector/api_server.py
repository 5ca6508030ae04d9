"""vLLM's real API server in a thread of the test's process, with a scripted engine core."""

import asyncio
import collections
import concurrent.futures
import contextlib
import socket
import threading
from unittest import mock

import uvicorn
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast
from vllm.engine.arg_utils import AsyncEngineArgs
from vllm.entrypoints.common.cli_args import make_arg_parser
from vllm.entrypoints.launchers.api_server.app_state import init_app_state
from vllm.entrypoints.launchers.app import build_app
from vllm.utils.argparse_utils import FlexibleArgumentParser
from vllm.v1.engine import EngineCoreOutput, EngineCoreOutputs, FinishReason
from vllm.v1.engine.async_llm import AsyncLLM
from vllm.v1.engine.core_client import EngineCoreClient

from kvhandoff.vllm import register_connector

TIMEOUT_S = 60
CHAT_TEMPLATE = "{% for message in messages %}{{ message['content'] }}\n{% endfor %}"
TRANSFER_CONFIG = (
    '{"kv_connector": "KvHandoffConnector", "kv_role": "kv_both", '
    '"kv_load_failure_policy": "recompute"}'
)
TASKS = ("generate",)


def write_tokenizer(directory):
    """Each byte is a token."""
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    tokenizer = Tokenizer(models.BPE({text: index for index, text in enumerate(alphabet)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    PreTrainedTokenizerFast(
        tokenizer_object=tokenizer, eos_token="<eos>", chat_template=CHAT_TEMPLATE
    ).save_pretrained(directory)


class ScriptedCore:
    """Gives each sequence the next of `scripts`, which is a text and a finish reason.

    With the reason None, the sequence stays open.
    """

    def __init__(self, tokenizer):
        self.scripts = collections.deque()
        self.requests = []
        self.open_ids = set()
        # The route takes the previous output in this time.
        self.output_interval_s = 0.01
        self.resources = mock.Mock(engine_dead=False)
        self._tokenizer = tokenizer
        self._outputs = asyncio.Queue()

    async def add_request_async(self, request):
        self.requests.append(request)
        text, reason = self.scripts.popleft()
        token_ids = self._tokenizer.encode(text, add_special_tokens=False)
        if reason == FinishReason.STOP:
            token_ids.append(self._tokenizer.eos_token_id)
        self._put_output(EngineCoreOutput(request.request_id, token_ids))
        if reason is None:
            self.open_ids.add(request.request_id)
        else:
            self._put_output(EngineCoreOutput(request.request_id, [], finish_reason=reason))

    async def get_output_async(self):
        outputs = await self._outputs.get()
        await asyncio.sleep(self.output_interval_s)
        return outputs

    async def abort_requests_async(self, request_ids):
        self.open_ids.difference_update(request_ids)

    async def get_supported_tasks_async(self):
        return TASKS

    def shutdown(self, timeout=None):
        pass

    def _put_output(self, output, logprobs=None):
        outputs = EngineCoreOutputs(outputs=[output])
        if hasattr(output, "new_logprobs"):
            output.new_logprobs = logprobs
        elif logprobs is not None:  # vLLM 0.36 has one array for all outputs.
            outputs.packed_logprobs = logprobs._replace(cu_num_generated_tokens=[0])
        self._outputs.put_nowait(outputs)


@contextlib.contextmanager
def serve_app(create_app):
    """Yields the address of the result of the coroutine function `create_app`, and its loop."""
    started = concurrent.futures.Future()

    async def run_server():
        try:
            app = await create_app()
        except Exception as error:
            return started.set_exception(error)
        config = uvicorn.Config(app, lifespan="off", log_config=None, timeout_graceful_shutdown=1)
        server = uvicorn.Server(config)
        started.set_result((server, asyncio.get_running_loop()))
        await server.serve([listener])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=asyncio.run, args=(run_server(),), daemon=True)
        thread.start()
        server, loop = started.result(TIMEOUT_S)
        try:
            yield f"127.0.0.1:{listener.getsockname()[1]}", loop
        finally:
            server.should_exit = True
            thread.join(TIMEOUT_S)


class ApiServer:
    def __init__(self, model, flags, resources, core_class=ScriptedCore):
        self._core_class = core_class
        register_connector()
        self._arguments = make_arg_parser(FlexibleArgumentParser()).parse_args(
            [
                *("--model", str(model), "--served-model-name", "model", "--enforce-eager"),
                *("--kv-transfer-config", TRANSFER_CONFIG, *flags),
            ]
        )
        # The CPU platform would demand its Triton compiler, although no kernel runs.
        with mock.patch("vllm.triton_utils.HAS_TRITON", True):
            self.config = AsyncEngineArgs.from_cli_args(self._arguments).create_engine_config()
        address, self._loop = resources.enter_context(serve_app(self._create_app))
        self.url = f"http://{address}"

    def set_scripts(self, *scripts):
        self.core.scripts = collections.deque(scripts)
        self.core.requests.clear()

    def abort_requests(self):
        """As the route /abort_requests does, without the engine core."""
        abort = self.engine.abort(list(self.core.open_ids), internal=True)
        asyncio.run_coroutine_threadsafe(abort, self._loop).result(TIMEOUT_S)

    async def _create_app(self):
        def create_core(renderer, **_):
            self.core = self._core_class(renderer.tokenizer)
            return self.core

        with mock.patch.object(EngineCoreClient, "make_async_mp_client", create_core):
            self.engine = AsyncLLM(vllm_config=self.config, executor_class=None, log_stats=False)
        app = build_app(self._arguments, TASKS, self.config.model_config)
        await init_app_state(self.engine, app.state, self._arguments, TASKS)
        return app
