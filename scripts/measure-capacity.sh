#!/bin/bash
# Prints a scenario's fault-free capacity on this machine, in turns of the mean length per second.
# Usage: scripts/measure-capacity.sh SCENARIO OUTPUT_DIRECTORY SEED. Needs jq.
set -euo pipefail
scenario=$1 output_directory=$2 seed=$3
kvhandoff=$(dirname "$0")/../build/bin/kvhandoff
mkdir -p "$output_directory"

# The scenario's own rate is about 80% of the capacity, so this overloads the cluster. The warm-up
# lets the queues fill, and those requests are not counted.
jq 'del(.faults) | .traffic += {duration_ms: 35000, warmup_ms: 10000}' "$scenario" \
  >"$output_directory/capacity.json"
"$kvhandoff" bench --scenario "$output_directory/capacity.json" --seed "$seed" --rate-scale 1.8 \
  --output-dir "$output_directory/capacity" >&2

# Slow turns count too, or a cluster that handles overload badly would get an easier peak. Long
# prompts are refused more often, so the rate is converted to turns of the mean length.
jq --slurp --slurpfile report "$output_directory/capacity/report.json" '
  def get_mean_length: map(.input_length) | add / length;
  $report[0].turns_per_second * (map(select(.correct)) | get_mean_length) / get_mean_length' \
  "$output_directory/capacity/requests.jsonl"
