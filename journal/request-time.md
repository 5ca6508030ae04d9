# Time that a request itself needs

## The problem

A gateway takes a request that is absent from its engine, or a step that is longer than its tokens explain, for a slow instance.
An image that took 3 s to download was therefore sent to a second instance, downloaded again, and a healthy instance was degraded.
A vision encoder had the same effect, and also spoiled the device's measured speed.

A longer timeout for requests with media would have been a guess, and would have hidden a hang for as long.

## The phases

| Phase | Evidence of progress | Handling |
|---|---|---|
| An adapter resolver; a media download; a tool's session, call and cleanup | The API server's event loop runs | Reported. vLLM's own timeouts bound a download |
| Chat template, tokenization, media decoding and preprocessing, grammar validation | Also, its other threads use a tenth of a CPU | Reported, including the wait for a pool's thread |
| A grammar's compilation, on a prefill instance | | Removed: nobody reads that token |
| The same on a decode instance | The engine runs empty steps | No stall |
| A media encoder; an adapter's layers; its reload after an eviction | Layers finish, as before | Extra work |
| Detokenization and output parsing | None: they block the event loop, and so every stream | Still evidence |
| One read of an adapter that takes over 1 s; a kernel's compilation | None | Still a stall, because every stream of the instance does pause |

## Outside the engine

Every 50 ms the API server names its requests' phases to the engine core, by vLLM's utility call. A request that needs less costs no message.
The agent answers a poll with the phase, and with how long the next report is overdue. The gateway counts only that time. So a hang
is noticed as long after its start as before. A lease of fixed length would have added that length.

The gateway could have asked the API server instead, but with `--api-server-count` another process may answer. The utility call waits
for a running step, as the request itself would, and the gateway subtracts that step already. The Rust frontend loads no plugin, and reports no phase.

## On the device

Leaving such steps out of all measurements would have made the queue of a vision fleet look almost free. Learning their cost for ever would
have absorbed a slow device in a fleet where every request has an adapter. So the agent learns a cost for each kind from its first three steps,
and takes their median. A kind is an adapter, or a modality at a power of two of its length. While it learns, the step cannot be late, and only
the stall timeouts apply. Afterwards the cost counts in queues and reservations, and may double before time is lost.

## Results

SmolVLM-256M on CPUs, with vLLM 0.33; one run of five requests each.

| Case | Through the gateway | A plain instance |
|---|---|---|
| An image whose server answers after 3 s | 3.6 to 3.7 s; all transferred, with one download for each role | 3.4 s |
| An inline image after each two text requests | median 2.2 s; all transferred | 2.5 s |

Neither run had a fallback or a degraded instance.

The first version let extra work only exceed its estimate. After a slow first sample, the next step then made the device look three times as fast,
and the base speed is a harmonic mean, which such samples dominate. So a cheaper step now counts as less work.
