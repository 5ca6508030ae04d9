# A gateway on several cores

## Problem
One thread did all of a gateway's work. It was full at 2,000 streams over HTTP, and a token cost it a fifth more CPU time than nginx.

## The third system call of a token
`perf stat` counted 3.05 system calls for each token, and 2.04 in nginx. Asio's `async_wait` calls `epoll_ctl` each time,
because its set is edge-triggered and it does not know whether input remains.

| Option | Result |
|---|---|
| `async_read_some` | It tries a read first, so the third call becomes a `recv` that fails. Read in Asio's source, not run. |
| Wait for the next edge after a short read | A FIN or a reset that arrives with the last data has no edge of its own. `TCP_INQ` shows the FIN but not the reset, and Asio hides the event's flags. Not built. |
| A level-triggered set of our own, which Asio watches (`ReadPoller`) | 2.07 calls for each token. **Kept.** |

The set costs two calls for each batch, which is a loss for a connection that is ready alone. So only a response that is open after four reads enters it.

At 1,200 streams on a busy machine, in alternation, a token cost 24.2, 21.3 and 20.1 us before, and 22.3, 22.3 and 20.4 after.
**Wrong guess:** the call would be a tenth of the cost. Its gain is within the noise. Most of the time goes to cache misses on a stream's state, in the kernel and in
the gateway, and the next access pays for those that `epoll_ctl` no longer does.

## Threads
Placement and admission need one view of all requests, and the simulator needs them without threads. So one *owner* thread keeps every decision.

| Option | Verdict, by reasoning |
|---|---|
| A whole gateway in each thread | Multiplies the agents' connections and each gateway's cost for the fleet, which threads are meant to divide. |
| Threads do only the system calls, and the owner filters each token | Two hops for each token, and the owner's 5 us for it would limit a gateway to 10,000 streams. |
| The owner accepts, and moves both sockets away while a stream flows | Bodies stay on the owner, a multiplexed connection cannot move, and taking a stream back is asynchronous, so each decision would have to wait for it. |
| `ClientRequest` on the relay thread, with placement by messages | Every rule of hedging reads the instances' state. All would become asynchronous. |
| Sockets stay on a relay thread, and the owner *lends* it the parser | **Built.** |

The owner accepts a connection and gives it to the thread with the fewest. `SO_REUSEPORT` would let a second gateway share the port unnoticed.
That thread reads, parses and hashes the body (`CompletionInput`), and later has the connection to the decode instance. The owner sees an ordinary `Responder`
and `Exchange`, whose calls and updates are posted. So without any loan the gateway is already correct, with two hops for each token, and all
hedged attempts, replays and errors take that path through unchanged code. A body under 64 KiB goes to its prefill instance from the owner, which saves two hops and keeps one pool of connections.

### Exactly once
A loan (`http::StreamLoan`, `StreamRelay`) starts when a request has one attempt, the client has output, and no failure is remembered.

1. **One thread has the parser.** The relay thread holds the exchange's mutex while it parses, and never during a system call. Ending a loan takes that mutex, so it is
   synchronous. The parser, the history and the gap meter are `Lendable`: each access on the owner ends the loan first, so no later change can forget to.
2. **Input keeps its order.** No loan starts while an update is on its way to the owner. An incomplete event moves with the loan.
3. **Output keeps its order.** The relay thread parses nothing until it has run all the owner's earlier writes, and writes in the task in which it has parsed. The owner's later writes queue behind that task.
   So the history is always exactly what the client's connection has been given.
4. **Nothing follows the last event.** The relay thread can write `[DONE]` before the owner hears of it. The first version could then see the worker exit, and add an error event or move the stream.
   Each decision now first asks whether the end has been parsed.
5. **Silence stays honest.** The relay thread stores the time of the last event, which the tick reads only when its own count passes 100 ms. While a relay thread
   does not answer a probe, its requests' ticks stop, as they do when the whole process is paused.

A relay thread is only a `Runtime`. So all gateway tests run a second time with one, and `simulate --scenario threads` delays the tasks between the two at random.

### Results
`tests/benchmarks/measure_gateway.py` on a quiet machine with 32 vCPUs, in alternation, with all text checked. No request failed.
"Before" is e0e126b. "After" includes the sections below, except in the second row.

