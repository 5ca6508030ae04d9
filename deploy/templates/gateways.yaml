{{- /* The address is a wildcard, so that `kubectl port-forward` reaches it too. */}}
{{- $args := list "--name=$(POD_NAME)" "--listen-host=0.0.0.0" "--port=8000" "--admin-port=8001" }}
{{- if eq .Values.backend "vllm" }}{{ $args = append $args "--backend=vllm" }}{{ end }}
{{- $ports := list (dict "name" "admin" "containerPort" 8001) (dict "name" "http" "containerPort" 8000) }}
{{- $arguments := dict "root" . "role" "gateway" "component" "gateway" "values" .Values.gateways
      "readsSettings" true "args" $args "ports" $ports }}
---
apiVersion: v1
kind: Service
metadata: {name: kvhandoff-gateway}
spec:
  selector: {{ include "kvhandoff.labels" "gateway" }}
  ports:
    - {name: http, port: 8000}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: kvhandoff-gateway}
spec:
  replicas: {{ .Values.gateways.replicas }}
  minReadySeconds: 5
  strategy: {rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}}
  selector: {matchLabels: {{ include "kvhandoff.labels" "gateway" }}}
  template:
    {{- include "kvhandoff.podTemplate" $arguments | nindent 4 }}
      {{- include "kvhandoff.program" $arguments | nindent 6 }}
---
{{ include "kvhandoff.disruptionBudget" (dict "component" "gateway" "maxUnavailable" 1) }}
