# The independent check of replays and history loads on real vLLM

A tester that wrote none of the code checked vLLM 0.33 fleets against the brief and the manual, from 4fa0060 to e1faadc.
It found no wrong answer. It found one request that was never rescued, and four smaller defects.
Moved streams miss the gap target of 1 s when their instance goes silent.

## The promises

| Source | Statement |
|---|---|
| Promise 1 | Text, reasoning, tool calls, finish reason and usage are those of one instance in float32, and a partial response is a prefix. A sampled stream has the model's log probabilities. A response has one id, and an incomplete one never looks complete. Each request has one `finish`, and each `admit` one `decode_end`. |
| Promise 2 | A prefill instance that is killed, paused or cut off gets a `dead` vote within 2 s. No load starts from it over 2 s after the verdict. |
| Promise 3 | No load has 2 s without payload. A request whose prefill instance fails gets its first token from another path. |
| Promise 4 | Each offer has one release. No checksum or digest fails. An idle instance holds no block and no request. |
| Promise 5 | A request that is not served gets 429 or 503 with `Retry-After`, and is not accepted first. |
| Moved streams | No accepted stream fails when an instance is killed, paused, cut off or drained, except those that cannot be replayed. The longest gap is at most 1 s plus the prefill of what no instance has cached, at p99. |
| HTTP API | A disconnect ends the request. Administrative routes get 404, and `background`, `previous_response_id` and `Last-Event-ID` get 400. A client's `kv_transfer_params` are removed. Salts share no prefix. A gateway's exit is an error in both client libraries. |
| Operations | Following `kvhandoff_required_instances` ends an overload without oscillation. A 429 names its resource. Each alert and dashboard query works. The gateway's spans are the parents of vLLM's. |

## Method

Two prefill and three decode instances ran in their own network namespaces, with three trackers and two gateways of three threads.
They shared 4 CPUs with the clients. Those were 40 to 47% idle, and the hypervisor took at most 2%. The model has 4 layers of
SmolLM2-135M, 4,096 tokens and a random output layer, in float32. The tester changed vLLM in these ways:

- Each step also waits 25 ms plus 0.2 ms for each token, as for a device. Tokens are about 52 ms apart.
- Instances fork from one process, and do not busy-wait. A restart then takes 4 s.
- A seeded generator can rewind on the CPU. Otherwise a chunked prefill crashes vLLM itself.
- A logits processor forces the tags of tool calls and reasoning, and logs each replay.

Twelve users, or 18 in one run, held conversations with shared system prompts on all four routes, through the `openai` and `anthropic` clients.
Turns were greedy, sampled or seeded, with stop strings, penalties, several choices, schemas, tools, reasoning or split characters.
An eighth were not streamed, and 5% were cancelled. A fault began about every 7 s: a kill, pause, partition, drain or `/pause`
of an instance or of one of its processes. Five of the six runs also drained and replaced each tracker and gateway.

Transformers checked free text by its candidates and log probabilities. A vLLM instance without the connector answered the other requests again.
A sampled answer with a schema was checked only for validity, finish reason and usage.
The checker detected 150 of 150 corruptions of text, usage and finish reason, and 4 of 4 of events. It detected 23 of 30 prompts
with one replaced block, in a sample that includes answers without log probabilities.

## Counts

| | Six runs | The last, on e1faadc |
|---|---|---|
| Requests; cancelled; refused | 3,228; 165; 207 | 469; 28; 0 |
| Output tokens; wrong answers | 299,869; 0 | 48,489; 0 |
| Faults | 239 | 37 |
| First tokens after a transfer; history loads | 2,934; 1,504 | 404; 215 |
| Hedges; second prefills; replayed streams | 717; 19; 561 | 85; 6; 70 |
| Accepted streams that failed | 2 | 0 |

