# A client that read steadily at 100 KB/s was closed

**Found by** a language model that tested the gateway. A stream of 9.6 MB was closed halfway, as that of a client that had
read nothing for 5 s.

**Cause.** The server noticed progress only when the socket became writable. Linux reports that when about a third of
the send buffer is free, which can be more than 1 MiB.

**Fix.** With a backlog, the server tries to write to the blocked socket, and any byte that it takes is progress.

**Test.** `SlowReader.IsClosedOnlyWhenItHasStoppedReading` failed before the fix.

**Cost.** One system call for each event of a stalled client that has a backlog of more than 256 KiB.
