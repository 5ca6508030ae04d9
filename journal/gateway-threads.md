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
