# Streaming tokens from the gateway

## Problem

30,000 streams at 20 tokens/s are 600,000 server-sent events a second, each for another socket than
the last. The goal was 150,000 tokens/s from one gateway thread over 10,000 connections, with one write
for each event, and 1,000 bodies/s of 2,400 token ids.

All numbers are from `cmake --build build --target microbenchmarks && build/bin/microbenchmarks`,
on a shared 2.6 GHz AMD EPYC virtual machine, over loopback, with
compilers running on other cores. The hard `RLIMIT_NOFILE` was 20,000 and both ends are in one process,
so there are 9,900 connections. Clients read between steps, so the cost of waking a reader is left out.

## First design: write each event at once (commit c91fbd3)

The JSON prefix of a response is serialized once. A token's text needs no escaping, so an event is a few
appends to a reused buffer, and one `sendmsg`. There is no timer, allocation or JSON value for a token.
Beast parses requests and writes headers, but its `make_chunk` allocates, so the chunk size line is
formatted directly.

It ran at 74,000 to 81,000 tokens/s, half the goal. But a bare `send` of the same 222 bytes ran at only
88,000 to 92,000 /s. **The goal assumed about 5 us for a send, which is true only for warm sockets.** The
profile was flat, with no kernel function above 5%. Parsing ran at 13,600 to 17,500 bodies/s with a
plain Boost.JSON value, so a streaming parser was not worth writing.

## Trying to make the send cheaper

A stand-alone loop of sends on one core, three runs each:

| Variant | us for a send |
|---|---|
| 100 sockets | 5.0 to 5.5 |
| 1,000 sockets | 7.0 to 7.4 |
| 9,900 sockets | 10.1 to 11.4 |
| 9,900, Reno in place of BBR | 10.8 to 11.2 |
| 9,900, `sendmsg` in place of `send` | 10.5 to 12.5 |
| 9,900, delayed acknowledgements on the client | 11.5 to 11.9 |

BBR's bookkeeping and immediate acknowledgements were both wrong guesses. The cost follows the number of
sockets, which points to cache misses on their state. io_uring was not tried: it saves the system call
entry, not that work. So one write for each token cannot reach the goal here, and fewer writes are the
only way.

## Second design: a flush queue (commit 82d3dcf, kept)

The first design also fails badly. Past its limit, unread token messages pile up without bound, and
first tokens and liveness messages wait behind them.

Now an event is appended to its connection's buffer, and the connection joins a FIFO queue. Each pass of
the loop writes at most 128 connections and then polls again. A loop that keeps up still writes each
event by itself, one pass later. One that lags finds several events in a buffer and writes them
together. First and last tokens skip the queue. No delay is ever added on purpose, so there is nothing
to tune.

Thousands of tokens for each CPU second of the loop's thread, old and new run alternately:

| Decode steps that arrive together | Write at once | Flush queue |
|---|---|---|
| bare `send`, in the same runs | 102, 115, 122 | 110, 104, 99 |
| 1 | 104, 102, 96 | 100, 87, 79 |
| 2 | 112, 104, 105 | 199, 195, 165 |
| 4 | 108, 93, 99 | 353, 369, 329 |

The queue costs about 12% at one token for each write, probably because each connection is touched twice
and is cold again the second time; the noise between runs is about as large. It doubles and triples the
rate exactly when the thread is saturated. The gap between a client's reads is then bounded by one round
of the queue, about 11 us for each stream, so one gateway should hold about 9,000 streams within a
100 ms gap. That last figure is arithmetic, not a measurement.

## Both designs in a real cluster

One gateway and four decode workers, with streams opened at 2,000 /s and then measured for 5 s. The
cluster and the client shared 12 cores with compilers, at a load average of 36 to 66, so the gateway had
a fraction of a core. These runs show how each design degrades, not its capacity. The first three runs
of each row alternated; "at once" is the same commit with the queue bypassed.

| Streams | Design | Tokens/s delivered, in thousands | p99 gap between reads, ms |
|---|---|---|---|
| 3,000 (60,000 tokens/s) | at once | 46, 40, 44 | 616, 831, 629 |
| 3,000 | queue | 60, 60, 60 | 112, 108, 107 |
| 10,000 (200,000 tokens/s) | at once | 13, 15, 9; most streams never started | 16,140, 19,604, 11,078 |
| 10,000 | queue | 204, **0**, 198, 203, 203, 201, 200 | 551, 6,910, 419, 558, 466, 463, 385 |

In the one run that collapsed, the gateway recorded 11 `worker_lost` events, and half of the streams
never started. Its record was not kept, and four more runs did not repeat it. The likely cause is that
the compilers starved the workers' idle-priority compute threads, but that is not established.
