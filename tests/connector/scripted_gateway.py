"""Does what a gateway does to synthetic engines, one call at a time."""

import contextlib
import itertools
import secrets
from dataclasses import dataclass
from types import SimpleNamespace

import kvhandoff
from agent_protocol import MESSAGES, ControlConnection
from handoffs import OUTPUT_TOKEN_COUNT, Relay, run_until
from synthetic_engine import Engine, Response

ONE_HOUR_US = 3600 * 10**6


@dataclass
class DispatchedRequest:
    engine: Engine
    dispatch_id: int
    request_id: bytes
    attempt: int
    key: bytes
    response: Response | None
    is_assigned: bool = False
    handoff_begin_token: int = 0

    def find_report(self, kind):
        return self.engine.control.find_report(self.dispatch_id, kind)

    def cancel(self):
        self.engine.control.send_message(cancelled_ids=[self.dispatch_id])


class ScriptedGateway:
    def __init__(self, start_engine, resources):
        self._start_engine = start_engine
        self._resources = resources
        self._ids = itertools.count(1)
        self._consumer_addresses = {}
        self._relays_by_address = {}
        self._tracker = resources.enter_context(kvhandoff.Tracker())
        watcher = kvhandoff.FleetWatcher([self._tracker.address], on_consumer=self._add_consumer)
        self._watcher = resources.enter_context(watcher)

    def start_engine(self, role, extra_config=None, **options):
        """Finds the engine's agent through the tracker, and sets `engine.control`."""
        name = f"instance-{next(self._ids)}"
        config = {"name": name, "trackers": [self._tracker.address], "api_address": "127.0.0.1:1"}
        engine = self._start_engine(role, config | (extra_config or {}), **options)
        find_address = self._consumer_addresses.get if role == "kv_consumer" else self._find_address
        run_until(lambda: find_address(name))
        control = ControlConnection(find_address(name))
        engine.control = self._resources.enter_context(contextlib.closing(control))
        return engine

    def add_relay(self, source_options):
        """Makes a source advertise a relay, because a loader accepts only listed addresses."""
        relay = self._resources.enter_context(contextlib.closing(Relay()))
        self._relays_by_address[relay.get_address()] = relay
        source_options.listen_address = relay.create_source_address()
        source_options.advertised_host = "127.0.0.1"

    def connect_decode_agent(self, engine):
        """Returns a view of a `kv_both` engine whose `control` leads to its decode agent."""
        name = engine.config.kv_transfer_config.kv_connector_extra_config["name"]
        run_until(lambda: name in self._consumer_addresses)
        control = ControlConnection(self._consumer_addresses[name])
        self._resources.enter_context(contextlib.closing(control))
        return SimpleNamespace(control=control, submit_request=engine.submit_request)

    def dispatch_decode(
        self,
        engine,
        prompt,
        max_tokens=OUTPUT_TOKEN_COUNT,
        request_id=b"id",
        parameters=None,
        is_offer_only=False,
        **options,
    ):
        dispatch_id = next(self._ids)
        dispatch = engine.control.create_dispatch(
            dispatch_id, request_id=request_id, attempt=1, is_offer_only=is_offer_only
        )
        parameters = {"kvhandoff": dispatch, **(parameters or {})}
        response = engine.submit_request(prompt, max_tokens, parameters, **options)
        return DispatchedRequest(engine, dispatch_id, request_id, 1, b"", response)

    def dispatch_prefill(self, engine, prompt, parameters=None, options=None, **fields):
        request, dispatch_parameters = self.create_prefill_dispatch(engine, **fields)
        request.response = engine.submit_request(
            prompt, 1, dispatch_parameters | (parameters or {}), **options or {}
        )
        return request

    def create_prefill_dispatch(self, engine, request_id=b"id", attempt=1, **fields):
        """Returns a request that `engine` does not have yet, and its `kv_transfer_params`."""
        dispatch_id, key = next(self._ids), secrets.token_bytes(16)
        fields = {"max_wait_us": ONE_HOUR_US, "max_delay_us": ONE_HOUR_US} | fields
        dispatch = engine.control.create_dispatch(
            dispatch_id, request_id=request_id, attempt=attempt, key=key, **fields
        )
        request = DispatchedRequest(engine, dispatch_id, request_id, attempt, key, None)
        return request, {"do_remote_decode": True, "kvhandoff": dispatch}

    def assign_prefill(self, decode, prefill, relay=None):
        """With `prefill` None, the decode instance computes the prompt."""
        assignment = MESSAGES["Assignment"](
            dispatch_id=decode.dispatch_id,
            attempt=(prefill or decode).attempt,
            first_token_timeout_us=ONE_HOUR_US,
        )
        if decode.is_assigned:
            assignment.fallback.attempt = decode.attempt
        decode.is_assigned, decode.attempt = True, assignment.attempt
        if prefill:
            assignment.handoff.key = prefill.key
            assignment.handoff.begin_token = prefill.handoff_begin_token
            assignment.handoff.sources.CopyFrom(prefill.engine.control.hello.sources)
        if relay:
            address = assignment.handoff.sources.endpoints[-1].address
            self._relays_by_address[address].hand_over_address(relay)
        decode.engine.control.send_message(assignments=[assignment])

    def offer_history(self, source, prefill):
        """Returns the `History` between the two requests' prefix hits."""
        history = MESSAGES["History"](
            attempt=prefill.attempt,
            key=secrets.token_bytes(16),
            begin_token=prefill.find_report("arrived").cached_tokens,
            end_token=source.find_report("arrived").cached_tokens,
        )
        offer = MESSAGES["HistoryOffer"](
            dispatch_id=source.dispatch_id,
            history=history,
            loader_rank_count=len(prefill.engine.control.hello.sources.endpoints),
        )
        source.engine.control.send_message(history_offers=[offer])
        return history

    def plan_prefill(self, prefill, decode, source=None, history=None, relay=None):
        """Makes `prefill` load `history` from `source`, and offer only what `decode` lacks."""
        plan = MESSAGES["PrefillPlan"](
            dispatch_id=prefill.dispatch_id,
            history=history,
            sources=source.engine.control.hello.sources if source else None,
            handoff_begin_token=decode.find_report("arrived").cached_tokens,
        )
        if relay:
            self._relays_by_address[plan.sources.endpoints[-1].address].hand_over_address(relay)
        prefill.engine.control.send_message(prefill_plans=[plan])
        prefill.handoff_begin_token = prefill.find_report("planned").handoff_begin_token

    def start_handoff(self, prefill_engine, decode_engine, prompt, relay=None, **options):
        prefill = self.dispatch_prefill(prefill_engine, prompt)
        decode = self.dispatch_decode(decode_engine, prompt, **options)
        self.assign_prefill(decode, prefill, relay)
        return prefill, decode

    def _add_consumer(self, name, address, is_listed):
        self._consumer_addresses[name] = address

    def _find_address(self, name):
        for pod in self._watcher.get_pods():
            if pod.pod == name and pod.verdict == "healthy":
                [address] = filter(None, pod.service_addresses)
                return address
        return None
