# Keep-alive comments hid a hung decode instance

**Found by** a language model that tested the gateway, with vLLM's `--sse-keep-alive-interval`.

**How it showed.** A stream whose engine core was paused neither moved nor failed for the whole pause.

**Cause.** The gateway counted every byte that it passed on as progress, and the API server kept sending comments.

**Fix.** Only events with data are progress. That includes repeated events, which the client does not get.

**Test.** `MovedStream.KeepAliveCommentsDoNotHideAStall`. The fix costs nothing.
