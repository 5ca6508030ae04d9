# The CPU time of a turn

## Problem
At the fleet's size with 1 KiB for each token, a turn cost 7.4 ms of CPU time, of which prefill is
2.1 ms. `perf` had no single large item. The largest were wake-ups, which cost an interrupt to another
virtual CPU, and connection set-up. At full size, wake-ups were about a tenth of all time.

## Connections
Workers were chosen at random among the least loaded. With 102,400 pairs of ranks and workers and a
5 s idle timeout, nearly every handoff opened two connections, shook hands and closed them later.

Keeping all pairs connected is ruled out by the design: there are 1.6 million at 4x. Instead, a hash
of the rank's address orders 8 preferred workers, the same on every gateway, and each step down that
order costs 0.3 ms in the placement cost. A request pinned to the same host costs 8 times its prefill
time, so spreading a failure's load still wins. The ranks of one pod prefer different workers.

## Options, each alone
64 pods and 200 workers at 2,500 turns/s, one run of 12 s each, one after the other.

| Change | Cores: decode, rank, gateway | Good turns for each CPU-second |
|---|---|---|
| None | 5.95, 8.35, 2.20 | 130 |
| Slices of 4 MiB instead of 1 MiB | 5.98, 8.35, 2.22 | 129 |
| Preferred workers | 4.76, 7.78, 2.28 | 145 |

**Wrong guess:** fewer slices would help these small handoffs. They did not. We kept them for 300 MiB
handoffs, which now wake the sender 75 times instead of 300; a clean figure for that alone is missing,
because page faults dominated both runs (pool-sizing.md). The slices had been 1 MiB so that the checksum
reads from the L2 cache, but CRC32C is nearly as fast from memory (data-path-tuning.md).

With these and the changes in pool-sizing.md, the fleet completes 5,600 to 6,300 turns/s under
overload on 32 vCPUs. In 35 s it completed 190,000 to 214,000, and release 0.1.0, run alternately,
138,000 to 158,000. About 50 context switches for each turn remain, for 10 tokens and 2.4 MB.

## Receive threads
One thread receives about 5 GB/s, and a rank produces 1.2 GB/s. With 4 ranks for each worker, that
thread fell behind, ranks ran ahead into untouched memory, and decode steps shared the same thread.
A worker now gets a receive thread for every two ranks that it serves, where cores are spare.

| 16 ranks, 4 workers, 46 turns/s, one run each | End of prefill to end of transfer: p90, p99 | Inter-token p99 | Ranks' memory growth |
|---|---|---|---|
| No receive thread | 57 ms, 546 ms | 56 ms | 5.3 GB |
| 3 receive threads | 1 ms, 26 ms | 50 ms | 0 |

## Futile requests to spread
In a storm over 8 workers, 72% of one burst's dispatches were refused, mostly because they asked the
worker to spread. A gateway now skips those tries when its own requests already exceed the limit on
the best worker. We did not count the refusals again.

## A cost without prefill time
`zero_prefill.json` took 304, 208 and 228 ms of CPU time for each turn, against 236, 193 and 213 for
0.1.0, alternately. The old scenario prefaulted whole pools and the new one uses the defaults.

The profile showed two causes, both on the rank's compute thread:

- **The checksum took 3,900 samples instead of 2,200.** It was wrong to assume that CRC32C would be as fast
  on 4 MiB slices: in a busy cluster it waits for memory. `Offer::compute_checksums` now lets the pipeline
  checksum each 16 KiB as it is written, and still wake the sender once for each slice. The model
  prefetches 8 KiB ahead, so the checksum overlaps the next cache misses. Its output is unchanged.
- **Page faults took 1,300 samples.** A rank that outruns its link gets most of a prompt ahead, and
  the default prefault assumed that it never does. It now adds a typical prompt if prefill is that fast.
  This moves a one-time cost to start-up, and leaves the default model alone.

The options ran on guests with 8 CPUs: 4 ranks, 4 workers and 14 turns/s for 4 s, in shuffled order.
Each figure is the median CPU time of a turn in ms, on one guest.

| Change | Runs of each | Before | After | Kept |
|---|---|---|---|---|
| Checksum every 256 KiB | 4 | 188, 200, 188 | 181, 192, 179 | yes |
| Every 16 KiB instead, with prefetching | 10 | 187, 191 | 182, 189 | yes |
| Every 64 KiB instead, without it | 10 | 187, 191 | 184, 196 | no |
| Slices of 8 MiB | 10 | 187, 191 | 184, 190 | no: within the noise, and it adds to the TTFT |
| The rank waits while it is 12 MiB ahead of the acknowledgements | 4 | 181, 192, 179 | 190, 200, 188 | no |
| The same with 8 MiB | 4 | 181, 192, 179 | 192, 203, 180 | no |

We did not time the prefault alone. It took the ranks' memory growth from about 450 MB to none.

**Wrong guess:** back-pressure would keep the rank's blocks in the L3 cache. It removed the page faults
and still cost the rank 5 to 9 ms more. It wakes the compute thread for every slice, and we suspect that
rewriting lines which another core has just read is no cheaper than a miss. Prefetching in decode's read
gained nothing in a microbenchmark, and reading or writing four streams at once was slower.

With these and the [pinned receive buffer](data-path-socket-buffers.md):

