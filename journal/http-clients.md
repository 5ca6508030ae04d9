# Framing and headers for clients that we do not control

## A cut stream behind nginx

nginx 1.22 sends HTTP/1.0 upstream unless `proxy_http_version` is set. The gateway answered with a
body that ends when the connection does, as the standard prescribes. After SIGKILL the kernel closes
the socket in order, nginx writes the last chunk to its own client, and the official Python client
returns the partial text without an error, because it does not require `[DONE]`.

| Option | Result |
|---|---|
| Refuse to stream over HTTP/1.0 | Correct, but every default nginx in front of a gateway stops working, although it works in front of vLLM. |
| `Content-Length` | Standard, and it streams. It needs the length in advance, which only the fake model knows, and it leaves no room for an error event. |
| Buffer the whole response | Standard and correct, but the first token arrives with the last. |
| `SO_LINGER` of 0, so that a crash resets the connection | Covers a killed process, but not a middlebox that closes in order. |
| Chunks, although the request was HTTP/1.0 | Against RFC 9112 section 6.1. nginx decodes them whatever it sent, and passes on a missing last chunk as a broken response. |

Only the last option was built. Through nginx with default settings, the official client now raises an
error after a kill; with the old framing the same test returns normally. A client that really speaks only
HTTP/1.0 sees the chunk sizes as unknown event-stream fields between events.

## `id:` lines and `vllm bench serve`

That client splits the stream at blank lines, skips a block that starts with a colon, removes a
leading `data: `, and parses the rest as JSON. An `id:` line before or after the data breaks it.

The first idea was a block of its own, `:\nid: 5\n\n`, which that client skips and which still sets the
last event id. It was dropped after reading the official Python client: that one dispatches a block
with an id and no data, and parses the empty string as JSON. It would also let a client resume after a
token that it never received. No framing suits both.

Version 0.2.0 recognized that client by an aiohttp `User-Agent` with `repetition_penalty` or a request
id that starts with `bench-`. That was wrong: ordinary aiohttp clients matched, and lost their ids
without an error. Ids are now opt-in with `include_event_ids`, and nothing depends on the client.

## Retry-After

A constant 1 s brings a refused burst back as the same burst. Giving each refused client the next free
slot was considered, but clients that never retry would push the slots ever further out. The delay is
now random, in a range of one second for each multiple of the recently accepted requests that were
refused. In the unit test, 1,000 refusals after 100 accepted requests return over at least 8 s, and
fewer than 300 return in any one second. The first refusals still wait at most 1 s.
