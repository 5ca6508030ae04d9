# A wheel that loads next to PyTorch

## Problem
The wheel of 554d556 needed Debian 12's protobuf, fmt, ISA-L and libsodium at run time. In an activated
conda environment it did not build, because CMake took some of those from the environment and some from
the system. Our own build backend was also code that a library already has.

## Options
| Option | Result |
|---|---|
| Link the four libraries statically | Debian's `libprotobuf.a` is not position-independent (`R_X86_64_TPOFF32`), and ISA-L has no archive. |
| Build them from source in each build | It needs downloads from outside any package registry. Not built. |
| Build against the conda environment's libraries | The wheel would then fit that environment only. Not built. |
| `auditwheel repair` | `pip install git+URL` cannot run it. It also renames only files, not symbols. |
| Import with `RTLD_DEEPBIND` | It mixes two allocators under a preloaded tcmalloc, which vLLM recommends for the CPU. Not built. |
| **Copy the libraries in CMake's install step, and rename their files and C++ symbols** | |

Renaming symbols looked excessive until we met the counterexample within the hour. NIXL's wheel carries
protobuf under a private file name, and crashed on import after conda's PyTorch, which loads its own
protobuf globally. The dynamic linker resolves by symbol name, whatever file a library asked for. The
install step therefore has `patchelf` prefix every symbol of protobuf and fmt, in those libraries and in
the module. A test loads the system's copies globally first, and checks from the linker's own trace that
nothing in the wheel binds to them.

The build always uses the system's compiler and libraries. It removes conda's directories from `PATH`,
and conda's flags from the environment, before CMake looks for anything. Conda's Python also names its
own linker in `sysconfig`, so that case needs no activation to go wrong.

## What we got wrong
The first wheel worked after `import torch` and broke it when imported before. `patchelf` writes
`DT_RUNPATH` by default, which makes the linker ignore the search path of conda's Python. The module then
loaded the system's libstdc++, which is too old for conda's PyTorch. `DT_RPATH` fixes that. The matrix in
`make test-wheels` found it on all four Python versions, because it imports in both orders.

## Costs
The build now needs a package index, for scikit-build-core, pybind11 and patchelf. Debian's pybind11 2.10
predates Python 3.13, so the last two could not come from the system anyway. The wheel has the platform
tag `linux_x86_64`, and needs C and C++ runtimes as new as the builder's.

## The program in the wheel
The wheel also contains the `kvhandoff` program, next to the module and with the same bundled libraries.
It has 5.3 MB. A console script executes the program, at the cost of one Python startup. A binary in the
wheel's scripts directory would avoid that, but its relative path to the libraries differs between a
venv, `--user` and `--target`, so no `DT_RPATH` fits all of them.
