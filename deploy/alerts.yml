# Prometheus alerting rules. They expect one cluster, with one scrape job for each role:
# kvhandoff-gateway, kvhandoff-decode, kvhandoff-prefill and kvhandoff-tracker.
groups:
  - name: kvhandoff
    rules:
      - alert: KvhandoffRequestsFailed
        expr: sum(increase(kvhandoff_events_total{event="finish", reason="failed"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: Accepted requests have failed.
          description: Read the cause in kvhandoff_request_errors_total. Look for worker_lost and verdicts.

      - alert: KvhandoffOverloaded
        expr: >-
          sum(rate(kvhandoff_events_total{event="finish", reason="refused"}[5m]))
          / sum(rate(kvhandoff_events_total{event="finish"}[5m])) > 0.05
        for: 5m
        labels: {severity: page}
        annotations:
          summary: More than 5% of requests are refused. kvhandoff_request_errors_total has the cause.
          description: Scale each role to its kvhandoff_required_instances.

      - alert: KvhandoffTooFewInstances
        expr: >-
          max by (model, role) (kvhandoff_required_instances)
          > max by (model, role) (kvhandoff_available_instances)
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.model }} needs {{ $value }} {{ $labels.role }} instances."
          description: Add them. The count includes headroom and the reserve for a lost host.

      - alert: KvhandoffNoDecodeWorker
        expr: >-
          kvhandoff_available_instances{role="decode"} == 0
          or on (instance) kvhandoff_connected_workers == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Gateway {{ $labels.instance }} reaches no decode worker{{ with $labels.model }} of {{ . }}{{ end }}."
          description: >-
            Check the workers, and the gateway's network, trackers and secret. A model that was removed
            without a drain, or that clients still request, counts as down until the gateway restarts.

      - alert: KvhandoffTrackerMajorityLost
        # A tracker that has left service discovery has no `up` series. So the size of the set comes
        # from the nodes' tracker lists, or, if no node is scraped, from the last day. Only the
        # gateways know the groups.
        expr: >-
          (sum(up{job="kvhandoff-tracker"}) or vector(0))
          <= (max(kvhandoff_configured_trackers > 0)
              or max_over_time(count(up{job="kvhandoff-tracker"})[1d:1m])) / 2
          or max(kvhandoff_tracker_majority) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The trackers, or one of their groups, have no majority, so their pods get no request.
          description: Restart them. They keep no state.

      - alert: KvhandoffPodExcluded
        expr: sum by (verdict) (increase(kvhandoff_events_total{event="verdict"}[5m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "A pod was declared {{ $labels.verdict }}. The trackers' logs have the evidence."
          description: Run `kvhandoff status --address TRACKER:ADMIN_PORT`. One lost pod fails no request.

      - alert: KvhandoffPodDegraded
        expr: max(kvhandoff_degraded_pods) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A pod is much slower than its peers. `kvhandoff status` on a gateway names it.
          description: Check its device and its link.

      - alert: KvhandoffNodeNotReady
        # A node that drains is not ready either.
        expr: kvhandoff_ready == 0 unless kvhandoff_open_requests > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs, but takes no work. Its log has the cause."
          description: See "When a node does not join" in docs/operations.md.

      - alert: KvhandoffInstanceUnused
        # vLLM has no kvhandoff_ready. It has this series for each of its instances.
        expr: >-
          count by (role) (label_replace(
            vllm:num_requests_running{job=~"kvhandoff-.*"}, "role", "$1", "job", "kvhandoff-(.*)"))
          > max by (role) (sum without (model) (kvhandoff_available_instances))
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "A vLLM {{ $labels.role }} instance runs, but no gateway uses it."
          description: Look for it in `kvhandoff status` on a gateway, and read its log.

      - alert: KvhandoffFastPathDegraded
        # The kernel always copies behind a veth pair or a tunnel, which no operator can change.
        expr: kvhandoff_events_total{event="fast_path_degraded", reason!="kernel_copied"} > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} copies the blocks that it sends: {{ $labels.reason }}."
          description: >-
            As the reason says, allow vmsplice in its seccomp profile, raise fs.pipe-user-pages-soft
            or RLIMIT_MEMLOCK, or use private memory.

      - alert: KvhandoffHighFallbackRatio
        expr: >-
          (sum(rate(kvhandoff_events_total{event="first_token", reason="local_prefill"}[5m]))
           - (sum(rate(kvhandoff_events_total{event="fallback", reason="short_prefill"}[5m]))
              or vector(0)))
          / sum(rate(kvhandoff_events_total{event="first_token"}[5m])) > 0.1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: More than 10% of requests are prefilled on decode workers, although a handoff is faster.
          description: Group the event `fallback` by its reason.

      - alert: KvhandoffChecksumMismatch
        # On a vLLM instance, the series appears with its first event.
        expr: >-
          increase(kvhandoff_events_total{event="abandon", reason="checksum_mismatch"}[5m]) > 0
          or (kvhandoff_events_total{event="abandon", reason="checksum_mismatch"} > 0
              unless kvhandoff_events_total{event="abandon", reason="checksum_mismatch"} offset 5m)
        labels: {severity: ticket}
        annotations:
          summary: "Decode worker {{ $labels.instance }} received and discarded corrupt blocks."
          description: Check the memory and the network of the pod that its `abandon` event names.

      - alert: KvhandoffPoolNearlyFull
        expr: >-
          (kvhandoff_pool_blocks_used / kvhandoff_pool_blocks
           or vllm:kv_cache_usage_perc{job=~"kvhandoff-.*"}) > 0.9
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The KV pool of {{ $labels.instance }} is more than 90% allocated."
          description: Enlarge the pool, or add instances.

      - alert: KvhandoffConnectionLimitNear
        expr: kvhandoff_http_connections / kvhandoff_http_max_connections > 0.9
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its connection limit. Raise RLIMIT_NOFILE."
          description: Add gateways if RLIMIT_NOFILE cannot be raised.
