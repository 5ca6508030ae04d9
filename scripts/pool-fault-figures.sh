#!/bin/bash
# Prints a Markdown table of the fault kinds in several reports. Counts are pooled, and each
# percentile or time is that of the worst run.
# Usage: scripts/pool-fault-figures.sh REPORT_JSON... Needs jq.
set -euo pipefail

jq --slurp --raw-output '
  def sum(value): map(value) | add;
  def find_worst(value): map(value) | max | round;
  def format_percent($count; $total): if $total > 0 then "\($count / $total * 1000 | floor / 10)%" else "-" end;
  "| Fault | Affected | Refused | Within 500 ms | Within 1 s | Added TTFT p99, ms | Extra wait p99, ms | Raw TTFT p99, ms | Bystanders p99, ms added | Part of fair share | Back after, s |",
  "|---|---|---|---|---|---|---|---|---|---|---|",
  ([.[].fault_kinds | to_entries[]] | group_by(.key)[] | .[0].key as $kind | map(.value)
    | sum(.count + .refusal_miss_count) as $total
    | [$kind, sum(.count), (sum(.refusal_miss_count) | round),
       format_percent(sum(.good_count_500ms); $total), format_percent(sum(.good_count); $total),
       find_worst(.added_ttft_ms.p99), find_worst(.extra_wait_ms.p99), find_worst(.ttft_ms.p99),
       (map(select(.baseline_bystander_ttft_ms.count > 0))
         | if . == [] then "-" else find_worst(.bystander_ttft_ms.p99 - .baseline_bystander_ttft_ms.p99) end),
       format_percent(sum(.request_share.assigned_count); sum(.request_share.fair_count)),
       find_worst(.request_share.recovery_ms.max / 100) / 10]
    | "| \(map(tostring) | join(" | ")) |"),
  "",
  "\(length) runs, \(sum(.request_count)) requests: \(sum(.refused)) refused, \(sum(.failed)) failed, \(sum(.wrong_output)) wrong, \(sum(.false_verdict_count)) false verdicts, \(sum(.promise_violation_count)) violations"
' "$@"
