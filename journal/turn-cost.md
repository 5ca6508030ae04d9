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

## One gateway for all engines
With one serving path, the whole fleet had 142 good turns for each CPU-second, against 166 for b104c65. The gateway took
1.49 ms instead of 0.82. A quarter of the fleet on 8 vCPUs showed the same. The I/O threads had these figures for each turn:

| b104c65, then fcbef2d | Gateway | Decode worker | Rank |
|---|---|---|---|
| Kernel time, us | 401, 552 | 815, 840 | 649, 735 |
| User time, us | 430, 791 | 651, 838 | 425, 590 |
| `sendmsg` and `recvmsg` | 15, 22 | 13, 14 | 9, 12 |
| Context switches | 3.0, 3.3 | 6.2, 7.1 | 6.7, 7.2 |

The 2,400 token ids were parsed five times instead of once: twice on arrival, by each engine, and again in the first
chunk, where the engine returns them. The gateway's kernel time is a lower bound for this protocol. It leaves 0.28 ms of
b104c65's cost for user code that does more than b104c65's did in 0.43 ms.

Successive runs differ by 3%, which hides most changes. So two clusters of 8 pods, 25 workers and a gateway ran **at the same
time** on the same 8 vCPUs, each at 375 turns/s for 8 s. Most such pairs agree within 0.8%, although two equal programs once
differed by 1.2%. Each row compares a change with the build before it.

| Change | Gain in turns for each CPU-second, by pair | Gateway, us saved | Kept |
|---|---|---|---|
| Asio without locks | 0.3%, -0.2%, 0.7% | 4 | yes |
| One parse of the body, with token ids in a vector | 2.5%, 1.6%, 1.9% | 60 | yes |
| The same for the ids in the first chunk | 1.1%, 1.0%, 0.8% | 43 | yes |
| `std::from_chars` for the ids, instead of a Boost.JSON handler | 0.7%, 1.3%, 0.6%, 0.3% | 20 | yes |
| Channels read into the stack and free large buffers | 0.0%, -0.1%, 0.1% | 6 | yes, for the memory |
| A sampled worker is checked only if it could be the best | 0.6%, 0.0%, 0.5% | 12 | yes |
| Event lines are batched for 10 ms instead of 1 | 2.0%, 1.2%, 1.8% | 34 | yes; SIGKILL loses that much more |
| A first token counts as a poll | 0.1%, 0.0%, 0.3% | 1 | yes; the whole fleet has 8 times as many polls for each turn |
| glibc keeps 4 MiB of freed heap | 0.5%, 0.5%, 0.7% | 1 | yes |
| Fewer copies of the first chunk, and no check of absent step groups | 0.3%, -0.2%, 0.6% | 9 | yes |
| Fewer buffers for each stream | -0.1%, 0.1%, -0.2% | 5 | yes: 4% of a gateway with 2,400 streams |
| Digits converted as one word (1abe44c) | 0.3%, 0.1% | 16 | no |
| The gateway's heap on huge pages (9b46f64) | 0.1%, -0.6% | 12 | no |
| Link-time optimization and `-fno-plt` | 0.5% | -6 | no |
| **All that was kept** | **7.7%, 7.7%, 7.9%** | 210 of 995 | |
| **The same with `--engine-protocol http`** | **7.8%, 7.8%, 7.8%** | 217 of 1,134 | |
| Against b104c65, before the last change | -7.0%, -6.8% | -215 | |

mimalloc lost 3% in two successive runs. On the whole fleet, after the first seven changes, one run had 152 against 161.
**The target is still missed.** docs/benchmarks.md has the final runs.

**Wrong guesses:** the profile charged 36 us to locks and 170 us to the gateway's allocator and page faults. Removing the locks
and replacing the allocator gained almost nothing. We suspect that these samples are the first cache and TLB misses after a wake-up,
which move to the next function. Successive runs credited link-time optimization with 3%, and a simultaneous pair did not.

Two larger changes are untried. An epoll loop of our own would save 24 `epoll_ctl` and 13 `timerfd_settime` calls for each turn, which
we estimate at 4%. An assignment inside the decode request would save one message and one wake-up.

### Beside busy programs
**Wrong guess:** saturated gateways cause the refusals of `busy_cpus`. A gateway that is a fifth cheaper refuses no fewer. The 12 programs
leave about 20 CPUs, and 3,600 turns/s need about 25 with the load generator. The compute threads have the lowest priority, so the median
prefill takes 45 ms instead of 3. The gateways then hold requests for about 1 s, and refuse the excess. That is real overload, and
b104c65 refuses as many on the same guest. A turn would have to cost about 5 ms to fit. In one run, 81,000 accepted requests also
took 95,500 dispatches, so placing requests again adds work when CPUs are scarce.

## The inter-token p99 of a saturated gateway
At 30,000 streams the inter-token p99 was 126 to 179 ms, against 68 to 70 ms for b104c65. These measurements had 6 vCPUs
of a guest whose other CPUs were busy. Successive runs of one program differed by up to 40 ms, so each comparison is a pair
of clusters that ran at the same time, with one gateway each and 256 bytes for each token.

