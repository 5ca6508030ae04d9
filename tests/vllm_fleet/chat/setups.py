"""The systems that are compared. All have the same instances, model and scheduler limits."""

import contextlib
import json
import os
from dataclasses import dataclass
from pathlib import Path

from harness.fleet import Connector, Fleet, FleetOptions
from harness.network import Network

# Of prefill and of decode instances.
DEFAULT_INSTANCE_COUNTS = (4, 2)
ROUTER_COUNT = 2
BLOCK_TOKENS = 32
ENGINE_FLAGS = (
    f"--max-model-len 8192 --block-size {BLOCK_TOKENS} --max-num-seqs 128 "
    f"--kv-cache-memory-bytes {1 << 30}"
)
# Otherwise glibc returns each step's tensors to the kernel, and page faults slow the model.
ENVIRONMENT = {"MALLOC_MMAP_THRESHOLD_": str(32 << 20), "MALLOC_TRIM_THRESHOLD_": str(256 << 20)}
PREFILL_STEP_TOKENS = 512
# A step of this size keeps the running streams within the token-gap limit.
DECODE_STEP_TOKENS = 128
CACHE_EVENTS = {
    "enable_kv_cache_events": True,
    "replay_endpoint": "tcp://*:5558",
    "topic": "cache",
}
AFFINITY_FLAGS = "--policy least_load --session-affinity hard"
FAILOVER_FLAGS = (
    " --retry-max-retries 3 --retry-initial-backoff-ms 10 --cb-failure-threshold 2"
    " --cb-timeout-duration-secs 3 --health-check-interval-secs 1 --health-check-timeout-secs 1"
    " --health-failure-threshold 1 --health-success-threshold 1"
)


@dataclass(frozen=True)
class Setup:
    connector: Connector
    # The flags of vllm-router. None selects the kvhandoff gateway.
    router_flags: str | None
    # See `ChatClient`.
    has_session: bool = False
    has_retries: bool = False
    # Whether each router has a gateway as its HTTP_PROXY.
    has_gateway_proxy: bool = False
    has_history_transfer: bool = True


def _create_tuned_setup(placement_flags: str, has_retries: bool = False) -> Setup:
    return Setup(
        "nixl_tuned", placement_flags + FAILOVER_FLAGS, has_session=True, has_retries=has_retries
    )


SETUPS = {
    "stock_default": Setup("nixl", ""),
    "stock_affinity": _create_tuned_setup(AFFINITY_FLAGS),
    "stock_retries": _create_tuned_setup(AFFINITY_FLAGS, has_retries=True),
    "stock_cache_events": _create_tuned_setup(
        "--prefill-policy kv_aware --decode-policy least_load --decode-session-affinity hard"
    ),
    "stock_bypass": _create_tuned_setup(
        "--policy kv_aware --kv-aware-session-affinity-ttl-secs 600 --pd-bypass-policy short_suffix"
    ),
    "kvhandoff": Setup("kvhandoff", None),
    "kvhandoff_no_histories": Setup("kvhandoff", None, has_history_transfer=False),
    "kvhandoff_router": Setup("kvhandoff", ""),
    "kvhandoff_proxy": Setup("kvhandoff", "", has_gateway_proxy=True),
}


def start_fleet(
    setup: Setup,
    instance_counts: tuple[int, int],
    directory: Path,
    model_directory: Path,
    binary: Path,
    stack: contextlib.ExitStack,
) -> Fleet:
    """Returns a fleet that is ready."""
    flags, environment = ENGINE_FLAGS.split(), dict(ENVIRONMENT)
    if setup.connector != "kvhandoff":
        flags += ["--worker-extension-cls", "chat.nixl_extension.Extension"]
        paths = str(Path(__file__).parents[1]), os.environ.get("PYTHONPATH")
        environment["PYTHONPATH"] = os.pathsep.join(filter(None, paths))
    if "kv_aware" in (setup.router_flags or ""):
        flags += ["--enable-scale-out", "--prefix-caching-hash-algo", "sha256_cbor"]
        flags += ["--kv-events-config", json.dumps(CACHE_EVENTS)]
        environment["VLLM_KV_EVENTS_USE_INT_BLOCK_HASHES"] = "0"
    options = FleetOptions(
        directory,
        setup.connector,
        *instance_counts,
        connector_options={} if setup.has_history_transfer else {"history_transfer": False},
        dtype="float32",
        model=str(model_directory),
        prefill_flags=[*flags, f"--max-num-batched-tokens={PREFILL_STEP_TOKENS}"],
        decode_flags=[*flags, f"--max-num-batched-tokens={DECODE_STEP_TOKENS}"],
        environment=environment,
        binary=binary,
        network=Network(),
    )
    fleet = Fleet(options, stack)
    fleet.wait_until_ready()
    return fleet


def start_routers(setup: Setup, fleet: Fleet, stack: contextlib.ExitStack) -> list[str]:
    """Returns the URLs of the routers or gateways."""
    if setup.router_flags is None:
        return [stack.enter_context(fleet.run_gateway(i)) for i in range(ROUTER_COUNT)]
    router_flags = setup.router_flags.split()
    proxy_urls = [
        stack.enter_context(fleet.run_proxy(index)) if setup.has_gateway_proxy else ""
        for index in range(ROUTER_COUNT)
    ]
    return [stack.enter_context(fleet.run_router(router_flags, url)) for url in proxy_urls]
