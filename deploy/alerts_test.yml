# Run with `promtool test rules deploy/alerts_test.yml`.
rule_files: [alerts.yml]

tests:
  - name: a healthy cluster with one tracker down fires nothing
    interval: 1m
    input_series:
      - {series: 'kvhandoff_events_total{event="finish", reason="completed"}', values: 0+100x10}
      - {series: 'kvhandoff_events_total{event="finish", reason="refused"}', values: 0+4x10}
      - {series: 'kvhandoff_events_total{event="finish", reason="failed"}', values: 0+0x10}
      - {series: 'kvhandoff_events_total{event="first_token", reason="transfer"}', values: 0+95x10}
      - series: 'kvhandoff_events_total{event="first_token", reason="local_prefill"}'
        values: 0+5x10
      - {series: 'kvhandoff_events_total{event="verdict", verdict="dead"}', values: 3+0x10}
      - {series: 'kvhandoff_events_total{event="abandon", reason="stalled"}', values: 0+1x10}
      - series: 'kvhandoff_events_total{event="fast_path_degraded", reason="kernel_copied"}'
        values: 1+0x10
      - {series: kvhandoff_connected_workers, values: 2+0x10}
      - {series: kvhandoff_pool_blocks, values: 100+0x10}
      - {series: kvhandoff_pool_blocks_used, values: 90+0x10}
      - {series: kvhandoff_http_max_connections, values: 100+0x10}
      - {series: kvhandoff_http_connections, values: 90+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="a"}', values: 1+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="b"}', values: 1+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="c"}', values: 0+0x10}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}

  - name: a single event fires at once and resolves after five minutes
    interval: 1m
    input_series:
      - {series: 'kvhandoff_events_total{event="finish", reason="failed"}', values: 0 1+0x10}
      - {series: 'kvhandoff_events_total{event="verdict", verdict="dead"}', values: 0 1+0x10}
      - series: 'kvhandoff_events_total{event="abandon", reason="checksum_mismatch"}'
        values: 0 1+0x10
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="KvhandoffRequestsFailed"}', value: 1}
          - {labels: '{alertname="KvhandoffPodExcluded"}', value: 1}
          - {labels: '{alertname="KvhandoffChecksumMismatch"}', value: 1}
      - {expr: ALERTS, eval_time: 8m, exp_samples: []}

  - name: a condition fires only when it lasts
    interval: 1m
    input_series:
      - {series: 'kvhandoff_events_total{event="finish", reason="completed"}', values: 0+90x10}
      - {series: 'kvhandoff_events_total{event="finish", reason="refused"}', values: 0+10x10}
      - {series: 'kvhandoff_events_total{event="first_token", reason="transfer"}', values: 0+80x10}
      - series: 'kvhandoff_events_total{event="first_token", reason="local_prefill"}'
        values: 0+20x10
      - {series: kvhandoff_connected_workers, values: 0+0x10}
      - {series: kvhandoff_degraded_pods, values: 1+0x10}
      - {series: kvhandoff_ready, values: 0+0x10}
      - {series: kvhandoff_pool_blocks, values: 100+0x10}
      - {series: kvhandoff_pool_blocks_used, values: 91+0x10}
      - {series: kvhandoff_http_max_connections, values: 100+0x10}
      - {series: kvhandoff_http_connections, values: 91+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="a"}', values: 1+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="b"}', values: 0+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="c"}', values: 0+0x10}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 0m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="KvhandoffOverloaded"}', value: 1}
          - {labels: '{alertname="KvhandoffNoDecodeWorker"}', value: 1}
          - {labels: '{alertname="KvhandoffPodDegraded"}', value: 1}
          - {labels: '{alertname="KvhandoffNodeNotReady"}', value: 1}
          - {labels: '{alertname="KvhandoffTrackerMajorityLost"}', value: 1}
          - {labels: '{alertname="KvhandoffHighFallbackRatio"}', value: 1}
          - {labels: '{alertname="KvhandoffPoolNearlyFull"}', value: 1}
          - {labels: '{alertname="KvhandoffConnectionLimitNear"}', value: 1}

  - name: the majority is lost when two of three trackers leave service discovery
    interval: 1m
    input_series:
      - {series: 'kvhandoff_configured_trackers{job="kvhandoff-gateway"}', values: 3+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="a"}', values: 1+0x10}
      - {series: 'up{job="kvhandoff-tracker", instance="b"}', values: 1+0x5 stale}
      - {series: 'up{job="kvhandoff-tracker", instance="c"}', values: 1 stale}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 5m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="KvhandoffTrackerMajorityLost"}', value: 1}]

  - name: the majority is lost when every target leaves service discovery
    interval: 1m
    input_series:
      - {series: 'up{job="kvhandoff-tracker", instance="a"}', values: 1 1 stale}
      - {series: 'up{job="kvhandoff-tracker", instance="b"}', values: 1 1 stale}
      - {series: 'up{job="kvhandoff-tracker", instance="c"}', values: 1 1 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="KvhandoffTrackerMajorityLost"}', value: 1}]

  - name: a degraded fast path fires although its counter appears with the value 1
    interval: 1m
    input_series:
      - series: 'kvhandoff_events_total{event="fast_path_degraded", reason="pipe_quota"}'
        values: 1+0x10
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="KvhandoffFastPathDegraded"}', value: 1}]

  - name: planned local prefill is no fallback
    interval: 1m
    input_series:
      - {series: 'up{job="kvhandoff-tracker"}', values: 1+0x12}
      - {series: 'kvhandoff_events_total{event="first_token", reason="transfer"}', values: 0+50x12}
      - {series: 'kvhandoff_events_total{event="first_token", reason="local_prefill"}', values: 0+50x12}
      - {series: 'kvhandoff_events_total{event="fallback", reason="short_prefill"}', values: 0+49x12}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 12m, exp_samples: []}

  - name: the series of a vLLM fleet fire the alerts on its instances
    interval: 1m
    input_series:
      - {series: 'up{job="kvhandoff-tracker"}', values: 1+0x40}
      - {series: 'vllm:kv_cache_usage_perc{job="kvhandoff-decode"}', values: 0.95+0x40}
      - {series: 'vllm:kv_cache_usage_perc{job="other"}', values: 0.95+0x40}
      - {series: 'vllm:num_requests_running{job="kvhandoff-decode", engine="0"}', values: 0+0x40}
      - {series: 'vllm:num_requests_running{job="kvhandoff-decode", engine="1"}', values: 0+0x40}
      - {series: 'vllm:num_requests_running{job="kvhandoff-prefill"}', values: 0+0x40}
      - {series: 'kvhandoff_available_instances{model="m", role="decode"}', values: 1+0x40}
      - {series: 'kvhandoff_available_instances{model="m", role="prefill"}', values: 1+0x40}
      - {series: 'kvhandoff_required_instances{model="m", role="decode"}', values: 1+0x40}
      - {series: 'kvhandoff_required_instances{model="m", role="prefill"}', values: 3+0x40}
      - series: 'kvhandoff_events_total{event="abandon", reason="checksum_mismatch"}'
        values: _x33 1+0x7
    promql_expr_test:
      - expr: count by (alertname, role) (ALERTS{alertstate="firing"})
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="KvhandoffPoolNearlyFull"}', value: 1}
          - {labels: '{alertname="KvhandoffInstanceUnused", role="decode"}', value: 1}
          - {labels: '{alertname="KvhandoffTooFewInstances", role="prefill"}', value: 1}
          - {labels: '{alertname="KvhandoffChecksumMismatch"}', value: 1}
