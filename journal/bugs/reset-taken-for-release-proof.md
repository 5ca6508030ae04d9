# A reset freed memory that a consumer could still read

**Found by** a language model that tested the library. The manual listed it as an exception to promise 4.

**Symptoms.** With `borrow_caller_memory` or UCX, a firewall's reset released an offer under a paused
consumer, which then read the next request's bytes. The same happened when a killed source's shared mapping
was reused. Only the checksum rejected those bytes. In these modes, a paused consumer or an aborted
connection also held blocks without bound, and from UCX 1.16 on, one consumer's exit could crash the source
inside UCX's registration cache.

**Cause.** Both modes lent memory that the source could not take back, so they needed proof that the
consumer had gone. They took the end of the TCP connection for that.

**Fix.** A source sends by reference only what it can revoke or detach by itself, and copies the rest. The
proof `consumer_closed` is gone. `borrow_caller_memory` is accepted and has no effect. UCX copies every segment.

**Tests.** `MemoryRelease.ResetByAFirewallExposesNoReusedMemory`,
`MemoryRelease.BorrowCallerMemoryDoesNotLendASharedMapping`,
`Ucx.PooledBlocksAreReleasedDespiteAPausedConsumer`, `OneSidedRelease.*`, and `RESET_IS_PROOF` in
`spin/buffer_release.pml`.

**Cost.** One copy through a tunnel or between containers, for callers that had set the option. UCX lost
cross-memory attach, which was the source of its speed.

**Rejected.** Accepting only an orderly close: a killed consumer with unread bytes sends a reset, so its
blocks would never be released.
