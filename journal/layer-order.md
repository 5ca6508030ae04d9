# Sending state layer by layer

## The problem

A part was published after the step that completed it. A prompt of 2,400 tokens is one step, so its 300 MiB began to move only when
prefill had ended. With a simulated H200, 44 ms of prefill were followed by 74 ms of transfer.

## The order on the wire

An offer is one shard of one part, ordered by page. A decode instance with a prefix hit skips a prefix of it. Layers become final in the other direction.

| Option | Result |
|---|---|
| An offer for each layer | Not built: 1,280 offers, tickets and events instead of 40. |
| Order every offer by layer | Not built: a prefix hit is then no prefix, so up to 31 cached pages would move into scratch memory. Older instances could not take part. |
| Describe the order in the layout | Not built: older instances refuse a description with an unknown field. |
| Negotiate the order for each read | Chosen. |

An offer's blocks are a table of pages by segments. The read names an order of the columns. If the offer has the same, each chunk says
so, and the rows from the hit on arrive column by column. Otherwise they arrive by row once all are final. A block's checksum still starts from
its index in the table, so a disagreement about the order can only fail a load.

The first plan had no permutation. But segments are listed by name, so layers 4 to 9 follow layer 31, and a quarter of the state would have waited for the last layer.

A read used to count only payload as progress after its first chunk. A layer of a long step can take longer than that timeout, so a read by column
without a backlog counts the engine's progress, as a read does before its first byte. A hung engine still ends it within 2 s.
That broke promise 3, and [was removed](bugs/column-load-never-stalls.md).

## Which layers are final

Only those of vLLM's plain attention and MLA classes in the target model, whose cache no other layer shares, and only without microbatches. All others,
and all layers after one that does not report, wait for the end of the step, as does everything in a full CUDA graph. A group's last layer always waits.
So if a layer runs twice, the worker can still withdraw the step's offers before a load completes. It then stops publishing early.

## Batches

Each batch costs a chunk for each of the 40 offers. So a batch has an eighth of the layers, the last ones halve, and none is below 4 MiB.
The destination copies whatever was verified during its previous copy, so a copy thread that waits for the GIL makes fewer calls.

## Each change by itself

`measure_staged_handoff.py` on 8 vCPUs of an idle Zen 3 guest, over loopback, with a simulated device. Each cell has the median and range of three
alternating series, each the median of three handoffs. Each row below the second removes or alters one thing. The first series of the last four rows was disturbed.

| | 300 MiB: ms after the last layer | ms if final at once | CPU-seconds per GB, by layer | 14 MiB: ms after the last layer | ms if final at once |
|---|---|---|---|---|---|
| Before | 73.6 (71.3-74.9) | 74.7 (73.8-76.0) | 0.56 (0.55-0.60) | 5.9 (5.9-6.1) | 6.3 (5.6-6.6) |
| All changes | 13.5 (12.7-18.0) | 49.4 (44.9-50.1) | 0.78 (0.69-0.83) | 2.7 (2.3-4.1) | 4.9 (4.1-5.0) |
| No publication by layer | 46.3 (45.2-48.9) | 44.0 (43.5-48.7) | 0.65 (0.63-0.74) | 4.4 (3.8-4.5) | 4.3 (4.2-4.6) |
| [Staging by page](staging-order.md) | 18.1 (16.6-19.1) | 52.8 (51.6-53.6) | 0.84 (0.80-0.85) | 3.3 (2.8-3.4) | 4.8 (4.8-5.1) |
| [No send threads](send-threads.md) | 29.7 (29.1-66.9) | 49.9 (49.9-56.4) | 0.65 (0.64-0.99) | 4.1 (3.0-5.9) | 4.8 (4.4-6.0) |
| No checksum threads | 44.3 (42.7-57.2) | 60.6 (54.4-82.6) | 0.74 (0.74-0.84) | 4.5 (3.8-8.2) | 5.0 (5.0-5.8) |
| A random connection | 17.2 (15.2-28.4) | 52.8 (52.4-62.2) | 0.75 (0.72-0.91) | 3.4 (2.5-5.6) | 5.2 (5.1-6.3) |
| Batches of a sixteenth | 18.9 (18.8-21.0) | 45.2 (44.2-51.1) | 0.86 (0.84-0.88) | | |

The third and last rows run the same code as the second when all is final at once, so that column's noise is about 10%.

On this machine the link is no faster than prefill: 6.4 to 7.1 GB/s against 7.2. So a backlog remains after the last layer, and the target of 5 ms, which assumes a faster link, is not shown.

A prompt of 9,600 tokens (1,200 MiB, two steps) ran on 4 CPUs of a busy Zen 5 guest, with one handoff in each of three alternating runs.
The time after the last layer fell from 223 (199-272) to 50 (29-106) ms, and the time if all is final at once from 246 (231-262) to 186 (184-201) ms.
The CPU time was unchanged: 0.54 (0.50-0.55) and 0.53 (0.46-0.66) s per GB. The single changes were not measured at this size.

## On a GPU

One run on an H200 with 16 CPUs, over loopback, on c40371c: the 19 tests of `test_gpu_staging.py` passed. Each cell is the median and range of one
series of three to five handoffs. The series did not alternate, because no machine was available for a second run.

| Caches | Build | ms after the last layer | Prefill, ms | GB/s if final at once | CPU-seconds per GB, by layer |
|---|---|---|---|---|---|
| 300 MiB, both on the GPU | Before | 58.3 (53.6-60.9) | 44.5 | 5.6 (5.1-5.6) | 0.69 |
| | All changes | 7.9 (7.8-9.6) | 51.9 | 8.2 (7.6-9.1) | 0.83 |
| Only the source's | All changes | 5.1 (4.9-5.3) | 45.3 | 8.5 (7.6-8.9) | 0.79 |
| Only the destination's | All changes | 3.9 (3.4-5.3) | 43.7 | 8.6 (8.0-9.3) | 0.80 |
| Both simulated | All changes | 3.5 (3.2-3.8) | 43.7 | 9.3 (8.8-10.3) | 0.72 |
| 14 MiB, both on the GPU | Before | 5.0 (4.5-6.2) | 9.7 | 3.0 (2.7-3.1) | 1.24 |
| | All changes | 1.5 (1.2-1.9) | 14.0 | 3.6 (3.2-4.0) | 1.69 |

Prefill itself took 7 ms longer with 300 MiB, and 4 ms longer with 14 MiB, which cancels the small handoff's gain. With only the source on the GPU, the large one
lost 1 ms. So the likely cause is that two processes shared the device, which separate instances do not. That is not confirmed.
