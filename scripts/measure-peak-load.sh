#!/bin/bash
# Measures a scenario's fault-free capacity on this machine, then runs it at 80% of that.
# Usage: scripts/measure-peak-load.sh SCENARIO OUTPUT_DIRECTORY [SEED]. Needs jq.
set -euo pipefail
scenario=$1 output_directory=$2 seed=${3:-1}
kvhandoff=$(dirname "$0")/../build/bin/kvhandoff
mkdir -p "$output_directory"

# The scenario's own rate is about 80% of the capacity, so this overloads the cluster. The warm-up
# lets the queues fill, and those requests are not counted.
jq 'del(.faults) | .traffic += {duration_ms: 35000, warmup_ms: 10000}' "$scenario" \
  >"$output_directory/capacity.json"
"$kvhandoff" bench --scenario "$output_directory/capacity.json" --seed "$seed" --rate-scale 1.8 \
  --output-dir "$output_directory/capacity"

# Slow turns count too, or a cluster that handles overload badly would get an easier peak. Long
# prompts are refused more often, so the rate is converted to turns of the mean length.
capacity=$(jq --slurp --slurpfile report "$output_directory/capacity/report.json" '
  def get_mean_length: map(.input_length) | add / length;
  $report[0].turns_per_second * (map(select(.correct)) | get_mean_length) / get_mean_length' \
  "$output_directory/capacity/requests.jsonl")
echo "capacity: $capacity turns/s"

rate_scale=$(jq "0.8 * $capacity / .traffic.requests_per_second" "$scenario")
"$kvhandoff" bench --scenario "$scenario" --seed "$seed" --rate-scale "$rate_scale" \
  --output-dir "$output_directory/peak"
