# How completions reach Python

**Problem.** The library's callbacks run on the I/O thread, which also sends the heartbeats (500 ms
timeout) and runs the silence timer (300 ms). An engine can hold the GIL for longer than that, in
one garbage collection or one C call. Releasing a Python buffer needs the GIL too.

| Option | Result |
|---|---|
| Call Python from the callback | Not built. A busy interpreter would stop the heartbeats and get a healthy pod declared dead. A call that holds the GIL and waits for the I/O thread would deadlock. |
| Put the buffer export in `BlockList`'s `owner`, and queue its release | Not built. The release and the completion are then two events, so a waiter could wake while its `bytearray` is still exported. |
| Queue an id and an outcome; a Python thread keeps the buffers and completes a future | Chosen. No Python object reaches the I/O thread, and one future serves blocking, polling and asyncio. |

The delivering thread blocks in `os.eventfd_read`, not in the extension. CPython ends a daemon thread
at exit by unwinding its stack, which aborts the process if a C++ destructor is reacquiring the GIL.

`tests/python/test_liveness.py` holds the GIL for 1.5 s: the pod keeps its incarnation, and a paused
source is still detected.

**A wrong guess.** The eventfd first belonged to the native queue, and so stayed open after `close()`
until the object was collected. A test that counts descriptors showed it; Python now owns it.

**The build backend** is in the tree. Build isolation would download setuptools or scikit-build-core,
and Debian 12 does not package the latter. With no requirements, plain `pip install` works offline.

## Throughput

One pair of processes on loopback, 300 MiB handoffs from cold caller-owned memory, checksums on.
Medians and ranges of five alternating runs, on 4 cores of an AMD EPYC that compilers also used:

| Blocks | Language | GB/s | GB per CPU-second |
|---|---|---|---|
| 2 MiB | C++ | 3.33 (2.63-3.76) | 2.12 (1.96-2.30) |
| 2 MiB | Python | 3.28 (2.84-3.57) | 2.07 (1.99-2.24) |
| 64 KiB | C++ | 3.22 (2.62-3.42) | 2.09 (1.99-2.51) |
| 64 KiB | Python | 2.79 (2.68-3.00) | 2.19 (2.09-2.47) |

    build/bin/kvhandoff bench-transfer --pairs 1 --memory copied --block-bytes N --json
    PYTHONPATH=build/python /usr/bin/python3 tests/benchmarks/python_transfer.py --block-bytes N
