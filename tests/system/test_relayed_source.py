"""A real rank behind a relay that freezes it in a chosen phase or makes it misbehave."""

import contextlib
import dataclasses
import queue

import pytest

from support.client import create_prompt
from support.cluster import MODEL_SETTINGS
from support.promises import PROMISE_MS, assert_fell_back, assert_no_verdict
from support.relay import DataRelay, Relay, forward_block, forward_consumer_message
from support.role_cluster import FIRST_PORT, get_loopback_host
from support.waiting import get_time_ms, sleep_until, wait_until
from support.wire import Frame, FrameSocket

BLOCK_BYTES = MODEL_SETTINGS["block_bytes"]
BLOCK_COUNT = 8
TOKEN_COUNT = BLOCK_COUNT * BLOCK_BYTES // MODEL_SETTINGS["kv_bytes_per_token"]
POOL_BYTES = 4 * BLOCK_COUNT * BLOCK_BYTES
IDLE_GAP_MS = 5500
API_PORT = FIRST_PORT - 1


@pytest.fixture
def relayed(start_role_cluster, exit_stack):
    """A cluster with one rank, the relay of its data port, and the relays of all its ports."""
    cluster = start_role_cluster(pool_bytes=POOL_BYTES, decode_pool_bytes=POOL_BYTES)
    relay_host = get_loopback_host(1)
    (port,) = cluster.start_pod(0, advertised_host=relay_host, api_ports=API_PORT)
    data_relay = DataRelay((relay_host, port), (cluster.host, port), BLOCK_BYTES)
    exit_stack.callback(data_relay.close)
    relays = {"data": data_relay}
    for name, control_port in (("agent", port + 1), ("api", API_PORT)):
        relays[name] = Relay((relay_host, control_port), (cluster.host, control_port))
        exit_stack.callback(relays[name].close)
    cluster.wait_until_ready("pod/0")
    return cluster, data_relay, relays


def send_request_and_assert_fallback(cluster):
    completion = cluster.start_completion(TOKEN_COUNT)
    return assert_fell_back(cluster, completion, completion.sent_ms)


def assert_recovery(cluster, data_relay):
    data_relay.remove_hooks()
    data_relay.resume()
    cluster.wait_for_transfer("pod/0", token_count=TOKEN_COUNT)
    cluster.assert_all_succeeded()
    cluster.assert_promises()


def replace_block(data_relay, block_index, handle_block):
    """Forwards the blocks before `block_index`, and passes that one to `handle_block`."""

    def on_block(link, block):
        (handle_block if block.index == block_index else forward_block)(link, block)

    data_relay.on_block = on_block


@pytest.mark.parametrize("port", ["data", "agent", "api"])
@pytest.mark.parametrize("is_connected", [False, True], ids=["handshake", "request"])
def test_source_that_accepts_but_never_answers_is_abandoned(relayed, port, is_connected):
    """https://github.com/vllm-project/vllm/issues/56823: no deadline before the transfer began."""
    cluster, data_relay, relays = relayed
    if is_connected:
        cluster.complete_by_transfer(token_count=TOKEN_COUNT)
    relays[port].freeze()

    send_request_and_assert_fallback(cluster)
    relays[port].resume()
    assert_recovery(cluster, data_relay)


