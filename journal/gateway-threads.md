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
