# Each relay thread built a large JSON tree at once

**Found by** an independent test. Thirty concurrent bodies of 31 MiB with a member `[0,0,...]` raised a gateway's peak RSS to 7,595 MiB
with seven threads, against 2,376 MiB before relay threads. The chart's limit is 6 GiB.

**Cause.** The limits count a body's bytes, but its values take up to 35 times as much while it is parsed.

**Fix.** A body of over 1 MiB with more than half a million possible values is parsed under one lock for the process.
A limit on values would refuse bodies that earlier releases accept, and any useful one times 16 threads is still gigabytes.

**Cost.** A thread that waits for the lock relays no tokens meanwhile. The owner thread can wait too, for a proxied prefill or a history copy,
and parses forwarded routes without the lock. Commas inside strings count, so a large CSV prompt takes it needlessly.

The tester's script then gave 2,483 MiB, in one run. `DenseBody.*` tests the lock.
