# Name lookups

## Problem

Asio resolves all names of an event loop on one thread, and caches nothing. With trackers named by DNS
and the lookups of one name timing out, every other connection queued behind them, and 0 of 20
requests transferred. A connect also stayed on a name's first address for as long as that dropped
SYNs, and a mistyped name produced no message.

## Options

| Option | Why not |
|---|---|
| A pool of resolver threads | As many slow names as threads block the rest again |
| c-ares | It is truly asynchronous, but ignores `nsswitch.conf`, and every embedder and the wheel would need it. Not built |
| Resolving once at start-up | A tracker that Kubernetes reschedules keeps its name and changes its address |
| **One `getaddrinfo` thread for each name that has a lookup pending, and a cache** | Chosen. A node uses a handful of names, so the threads are few |

## Decisions

- A connect uses the cached addresses at once, and starts a lookup beside them, at most one in 100 ms
  for each name. `getaddrinfo` gives no time to live, so the cache never expires: a failed lookup keeps
  the old addresses. A stale address is harmless, because the handshake and the incarnation reject
  another node that has it now.
- A lookup that ends during the connect adds its addresses to that connect. If all cached addresses
  refuse, the connect waits up to 50 ms for the lookup. So a name that moved usually costs no failure,
  and a DNS outage delays the detection of a refused connection by 50 ms at most.
- Addresses start 20 ms apart, and earlier attempts stay open. RFC 8305 suggests 250 ms, but the whole
  connect has to fit the silence timeout of 300 ms. The winner goes first next time.
- The threads are detached, so destroying a runtime never waits for a DNS timeout.

## Evidence

`name_lookup_test.cpp` runs a DNS server in a network namespace. With three names timing out, a fourth
did not connect within 300 ms before, and does now. The same holds for a name whose first three addresses
drop or refuse connections.

Listening on a name still resolves it synchronously, once, because `listen` reports its errors by exception.
