"""Starts the native objects of one process."""

import contextlib
import weakref
from collections.abc import Callable
from typing import Any, TypeVar, cast

from kvhandoff import _native
from kvhandoff._events import EventDispatcher
from kvhandoff._node import Node, set_options
from kvhandoff.vllm._options import Options
from kvhandoff.vllm._telemetry import Telemetry

NativeT = TypeVar("NativeT")


class Nodes:
    """Owns the objects that `start_node` creates, and the process's telemetry."""

    def __init__(
        self,
        options: Options,
        name: str,
        fingerprint: str,
        is_producer: bool,
        rdma: _native.RdmaOptions | None = None,
    ) -> None:
        """Without `rdma`, the nodes use TCP."""
        self._is_producer = is_producer
        self._rdma = rdma
        self.options = options
        self.fingerprint = fingerprint
        self.telemetry = Telemetry(name, options.event_file)
        self.resources = contextlib.ExitStack()
        self.resources.callback(self.telemetry.close)

    def start_node(
        self, create_native: Callable[["NodeContext"], NativeT], send_thread_count: int = 0
    ) -> NativeT:
        """Returns a weak proxy, so that closing `resources` destroys the object at once."""
        events = EventDispatcher(self.telemetry.handle_event)
        native = create_native(
            NodeContext(
                self.options,
                self.fingerprint,
                self._is_producer,
                events.queue,
                self._rdma,
                send_thread_count,
            )
        )
        self.resources.enter_context(Node(native, events))
        return cast(NativeT, weakref.proxy(native))


class NodeContext:
    """One I/O thread, and the native options that follow from the connector's."""

    def __init__(
        self,
        options: Options,
        fingerprint: str,
        is_producer: bool,
        events: _native.EventQueue,
        rdma: _native.RdmaOptions | None,
        send_thread_count: int,
    ) -> None:
        self._is_producer = is_producer
        self._rdma = rdma
        self._options = options
        self._events = events
        self.runtime = self.create_runtime(send_thread_count)
        self._common_values = {
            "secret": options.read_secret(),
            "fingerprint": fingerprint,
            "event_queue": events,
        }

    def create_runtime(self, send_thread_count: int = 0) -> _native.Runtime:
        if self._rdma is None:
            return _native.Runtime("tcp", [], self._events, send_thread_count=send_thread_count)
        return _native.Runtime(
            "rdma", [], self._events, self._rdma, send_thread_count=send_thread_count
        )

    def create_source_options(self, rank: int, worker_count: int) -> _native.SourceOptions:
        """Rank `worker_count` is the engine core process."""
        return set_options(
            _native.SourceOptions(),
            **self._get_listener_values(rank, worker_count),
            domain=_native.FailureDomain(self._options.host, self._options.get_pod_name()),
            rank=self._options.get_pod_rank(rank, worker_count),
            rank_count=self._options.data_parallel_rank.step_group_size * (worker_count + 1),
            trackers=self._options.trackers,
            progress_timeout=self._options.progress_timeout,
            is_decode_pod=not self._is_producer,
        )

    def create_core_source_options(self, worker_count: int) -> _native.SourceOptions:
        """The workers cannot tell an idle engine core from a stopped one, so that process sends
        heartbeats as one more rank of the pod."""
        return self.create_source_options(worker_count, worker_count)

    def create_agent_options(
        self, port_offset: int, worker_count: int, **values: object
    ) -> _native.AgentOptions:
        return set_options(
            _native.AgentOptions(),
            **self._get_listener_values(worker_count + port_offset, worker_count),
            api_address=self._options.api_address,
            data_parallel_rank=self._options.data_parallel_rank.api_index,
            step_group=self._options.data_parallel_rank.step_group,
            **values,
        )

    def create_loader_options(
        self, watcher: _native.FleetWatcher | None, receive_runtimes: list[_native.Runtime]
    ) -> _native.LoaderOptions:
        return set_options(
            _native.LoaderOptions(),
            **self._common_values,
            fleet_watcher=watcher,
            receive_runtimes=receive_runtimes,
            connections_per_source=max(len(receive_runtimes), 1),
        )

    def create_watcher(self, advertised_address: str | None = None) -> _native.FleetWatcher:
        options = set_options(
            _native.FleetWatcherOptions(),
            **self._common_values,
            trackers=self._options.trackers,
            watches_decode_pods=self._is_producer
            and self._options.history_transfer
            and not advertised_address,
            advertisement=advertised_address
            and (self._options.get_instance_name(), advertised_address),
        )
        return _native.FleetWatcher(self.runtime, options)

    def _get_listener_values(self, port_offset: int, worker_count: int) -> dict[str, Any]:
        return self._common_values | {
            "listen_address": self._options.get_listen_address(port_offset, worker_count),
            "advertised_host": self._options.advertised_host,
        }
