# The independent check of history loads, hedges and RDMA

A tester that wrote none of the code checked the fake model's fleet against the brief and the manual of 7201f8f.
It found no wrong text, and no violation of the five promises beyond the known issues. It found one refusal without overload.

## The promises

| Source | Statement |
|---|---|
| Promise 1 | Text and token ids equal the model's, or a prefix if the response is incomplete. Event ids have no gap or repetition. `usage` counts the whole completion. Each `request` has one `finish`, and each `admit` one `decode_end`. No connection breaks without a fault of its gateway. At most two decode attempts run, and the loser ends within 5 s. |
| Promise 2 | No load starts from an incarnation over 2 s after a majority's votes. A pod that is killed, paused or cut off has that majority within 2 s. |
| Promise 3 | No load has 2 s without payload, or stays open for 2.25 s under a blocking fault. Each load ends, and a fallback follows an `abandon` within 500 ms. |
| Promise 4 | Each offer has one release, with a proof. No checksum fails without `corrupt_data`. No token or history comes from a load that was abandoned or still open. |
| Promise 5 | An error has a documented code, and 429 and 503 have `Retry-After`. A token or an error arrives by the deadline. An accepted request neither fails nor ends late if its worker had no fault and at most one host had. |
| HTTP API | `Last-Event-ID` resumes on any gateway, but not with another model or prompt. A disconnect cancels at once. An idle stream gets comments. A draining gateway ends a response or says `shutting_down`. |
| Operations | After the faults, every node is ready, every pod is healthy, and no block, offer or request is held. Counters equal the event files. No log or span has a prompt. |

## Method

The client, the recorder, the model and the checker were written from the manual. `kvhandoff check` was not used.
The checker detected each of 15 corruptions of a record.

Conversations share system prompts and have log-normal lengths, up to about 55,000 tokens. They use chat, text, token ids and batches, and they branch,
edit earlier turns and repeat a prompt on the other model. A quarter of the turns are not streamed, about an eighth are cancelled, and 4% share a request id.
Clients retry and resume. Devices are timed, and three fleets of 2 to 6 pods shared 3 CPUs.

| Profile | Fleet | Faults |
|---|---|---|
| Serial | two models, two gateways of three threads | one at a time |
| Overlapping | striped pods, HTTP engines and verdicts on hosts; or three gateways, two models and small caches | one every 0.7 s |
| Overload | bursts of 250 further conversations | one at a time |
| Roll | long histories | each node is drained and replaced |
| Groups | two tracker groups, started by hand | overlapping kills, pauses and restarts |
| RDMA | the Soft-RoCE guest, single and striped; only safety is checked | one on a node, beside loss, delay, corruption, duplication and rate limits on the fabric |

## Counts

Of these runs, 12 over TCP and 3 over RDMA used f84f882, and the others 7201f8f.

| | TCP | RDMA |
|---|---|---|
| Runs | 52 | 10 |
| Requests; those completed | 112,632; 72,982 | 2,878; 2,571 |
| Tokens compared; wrong ones | 2,084,522; 0 | 34,294; 0 |
| Faults | 2,739, of 58 pairs of kind and role | 167 |
| Ranks' history loads from decode workers; from pods; those for copies | 34,047; 3,123; 2,373 | 300; 128; 161 |
| Hedges; second prefill attempts; moved streams | 2,121; 1,573; 1,783 | 68; 102; 39 |
| Resumes; cancellations; 429s | 5,751; 9,907; 12,472 | 134; 264; 30 |
| Broken or refused connections, all during a fault of the gateway | 15,537 | 0 |
| `generation_failed` | 28 | 0 |
| Longest stall of a load; longest time from a fault to its verdict | 1,719 ms; 1,499 ms | |
| Bytes that ranks loaded over RDMA, and over TCP, sampled every 5 s | | 77 MB, 76 MB |
| Failovers to TCP by ranks; by decode workers | | 19; 101 |

Each failed request had a timeout under 15 s. A repetition on 7d3ad2e, with 11,108 requests over TCP and 862 over RDMA, also had no violation.

Twenty further cases put responses of up to 20 s, and prompts of 200,000 tokens, under directed faults.
All completed with the right text, except the four responses that outlasted a gateway's drain, which got `shutting_down`.
In a run of 1,096 requests under faults, the spans agreed with the responses, and `explain` printed the events of 40 sampled requests. Of 75 variants of a settings file and a scenario, none was misread.

The check leaves out vLLM, CPU devices, large fleets and several machines. Promises 2 and 4, and the stall times, rest on the nodes' own events.
Deadline and failover rules skip the requests whose gateway had a fault, and those that share an id.

## Findings

| Finding | Kind | State at 9f6ea2a |
|---|---|---|
| An idle fleet refuses requests that share a new context of 26,000 tokens, if they reach several gateways: 7 of 32 with four gateways, and none with one. A request that an idle rank has begun is placed again, and is then refused. Arrivals 200 ms apart do it too. | bug | Mostly fixed: 10 of 512 are refused, against 41. The rest is a known issue |
| An unstreamed request whose worker is lost too late for a restart gets its 503 only at the deadline, 4.8 s later in one case. | within promise 5 | known issue |
| An unstreamed response starts again at its first token when its worker is lost. One of 15 s took 28 s. | missing from the manual | known issue |
| `/v1/models/org%2Fname`, which OpenAI's client sends, was 404. | bug | fixed |
| The chart deployed its default model beside the user's, merged its Prometheus label into the user's, and autoscaled a renamed fake model by the wrong name. | bugs | fixed |
| An empty `args:` of the chart's gateways or trackers gives a template error. | bad message | open |
| A worker under `throttle_compute` makes accepted requests late or fail. | bug | known issue |

## Wrong guesses

Every violation that the checker reported was its own error.

- A vote also covers earlier incarnations. When one rank is cut off, the others raise the incarnation after each vote, so the three votes name three numbers.
- Only a striped pod's first rank ends a history load, a `fallback` can precede its `abandon`, and a partitioned pod ends the load only afterwards.
- An offer looked leaked after `throttle_compute` with a factor of 100. Its step of 205 ms lasted 20 s, as the manual says. The factor is now at most 20.
- A history copy can start after the last gauges were read, and a kill loses a gateway's last `finish`.