**The cause is saturation.** A gateway with 2,600 streams cannot write every token by itself. One round of its flush queue then takes
`stream_count * write_time / (1 - other_share)`, where a write takes about 12 us and `other_share` is the part of the
thread's time that is not writing. The gap between tokens is that round. Writes cost what they did in b104c65, but
`other_share` had risen to about 0.4: user time for a stream of 300 tokens was 2.36 ms instead of 1.57. Most of it is cache
misses on the stream's state, and parsing the JSON is only 5% of the thread. FIFO order then widens the distribution, because
a connection joins the queue at its next token, up to 50 ms after its last write.

**Wrong guess:** periodic work or long passes of the loop. With 712 instances and restarting pods, all ticks together took under 2%.
They took 3.4% in a profile with 2,700 streams and few instances.

These pairs had 1,600 streams of 160 tokens, below saturation. A figure is the change in that role's CPU time, against the build before.

| Change | Role | By pair | Kept |
|---|---|---|---|
| A tick reads a pooled list entry, and not the request, of a stream with output | gateway | -2.4%, -0.5%, -1.3% | yes |
| Prefetching the next exchange, the request and the ends of its history | gateway | -4.8%, -7.1%, -5.3% | yes |
| The same with selected members of the request, on top of the next row | gateway | -5.2%, -4.0%, -3.4% | no |
| Freeing the input buffer after each chunk | gateway | 3.1%, -1.3%, 1.4% | no |
| Prefetching the next connection's output buffer and stream | gateway | 1.0%, -1.3%, -3.8% | no |
| The heap on huge pages (9b46f64), without the other changes | gateway | -3.5%, -2.8%, -3.3% | no: its threads would share one allocator lock |
| A local buffer for a step's events | decode worker | 1.3%, -1.0%, 0.1% | yes: one buffer fewer to prefetch |
| Streams in a `flat_map`, and prefetching the next ones | decode worker | -6.0%, -6.1%, -5.1% | yes |

The next pairs had 2,600 streams of 260 tokens, from 200 turns/s for 21 s, on 2 pods and 12 workers. The six CPUs were nearly
full, so compare only within a row. No request was refused or failed.

| First program, second program | Inter-token p99 of the first, ms | Of the second, ms |
|---|---|---|
| b104c65, 67a8733 | 101, 98, 94 | 120, 128, 114 |
| The changes above with FIFO order, and with the least recently flushed connection first | 96, 89, 84 | 86, 84, 77 |
| 67a8733, all that was kept | 91, 124, 116 | 78, 108, 98 |
| **b104c65, all that was kept** | **86, 91, 86, 77** | **84, 81, 89, 83** |

The new order costs no measurable CPU time. In the last row the gateway still takes 3 to 6% more than b104c65's, and a decode
worker 18 to 22% more. **The run with 30,000 streams was not repeated.** Its two worse runs also lost 51 and 289 CPU-seconds to
the hypervisor, against 3 and 8 for b104c65.

The first version of that order used an intrusive tree, and gained little: 132, 124 and 123 ms against 136, 138 and 123 in
successive runs with two gateways, and 103 against 100 with one. We suspect the cache miss of each comparison, so the nodes are now in a pool.

## What else a short turn could save
Pairs of 6 pods, 19 workers and a gateway ran at 280 turns/s each for 10 s, on the same 6 vCPUs, with `decode_step_us` at 0.

| Change | Gain in turns for each CPU-second, by pair | Kept |
|---|---|---|
| Token ids are converted a block at a time: 11 us instead of 25 for 2,400 in a microbenchmark, and 17 with 1abe44c's method | 0.7%, 0.6%, 0.5%, 0.4% | yes |
| No `stat` before a batch of event lines | 0.7%, 0.6%, 1.2%, 1.0% | no: log rotation needs it |
| Payload reads of 256 KiB instead of 1 MiB | 0.3%, -0.6%, -0.1% | no |
| `-O2` with vectorization, `-fno-plt` and `-fno-semantic-interposition` | 0.4%, 0.3%, 0.6% | no |
| Profile-guided optimization, trained on this scenario | 1.3%, 0.9%, 1.1% | no: it needs a training run in each build |
| A patched Asio: no `epoll_ctl` after a read that drained its socket | 0.3%, 1.0%, 0.7% | no |
| A patched Asio: the timeout of `epoll_pwait2` instead of a `timerfd` | 1.4%, -0.2%, 0.1% | no |
| Both, and no second `accept4` | 1.2%, 2.0%, 1.5% | no |
| **All that was kept in these two sections, against 67a8733** | **1.0%, 0.8%, 1.3%, 0.7%** | |
| 67a8733 against b104c65 | -8.7%, -8.8% | |
| **All that was kept, against b104c65** | **-7.9%, -8.2%, -8.2%, -7.6%** | |

**The target is still missed.** The gateway takes 1.12 to 1.16 ms instead of 0.88 to 0.92, a decode worker 0.13 ms more and a rank 0.16 ms more.
In the engines, the difference is user time, with no large function. In the gateway, half is the kernel's: a turn has 13.4 `sendmsg` and
9.7 `recvmsg` calls instead of 11.2 and 4.7, because it talks to two APIs and two agents.

**Wrong guess:** we had estimated that an epoll loop of our own would gain 4%. The patched Asio makes the same savings, and gains 1.6%.
Every option in the table together would not reach b104c65, so the rest would have to come from fewer messages.
