"""A CUDA device on host memory, whose queued work a test can delay."""

import contextlib
import threading
from unittest import mock

import torch


class DeviceTensor(torch.Tensor):
    """Reports a CUDA device, so that the connector stages it."""

    device = torch.device("cuda", 0)


class SimulatedEvent:
    def __init__(self, device):
        self._device = device

    def record(self):
        self._completion = self._device.completion

    def query(self):
        return self._completion.is_set()

    def synchronize(self):
        self._completion.wait()


class SimulatedDevice:
    """Has the members of `torch.cuda` that the connector uses."""

    def __init__(self):
        self.completion = threading.Event()
        self.completion.set()
        self.runtime = mock.Mock(**{"cudaHostRegister.return_value": 0})
        self.Event = lambda **options: SimulatedEvent(self)
        self.Stream = object
        self.stream = contextlib.nullcontext
        self.device_count = lambda: 8
        self.set_device = lambda device: None

    def pause(self):
        """Events that are recorded from now on complete at `resume`."""
        self.completion = threading.Event()

    def resume(self):
        self.completion.set()

    @contextlib.contextmanager
    def record_unfinished_work(self):
        """Only the events that are recorded in the block wait until the result is set."""
        previous_completion = self.completion
        self.pause()
        yield self.completion
        self.completion = previous_completion

    def count_pinned_bytes(self):
        return sum(call.args[1] for call in self.runtime.cudaHostRegister.call_args_list)

    @contextlib.contextmanager
    def replace_cuda(self):
        with (
            mock.patch.object(torch, "get_device_module", return_value=self),
            mock.patch.object(torch.cuda, "cudart", return_value=self.runtime),
            mock.patch.object(torch.cuda, "check_error"),
        ):
            yield
