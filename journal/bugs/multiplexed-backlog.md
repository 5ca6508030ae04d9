# Large requests reset the connection of other streams

**Found by** a language model that tested the core cluster.

**How it showed.** 120 bodies of 3.5 MiB over links of 200 Mbit/s failed all 60 running streams.

**Cause.** The client queued bodies without a limit, and the shared channel closes at 64 MiB of output.

**Fix.** Beyond 16 MiB of bodies that no answer has confirmed, further requests use a new connection.

**Test.** `ClientTest.ABacklogOfLargeRequestsFailsNoExchange`.

**Cost.** One more descriptor for each 16 MiB of backlog.