All refusals are from one run with overlapping faults on a full fleet. Both failures were seeded streams on `/v1/responses`, which the
manual excludes on vLLM 0.33. The largest error of a log probability was 0.00012. Two seeded answers differed from the plain instance's. Both equal
Transformers' with the same random numbers, and rounding decides the first different token. The checker now accepts a tie within 0.0003.

Streams also survived the restart of all instances, the drain of all decode instances, the loss of two trackers, and four kills or six pauses in turn.
Five files of `make test-vllm` gave 78 passes and 8 skips: `test_gateway`, `test_routes`, `test_histories`, `test_second_attempt` and `test_replay`.

## The longest gap of a move

These are replayed streams with an event for each token, from the four runs with one fault at a time and a drain of 60 s.
Nothing is subtracted for prefill. With fewer than 100 moves, p99 is the maximum.

| Fault of the decode instance | Moves | p50, s | p99, s | Within 1 s |
|---|---|---|---|---|
| Drain | 63 | 0.39 | 0.72 | 63 |
| Kill | 97 | 0.68 | 1.50 | 86 |
| `/pause` with abort | 11 | 0.58 | 1.34 | 8 |
| Pause | 115 | 0.96 | 1.56 | 70 |
| Partition | 99 | 1.01 | 2.07 | 47 |
| Pause of the engine core | 20 | 0.97 | 2.22 | 11 |
| Kill of the engine core | 17 | 1.16 | 2.34 | 5 |
| Pause of the worker | 9 | 1.74 | 2.55 | 0 |

In the last three runs, the prefill of a stream's own output was allowed too, at 0.8 ms a token. Then 100% of drains, 94% of kills, 85% of pauses and 68% of
partitions met the target. Detecting silence takes about 0.45 s, and a hung worker 1 s. The rest is mostly steps of
the two new instances, which take in several streams at once.

Tool calls and split characters paused for up to 3.1 s, which includes their parsers' own delay. Seeded streams are generated again, and paused for up to 7.7 s.
If only the API server hung, streams waited for the engine to finish them, as the manual says, or for the fault to end after 6 s.

## Scaling

A controller read the signal from Prometheus every 10 s, and started or drained instances at once. The load rose from 0.4 to 2.6 requests/s.

| Bottleneck | Last 429 after | Causes | Instances of that role | Of the other |
|---|---|---|---|---|
| Prefill | 35 s; 31 s in a second run | 38 `prefill_queue`, 6 `decode_streams` | 2, then 6 to 8; in the second run 7 | 2, then 3 |
| Decode | 41 s | 40 `decode_streams` | 2, then 7, and 8 at the end | 2 to 4 |

No accepted request failed. All 14 alerts evaluated, and each of the 26 dashboard queries had data, except that of rescues and hedges.
`KvhandoffOverloaded` stayed pending for about 270 s after a burst of refusals of 40 s, so a slightly larger burst would page after its end.
Debian and conda-forge have no OTLP collector, so a small server parsed the spans with OTLP's schema. During the first run, it had the root span and both of vLLM's for 917 of 933 completed requests. The exporter was then behind, through the last finding below.

## Findings

| Finding | Result |
|---|---|
| A prefill instance aborted a turn that awaited its history plan, as `/pause` does. The gateway never noticed, and an idle fleet answered 429 after 80 s. | Fixed. The reproduction now ends in 2.8 s. |
| History copies counted as prefill demand, and each drain starts them. Following the signal down raised demand from 0.3 to 1.9 instances, and the signal rose again. | Fixed: the signal fell from 7 to 3 without a rise. Demand still reached 1.0 during the drains. |
| An idle vLLM fleet answers an impossible timeout with 429, not `timeout_too_short`. A new instance admits it, and answers 503 at the deadline. | Documented; the second is a known issue. |
| The manual omitted `--shutdown-timeout`, without which SIGTERM aborts all requests. | Documented. |
| A collector's 200 without `Content-Length` counted as a failure, so each span was sent nine times. | Fixed. |

This check leaves out GPUs, vLLM 0.36, RDMA, several ranks, adapters, several models and other routers. Only `test_replay` had an image.
