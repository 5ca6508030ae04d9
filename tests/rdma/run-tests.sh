#!/usr/bin/env bash
# Usage: run-tests.sh [PYTEST_ARGUMENT...]
# Runs the library's RDMA tests and those of this directory, each in a guest. With four CPUs, the
# two guests run concurrently.
set -uo pipefail
cd "$(dirname "$0")/../.." || exit

run_guest() {
  local name=$1
  shift
  tests/rdma/run-in-guest.sh "$@" 2>&1 | sed --unbuffered "s/^/$name: /"
}

run_guest library build/bin/rdma_test --gtest_filter='*Rdma*' --gtest_brief &
library_pid=$!
(($(nproc) >= 4)) || tail --pid=$library_pid --follow /dev/null
run_guest programs env PYTHONPATH="$PWD/build/python:$PWD/tests/system" \
  /usr/bin/python3 -m pytest -p no:cacheprovider --color=no --verbose tests/rdma "$@"
programs_status=$?
wait $library_pid && exit $programs_status
