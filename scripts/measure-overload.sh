#!/bin/bash
# Offers half of a scenario's fault-free capacity for 5 s, FACTOR times the capacity for 20 s, and half
# again for 10 s. Without CAPACITY, in turns per second, it first measures that on this machine.
# Usage: scripts/measure-overload.sh SCENARIO OUTPUT_DIRECTORY [SEED [FACTOR [CAPACITY]]]. Needs jq.
set -euo pipefail
scenario=$1 output_directory=$2 seed=${3:-1} factor=${4:-3}
kvhandoff=$(dirname "$0")/../build/bin/kvhandoff
mkdir -p "$output_directory"

capacity=${5:-$("$(dirname "$0")/measure-capacity.sh" "$scenario" "$output_directory" "$seed")}
jq --argjson capacity "$capacity" --argjson factor "$factor" '
  del(.faults, .traffic.requests_per_second, .traffic.duration_ms) | .traffic.phases = [
    ([5000, 0.5], [20000, $factor], [10000, 0.5]) | {duration_ms: .[0], requests_per_second: (.[1] * $capacity)}]' \
  "$scenario" >"$output_directory/overload.json"
"$kvhandoff" bench --scenario "$output_directory/overload.json" --seed "$seed" \
  --output-dir "$output_directory/overload" >&2

# Goodput is converted to turns of the mean length, like the capacity.
jq --slurp --compact-output --argjson capacity "$capacity" \
  --slurpfile report "$output_directory/overload/report.json" '
  def get_mean_length: map(.input_length) | add / length;
  def get_p99: sort | .[length * 0.99 | floor];
  def summarize_from($second):
    map(select(.sent_ms >= $second * 1000 and .sent_ms < 25000)) | {
      goodput_over_capacity: (($report[0].timeline[$second:25] | map(.good) | add / length)
        * (map(select(.correct)) | get_mean_length) / get_mean_length / $capacity),
      refusal_p99_ms: (map(select(.outcome == "refused") | .end_ms - .sent_ms) | get_p99)};
  {capacity: $capacity, whole: summarize_from(5), after_4_s: summarize_from(9),
   last_refusal_after_load_ms: (map(select(.outcome == "refused").sent_ms) | max - 25000),
   ttft_p99_ms_before_and_2_s_after: [$report[0].timeline[4, 27].ttft_p99_ms],
   failed: $report[0].failed}' "$output_directory/overload/requests.jsonl"
