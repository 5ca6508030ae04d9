{{- $components := include "kvhandoff.trackerComponents" . | fromJsonArray }}
{{- range $groupIndex, $component := $components }}
{{- $args := list "--name=$(POD_NAME)" "--listen-host=$(POD_IP)" "--port=7000" "--admin-port=7001" }}
{{- if gt (len $components) 1 }}{{ $args = append $args (printf "--group=%d" (add1 $groupIndex)) }}{{ end }}
{{- $ports := list (dict "name" "admin" "containerPort" 7001) (dict "name" "tracker" "containerPort" 7000) }}
{{- $arguments := dict "root" $ "role" "tracker" "component" $component "values" $.Values.trackers
      "readsSettings" true "graceSeconds" 10 "mustSpread" true "args" $args "ports" $ports }}
---
# Gives each tracker a DNS name that follows it to a new address.
apiVersion: v1
kind: Service
metadata: {name: kvhandoff-{{ $component }}}
spec:
  clusterIP: None
  # A tracker becomes ready only after other nodes have connected to it.
  publishNotReadyAddresses: true
  selector: {{ include "kvhandoff.labels" $component }}
  ports:
    - {name: tracker, port: 7000}
    - {name: admin, port: 7001}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: kvhandoff-{{ $component }}}
spec:
  serviceName: kvhandoff-{{ $component }}
  replicas: 3
  podManagementPolicy: Parallel
  # Above the 30 s for which cluster DNS may return a replaced tracker's old address.
  minReadySeconds: 40
  selector: {matchLabels: {{ include "kvhandoff.labels" $component }}}
  template:
    {{- include "kvhandoff.podTemplate" $arguments | nindent 4 }}
      {{- include "kvhandoff.program" $arguments | nindent 6 }}
---
{{ include "kvhandoff.disruptionBudget" (dict "component" $component "maxUnavailable" 1) }}
{{- end }}
