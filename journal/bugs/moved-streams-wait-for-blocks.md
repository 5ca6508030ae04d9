# Moved streams were cut while they waited for blocks

**Found by** a language model that tested the core cluster.

**How it showed.** A 600 ms pause moved 30 streams without timeouts to a worker whose pool holds four of their prompts. One resumed each
0.9 s, and the last five were cut after 16 s.

**Cause.** The default deadline [stopped only during an assigned prefill](moved-streams-in-a-long-queue.md), and not between refusals.

**Fix.** For a refused response without a timeout that has begun, the default timeout starts again whenever another moved request of
its gateway gets a first token. So it waits for as long as the queue advances.

**Test.** `WaitingStream.OutlastsTheDefaultTimeoutWhileOthersResume`. In the tester's script with a kill, all 64 streams complete (one run).

**Cost.** Its error can come later, and its reservations keep new requests out for longer. It still fails if no moved request of its
gateway resumes within the default timeout.
