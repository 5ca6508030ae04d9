#!/usr/bin/env bash
# Verifies a model exhaustively, and then shows that it fails without each of its safeguards.
# Usage: verify.sh [MODEL.pml...]   (default: every model in this directory)
set -euo pipefail

# Prints the verifier's report for the model $1 with the macro $2.
run_verifier() (
  cd "$work_directory"
  spin -a "-D$2" "$1" >spin.log 2>&1 || { cat spin.log; exit 1; }
  cc -O1 -w -DSAFETY -DBFS -DMEMLIM=4096 -o pan pan.c
  ./pan -n -w22
)

# Fails unless the report $2 matches the pattern $3. $1 names the run.
expect_report() {
  if ! grep -qE "$3" <<<"$2" || grep -qE 'reached -DMEMLIM|out of memory|too small' <<<"$2"; then
    printf '%s: expected a complete search with "%s", got:\n%s\n' "$1" "$3" "$2" >&2
    exit 1
  fi
}

verify_model() {
  local name report macro macros
  name=$(basename "$1")
  report=$(run_verifier "$1" UNMODIFIED)
  expect_report "$name" "$report" 'errors: 0$'
  echo "$name: verified, $(awk '/states, stored/ {print $1}' <<<"$report") states"

  # The comment at the top of the model lists the macros. SHOW_PROGRESS asserts that no transfer
  # ever happens, so its failure shows that the model does not pass by doing nothing.
  macros=$(sed -nE 's/^ \*   ([A-Z_]+)  .*/\1/p' "$1")
  expect_report "$name" "$macros" '^[A-Z_]+$'
  for macro in SHOW_PROGRESS $macros; do
    report=$(run_verifier "$1" "$macro")
    expect_report "$name with $macro" "$report" 'assertion violated'
    echo "  $macro: $(grep -m1 -o 'assertion violated.*' <<<"$report" | tr -s ' ' | cut -c1-90)"
  done
}

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
(($# > 0)) || set -- "$(dirname "$0")"/*.pml
for model in "$@"; do
  verify_model "$(realpath "$model")"
done
