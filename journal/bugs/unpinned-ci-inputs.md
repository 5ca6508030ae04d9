# CI's result could change without a commit

**Found by** a language model that examined the test suite, by reading. No failure was traced to it.

**Cause.** The fuzzers and property tests drew new seeds. UCX, the Python tools, vLLM's dependencies and the wheel's
build requirements were the newest on the day. CTest counted the simulator's two threads as one CPU.

**Fix.** CI uses seed 1, chosen before any run with it, and a fixed run count for each fuzzer. Those downloads have
exact versions. CTest reserves two CPUs for the simulator and for each test with real timeouts.

libFuzzer also learns from the operands of comparisons, which include addresses, so its inputs can still differ
between runs. Debian's packages and the dependencies of conda packages are not pinned.

**Cost.** CI no longer searches for new inputs; `make fuzz` does.
