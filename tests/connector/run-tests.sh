#!/usr/bin/env bash
# Usage: run-tests.sh DIRECTORY "VERSION..." [PYTEST_FLAG...]
# Runs the tests in the environments of scripts/install-vllm-scheduler.sh. A run uses one CPU at a
# time, so all releases run at once, on disjoint CPUs.
set -euo pipefail
cd "$(dirname "$0")/../.."
source .ci/steps.sh

directory=$1
read -r -a versions <<<"$2"
shift 2
cpus_per_version=$((cpu_count < ${#versions[@]} ? 1 : cpu_count / ${#versions[@]}))

export PYTHONPATH=$PWD/build/python
# Debian's Python, which runs the rest of tests/python, has no PyTorch.
torch_test=tests/python/test_paged_cache.py::test_bfloat16_tensors_move_as_they_are
for version in "${versions[@]}"; do
  start_pinned_step "$cpus_per_version" "$directory/vllm-$version/bin/python" -m pytest \
    -o "cache_dir=.pytest_cache/vllm-$version" tests/connector "$torch_test" "$@"
done
wait_for_steps
