"""Plays the router between synthetic engines, and injects faults into their data path."""

import contextlib
import random
import socket
import threading
import time

from agent_protocol import edit_dispatch
from synthetic_engine import VOCABULARY_SIZE

OUTPUT_TOKEN_COUNT = 4
# The seconds for which a busy hypervisor takes a CPU. A longer delay may be a hang.
MIN_PAUSE, MAX_PAUSE = 0.1, 0.7


def create_prompt(token_count, seed=0):
    return random.Random(seed).choices(range(VOCABULARY_SIZE), k=token_count)


class RunningClock:
    """Measures seconds without this process's pauses, in which no engine can act.

    A thread of its own detects them, so the time in which an engine blocks does count.
    """

    def __init__(self):
        # The running time, and the value of `time.monotonic` at which it was measured.
        self._sample = 0, time.monotonic()
        threading.Thread(target=self._update_sample_forever, daemon=True).start()

    def measure_running_time(self):
        return self._compute_sample()[0]

    def _compute_sample(self):
        running_time, sample_time = self._sample
        now = time.monotonic()
        interval = now - sample_time
        running_time += interval if interval < MIN_PAUSE else max(interval - MAX_PAUSE, 0.01)
        return running_time, now

    def _update_sample_forever(self):
        while True:
            time.sleep(0.01)
            self._sample = self._compute_sample()


CLOCK = RunningClock()


def run_until(condition, *engines, timeout=10):
    start_time = CLOCK.measure_running_time()
    while True:
        elapsed_time = CLOCK.measure_running_time() - start_time
        if condition():
            return
        assert elapsed_time < timeout, f"no result after {timeout} s"
        for engine in engines:
            engine.run_step()
        time.sleep(0.001)


def run_for(duration, *engines):
    end_time = CLOCK.measure_running_time() + duration
    run_until(lambda: CLOCK.measure_running_time() > end_time, *engines)


def run_until_empty(*engines, timeout=1):
    """The default `timeout` is below `claim_timeout`, so an offer has to be released explicitly."""
    run_until(lambda: all(engine.is_idle() for engine in engines), *engines, timeout=timeout)
    assert [engine.count_used_blocks() for engine in engines] == [0] * len(engines)


def run_prefill(engine, prompt, **options):
    """Returns the parameters for the decode instance."""
    response = engine.submit_request(prompt, 1, {"do_remote_decode": True}, **options)
    run_until(lambda: response.is_finished, engine)
    return response.parameters


def run_decode(engine, prompt, parameters, **options):
    response = engine.submit_request(prompt, OUTPUT_TOKEN_COUNT, parameters, **options)
    run_until(lambda: response.is_finished, engine)
    assert response.has_expected_tokens()
    return response


def assert_transferred(response):
    assert response.parameters == {"kv_path": "transfer"}
    # vLLM computes the last prompt token again, to sample from it.
    assert response.computed_token_count == OUTPUT_TOKEN_COUNT


def assert_computed_locally(response):
    assert response.parameters == {"kv_path": "local_prefill"}
    assert response.computed_token_count == response.request.num_tokens - 1


class Relay:
    """Forwards connections to one source, and holds back its bytes beyond `byte_limit`."""

    def __init__(self):
        self.byte_limit = float("inf")
        self.forwarded_bytes = 0
        self.connection_count = 0
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._sockets = [self._listener]
        self._is_closed = False
        self._owner = self

    def redirect_ticket(self, parameters, rank=0):
        with edit_dispatch(parameters) as dispatch:
            self.redirect_endpoint(dispatch.sources.endpoints[rank])
        return parameters

    def redirect_endpoint(self, endpoint):
        host, port = endpoint.address.split(":")
        endpoint.address = self.get_address()
        threading.Thread(target=self._accept, args=[(host, int(port))], daemon=True).start()

    def create_source_address(self):
        """Forwards to the returned address, which has the port of this relay on another host."""
        address = "127.0.0.2", self._listener.getsockname()[1]
        threading.Thread(target=self._accept, args=[address], daemon=True).start()
        return "{}:{}".format(*address)

    def hand_over_address(self, successor):
        """Makes `successor` accept the connections after that of the tracker's first probe."""
        run_until(lambda: self.connection_count)
        self._owner = successor
        successor._sockets.append(self._listener)

    def get_address(self):
        return "{}:{}".format(*self._listener.getsockname())

    def close(self):
        for connection in self._sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
            connection.close()
        self._is_closed = True  # Only now, so that no withheld byte arrives.

    def _accept(self, source_address):
        with contextlib.suppress(OSError):
            while True:
                consumer, _ = self._listener.accept()
                self._owner._connect(consumer, source_address)

    def _connect(self, consumer, source_address):
        self.connection_count += 1
        source = socket.create_connection(source_address)
        self._sockets += [consumer, source]
        for arguments in ((consumer, source, False), (source, consumer, True)):
            threading.Thread(target=self._forward, args=arguments, daemon=True).start()

    def _forward(self, sender, receiver, is_from_source):
        with contextlib.suppress(OSError):
            receiver.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := sender.recv(4096):
                while self.forwarded_bytes >= self.byte_limit and not self._is_closed:
                    time.sleep(0.005)
                self.forwarded_bytes += len(data) if is_from_source else 0
                receiver.sendall(data)
            receiver.shutdown(socket.SHUT_WR)
