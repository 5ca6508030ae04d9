# Each relay thread built a large JSON tree at once

**Found by** an independent tester. Thirty concurrent bodies of 31 MiB with a member `[0,0,...]` raised a gateway's peak RSS to 7,595 MiB
with seven threads, against 2,376 MiB before relay threads. The chart's limit is 6 GiB.

**Cause.** The limits count a body's bytes, but its values take up to 35 times as much while it is parsed.

**Fix.** A body of over 1 MiB with more than half a million possible values is parsed under one lock for the process.
A limit on values would refuse bodies that earlier releases accept, and any useful one times 16 threads is still gigabytes.

**Cost.** A thread that waits for the lock relays no tokens meanwhile.
