{{- if .Values.monitoring.enabled }}
{{- $labels := toJson .Values.monitoring.labels }}
{{- $components := dict "gateway" (toJson (list "gateway")) "tracker" (include "kvhandoff.trackerComponents" .) }}
{{- /* A gateway's admin port needs no API key, and stays open during a drain. */}}
{{- $ports := dict "gateway" (list "admin") "tracker" (list "admin") "prefill" (list "http") "decode" (list "http") }}
{{- range list "prefill" "decode" }}
{{- $_ := set $components . (include "kvhandoff.engineComponents" (dict "root" $ "roles" (list .))) }}
{{- end }}
{{- if eq .Values.backend "fake" }}
{{- $_ := set $ports "decode" (list "admin") }}
{{- $_ := set $ports "prefill" list }}
{{- range until (int .Values.settings.ranks_per_pod) }}
{{- $_ := set $ports "prefill" (append $ports.prefill (printf "admin-%d" .)) }}
{{- end }}
{{- end }}
{{- range $role, $portNames := $ports }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: kvhandoff-{{ $role }}, labels: {{ $labels }}}
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: kvhandoff}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: In, values: {{ get $components $role }}}
  podMetricsEndpoints:
    {{- range $portNames }}
    - port: {{ . }}
      # The alerts and the dashboard expect these job names.
      relabelings: [{targetLabel: job, replacement: kvhandoff-{{ $role }}}]
    {{- end }}
{{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: kvhandoff, labels: {{ $labels }}}
spec:
  {{- .Files.Get "alerts.yml" | nindent 2 }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: kvhandoff-dashboard
  # Grafana's sidecar loads the ConfigMaps with this label.
  labels: {grafana_dashboard: "1"}
data:
  kvhandoff.json: {{ .Files.Get "dashboard.json" | toJson }}
{{- end }}
