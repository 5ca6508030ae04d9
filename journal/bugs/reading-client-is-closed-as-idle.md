# A client that read steadily was closed as idle

**Found by** a tester: at 125 KB/s, a response of 28 MB was cut after 18 MB.

**Cause.** The idle timer started once, at the end of the response.

**Fix.** The timeout counts from the last write that the socket took. The connection tries a write every 15 s, because a socket reports space late.

**Cost.** A slow reader holds its response for longer, which counts against the memory limit.

**Test.** `ResourceLimits.FinishedResponseIsCutOnlyIfItsClientStopsReading`. The tester's client now gets all 28 MB.
