# The schedule of CI

## Problem
`.ci/run` took 1,666 s on 32 cores, against an aim of 900 s. Its steps ran in sequence, and many of them
use few cores: 1,000 simulator seeds take two threads for 96 s under ASan and for 152 s under TSan.

## Measurements
Each figure is one run of one step, on a 32-core machine with a load average of 17 to 69 from other work.

| Stage 1 | CPU seconds |
|---|---|
| clang-tidy | 2,700, extrapolated from 16 of 322 files |
| Release build | 1,350, extrapolated likewise |
| ASan build | 1,540, extrapolated likewise |
| TSan build | 1,000 |
| Fuzzer build | 730 |

| Stage 2 | Wall seconds |
|---|---|
| System tests | 978 summed over all tests, so about 250 on four workers |
| Package tests | 132 |
| Unit tests: release, ASan, TSan | 21, 113, 201 |
| System tests of buffer lifetimes under ASan, one worker | 181 |
| Mutants, 4 cores | 122 |
| Connector | 62 |
| Python under ASan | 24 |

Stage 1 sums to 7,320 CPU seconds, or 230 s on 32 cores. In stage 2, `make test` on 16 cores is the
critical path, at about 440 s. The other suites fit into about 330 s on the other 16.

## Options
| Option | Result |
|---|---|
| **Concurrent builds and lint, then suites on disjoint cores** | About 670 s by the sums above, plus the installation of Debian packages. |
| **ccache inside the run** | The mutation suite compiles 11 of 218 files, and its unmodified binary takes 4 s. The wheel takes its 203 objects of the library and the program from the cache. |
| Precompiled standard, fmt, protobuf, Boost.JSON and GoogleMock headers | 68.6 instead of 76.6 CPU seconds for 16 files under ASan, or 5 s of wall time for that preset. Rejected. |
| Unity builds | Not built. File-local names would have to be unique in each component, and the three sanitizer builds together take only 100 s. |
| clang-tidy on changed files only | Not built. It would save at most 85 s, and a fresh clone does not know which commit passed last. |

ccache matches only equal relative paths and compiler names. The mutants and the wheel therefore build in
`build/` inside their copy of the sources, and the wheel's test sets `CXX=c++`.

## Wrong guess
We expected the repeated builds to dominate, and planned precompiled headers. All compilation and lint
is under four minutes of a 32-core machine. Most of the time went to suites that left the cores idle.

## From 30 minutes towards 20
The project had grown to 455 C++ files, and CI to 1,817 s on 32 cores.

| Change | Its own gain |
|---|---|
| clang-tidy 22 for 14. It does not match in system headers. | 10.8, 12.6 and 8.6 CPU-seconds for three files became 3.5, 4.7 and 2.7. It runs all 105 earlier checks, and 40 more. |
| System tests on timed devices need two CPUs each, not four. | Twice the workers on the same CPUs. Not timed by itself. |
| The UCX transport and its second test run are gone. | Not timed by itself. |

The RDMA guest and 1,000 failover seeds were added meanwhile. One run on 17 CPUs of a busy machine then took 1,423 s: 712 s to build and lint,
677 s for the unit tests under ASan on 4 CPUs, and 572 s for `make test` on 6.

I expected the system tests to be the longest step. Their 403 tests summed to only 912 s. The simulated clusters under ASan are longer, so they get a quarter of the machine.

CI has no real vLLM. conda-forge has only a CUDA build of 0.10.2, and the CPU build needs oneDNN's source tree. `tests/connector` runs vLLM's own API server
and scheduler instead, without a model.
