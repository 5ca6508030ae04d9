# Phases, causes and spans

## Problem

An operator of a vLLM fleet could not tell why a request was slow. The gateway had one histogram, of whole requests. vLLM's own
TTFT on a decode instance includes the remote queue, the prefill and the transfer, and its queue time there is the same number.
A 429 did not say what was short, and `finish` had no cause.

## Design

Every report of an agent passes through the gateway's `Dispatch`. It copies a few times into a record, and at the first token one pure
function divides the TTFT along the path that gave the token. The histograms, the `first_output` event and the spans all use that division, so
they agree, and the phases add up. All times are on the gateway's clock. The alternative, a state machine that the request
and its handoffs advance, would have needed a call at about 20 places, with two attempts that run side by side.

The decode instance's first step is part of `transfer`, because no report marks the end of a load.

A stream keeps its own 16 counts of token gaps, and adds them to shared atomics after 64 gaps or 2 s. prometheus-cpp's `Observe` takes a mutex.

The gateway does not see vLLM's output tokens: the replay records have them, but in a format that only engines interpret. So a vLLM stream counts its
events, which includes the role and the final marker, and misses tokens that vLLM merges. `vllm:generation_tokens_total` is exact.

## Export of spans

| Option | Result |
|---|---|
| opentelemetry-cpp | Not in Debian 12. conda-forge's build brings its own protobuf, gRPC and Abseil |
| OTLP/HTTP with protobuf | Needs a copy of the protocol's `.proto` files in the tree |
| **OTLP/HTTP with JSON** | Part of the protocol, and needs only Boost.JSON and the existing client. A backend that takes only protobuf needs a collector in front |

A request's spans are built when it ends, so a traced request costs nothing for each token. An invalid `OTEL_*` variable is logged and does not stop the
gateway, because platforms inject such variables into every pod.

## On a real fleet

vLLM 0.33 on CPUs with SmolLM2-135M, two prefill instances and one decode instance with 16 sequences, and Poisson arrivals; one run of 25 to 45 s each.
A slow device shared its core with four busy loops. Times are means in milliseconds. The phases added up to the clients' own mean TTFT within 4 ms.

| Condition | TTFT | Largest phases | Token gap | Other signals | Demanded prefill and decode instances |
|---|---|---|---|---|---|
| No fault | 420 | `prefill` 352, `transfer` 44 | 38 | | 0.23, 0.03 |
| One slow prefill device | 746 | `prefill` 326, `earlier_attempts` 265 | 37 | 13 rescues as `slow`; `status` has that pod first, as degraded | 0.71, 0.05 |
| A slow decode device | 893 | `transfer` 567, `prefill` 304 | 335 | `status`: 250 ms a step, against 37 | 0.23, 0.12 |
| Too many long prompts | 8,384 | `prefill_queue` 4,842, `prefill` 1,441, `gateway` 1,389 | 38 | 40 refusals, all `prefill_queue` | 3.53, 0.61 |
| Too many long answers | 172 | `transfer` 80, `prefill` 71 | 52 | 24 refusals, all `decode_streams` | 0.21, 1.03 |

No slow link was injected, and this fleet was not resized. A slow decode device shows as `transfer`, and only the token gaps tell it from a slow link.

The real collector was otel-tui from conda-forge, which embeds the OpenTelemetry Collector's OTLP receiver. The gateway sent JSON and vLLM used gRPC. It showed one tree
below the client's span, with each `llm_request` below its dispatch. No Grafana was available: the dashboard passes the models of Grafana's Foundation SDK
without losing a field, and each query has data in Prometheus, but it has not been rendered.

## Cost

A token's gap costs 34 to 35 ns with its clock read, over 2,000 streams. For whole requests, `bench` sent 500 a second for 10 s, with 200 prompt and
20 output tokens, to a cluster with event files on 3 cores of a busy machine. The four variants alternated, and every answer was correct.

| Gateway | CPU ms for each request | Median TTFT, ms |
|---|---|---|
| 828041e | 0.68, 0.73, 0.77 | 1.4, 1.6, 1.8 |
| With these metrics, the scaling signal and several models | 0.82, 0.88, 0.83 | 2.0, 2.5, 2.1 |
| The same, with every request traced | 0.94, 0.96, 0.86 | 2.5, 4.3, 2.1 |
| The same, with a collector that never answers | 0.88, 0.87, 0.83 | 2.3, 2.4, 1.9 |

The second row does not separate its three changes. The collector of the third row ran on the same cores.
