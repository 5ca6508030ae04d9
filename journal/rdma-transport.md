# An RDMA transport

## Problem

Fleets that disaggregate prefill have RDMA fabrics, and between hosts we had only TCP. The transport has to keep three properties that
other stacks lack: stall detection from bytes, a proof before a buffer is reused, and no memory that a peer can address.

There is no hardware here. Every figure below is from Soft-RoCE (Linux 6.12) under QEMU's software emulation, and says nothing about speed on a card.

## The operation

| Option | Result |
|---|---|
| READ or WRITE | The target has no work request, so it has no local proof that access has ended, and its memory must be remotely accessible. Each request scatters at one end only. |
| SEND with posted receives | Each end owns a request for every byte. Both ends scatter, so paged caches need no copy. It costs one TCP round trip for the credit, which the 8 MiB window hides after the first chunk. **Chosen.** |

## The fence

A probe fenced one end in mid-transfer, overwrote its buffer at once, and counted reused bytes that were sent and late bytes that landed.

| Fence | Violations | Median time |
|---|---|---|
| None | 30 of 30 | |
| The error state | 23 of 898 | 0.2-0.3 ms |
| Invalidating a memory window | 4 of 299 | 0.7-1 ms |
| The error state, then all flushed completions | 0 of 750 | 0.5-0.9 ms |
| `ibv_destroy_qp` | 0 of 900 | 1.4-5.5 ms, at most 54 |

We destroy, on the event loop, and only if payload is posted; any other destruction runs on a setup thread. Waiting for the flush is faster,
but it is asynchronous. A load's end, `~Loader` and `~Source` would all need a deferred form, and a second fence for a flush that never comes. With
destruction, `on_done` and the release keep their contracts unchanged. If a card's destruction is slow enough to matter in an outage, when all
links with payload are fenced together, spin briefly for the flush first.

`tests/unit/rdma/fence_test.cpp` runs each of the four fences against the product and against a mutant whose destruction is deferred. Packets
are dropped until the memory is reused, and the peer is paused so that its own fence hides nothing. So the mutant violates every time, on the mock
and on Soft-RoCE. The tests also block the setup threads: at first they did not, and that thread's destruction of the queue pair could have hidden a
product without any fence. With `stop_access` emptied, all four now fail. So does the test of lost acknowledgements if a release ignores the send completion.

## Where it sits

| Option | Result |
|---|---|
| Behind `Stream`, with registered rings | A prototype ran the unchanged product. It copies at both ends, because `read_some` may not keep a buffer, and each connection pins a ring: 512 MiB in a decode worker. |
| A link beside the channel, known to the two connection classes | No copy and no buffer. TCP connections run the same code as before. **Chosen.** |

Since a chunk is announced before it moves, three things came cheaply:

- **Failover inside the connection.** The consumer fences, acknowledges its complete chunks and closes the link. The source rewinds the rest.
  An earlier design reconnected instead, which would have cost each running load its offer, since an offer has one claim.
- **No discard buffer.** The chunk of an ended read is skipped in the credit, and never sent.
- **No wait for setup.** Loads start on TCP. An empty test message keeps a dead fabric from costing each retry 100 ms.

One byte counter serves both transports, because the source sends nothing over TCP while a chunk of the link is unacknowledged. That drains the link
at each switch, which happens only with unregistered memory.

A cancelled load with posted receives costs the link, since verbs cannot withdraw one receive. Letting those chunks land first would keep the link, but
delays the fallback by an unbounded time on a slow fabric. The next link opens without backoff.

## Telling a dead fabric from a dead source

A receiver sees no error when packets stop, and the sender's retries take 0.5 s or, on Soft-RoCE with `retry_cnt` 7, never end. So the consumer pings over
TCP after 25 ms without payload. A pong without payload means the fabric: it fails over at 100 ms, before the report to the trackers at 150 ms. Without a pong
the ordinary silence timeout applies. Trackers probe over TCP only, so no fabric fault yields a verdict.

With the default timeouts in the guest, a load of 256 KiB took 13-19 ms, and 115-127 ms if every RDMA packet was dropped (7 runs; an eighth, the first
after the boot, showed no failover and took 14 ms, probably because it had no link yet). None fell back, and the next load took 9-13 ms over TCP.

## Cost for TCP

`bench-transfer --rounds 4` on two CPUs of a busy machine, four alternating runs, in GB for each CPU-second:

| Memory | Before | After |
|---|---|---|
| Pool | 3.33-4.63 | 4.35-4.64 |
| The caller's | 3.70-4.23 | 3.77-4.22 |

## Smaller decisions

- The consumer's acknowledgement does not release a block alone. If the device's own acknowledgement is lost, it reads the block again to retransmit.
- Sources register with write access too: before Linux 6.2, a read-only pin can hold a copy-on-write page that the producer then replaces.
- A forked child shares the device's descriptor. Destroying its copy of a pool would deregister the parent's memory, so handles check the process id.
- Fault injection cannot see payload on a link. `corrupt_data`, `throttle_data` and `drop_large_packets` therefore send the affected chunks over TCP.
  `freeze_data` and `partition` hold the announcements and credits, which stops the link.

## The connector

Sixteen of the connector's transfer tests passed once in the guest with the transport `rdma`, under vLLM's real scheduler. Only one of them, with several
prompts, moved payload over a link: the others' small loads ended on TCP before their link was ready. Importing vLLM there took minutes, so no model ran.

## Open

Speed on a card; how many receive threads the checksums of a 400 Gb/s link need; GPUDirect;
failover to a second port; EFA.

## The independent check

A tester recorded 3,480 requests under 48 faults and 9,692 loads with immediate reuse under 90, and found no wrong answer, late byte or leak. It found:

- The guest's kernel panicked in 1 of 9 boots, at an `int3` whose bytes in memory were already a no-op. That fits a stale translation under
  QEMU's thread for each CPU, so all emulated CPUs now share one thread. The suite takes 140 s instead of 80.
- Python's `Source` ignored its rank when it was given `RdmaOptions`, and a GID index that the port lacks passed startup. Both are fixed.
- With 14% of the loads cancelled, RDMA carried only 31% of the bytes, because each fence replaces the link. This is open. Emulation exaggerates it.