| Machine | Runs of each | 0.1.0, prefaulted | Before | After | Roofline | Share of it |
|---|---|---|---|---|---|---|
| Guest 1 | 11 | 189 (175-198) | 203 (183-226) | 180 (165-194) | 147 (139-167) | 82% |
| Guest 2 | 12 | 145 (136-149) | 145 (137-153) | 138 (125-149) | 121 (106-128) | 88% |
| Guest 3, whose host was busy | 11 | 246 (163-404) | 219 (159-366) | 231 (142-375) | 143 (116-261) | 62% |
| Guest 4 | 11 | 159 (154-174) | 162 (152-175) | 150 (133-156) | 128 (110-144) | 85% |
| Guest 5 | 11 | 180 (145-199) | 193 (178-206) | 177 (142-187) | 148 (124-156) | 84% |
| `zero_prefill.json` on 16 CPUs | 4 | 161 (158-167) | | 159 (153-165) | 138 (130-150) | 86% |

## The roofline, and why a turn is not cheaper
After the policy layer, with `decode_step_us` at 0: a quarter of the fleet at 700 turns/s on 8 vCPUs, one
run of each version. A turn has 2,400 prompt tokens, 2.4 MB of state and 10 output tokens.

| CPU time of a turn, ms | Release 554d556 | Now | Lower bound |
|---|---|---|---|
| Prefill | 2.2 | 2.2 | 2.1, by definition |
| Rank, I/O | 1.1 | 1.1 | 0.3 to splice the state |
| Decode worker | 1.9 | 1.9 | 0.55 to copy, checksum and read it |
| Gateway | 0.9 | 1.0 | 0.35 to parse the prompt and write 11 chunks |
| Load generator | 0.55 | 0.55 | not ours |
| Trackers | 0.1 | 0.1 | |
| Good turns for each CPU-second | 152 | 154 | about 250 |

The bounds are the profile's samples in those operations alone, so the target of 1.5 times would need 90%
of the roofline. We did not get nearer. Apart from prefill, the copy of the state and wake-ups, no function
takes 3% of the time. A turn makes about 60 context switches and 230 system calls: 30 `epoll_wait`, 29 `sendmsg`,
24 `epoll_ctl`, 18 `recvmsg`, 16 `futex`, 14 `timerfd_settime`, and 46 reads of the thread's CPU clock, most of
which are part of the fake prefill. The threads that write events take 5%.

Dropping empty steps and the spreading rounds saved messages, and the event writers and the workers' speed
measurements added wake-ups. What remains untried: edge-triggered waits without `epoll_ctl`, one timer
for each loop, the prefill RPC on the data connection, and gateways that each prefer a part of the
workers, so that one step message carries many tokens. We expect none to gain more than 5% alone.

## Trimming wake-ups and cold code
Repeated runs showed that the code above was 4% behind release 554d556, which its single run had hidden.
The largest addition was the event writers: 9 of a turn's 36 context switches, and 0.55 ms in their own threads.

The method was the same quarter of the fleet at 700 turns/s for 6 s, with the variants in turn on two guests
with 8 vCPUs. A figure is the mean of all runs on both. One variant's runs differ by up to 13% on one guest, so
**a gain below 3% is a hint, not a proof**. Such short runs include the set-up of most connections.

| Change, each against its predecessor in the same series | Runs of each | Good turns for each CPU-second | Kept |
|---|---|---|---|
| Release 554d556, and the code above | 8, 6 | 130.0, 124.6 | |
| A timer wakes the line writer 1 ms after a line, and a batch needs one `stat` instead of two | 6 | 124.6 to 128.0 | yes |
| Cached metric series, and events formatted without the JSON serializer or doubles | 8 | 131.3 to 134.6 | yes |
| Fewer copies in parsing a prompt, and no `EPOLLOUT` after a connect | 8 | 132.0 to 131.5; the gateway's 1.12 ms became 1.09 | yes |
| A connection stops its checks with its last load, instead of waking once more | 8 | 131.5 to 135.0 | yes |
| The line writer waits 50 ms | 8 | 135.0 to 140.1 | no: SIGKILL would lose the events that explain a failure |
| One queue for a loop's timers, so that a cancelled one wakes nobody | 10 | 131.9 to 134.5, with no gain on one guest | no |
| The same, and a withdrawn read watermark cancels its timer | 10 | 134.5 to 134.5 | no |
| Static protobuf, Boost.JSON and libstdc++ | 6 | 128.0 to 129.6 | no: they would miss Debian's updates |
| One `malloc` arena on huge pages | 6 | 128.0 to 129.2 | no: it adds memory to each process |
| **Release 554d556, and all that was kept** | 18 | **136.3, 133.3** | |

The binaries after the first change also have the other commits of those minutes. The timer queue is in the
commit "Keep an event loop's timers in one queue". It reads the clock after the socket handlers instead of
at the poll, so after a pause more timers can run before the input does. That needs more than a doubtful 2%.

So the target of 1.5 times is missed: a turn costs about what it did in 554d556. On the slower guest, a worker
spends 0.74 ms in the kernel's copy, 0.25 in CRC32C and 0.36 in the model's read, all waiting for memory. With
prefill that is 3.45 ms, before a rank's splice or any message, and the target there is 5.3 ms out of 7.9.

The rest is spread over code that is cold. A rank has 5 turns a second and a worker 14, and each turn's state
sweeps the caches, so a small `sendmsg` costs about 30 us and a wake-up about as much in the scheduler alone.

**Wrong guesses:** we expected TLB misses in the heap to explain the cold code, but huge pages gained 1%. We also
expected a queue of timers to be worth as much as the writer. Link-time and profile-guided optimization are untried.
What could reach the target is a protocol with fewer hops, such as the prefill RPC on the data connection.
