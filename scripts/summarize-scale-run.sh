#!/bin/bash
# Prints the figures by which a large run of `kvhandoff bench` is judged, as one line of JSON.
# Usage: summarize-scale-run.sh OUTPUT_DIRECTORY/report.json
set -euo pipefail
jq -c '{request_count, succeeded, refused, failed, wrong_output, false_verdict_count,
        promise_violation_count, peak_open_streams, turns_per_second, ready_ms, steal_seconds,
        violations: (.violations | group_by(.rule) | map([.[0].rule, length, .[0].message[:80]])),
        false_verdicts: (.false_verdicts | group_by([.verdict, .time_ms < 0])
                         | map([.[0].verdict, length, .[0].time_ms, .[0].evidence[:60]])),
        fallback_count, computed_over_new: .work.computed_over_new,
        p99_ms: ({ttft_minus_prefill_ms, inter_token_ms, send_lag_ms} | map_values(.p99)),
        fault_goodput: (.fault_kinds // {} | map_values([.count, .fault_goodput_500ms])),
        cores_and_max_mib: (.roles | map_values([.mean_cores, (.max_process_rss_bytes / 1048576 | round)])),
        interrupted_streams: .sessions.interrupted_streams}
       | walk(if type == "number" then . * 1000 | round / 1000 else . end)' "$1"
