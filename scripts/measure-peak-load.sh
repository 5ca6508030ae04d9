#!/bin/bash
# Measures a scenario's fault-free capacity on this machine, then runs it at 80% of that.
# Usage: scripts/measure-peak-load.sh SCENARIO OUTPUT_DIRECTORY [SEED]. Needs jq.
set -euo pipefail
scenario=$1 output_directory=$2 seed=${3:-1}
kvhandoff=$(dirname "$0")/../build/bin/kvhandoff

capacity=$("$(dirname "$0")/measure-capacity.sh" "$scenario" "$output_directory" "$seed")
echo "capacity: $capacity turns/s"

rate_scale=$(jq "0.8 * $capacity / .traffic.requests_per_second" "$scenario")
"$kvhandoff" bench --scenario "$scenario" --seed "$seed" --rate-scale "$rate_scale" \
  --output-dir "$output_directory/peak"