@pytest.mark.parametrize(
    ("block_index", "withheld_bytes"),
    [(0, BLOCK_BYTES), (3, BLOCK_BYTES // 2), (BLOCK_COUNT - 1, 1)],
    ids=["first_byte", "mid_block", "last_byte"],
)
def test_source_frozen_within_a_block_is_abandoned(relayed, block_index, withheld_bytes):
    """https://github.com/vllm-project/vllm/issues/56823, once the payload has started."""
    cluster, data_relay, _ = relayed

    def freeze_within_block(link, block):
        data = block.create_frame().encode()
        link.consumer.send(data[:-withheld_bytes])
        data_relay.freeze()
        data_relay.wait_until_resumed()
        link.consumer.send(data[-withheld_bytes:])

    replace_block(data_relay, block_index, freeze_within_block)
    send_request_and_assert_fallback(cluster)
    assert_recovery(cluster, data_relay)


# The gateway rescues a late handoff. While it is paused, the stall bound has to end the load.
@pytest.mark.parametrize("reason", ["slow", "stalled"], ids=["rescue", "stall_bound"])
@pytest.mark.parametrize("delivered_block_count", [0, 3])
def test_pongs_and_irrelevant_chunks_are_not_progress(
    relayed, pause_monitor, reason, delivered_block_count
):
    """https://github.com/vllm-project/vllm/pull/56836: only the load's own payload counts."""
    cluster, data_relay, _ = relayed
    drop_times_ms = []

    def drop_later_blocks(link, block):
        # No further block is announced, so the connection never counts as silent.
        if block.index < delivered_block_count:
            published_bytes = (block.index + 1) * BLOCK_BYTES
            forward_block(link, dataclasses.replace(block, published_bytes=published_bytes))
        else:
            drop_times_ms.append(get_time_ms())

    def answer_with_noise(link, message):
        if message.HasField("read") and reason == "stalled":
            cluster.send_signal("SIGSTOP", "gateway/0")
        if message.acknowledge.requests_pong:
            link.consumer.send(Frame.create("SourceMessage", pong={}))
            # No read has id 0. An id that is not issued yet would end the connection instead.
            link.consumer.send(Frame.create("SourceMessage", b"noise", chunk={"read_id": 0}))
        if message.HasField("acknowledge"):
            # The source would reject an acknowledgement of the noise, which it never sent.
            message.acknowledge.payload_bytes = 0
        forward_consumer_message(link, message)

    data_relay.on_block = drop_later_blocks
    data_relay.on_consumer_message = answer_with_noise
    completion = cluster.start_completion(TOKEN_COUNT)
    if reason == "stalled":
        assert cluster.events.wait_for("abandon")["reason"] == reason
        cluster.send_signal("SIGCONT", "gateway/0")
    completion.wait_for_end()
    drop_ms, limit_ms = drop_times_ms[0], PROMISE_MS
    if reason == "stalled":
        # The stall bound leaves 300 ms, in which this test must also resume the gateway.
        limit_ms += pause_monitor.get_allowance_ms(drop_ms, completion.end_ms)
    assert assert_fell_back(cluster, completion, drop_ms, limit_ms)["reason"] == reason
    assert cluster.events.wait_for_count(1, "late_bytes")
    assert_no_verdict(cluster)
    data_relay.close_links()
    assert_recovery(cluster, data_relay)


def reset_connection(link, _):
    link.consumer.reset()


def close_within_block(link, block):
    link.consumer.send(block.create_frame().encode()[:-100])
    link.consumer.shut_down()


def withdraw_offer(link, block):
    link.consumer.send(Frame.create("SourceMessage", unavailable={"read_id": block.read_id}))


def flip_one_bit(link, block):
    payload = block.payload[:-1] + bytes([block.payload[-1] ^ 1])
    forward_block(link, dataclasses.replace(block, payload=payload))


def omit_checksum(link, block):
    forward_block(link, dataclasses.replace(block, checksums=[]))


def skip_block(_link, _block):
    pass


def send_next_offset(link, block):
    forward_block(link, dataclasses.replace(block, index=block.index + 1))


@pytest.mark.parametrize(
    "misbehave", [reset_connection, close_within_block, withdraw_offer, flip_one_bit]
)
def test_failure_at_any_block_gives_identical_prompts_the_same_output(relayed, misbehave):
    """https://github.com/vllm-project/vllm/issues/49250 (recomputation changed the output) and
    https://github.com/vllm-project/vllm/issues/35943 (a transfer error never ended the wait).
    """
    cluster, data_relay, _ = relayed
    for block_index in (0, BLOCK_COUNT // 2, BLOCK_COUNT - 1):
        replace_block(data_relay, block_index, misbehave)
        prompt = create_prompt(TOKEN_COUNT)
        twins = [cluster.start_completion(prompt=prompt) for _ in range(2)]
        for completion in twins:
            assert_fell_back(cluster, completion, completion.sent_ms)
        assert cluster.events.wait_for_count(1, "abandon", twins[0].sent_ms)
        data_relay.close_links()
        assert_recovery(cluster, data_relay)


@pytest.mark.parametrize("misbehave", [omit_checksum, skip_block, send_next_offset])
@pytest.mark.parametrize("block_index", [2, BLOCK_COUNT - 1])
def test_decode_never_starts_on_incomplete_state(relayed, misbehave, block_index):
    """https://github.com/sgl-project/sglang/issues/30233: decode ran on partial state."""
    cluster, data_relay, _ = relayed
    replace_block(data_relay, block_index, misbehave)

    send_request_and_assert_fallback(cluster)
    cluster.events.assert_absent("transfer_end")
    data_relay.close_links()
    assert_recovery(cluster, data_relay)


@pytest.mark.parametrize("origin", ["previous_index", "other_request"])
def test_valid_block_with_its_valid_checksum_is_rejected_in_another_position(relayed, origin):
    """https://github.com/wtdcode/vllm-backport/issues/33: corrupt tokens came with status 200."""
    cluster, data_relay, _ = relayed
    seen_blocks = []

    def record_block(link, block):
        seen_blocks.append(block)
        if len(seen_blocks) == BLOCK_COUNT + 4:
            stale = seen_blocks[-2 if origin == "previous_index" else block.index]
            block = dataclasses.replace(block, payload=stale.payload, checksums=stale.checksums)
        forward_block(link, block)

    data_relay.on_block = record_block
    assert cluster.complete(token_count=TOKEN_COUNT).path == "transfer"
    assert send_request_and_assert_fallback(cluster)["reason"] == "checksum_mismatch"
    assert_recovery(cluster, data_relay)


def test_refused_data_connection_falls_back(relayed):
    """https://github.com/vllm-project/vllm/issues/35943, with a refused connection."""
    cluster, data_relay, _ = relayed
    data_relay.refuse_connections()

    assert send_request_and_assert_fallback(cluster)["reason"] == "connection_failed"
    cluster.assert_promises()


def test_refused_data_connection_falls_back_behind_a_gateway_that_rescues(relayed):
    cluster, data_relay, _ = relayed
    data_relay.refuse_connections()

    assert send_request_and_assert_fallback(cluster)["reason"] in ("connection_failed", "slow")
    cluster.assert_promises()


def test_full_sender_queue_after_an_idle_gap_falls_back(relayed):
    """https://github.com/kvcache-ai/Mooncake/issues/4209: a full lane queue after 5 s of idling."""
    cluster, data_relay, _ = relayed
    sleep_until(cluster.complete(token_count=TOKEN_COUNT).end_ms + IDLE_GAP_MS)

    def refuse_read(link, message):
        if message.HasField("read"):
            withdraw_offer(link, message.read)
        else:
            forward_consumer_message(link, message)

    data_relay.on_consumer_message = refuse_read
    assert send_request_and_assert_fallback(cluster)["reason"] == "offer_unavailable"
    assert_recovery(cluster, data_relay)


def test_late_blocks_of_a_cancelled_load_are_discarded_during_the_next_load(relayed):
    """https://github.com/sgl-project/sglang/issues/24527: a late write hit another request."""
    cluster, data_relay, _ = relayed
    held_blocks = []
    data_relay.on_block = lambda _, block: held_blocks.append(block)
    cancelled = cluster.start_completion(TOKEN_COUNT)
    wait_until(lambda: len(held_blocks) == BLOCK_COUNT, "the first request's blocks")
    cancelled.cancel()
    cluster.events.wait_for("decode_end", request_id=cancelled.request_id)

    def interleave_late_block(link, block):
        # The pool reuses the lowest addresses, so both loads have the same destination.
        if block.index > 0:
            forward_block(link, held_blocks[block.index - 1])
        if block.index == BLOCK_COUNT - 1:
            forward_block(link, held_blocks[block.index])
        forward_block(link, block)

    data_relay.on_block = interleave_late_block
    assert cluster.complete(token_count=TOKEN_COUNT).path == "transfer"
    # The worker writes this event after those of the late bytes.
    cluster.events.wait_for("transfer_end")
    late_byte_count = sum(event["bytes"] for event in cluster.events.find("late_bytes"))
    assert late_byte_count == BLOCK_COUNT * BLOCK_BYTES
    cluster.assert_promises()


def test_duplicated_acknowledgements_and_cancels_release_each_offer_once(relayed):
    """https://github.com/sgl-project/sglang/pull/38961, with duplicated messages."""
    cluster, data_relay, _ = relayed

    def duplicate_message(link, message):
        for _ in range(1 if message.HasField("read") else 2):
            forward_consumer_message(link, message)

    data_relay.on_consumer_message = duplicate_message
    assert cluster.complete(token_count=TOKEN_COUNT).path == "transfer"
    replace_block(data_relay, 2, flip_one_bit)
    send_request_and_assert_fallback(cluster)
    cluster.events.assert_absent("connection_rejected")
    assert_recovery(cluster, data_relay)


def test_lost_acknowledgements_never_count_as_a_release_proof(relayed):
    """https://github.com/sgl-project/sglang/pull/38961: a timeout freed blocks without the ack."""
    cluster, data_relay, _ = relayed

    def drop_acknowledgement(link, message):
        if not message.HasField("acknowledge"):
            forward_consumer_message(link, message)

    data_relay.on_consumer_message = drop_acknowledgement
    completion = cluster.complete(token_count=TOKEN_COUNT)
    release = cluster.events.wait_for("release", request_id=completion.request_id)

    assert completion.path == "transfer"
    assert (release["reason"], release["bytes"]) == ("detached", BLOCK_COUNT * BLOCK_BYTES)
    assert_recovery(cluster, data_relay)


def intercept_read(cluster, data_relay):
    """Starts a request, and returns it with its `Read`, which the source has not received."""
    reads = queue.SimpleQueue()

    def divert_read(link, message):
        if message.HasField("read"):
            reads.put(message)
        else:
            forward_consumer_message(link, message)

    data_relay.on_consumer_message = divert_read
    return cluster.start_completion(TOKEN_COUNT), reads.get(timeout=10)


@contextlib.contextmanager
def send_read(data_relay, message):
    """Sends `message` on a new connection to the source, and yields the replies."""
    with contextlib.closing(FrameSocket.connect(data_relay.source_address)) as consumer:
        consumer.send_handshake()
        consumer.send(Frame(message.SerializeToString()))
        yield consumer.receive_frames()


def assert_read_is_refused(data_relay, message):
    with send_read(data_relay, message) as frames:
        assert next(frames).parse("SourceMessage").HasField("unavailable")


def test_unread_bytes_in_a_socket_stay_intact_while_the_pool_turns_over(relayed):
    """https://github.com/aws-samples/aws-do-eks/pull/84, where sends are zero-copy.

    A mock consumer claims the offer and stops reading. Its socket references the source's pages,
    and no checksum or lease check of a real consumer could hide their reuse.
    """
    cluster, data_relay, _ = relayed
    completion, message = intercept_read(cluster, data_relay)
    with send_read(data_relay, message) as frames:
        release = cluster.events.wait_for("release", request_id=completion.request_id)
        assert release["bytes"] > 0
        assert_recovery(cluster, data_relay)
        for _ in range(2):
            cluster.wait_for_transfer("pod/0", token_count=4 * TOKEN_COUNT)
        late_bytes = b"".join(frame.payload for frame in frames)

    assert late_bytes
    assert b"".join(cluster.model.compute_blocks(completion.body["prompt"])).startswith(late_bytes)
    assert_read_is_refused(data_relay, message)


def test_offer_is_readable_only_with_its_ticket_and_only_by_one_consumer(relayed, exit_stack):
    """https://github.com/sgl-project/sglang/pull/38961: two consumers shared one handoff."""
    cluster, data_relay, _ = relayed
    completion, message = intercept_read(cluster, data_relay)
    wrong_values = {"capability": bytes(len(message.read.capability)), "attempt": 2}
    # A read may precede its offer, so the source refuses an unknown one only after a timeout.
    wrong_replies = []
    for name, value in {**wrong_values, "request_id": b"other", "total_bytes": 2**30}.items():
        wrong_message = type(message).FromString(message.SerializeToString())
        setattr(wrong_message.read, name, value)
        wrong_replies.append(exit_stack.enter_context(send_read(data_relay, wrong_message)))

    with send_read(data_relay, message) as frames:
        assert next(frames).payload
        assert_read_is_refused(data_relay, message)
        completion.cancel()
        cluster.events.wait_for("abandon", request_id=completion.request_id)
        # The first consumer can still read.
        cluster.events.assert_absent("release")
    close_ms = get_time_ms()
    assert cluster.events.wait_for("release")["time_ms"] - close_ms <= PROMISE_MS
    for frames in wrong_replies:
        assert next(frames).parse("SourceMessage").HasField("unavailable")
    cluster.assert_promises()
