# Failover behind another router

## Problem

vllm-router and llm-d call the prefill instance, wait for its response, and then call the decode
instance. The connector covers only the transfer, so a fault during prefill fails or delays the request.

## Options

| Option | Result |
|---|---|
| Remove the instance through vllm-router's worker API | In an earlier experiment, a pending request kept waiting. |
| List the gateway as the router's only prefill instance | Not built. The router would lose the placement for which its users keep it. |
| Be the router's `HTTP_PROXY` | Chosen. The router needs one environment variable, and the URL carries its choice. |

## Design

The prefill request is an `Attempt` without a decode dispatch, so detection, the rescue budget and second
attempts are the gateway's own. What differs:

- The attempt ends with the instance's HTTP response, not with the agent's report, because the routers
  read its usage. So an API server that hangs after the prefill is a failure too.
- Local prefill is a 200 without parameters. No budget limits it: the alternative is a failed request.
- The offers are those for any router. They begin at the last step and expire after `claim_timeout`,
  because nobody would cancel them if the router called no decode instance.
- The port checks no API key, since the router sends its client's. So it listens only on loopback, and
  connects only to addresses from an agent's hello.
- `GET /health` of a lost prefill instance gets 200, or the router would stop sending the requests that the proxy can still place.
  The proxy knows such an address from its agent or from a prefill request. While it has no prefill instance, as after its
  own restart, any unknown address counts as one until it gets a decode request.

## Wrong guesses

- That llm-d's sidecar names its choice in the URL. It uses `NewSingleHostReverseProxy`, which keeps the
  client's Host header, and Go builds the URL for a proxy from that header. The sidecar also removes
  `x-llm-d-prefiller-host-port`. So a prefill request for an unknown host is placed, not refused. This
  comes from reading llm-d-router f1c39493e, and the tests use a mock of it.
- That an address is one instance. Data-parallel ranks share one, and the first version sent all decode
  requests to the first rank.

## Measurements

`compare.py`, reduced to 3 prefill instances, 1 decode instance and a 10 s warm-up: a four-layer model,
two vllm-router 0.2.0 with default flags, 2 turns/s for 30 s, and one seed. Other jobs loaded the
machine, so the times are rough. A trial has four faults of 5 s, or one kill.

| Fault | Failed, with the proxy | Longest TTFT | Failed, without it | Longest TTFT |
|---|---|---|---|---|
| `kill` | 0 of 59 | 1.7 s | 30 of 69 | 1.5 s |
| `pause` | 0 of 67 | 2.4 s | 0 of 65 | 5.7 s |
| `pause_core` | 0 of 68 | 2.1 s | | |
| `pause_worker` | 0 of 67 | 5.6 s | | |
| The same, once an overdue step counted as lost time | 0 of 66 | 2.2 s | | |
| `drop_data` | 0 of 66 | 2.4 s | | |
| `slow_link` | 0 of 68 | 2.8 s | | |
| `partition` | 0 of 58 | 5.5 s | | |
| `packet_loss` | 0 of 68 | 2.0 s | | |
| `slow_compute` | 0 of 68 | 3.0 s | | |
| `repeated_pause` | 0 of 59 | 3.7 s | | |

No log probability was wrong by more than 7e-5. The 5.5 s under `partition` is not explained.

### With the whole fleet

The same at fefe049 with 4 prefill and 2 decode instances, the 40 s warm-up, and 5 turns/s for 75 s. It is one
run with seed 11, on 10 CPUs of a busy machine, and without a control that lacks the proxy. Times are p50 and
p99 in ms.

| Fault | Faults | Turns | Affected | Failed | Added TTFT | Bystanders' TTFT |
|---|---|---|---|---|---|---|
| `kill` | 2 | 461 | 98 | 0 | 758; 5,091 | 1,448; 5,790 |
| `pause` | 10 | 463 | 95 | 0 | 1,515; 5,720 | 2,739; 7,693 |
| `pause_core` | 10 | 462 | 95 | 0 | 1,119; 8,676 | 2,335; 9,739 |
| `pause_worker` | 10 | 459 | 96 | 0 | 1,300; 7,519 | 2,241; 8,133 |
| `drop_data` | 9 | 452 | 60 | 0 | 1,760; 6,499 | 1,850; 5,867 |
| `slow_link` | 10 | 462 | 86 | 0 | 1,435; 4,314 | 1,522; 6,466 |
| `partition` | 10 | 465 | 94 | 0 | 1,614; 4,855 | 2,398; 7,485 |
| `packet_loss` | 10 | 473 | 72 | 0 | 951; 4,356 | 1,061; 4,969 |
| `slow_compute` | 10 | 463 | 102 | 0 | 1,134; 6,620 | 2,284; 8,859 |
| `repeated_pause` | 10 | 453 | 103 | 0 | 1,697; 10,033 | 2,601; 14,209 |

No log probability was wrong by more than 1.1e-4, and the trackers excluded no healthy instance. The
bystanders waited as long as the affected turns, so we attribute most of the delay to the prefill queues: the
router's default placement computes over twice as many tokens as the gateway's. We did not measure that split.