| Case | CPUs, threads | Before | After |
|---|---|---|---|
| 2,000 streams over HTTP: gap p99, ms | 1, 1 | 70, 89, 73 | 61, 83, 60 |
| 5,900 streams over HTTP: gap p99, ms | 8, 7 | 137, 187, 143, and a TTFT p99 of 12 s | 56, 56, 56, and 36 to 50 ms |
| The same | 3, 3 | | 71, 78, 77 |
| 15,000 multiplexed streams: gap p99, ms | 8, 7 | | 54, 55, 54 |
| 100 bodies of 1 MB beside 1,200 streams: longest gap, ms | 8, 7 | 139, 168, 166 | 77, 92, 121 |
| A turn of 10 KB at 1,000 a second, us | 1, 1 | 490, 557, 490 | 502, 511, 505 |
| The same | 8, 7 | | **732, 746, 728** |
| A turn of 1 MB at 40 a second, ms | 1, 1 | 7.2, 7.1, 6.2 | 5.7, 6.2, 5.8 |

- **15,000 streams over HTTP were not run.** They need over 30,000 descriptors, and the hard limit was 20,000. They would be 1,875 for each of 8 CPUs, and 1,967
  for each of 3 gave 71 to 78 ms. So the target of 75 ms is at the edge. The owner used under 0.03 CPUs for those streams' tokens.
- **Threads add 0.23 ms to a turn,** which is 2% of a turn with 600 tokens. A turn has about seven hops, each of which wakes an idle vCPU at this rate. Two could go: the update
  for a bare status 200, and the notice that a finished response has been closed.
- The longest gap at 15,000 streams is 250 to 400 ms. We did not find out whether the gateway, the engines or the clients cause it.
- The streams of forwarded routes and of the router proxy are never lent, and neither is a moved stream in its first second.

## The cost of a token
A stream's state leaves the cache between its tokens, and a token followed about twenty pointers through it. Now the relay thread notes their targets
in a `PrefetchList`, and the exchange prefetches them all before its `recv`. A lent HTTP stream is also written at once from a shared buffer, and single buffers use `recv` and `send`.
These three were measured only together. 1,200 streams with the filter for vLLM, on one CPU of a busy machine, in alternation:

| Relay | us for each token |
|---|---|
| 828041e | 25.8, 24.9, 24.5 |
| Two relay threads | 26.8, 23.3, 24.1 |
| With the three changes | 22.6, 20.8, 18.0 |
| nginx 1.22 | 21.7, 17.5, 17.1 |

**The target of less than nginx is missed,** by 4 to 18%. nginx parses nothing, and seven tenths of our time were the kernel's. Huge pages for the heap (`glibc.malloc.hugetlb=1`) gave 23.6 and 20.6
against 23.2 and 24.7, which is not conclusive, and were not kept. `io_uring` is untried, because container runtimes block it by default.

## Long bodies
At 1 MB, Boost.JSON had 31% of the profile, and `memmove` and page faults another quarter.

- **simdjson** builds the same Boost.JSON value, so no reader changed. It hands every error, repeated nested key and deep nesting to Boost.JSON, and every number too, so answers and messages are the same.
  A test compares the two after each edit of one character. Long strings are unescaped straight into the value.
- **One copy of the body** serves the gateway and both engines: requests refer to its long members, and are sent with vectored writes. The multiplexed protocol still copies them into frames.
- **`UploadQueue`** gives long bodies 1 MiB of reading or parsing in each pass of the loop, oldest first. Before, all bodies of a burst advanced together and were parsed in one pass.
  Beside 200 bodies of 3.8 MB, one thread kept the longest gap of 1,200 streams at 369 ms, with engines and clients on three CPUs (one run).
  Holding requests until agents admit the earlier ones was rejected: it would limit a gateway to the speed of vLLM's tokenizers, and the body is parsed before it is held.

Chats of 1.04 MB at 40 a second, on one CPU of a busy machine, without an event file, in alternation:

| Relay | ms for each turn |
|---|---|
| 828041e | 6.7, 5.2, 4.6 |
| simdjson, one copy and reads of 256 KiB, measured only together | 3.9, 3.3, 2.9 |
| Also without a padded copy, and unescaping in place | 3.2, 3.5, 3.2 |
| vllm-router, with a prefill and a decode instance | 8.5, 8.8, 9.4 |

That is under half of vllm-router's cost, but **the target of 2 ms is missed.** Before the last step, 41% of the time was the kernel's, which receives the body once and sends it twice.
**Wrong guess:** two fewer copies would save a quarter. Their gain is within the noise; they do spare each thread two buffers of its longest body's size.
`measure_gateway.py` gives about 6 ms for such a turn, with one long message, an event file and separate engine processes. We did not profile that difference.
